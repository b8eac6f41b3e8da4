"""Replaces the local database with a clone of the primary. No other code removes or overwrites a database.

Usage: python -m nobleflow.ledger.node.clone PG_BASEBACKUP DSN DIRECTORY STAGING_DIRECTORY
"""

import ctypes
import os
import shutil
import subprocess
import sys
from pathlib import Path

from nobleflow.ledger.node.binaries import sync_directory
from nobleflow.ledger.node.history import is_directory_empty, is_superseded, read_history, read_system_id

CLONE_LABEL = "nobleflow clone"
"""Distinguishes a clone from an operator's backup."""

_AT_FDCWD = -100
_RENAME_EXCHANGE = 2


class ReplacementError(Exception):
    """The local database may hold acknowledged commits that the clone lacks."""


def replace_database(directory: Path, clone_directory: Path) -> None:
    """Exchange `directory` atomically with `clone_directory`, a later and durable copy of a primary."""
    if not is_directory_empty(directory) and not (
        read_system_id(directory) == read_system_id(clone_directory)
        and is_superseded(read_history(directory), read_history(clone_directory))
    ):
        raise ReplacementError(f"directory={directory} is kept, because the clone does not continue its history")
    directory.mkdir(exist_ok=True)
    libc = ctypes.CDLL(None, use_errno=True)
    if libc.renameat2(_AT_FDCWD, bytes(clone_directory), _AT_FDCWD, bytes(directory), _RENAME_EXCHANGE):
        raise OSError(ctypes.get_errno(), os.strerror(ctypes.get_errno()), str(directory))
    sync_directory(directory.parent)


def clone_primary(pg_basebackup: str, dsn: str, directory: Path, staging_directory: Path) -> None:
    options = [f"--dbname={dsn}", f"--pgdata={staging_directory}", f"--label={CLONE_LABEL}"]
    shutil.rmtree(staging_directory, ignore_errors=True)
    subprocess.run([pg_basebackup, *options, "--checkpoint=fast", "--no-slot", "--no-manifest"], check=True)
    replace_database(directory, staging_directory)
    shutil.rmtree(staging_directory)


if __name__ == "__main__":
    try:
        clone_primary(sys.argv[1], sys.argv[2], Path(sys.argv[3]), Path(sys.argv[4]))
    except (ReplacementError, subprocess.CalledProcessError) as error:
        sys.exit(str(error))
