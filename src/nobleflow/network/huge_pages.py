"""Moves the heap to transparent huge pages. journal/cpu-per-token.md has the measurements.

A token touches dozens of objects that are spread over a heap which the TLB cannot cover with 4 KiB pages.
CPython maps its arenas 1 MiB at a time, so the kernel cannot use a 2 MiB page when they are first written.
"""

import asyncio
import ctypes
import re
from pathlib import Path

COLLAPSE_INTERVAL_SECONDS = 5.0

_MADV_COLLAPSE = 25
_HUGE_PAGE_BYTES = 2 << 20
_HEAP_MAPPING = re.compile(rb"^(\w+)-(\w+) rw-p 0+ 00:00 0 *(?:\[heap\])?$", re.MULTILINE)

_madvise = ctypes.CDLL(None).madvise
_madvise.argtypes = (ctypes.c_void_p, ctypes.c_size_t, ctypes.c_int)


async def maintain_huge_pages() -> None:
    """Run until cancelled. A thread does the work, because the kernel may have to compact memory first."""
    while True:
        await asyncio.sleep(COLLAPSE_INTERVAL_SECONDS)
        await asyncio.to_thread(_collapse_heap)


def list_heap_ranges() -> list[range]:
    """Return the addresses of the private anonymous mappings that are large enough for a huge page."""
    mappings = _HEAP_MAPPING.findall(Path("/proc/self/maps").read_bytes())
    address_ranges = [range(int(start, 16), int(end, 16)) for start, end in mappings]
    return [addresses for addresses in address_ranges if len(addresses) >= _HUGE_PAGE_BYTES]


def _collapse_heap() -> None:
    """Errors are ignored: MADV_COLLAPSE never changes the content of memory, and Linux before 6.1 refuses it."""
    for addresses in list_heap_ranges():
        _madvise(addresses.start, len(addresses), _MADV_COLLAPSE)
