"""Timeline histories, which tell whether one database holds all that another has acknowledged.

A timeline has one writer: the server whose promotion began it. Its number does not identify it, because a restore or
a lost disk makes PostgreSQL use a number again. So each promotion leaves a random id in a comment of the history file,
which PostgreSQL copies to all later timelines, standbys and backups.

An elected primary numbers its timeline by its term, so that an abandoned promotion never shares a number with a later
one, not even in a WAL archive. PostgreSQL takes the first number without a history file, so empty files fill the gap.
"""

import itertools
import os
import sys
from pathlib import Path
from secrets import token_hex

from msgspec import Struct

from nobleflow.network.files import replace_file

_PROMOTION_PREFIX = "# promotion "
_RESTORE_SUFFIX = " restore"
_ELECTION_PREFIX = "term_"
_HISTORY_PATTERN = "pg_wal/????????.history"


class Timeline(Struct, frozen=True):
    number: int
    start_position: int = 0
    promotion_id: str = ""
    is_restore: bool = False
    """It began from a single copy, so its parent may have acknowledged commits after `start_position`."""

    @property
    def rank(self) -> tuple[bool, int]:
        """Patroni commits nothing after the first election, whatever number it gives a timeline."""
        return self.promotion_id.startswith(_ELECTION_PREFIX), self.number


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
    abandoned = [timeline for timeline in history if timeline not in primary_history]
    is_elected, _ = primary_rank = primary_history[-1].rank
    # A timeline with a commit is an ancestor of every later term.
    if abandoned and not (is_elected and history[-1].rank < primary_rank):
        return False
    # A recovery from a WAL archive on another server puts an unmarked timeline before the one of the restore.
    later = [timeline for timeline in primary_history if timeline not in history]
    return not any(timeline.is_restore for timeline in (*abandoned, *later))


def format_wal_position(position: int) -> str:
    return f"{position >> 32:X}/{position & 0xFFFFFFFF:X}"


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
    """Return the history files of the database in `directory`, oldest first, without the empty placeholders."""
    return sorted(path for path in directory.glob(_HISTORY_PATTERN) if path.stat().st_size)


def remove_later_timelines(directory: Path, timeline_number: int) -> None:
    for path in sorted(directory.glob(_HISTORY_PATTERN), reverse=True):
        if int(path.stem, 16) > timeline_number:
            path.unlink()


def remove_placeholders(directory: Path) -> None:
    """Remove those after the newest timeline. PostgreSQL would try to recover to the last of them."""
    remove_later_timelines(directory, read_history(directory)[-1].number)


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


def record_promotion(directory: Path, *, is_restore: bool, id_prefix: str = "") -> str:
    """Give the next timeline an id, and return it. PostgreSQL starts its history file with a copy of the parent's."""
    path = max(list_history_files(directory), default=directory / "pg_wal/00000001.history")
    create_server_file(path)
    promotion_id = id_prefix + token_hex(8)
    comment = f"{_PROMOTION_PREFIX}{promotion_id}{_RESTORE_SUFFIX if is_restore else ''}\n"
    replace_file(path, (path.read_text() + comment).encode())
    return promotion_id


def prepare_term(directory: Path, term: int, *, is_restore: bool) -> str:
    """Make the next promotion begin the timeline numbered `term`, and return its id."""
    for number in _create_placeholders(directory, term):
        # A recovery from the WAL archive also stops at the first missing number.
        create_server_file(directory / f"pg_wal/archive_status/{number:08X}.history.ready")
    return record_promotion(directory, is_restore=is_restore, id_prefix=_ELECTION_PREFIX)


def write_history(directory: Path, history: History) -> None:
    """Write the file of a timeline that is later than any of the database, as the inverse of `parse_history`."""
    text = ""
    for parent, child in itertools.pairwise(history):
        if child.promotion_id:
            text += f"{_PROMOTION_PREFIX}{child.promotion_id}{_RESTORE_SUFFIX if child.is_restore else ''}\n"
        text += f"{parent.number}\t{format_wal_position(child.start_position)}\tno recovery target specified\n"
    _create_placeholders(directory, history[-1].number)
    create_server_file(path := directory / f"pg_wal/{history[-1].number:08X}.history")
    replace_file(path, text.encode())


def _create_placeholders(directory: Path, timeline_number: int) -> range:
    """Return their numbers, which are those between the newest timeline and `timeline_number`."""
    for number in (numbers := range(read_history(directory)[-1].number + 1, timeline_number)):
        create_server_file(directory / f"pg_wal/{number:08X}.history")
    return numbers


def create_server_file(path: Path) -> None:
    """The server may run as another user than the node."""
    path.touch(0o600)
    os.chown(path, path.parent.stat().st_uid, -1)
