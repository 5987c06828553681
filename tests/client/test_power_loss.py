"""The order of a store's system calls, which decides what a power loss leaves of its leases."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

MAX_LEASE_COUNT = 200 // 8
PROGRAM = """
import os, pathlib, sys
from tests.client.test_caps import Chain

chain = Chain(pathlib.Path(sys.argv[1]))
(store,) = chain.stores
for index in range(12):
    for _ in range(40):
        if store.client.select_offer(["apple"]).offer_id:
            os.write(1, b"coupon")
    store.run_for(40)
    if index == 6:
        store.reboot_machine(10.0)
"""
EVENT_PATTERNS = {
    "print": r'write\(1<.*"coupon"',
    "create marker": r"openat\(.*/marker-.*O_CREAT",
    "delete marker": r"unlink(at)?\(.*/marker-",
    "sync directory": r"fsync\(\d+<[^>]*/store-1>",
    "write log": r"pwrite64\(\d+<[^>]*sqlite3-wal>",
    "sync log": r"f(data)?sync\(\d+<[^>]*sqlite3-wal>",
}


def trace_events(directory):
    options = ["--decode-fds=path", "--trace=write,pwrite64,openat,?unlink,unlinkat,fsync,fdatasync"]
    command = ["strace", *options, f"--output={directory / 'trace'}", sys.executable, "-c", PROGRAM, directory]
    subprocess.run(command, cwd=Path(__file__).parents[2], check=True, stdout=subprocess.DEVNULL)
    lines = (directory / "trace").read_text().splitlines()
    return [name for line in lines for name, pattern in EVENT_PATTERNS.items() if re.match(pattern, line)]


@pytest.mark.slow
@pytest.mark.skipif(shutil.which("strace") is None, reason="needs strace")
def test_power_loss_at_any_call_leaves_one_valid_record_that_covers_every_print(tmp_path):
    """Each lease has a new marker. A record without its marker would forfeit the whole quota."""
    events = trace_events(tmp_path)
    is_creation_synced = is_deletion_synced = is_record_synced = True
    is_record_written, lease_print_count = False, 0
    for event in events:
        match event:
            case "create marker":
                is_creation_synced = is_record_written = is_record_synced = False
                lease_print_count = 0
            case "sync directory":
                is_creation_synced = is_deletion_synced = True
            case "write log":
                assert is_creation_synced
                is_record_written = True
            case "sync log":
                is_record_synced |= is_record_written
            case "delete marker":
                assert is_record_synced
                is_deletion_synced = False
            case "print":
                lease_print_count += 1
                assert is_record_synced and is_deletion_synced and lease_print_count <= MAX_LEASE_COUNT
    assert events.count("print") > 2 * MAX_LEASE_COUNT and events.count("delete marker") > 8
