"""Replaces the local database with a clone of the primary. No other code removes or overwrites a database.

Usage: python -m nobleflow.ledger.node.clone BINARY_DIRECTORY DSN DIRECTORY STAGING_DIRECTORY [OPTION]
OPTION is --unreadable, or --stage, which leaves the clone in STAGING_DIRECTORY for `replace_database`.
"""

import contextlib
import ctypes
import os
import re
import shutil
import subprocess
import sys
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from secrets import token_hex
from typing import IO

import psutil

from nobleflow.ledger.node.history import is_directory_empty, is_superseded, read_history, read_system_id
from nobleflow.ledger.node.page_headers import (
    find_invalid_pages,
    find_referenced_blocks,
    find_zeroed_blocks,
    read_wal_range,
)
from nobleflow.ledger.node.retained_wal import retain_unarchived_files
from nobleflow.ledger.node.server_config import LEDGER_USER
from nobleflow.network.accepted_files import open_copy
from nobleflow.network.files import sync_path

CLONE_LABEL = "nobleflow clone"
"""Distinguishes a clone from an operator's backup."""
UNREADABLE_OPTION = "--unreadable"
STAGE_OPTION = "--stage"
CHECKSUM_ERROR_CHANNEL = "clone_checksum_error"
PROBE_INTERVAL_SECONDS = 1.0
PROBE_TIMEOUT_SECONDS = 6.0
"""Longer than the DSN's connection timeouts for both peers."""
MAX_FAILED_PROBE_COUNT = 3

_AT_FDCWD = -100
_RENAME_EXCHANGE = 2
_PRIMARY_KEYS_QUERY = (
    "SELECT pg_relation_filepath(indrelid), pg_relation_filepath(indexrelid) FROM pg_index "
    "WHERE indisprimary AND indisvalid"
)


class ReplacementError(Exception):
    """The local database may hold acknowledged commits that the clone lacks."""


class SourceLostError(Exception):
    """No primary responds, or another server has become the primary."""


class DamagedPageError(Exception):
    """The primary has a page with a damaged header, or a page of zeros that held rows."""


BACKUP_ERRORS = (DamagedPageError, SourceLostError, subprocess.CalledProcessError)


@dataclass(frozen=True)
class BackupSource:
    binary_directory: Path
    dsn: str
    query_timeout_seconds: float
    """It includes the connection, in which libpq waits for every silent address before the primary's."""

    def run_query(self, query: str, dsn_parameter: str) -> str:
        options = ["--no-psqlrc", "--no-align", "--tuples-only", f"--command={query}", f"{self.dsn}&{dsn_parameter}"]
        command: list[str | Path] = [self.binary_directory / "psql", *options]
        return subprocess.check_output(command, timeout=self.query_timeout_seconds, text=True)


def replace_database(directory: Path, clone_directory: Path, *, is_unreadable: bool = False) -> None:
    """Exchange `directory` atomically with `clone_directory`, a later and durable copy of a primary.

    An unreadable database may have lost its history files. If the clone does not supersede it, it is renamed and kept.
    """
    if is_directory_empty(directory) or _is_superseded_by_clone(directory, clone_directory):
        retain_unarchived_files(directory, clone_directory)
    else:
        if not is_unreadable:
            raise ReplacementError(f"directory={directory} is kept, because the clone does not continue its history")
        # After the exchange the old database has this name, which nothing removes.
        clone_directory = clone_directory.rename(directory.with_name(f"{directory.name}.unreadable-{token_hex(4)}"))
        sync_path(directory.parent)
    directory.mkdir(exist_ok=True)
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(_AT_FDCWD, bytes(clone_directory), _AT_FDCWD, bytes(directory), _RENAME_EXCHANGE):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(directory))
    sync_path(directory.parent)


def _is_superseded_by_clone(directory: Path, clone_directory: Path) -> bool:
    try:
        history = read_history(directory)
    except ValueError:
        return False  # The history file is damaged.
    has_same_id = read_system_id(directory) == read_system_id(clone_directory)
    return has_same_id and is_superseded(history, read_history(clone_directory))


def stage_clone(binary_directory: Path, dsn: str, staging_directory: Path) -> None:
    shutil.rmtree(staging_directory, ignore_errors=True)
    create_verified_backup(BackupSource(binary_directory, dsn, PROBE_TIMEOUT_SECONDS), staging_directory, CLONE_LABEL)


def clone_primary(
    binary_directory: Path, dsn: str, directory: Path, staging_directory: Path, *, is_unreadable: bool = False
) -> None:
    stage_clone(binary_directory, dsn, staging_directory)
    replace_database(directory, staging_directory, is_unreadable=is_unreadable)
    shutil.rmtree(staging_directory, ignore_errors=True)


def create_verified_backup(source: BackupSource, output_directory: Path, label: str) -> None:
    """A read during a write can also give an invalid header, so only a page that has one in two backups is damaged."""
    previous_pages: set[tuple[str, int]] = set()
    while True:
        timeline = require_primary_timeline(source)
        _run_base_backup(source, output_directory, label, timeline)
        invalid_pages = set(find_invalid_pages(output_directory))
        invalid_pages |= _find_lost_pages(source, output_directory)
        if not invalid_pages:
            return
        if damaged_pages := invalid_pages & previous_pages:
            _report_damaged_page(source, timeline)
            path, page_index = min(damaged_pages)
            raise DamagedPageError(f"the primary of {timeline=} has a damaged page: {path=}, {page_index=}")
        previous_pages |= invalid_pages
        shutil.rmtree(output_directory, ignore_errors=True)


