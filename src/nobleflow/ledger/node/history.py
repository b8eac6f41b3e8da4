"""Timeline histories, which tell whether one database holds all that another has acknowledged.

A timeline has one writer: the server whose promotion began it. Its number does not identify it, because a restore or
a lost disk makes PostgreSQL use a number again. So each promotion leaves a random id in a comment of the history file,
which PostgreSQL copies to all later timelines, standbys and backups.
"""

import sys
from pathlib import Path
from secrets import token_hex

from msgspec import Struct

from nobleflow.network.files import replace_file

_PROMOTION_PREFIX = "# promotion "
_RESTORE_SUFFIX = " restore"


class Timeline(Struct, frozen=True):
    number: int
    start_position: int = 0
    promotion_id: str = ""
    is_restore: bool = False
    """It began from a single copy, so its parent may have acknowledged commits after `start_position`."""


History = tuple[Timeline, ...]
"""A timeline's ancestors, oldest first, and then the timeline itself."""

INITIAL_HISTORY: History = (Timeline(1),)


def can_follow(history: History, wal_position: int, primary_history: History) -> bool:
    """Return whether the WAL that ends at `wal_position` of `history` is a prefix of the primary's."""
    if primary_history[: len(history)] != history:
        return False
    return primary_history == history or wal_position <= primary_history[len(history)].start_position


def is_superseded(history: History, primary_history: History) -> bool:
    """Return whether the primary holds every commit that was acknowledged in `history`, however long its WAL is."""
    if primary_history[: len(history)] != history:
        return False
    # A recovery from a WAL archive on another server puts an unmarked timeline before the one of the restore.
    return not any(timeline.is_restore for timeline in primary_history[len(history) :])


def parse_wal_position(text: str) -> int:
    high, low = text.split("/")
    return int(high, 16) << 32 | int(low, 16)


def parse_history(timeline_number: int, text: str) -> History:
    """Parse the history file of `timeline_number`. Each entry has a parent and the position at which it ended."""
    numbers, starts, comment = [], [(0, "", False)], ""
    for line in map(str.strip, text.splitlines()):
        if line.startswith(_PROMOTION_PREFIX):
            comment = line.removeprefix(_PROMOTION_PREFIX)
        elif line and not line.startswith("#"):
            parent_number, position = line.split()[:2]
            numbers.append(int(parent_number))
            promotion_id = comment.removesuffix(_RESTORE_SUFFIX)
            starts.append((parse_wal_position(position), promotion_id, promotion_id != comment))
            comment = ""
    return tuple(Timeline(number, *start) for number, start in zip([*numbers, timeline_number], starts, strict=True))


def list_history_files(directory: Path) -> list[Path]:
    """Return the history files of the database in `directory`, oldest first."""
    return sorted(directory.glob("pg_wal/????????.history"))


def read_history(directory: Path) -> History:
    """Return the newest history that the database in `directory` knows. Its WAL may end on an earlier timeline."""
    paths = list_history_files(directory)
    return parse_history(int(paths[-1].stem, 16), paths[-1].read_text()) if paths else INITIAL_HISTORY


def truncate_history(history: History, timeline_number: int) -> History:
    return tuple(timeline for timeline in history if timeline.number <= timeline_number)


def read_system_id(directory: Path) -> str | None:
    """Return the id that initdb gave the database, which is the first field of pg_control, or None without one."""
    path = directory / "global/pg_control"
    return str(int.from_bytes(path.read_bytes()[:8], sys.byteorder)) if path.exists() else None


def is_directory_empty(directory: Path) -> bool:
    return not directory.exists() or not any(directory.iterdir())


def record_promotion(directory: Path, *, is_restore: bool) -> None:
    """Give the next timeline an id. PostgreSQL starts its history file with a copy of the parent's."""
    path = max(list_history_files(directory), default=directory / "pg_wal/00000001.history")
    text = path.read_text() if path.exists() else ""
    comment = f"{_PROMOTION_PREFIX}{token_hex(8)}{_RESTORE_SUFFIX if is_restore else ''}\n"
    replace_file(path, (text + comment).encode())
