"""Keeps a forked process from allocating in the gaps between inherited objects, which copies a page for each gap.

journal/design/store-process-cost.md has the gain.
"""

import ctypes
import gc
from collections import Counter

_OBJECT_SIZES = range(16, 513, 16)
"""The size classes of CPython's small-object allocator."""
_POOL_BYTES = 16_384
"""That allocator starts an empty pool only when the other pools of its size class are full."""
_MIN_EMPTY_POOL_FRACTION = 0.9
_CHUNK_BYTES = 32
"""glibc's smallest chunk, which it cuts from the smallest free chunks first."""
_CHUNK_HEADER_BYTES = 8
_MAX_FILLED_BYTES = 32 * 2**20
"""For each block size. It ends the loop under an allocator with another layout."""


def fill_allocator_gaps() -> None:
    """Allocate the free blocks between live objects, and never free them. Later objects then go to adjacent pages."""
    gc.collect()  # Also empties the interpreter's free lists.
    _allocate_until_empty_pool("PyMem_RawMalloc", _CHUNK_BYTES, _CHUNK_HEADER_BYTES)
    for size in _OBJECT_SIZES:
        _allocate_until_empty_pool("PyObject_Malloc", size, 0)


def _allocate_until_empty_pool(function_name: str, block_bytes: int, header_bytes: int) -> None:
    allocate = ctypes.PYFUNCTYPE(ctypes.c_size_t, ctypes.c_size_t)((function_name, ctypes.pythonapi))
    bytes_by_pool: Counter[int] = Counter()
    for _ in range(_MAX_FILLED_BYTES // block_bytes):
        pool_index = allocate(block_bytes - header_bytes) // _POOL_BYTES
        bytes_by_pool[pool_index] += block_bytes
        if bytes_by_pool[pool_index] >= _MIN_EMPTY_POOL_FRACTION * _POOL_BYTES:
            return