def _find_lost_pages(source: BackupSource, backup_directory: Path) -> set[tuple[str, int]]:
    """Return the table and block number of each page of zeros that the table's primary key refers to.

    Extending a file leaves such pages too, so a page without that evidence is valid, also if a command fails.
    """
    if not (zeroed_blocks := find_zeroed_blocks(backup_directory)):
        return set()
    # After the backup, the query omits dropped and rewritten tables, whose files the backup may have padded with zeros.
    try:
        rows = source.run_query(_PRIMARY_KEYS_QUERY, f"dbname={LEDGER_USER}")
        pages = {
            (table_path, block_number)
            for table_path, _, index_path in (row.partition("|") for row in rows.splitlines())
            if table_path in zeroed_blocks
            for block_number in zeroed_blocks[table_path].intersection(
                find_referenced_blocks(backup_directory, index_path)
            )
        }
        truncated_paths = _read_truncated_paths(source.binary_directory, backup_directory) if pages else set()
    except (FileNotFoundError, subprocess.SubprocessError) as error:
        sys.stderr.write(f"the pages of zeros in {backup_directory} are not verified: {type(error).__name__}\n")
        return set()
    return {(path, block_number) for path, block_number in pages if path not in truncated_paths}


def _read_truncated_paths(binary_directory: Path, backup_directory: Path) -> set[str]:
    """Return the relations that were truncated during the backup. A truncation follows its WAL record (storage.c)."""
    timeline, start, end = read_wal_range(backup_directory)
    options = [f"--path={backup_directory / 'pg_wal'}", f"--timeline={timeline}", f"--start={start}", f"--end={end}"]
    records = subprocess.check_output([binary_directory / "pg_waldump", *options, "--rmgr=Storage"], text=True)
    return set(re.findall(r"TRUNCATE (\S+) to ", records))


def _run_base_backup(source: BackupSource, output_directory: Path, label: str, timeline: str) -> None:
    options = [f"--dbname={source.dsn}", f"--pgdata={output_directory}", f"--label={label}"]
    with _report_checksum_error(source, timeline) as error_file:
        run_backup_program(source, timeline, "pg_basebackup", [*options, "--checkpoint=fast", "--no-slot"], error_file)


def run_backup_program(
    source: BackupSource, timeline: str, program: str, options: list[str], error_file: IO[str] | None = None
) -> None:
    """`program` has no timeout, and is silent during a checkpoint or a lock. A second connection probes its source."""
    command = [str(source.binary_directory / program), *options]
    with subprocess.Popen(command, stderr=error_file, env=os.environ | {"LC_ALL": "C"}) as backup:
        failed_probe_count = 0
        while failed_probe_count < MAX_FAILED_PROBE_COUNT:
            with contextlib.suppress(subprocess.TimeoutExpired):
                if exit_code := backup.wait(PROBE_INTERVAL_SECONDS):
                    raise subprocess.CalledProcessError(exit_code, command[0])
                return
            has_source = _fetch_primary_timeline(source) == timeline
            failed_probe_count = 0 if has_source else failed_probe_count + 1
        parent = psutil.Process(backup.pid)
        for process in (*parent.children(), parent):  # A child receives the WAL.
            with contextlib.suppress(psutil.NoSuchProcess):
                process.kill()
    raise SourceLostError(f"{program} is cancelled, because the primary of {timeline=} no longer responds")


@contextlib.contextmanager
def _report_checksum_error(source: BackupSource, timeline: str) -> Iterator[IO[str]]:
    """Yield a file for pg_basebackup's stderr. Notify the primary of `timeline` if it reports a checksum error."""
    with open_copy(b"") as error_path, open(error_path, "w+", errors="replace") as error_file:
        try:
            yield error_file
        finally:
            error_file.seek(0)
            sys.stderr.write(error_text := error_file.read())
            if "checksum error occurred" in error_text:
                _report_damaged_page(source, timeline)


def _report_damaged_page(source: BackupSource, timeline: str) -> None:
    """Notify the primary of `timeline`, which then switches over. Its successor is not notified."""
    if _fetch_primary_timeline(source) == timeline:
        with contextlib.suppress(subprocess.SubprocessError):
            source.run_query(f"NOTIFY {CHECKSUM_ERROR_CHANNEL}", "dbname=postgres")


def require_primary_timeline(source: BackupSource) -> str:
    if (timeline := _fetch_primary_timeline(source)) is None:
        raise SourceLostError("no primary responds")
    return timeline


def _fetch_primary_timeline(source: BackupSource) -> str | None:
    try:
        output = source.run_query("IDENTIFY_SYSTEM", "replication=true")
    except subprocess.SubprocessError:
        return None
    return output.split("|")[1]


if __name__ == "__main__":
    try:
        if STAGE_OPTION in sys.argv[5:]:
            stage_clone(Path(sys.argv[1]), sys.argv[2], Path(sys.argv[4]))
        else:
            is_unreadable = UNREADABLE_OPTION in sys.argv[5:]
            clone_primary(Path(sys.argv[1]), sys.argv[2], *map(Path, sys.argv[3:5]), is_unreadable=is_unreadable)
    except (ReplacementError, *BACKUP_ERRORS) as error:
        sys.exit(str(error))
