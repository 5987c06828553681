"""`fedbandit` with a wall clock that the harness can shift, and optionally a planted bug.

Usage: python -m tests.faults.replica_process CLOCK_OFFSET_FILE PLANTED_BUG CHECKPOINT_ROWS ARGUMENT...
"""

import mmap
import struct
import sys
import time

from fedbandit.cli.main import main
from fedbandit.coordinator.aggregation import batches
from fedbandit.server import shared_ranges
from tests.faults.planted_bugs import plant_replica_bug

CLOCK_OFFSET = struct.Struct("d")
MIN_SHARED_BYTES = 100
"""A fault run's models have about 500 bytes, and would otherwise bypass the links' caches."""


def shift_wall_clock(offset_path: str) -> None:
    with open(offset_path, "rb") as file:
        memory = mmap.mmap(file.fileno(), 0, access=mmap.ACCESS_READ)
    read_real_time_s = time.time
    time.time = lambda: read_real_time_s() + CLOCK_OFFSET.unpack(memory)[0]


if __name__ == "__main__":
    shift_wall_clock(sys.argv.pop(1))
    plant_replica_bug(sys.argv.pop(1))
    batches.CHECKPOINT_INTERVAL_ROW_COUNT = int(sys.argv.pop(1)) or batches.CHECKPOINT_INTERVAL_ROW_COUNT
    shared_ranges.MIN_SHARED_BYTES = MIN_SHARED_BYTES
    main()
