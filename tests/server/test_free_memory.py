"""A fragmented heap's free pages leave the resident set."""

import platform
import subprocess
import sys

import pytest

SCRIPT = """
import asyncio, concurrent.futures, contextlib, psutil
from fedbandit.server import free_memory

async def trim_heap():
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(free_memory.trim_heap_periodically(), 0.2)

free_memory.TRIM_INTERVAL_S = 0
free_memory.share_heap_between_threads()
start_bytes = psutil.Process().memory_info().rss
len(b"x" * 32_000_000)
buffers = [b"x" * 100_000 for _ in range(1_000)][::50]
concurrent.futures.ThreadPoolExecutor().submit(lambda: len(b"x" * 30_000_000)).result()
asyncio.run(trim_heap())
print(psutil.Process().memory_info().rss - start_bytes)
"""


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc has malloc_trim")
def test_trim_releases_the_gaps_between_live_buffers_and_what_a_thread_has_freed():
    assert int(subprocess.check_output([sys.executable, "-c", SCRIPT])) < 15_000_000


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="only glibc has malloc_stats")
@pytest.mark.parametrize("arguments", [["serve"], ["aggregator", "serve"]])
def test_replica_starts_no_thread_before_it_shares_its_heap(arguments, tmp_path):
    script = "import atexit, ctypes, fedbandit.cli.main as m; atexit.register(ctypes.CDLL(None).malloc_stats); m.main()"
    command = [sys.executable, "-c", script, *arguments, tmp_path / "missing.toml"]
    output = subprocess.run(command, capture_output=True, text=True).stderr
    assert "missing.toml" in output and output.count("Arena ") == 1
