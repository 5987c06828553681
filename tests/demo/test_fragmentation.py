import subprocess
import sys

import pytest

SCRIPT = """
import sys
from fedbandit.simulation.fleet.fragmentation import fill_allocator_gaps

size, is_filled = int(sys.argv[1]), sys.argv[2] == "True"
inherited = [bytes(size) for _ in range(50_000)]
del inherited[::50]
if is_filled:
    fill_allocator_gaps()
created = [bytes(size) for _ in range(500)]
print(len({id(each) // 4096 for each in created}))
"""


def count_written_pages(size, is_filled):
    return int(subprocess.check_output([sys.executable, "-c", SCRIPT, str(size), str(is_filled)], timeout=120))


@pytest.mark.parametrize("size", [60, 600], ids=["small-object allocator", "malloc"])
def test_new_objects_use_adjacent_pages(size):
    assert count_written_pages(size, is_filled=True) < count_written_pages(size, is_filled=False) / 3
