"""The first WAL segment of a timeline, which starts with its parent's WAL up to the fork.

A standby's server receives that part again, and that is unsafe in two states. See journal/timeline-switch.md.
These functions run while the server is stopped, except for `may_skip_first_segment`.
"""

import itertools
import os
import sys
from pathlib import Path

import numpy as np

from nobleflow.ledger.node.history import History, create_server_file, read_history, write_history
from nobleflow.ledger.node.recovery import ReadableCopy
from nobleflow.network.files import replace_file

_PAGE_BYTES = 8192
_PAGE_ADDRESS = slice(8, 16)
"""xlp_pageaddr in a page's header. An unwritten page has zeros there, or the address in a recycled segment."""


def may_skip_first_segment(directory: Path, segment_bytes: int, copy: ReadableCopy, primary_history: History) -> bool:
    """Return whether the WAL ends at the next fork, perhaps with an incomplete record that fills its segment.

    The server would request the new timeline from the following segment on, and acknowledge WAL that it cannot replay.
    """
    history, wal_position = copy.history, copy.wal_position
    if primary_history == history or wal_position != primary_history[len(history)].start_position:
        return False
    path = get_segment_path(directory, history[-1].number, wal_position, segment_bytes)
    if not path.exists():
        return False
    with path.open("rb") as file:
        header = os.pread(file.fileno(), _PAGE_ADDRESS.stop, page_offset := segment_bytes - _PAGE_BYTES)
    segment_position = wal_position - wal_position % segment_bytes
    return int.from_bytes(header[_PAGE_ADDRESS], sys.byteorder) == segment_position + page_offset


def create_first_segment(directory: Path, segment_bytes: int, history: History) -> None:
    """Add the last timeline of `history` as a promotion does. The local WAL must end at its fork."""
    *_, parent, child = history
    parent_path, path = (
        get_segment_path(directory, item.number, child.start_position, segment_bytes) for item in (parent, child)
    )
    content = parent_path.read_bytes()[: child.start_position % segment_bytes]
    create_server_file(path)
    replace_file(path, content.ljust(segment_bytes, b"\0"))
    write_history(directory, history)  # Last, because the server reads the segment only if this file exists.


def complete_first_segment(directory: Path, segment_bytes: int) -> None:
    """Fill in what an interrupted receiver has left as zeros. The server prefers this file to the parent's."""
    for parent, child in reversed(list(itertools.pairwise(read_history(directory)))):
        parent_path, path = (
            get_segment_path(directory, item.number, child.start_position, segment_bytes) for item in (parent, child)
        )
        if not path.exists():
            continue
        if parent_path.exists() and parent_path.stat().st_size == path.stat().st_size == segment_bytes:
            byte_count = child.start_position % segment_bytes
            expected, received = (np.fromfile(item, np.uint8, byte_count) for item in (parent_path, path))
            # Any other difference is damage, perhaps of the parent's file.
            if (differing_bytes := received[received != expected]).size and not differing_bytes.any():
                with path.open("r+b") as file:
                    file.write(expected.data)
                    file.flush()
                    os.fsync(file.fileno())
        return  # The server has replayed the earlier timelines before it created this file.


def get_segment_path(directory: Path, timeline_number: int, position: int, segment_bytes: int) -> Path:
    high, low = divmod(position, 1 << 32)
    return directory / f"pg_wal/{timeline_number:08X}{high:08X}{low // segment_bytes:08X}"
