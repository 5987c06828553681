"""Keeps glibc from retaining the core's freed memory (journal/design/core-memory.md). It does nothing elsewhere.

Once it has freed a large buffer, glibc allocates those of up to 32 MiB from a heap, which shrinks only at its end, and
only if 64 MiB are free there. Each thread that encodes the settings would keep such a heap.
"""

import asyncio
import ctypes
import platform

TRIM_INTERVAL_S = 10.0

_M_ARENA_MAX = -8


def share_heap_between_threads() -> None:
    """Call it before any thread starts. `malloc_trim` does not shrink the ends of other heaps than the first."""
    if _has_glibc():
        ctypes.CDLL(None).mallopt(_M_ARENA_MAX, 1)


async def trim_heap_periodically() -> None:
    while _has_glibc():
        await asyncio.sleep(TRIM_INTERVAL_S)
        ctypes.CDLL(None).malloc_trim(ctypes.c_size_t(0))


def _has_glibc() -> bool:
    return platform.libc_ver()[0] == "glibc"
