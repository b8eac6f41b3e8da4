"""The selection of the memory that a router moves to huge pages."""

import ctypes
import mmap
from pathlib import Path

from nobleflow.network.huge_pages import list_heap_ranges

SIZE_BYTES = 4 << 20


def is_in_heap_range(buffer: bytearray | mmap.mmap) -> bool:
    address = ctypes.addressof(ctypes.c_char.from_buffer(buffer))
    return any(address in addresses for addresses in list_heap_ranges())


def test_heap_ranges_include_allocated_memory_and_exclude_mapped_files(tmp_path: Path) -> None:
    assert is_in_heap_range(bytearray(SIZE_BYTES))
    with (tmp_path / "mapped").open("w+b") as file:
        file.truncate(SIZE_BYTES)
        with mmap.mmap(file.fileno(), SIZE_BYTES, mmap.MAP_PRIVATE) as mapped_file:
            assert not is_in_heap_range(mapped_file)
