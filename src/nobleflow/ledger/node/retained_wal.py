"""The unarchived WAL of a replaced database, which its clone retains. See journal/retained-wal.md.

PostgreSQL neither replays nor backs up a subdirectory of pg_wal, and a restore moves it away with its database.
"""

import contextlib
import os
from pathlib import Path

from nobleflow.ledger.node.history import create_server_file
from nobleflow.network.files import replace_file, sync_path

_RETAINED_DIRECTORY = "pg_wal/unarchived"


def list_ready_markers(directory: Path) -> list[Path]:
    return sorted(directory.glob("pg_wal/archive_status/*.ready"))


def list_retained_files(directory: Path) -> list[Path]:
    return sorted(directory.glob(f"{_RETAINED_DIRECTORY}/[!.]*"))  # A name with a dot first is of an incomplete copy.


def retain_unarchived_files(directory: Path, clone_directory: Path) -> None:
    """Add the files of `directory` that await the archive to `clone_directory`, durably. `directory` is unchanged."""
    ready_paths = [directory / "pg_wal" / marker.stem for marker in list_ready_markers(directory)]
    if not (paths := {path.name: path for path in (*list_retained_files(directory), *ready_paths)}):
        return
    output_directory = clone_directory / _RETAINED_DIRECTORY
    output_directory.mkdir(0o700, exist_ok=True)
    os.chown(output_directory, output_directory.parent.stat().st_uid, -1)
    for name, path in paths.items():
        with contextlib.suppress(FileNotFoundError):  # It has been archived and removed.
            _link_or_copy_file(path, output_directory / name)
    sync_path(output_directory)
    sync_path(output_directory.parent)


def _link_or_copy_file(path: Path, output_path: Path) -> None:
    """A link needs no space, but pg_wal may be on another file system."""
    try:
        output_path.hardlink_to(path)
    except OSError:
        content = path.read_bytes()
        create_server_file(output_path)
        replace_file(output_path, content)
