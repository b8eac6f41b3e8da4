"""Finds the damaged pages that pg_basebackup copies without an error.

It verifies no checksum of a page that appears new (`pd_upper` is 0), or whose LSN is not before the backup's start
(basebackup.c). A damaged header usually meets one of these conditions.
"""

import json
import re
import struct
from collections.abc import Iterator
from pathlib import Path

from nobleflow.ledger.node.history import parse_wal_position

_PAGE_BYTES = 8192
_EMPTY_PAGE = bytes(_PAGE_BYTES)
_HEADER = struct.Struct("=II6xH")
"""Both halves of `pd_lsn`, and `pd_upper`, in the machine's byte order (bufpage.h)."""
# PostgreSQL resets an invalid page of the free space map or the visibility map when it reads one.
_MAIN_FORK_PATH = re.compile(r"(global|base/\d+)/\d+(\.\d+)?")


def find_invalid_pages(backup_directory: Path) -> Iterator[tuple[str, int]]:
    """Yield the file and page index of each impossible header. Its page is damaged, or was read during a write."""
    manifest = json.loads((backup_directory / "backup_manifest").read_bytes())
    end_position = max(parse_wal_position(wal_range["End-LSN"]) for wal_range in manifest["WAL-Ranges"])
    for path in filter(_MAIN_FORK_PATH.fullmatch, (entry.get("Path", "") for entry in manifest["Files"])):
        with (backup_directory / path).open("rb") as file:
            page_index = 0
            # A partial last page is from a concurrent extension of the file.
            while len(page := file.read(_PAGE_BYTES)) == _PAGE_BYTES:
                high, low, upper_offset = _HEADER.unpack_from(page)
                # A page is written after its WAL, so its LSN cannot be after the end of the backup.
                if (high << 32 | low) > end_position or (upper_offset == 0 and page != _EMPTY_PAGE):
                    yield path, page_index
                page_index += 1
