"""Finds the damaged pages that pg_basebackup copies without an error.

It verifies no checksum of a page that appears new (`pd_upper` is 0), or whose LSN is not before the backup's start
(basebackup.c). A damaged header usually meets one of these conditions. A page of zeros is valid unless it was in use.
"""

import json
import re
import struct
import sys
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

from nobleflow.ledger.node.history import parse_wal_position

_PAGE_BYTES = 8192
_EMPTY_PAGE = bytes(_PAGE_BYTES)
_HEADER = struct.Struct("=II6xH")
"""Both halves of `pd_lsn`, and `pd_upper`, in the machine's byte order (bufpage.h)."""
# PostgreSQL resets an invalid page of the free space map or the visibility map when it reads one.
_MAIN_FORK_PATH = re.compile(r"(global|base/\d+)/\d+(\.\d+)?")
_SEGMENT_PAGE_COUNT = 2**30 // _PAGE_BYTES

# The layout of a B-tree page (bufpage.h, itemid.h, itup.h and nbtree.h).
_BTREE_PAGE = struct.Struct("=II4xH8162x4xI4xH2x")
"""Both halves of `pd_lsn`, `pd_lower`, `btpo_next` and `btpo_flags`."""
_INDEX_TUPLE = struct.Struct("=HHHH")
"""Both halves of `t_tid`'s block number, its offset number, and `t_info`."""
_ITEM_POINTER = struct.Struct("=HH2x")
_ITEM_ID = struct.Struct("=I")
_ITEM_IDS_OFFSET = 24
_ITEM_OFFSET_MASK = 0x7FFF
_ITEM_OFFSET_SHIFT = 0 if sys.byteorder == "little" else 17
_BTP_LEAF, _BTP_DELETED, _BTP_HALF_DEAD = 1, 4, 16
_INDEX_ALT_TID_MASK = 0x2000
_BT_OFFSET_MASK = 0x0FFF


class WalRange(NamedTuple):
    timeline: int
    start: str
    end: str


def read_wal_range(backup_directory: Path) -> WalRange:
    """A backup of a primary has one timeline."""
    wal_range = _read_manifest(backup_directory)["WAL-Ranges"][0]
    return WalRange(wal_range["Timeline"], wal_range["Start-LSN"], wal_range["End-LSN"])


def find_invalid_pages(backup_directory: Path) -> Iterator[tuple[str, int]]:
    """Yield the file and page index of each impossible header. Its page is damaged, or was read during a write."""
    wal_ranges = _read_manifest(backup_directory)["WAL-Ranges"]
    end_position = max(parse_wal_position(wal_range["End-LSN"]) for wal_range in wal_ranges)
    for path, page_index, page in _read_main_forks(backup_directory):
        high, low, upper_offset = _HEADER.unpack_from(page)
        # A page is written after its WAL, so its LSN cannot be after the end of the backup.
        if (high << 32 | low) > end_position or (upper_offset == 0 and page != _EMPTY_PAGE):
            yield path, page_index


def find_zeroed_blocks(backup_directory: Path) -> dict[str, set[int]]:
    """Return the block numbers of the pages of zeros, by the path of their relation's first segment."""
    blocks = defaultdict(set)
    for path, page_index, page in _read_main_forks(backup_directory):
        if page == _EMPTY_PAGE:
            relation_path, _, segment = path.partition(".")
            blocks[relation_path].add(int(segment or 0) * _SEGMENT_PAGE_COUNT + page_index)
    return dict(blocks)


def find_referenced_blocks(backup_directory: Path, index_path: str) -> Iterator[int]:
    """Yield the table's block number of each entry that the B-tree `index_path` had at the start of the backup.

    The backup's checkpoint wrote those blocks, so only damage or a later truncation makes one a page of zeros.
    """
    start_position = parse_wal_position(read_wal_range(backup_directory).start)
    for _, _, page in _read_main_forks(backup_directory, index_path):
        high, low, lower_offset, right_sibling, flags = _BTREE_PAGE.unpack(page)
        # A later page may be torn, because pg_basebackup has not verified its checksum.
        if (high << 32 | low) >= start_position or flags & (_BTP_LEAF | _BTP_DELETED | _BTP_HALF_DEAD) != _BTP_LEAF:
            continue
        # The first item of a page with a right sibling is its high key.
        item_ids = page[_ITEM_IDS_OFFSET + (_ITEM_ID.size if right_sibling else 0) : lower_offset]
        # Dead items count too: a scan marks those that refer to a page of zeros, and vacuum removes the others first.
        for (item_id,) in _ITEM_ID.iter_unpack(item_ids):
            offset = item_id >> _ITEM_OFFSET_SHIFT & _ITEM_OFFSET_MASK
            high, low, offset_number, info = _INDEX_TUPLE.unpack_from(page, offset)
            if info & _INDEX_ALT_TID_MASK:  # `t_tid` holds the offset and length of a posting list.
                start = offset + low
                pointers = page[start : start + (offset_number & _BT_OFFSET_MASK) * _ITEM_POINTER.size]
                yield from (high << 16 | low for high, low in _ITEM_POINTER.iter_unpack(pointers))
            else:
                yield high << 16 | low


def _read_manifest(backup_directory: Path) -> Any:
    return json.loads((backup_directory / "backup_manifest").read_bytes())


def _read_main_forks(backup_directory: Path, relation_path: str | None = None) -> Iterator[tuple[str, int, bytes]]:
    """Yield the file, index and content of each page of `relation_path`, or of all relations."""
    paths = (entry.get("Path", "") for entry in _read_manifest(backup_directory)["Files"])
    for path in filter(_MAIN_FORK_PATH.fullmatch, paths):
        if relation_path in (None, path.partition(".")[0]):
            with (backup_directory / path).open("rb") as file:
                page_index = 0
                # A partial last page is from a concurrent extension of the file.
                while len(page := file.read(_PAGE_BYTES)) == _PAGE_BYTES:
                    yield path, page_index, page
                    page_index += 1
