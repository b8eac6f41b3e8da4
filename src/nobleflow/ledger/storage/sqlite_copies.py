"""One file of the SQLite ledger, the digest that tells whether it is intact, and the rewrite of one from the other.

SQLite has no page checksums, and silently drops its log from the first damaged frame on. So each file stores the number
of its commits, and the sum of the hashes of its rows, which every transaction updates by the rows that it changes.
An intact file can still be outdated, so a third file holds the number of commits that may have been acknowledged.
"""

import hashlib
import logging
import os
import sqlite3
from collections.abc import Sequence
from contextlib import closing, suppress
from pathlib import Path
from typing import NamedTuple

import msgspec

from nobleflow.ledger.storage.interface import DamageError, read_migrations
from nobleflow.network.files import sync_path
from nobleflow.protocol.versions import FIRST_VERSION

DIGEST_MODULUS = 2**63
COMMIT_COUNT_FILE_NAME = "commit-count"
_EARLIER_SCHEMA, _NO_SCHEMA = -1, -2
_CACHE_KIBIBYTES = 128 * 1024
_LIST_TABLES = """SELECT name FROM sqlite_schema
                  WHERE type = 'table' AND name <> 'last_commit' AND name NOT LIKE 'sqlite%'"""
_LIST_DEFINITIONS = "SELECT sql FROM sqlite_schema WHERE name NOT LIKE 'sqlite%'"
_ENVIRONMENT_ERROR_CODES = {
    *(sqlite3.SQLITE_BUSY, sqlite3.SQLITE_LOCKED, sqlite3.SQLITE_INTERRUPT, sqlite3.SQLITE_NOMEM, sqlite3.SQLITE_FULL),
    *(sqlite3.SQLITE_CANTOPEN, sqlite3.SQLITE_PERM, sqlite3.SQLITE_IOERR, sqlite3.SQLITE_PROTOCOL),
}
_READ_ERROR_CODES = {sqlite3.SQLITE_IOERR_READ, sqlite3.SQLITE_IOERR_CORRUPTFS}

logger = logging.getLogger(__name__)

_encode_values = msgspec.msgpack.Encoder().encode


class Inspection(NamedTuple):
    """Of a file that passes SQLite's own integrity check."""

    commit_count: int
    """_EARLIER_SCHEMA or _NO_SCHEMA in a file without `last_commit`."""
    digest: int
    is_intact: bool
    """Whether `digest` is the stored one."""


def is_damage(error: Exception) -> bool:
    """Damaged bytes can cause any error, so only those of the machine are no sign of damage."""
    code = getattr(error, "sqlite_errorcode", 0)
    return code in _READ_ERROR_CODES or code & 0xFF not in _ENVIRONMENT_ERROR_CODES


def hash_values(*values: object) -> int:
    return int.from_bytes(hashlib.blake2b(_encode_values(values), digest_size=8).digest())


def write_commit_count(directory: Path, commit_count: int) -> None:
    """Call it after both files have the commit, and before any answer. It overwrites one sector, which is atomic."""
    descriptor = os.open(directory / COMMIT_COUNT_FILE_NAME, os.O_WRONLY | os.O_CREAT | os.O_DSYNC, 0o644)
    try:
        os.write(descriptor, commit_count.to_bytes(8) + hash_values(commit_count).to_bytes(8))
    finally:
        os.close(descriptor)


def verify_commit_count(directory: Path, commit_count: int) -> bool:
    """Raise DamageError if more than `commit_count` commits were recorded. Return False without a valid record."""
    path = directory / COMMIT_COUNT_FILE_NAME
    with suppress(FileNotFoundError):
        content = path.read_bytes()
        if int.from_bytes(content[8:16]) == hash_values(expected_count := int.from_bytes(content[:8])):
            if commit_count < expected_count:
                message = f"the newest intact file has {commit_count=}, but path={path} has {expected_count=}"
                raise DamageError(f"every copy of the ledger is damaged: {message}; restore a backup")
            return True
    return False


def connect_copy(path: Path) -> sqlite3.Connection:
    connection = sqlite3.connect(path, isolation_level=None)
    try:
        connection.executescript(
            f"PRAGMA journal_mode = WAL; PRAGMA synchronous = FULL; PRAGMA cache_size = -{_CACHE_KIBIBYTES}"
        )
    except BaseException:
        connection.close()
        raise
    return connection


def list_tables(connection: sqlite3.Connection) -> list[str]:
    """Return the tables that the digest covers."""
    return [name for (name,) in connection.execute(_LIST_TABLES)]


def read_schema_version(connection: sqlite3.Connection) -> int:
    return int(connection.execute("PRAGMA user_version").fetchone()[0])


def inspect_copy(connection: sqlite3.Connection) -> Inspection | None:
    """Read the whole file. Return None if its structure is damaged."""
    try:
        if connection.execute("PRAGMA integrity_check(1)").fetchall() != [("ok",)]:
            return None
        if not connection.execute("SELECT 1 FROM sqlite_schema WHERE name = 'last_commit'").fetchone():
            return Inspection(_EARLIER_SCHEMA if list_tables(connection) else _NO_SCHEMA, 0, is_intact=True)
        match connection.execute("SELECT commit_count, digest FROM last_commit").fetchall():
            case [(int(commit_count), stored_digest)]:
                digest = _compute_digest(connection, commit_count)
                return Inspection(commit_count, digest, digest == stored_digest)
    except (sqlite3.Error, UnicodeDecodeError) as error:
        if not is_damage(error):
            raise
    return None


def create_first_copy(paths: Sequence[Path]) -> bool:
    """Create a ledger, or return False if an earlier one has a file. No crash leaves `paths[0]` without a schema."""
    directory = paths[0].parent
    if (directory / COMMIT_COUNT_FILE_NAME).exists() or any(any(directory.glob(f"{path.name}*")) for path in paths):
        return False
    temporary_path = directory / f"new-{paths[0].name}"
    with closing(connect_copy(temporary_path)) as connection:
        _migrate_copy(connection, FIRST_VERSION)
        connection.execute("PRAGMA wal_checkpoint(TRUNCATE)")  # That of close() reports no error.
    temporary_path.replace(paths[0])
    sync_path(directory)
    return True


def rebuild_copies(paths: Sequence[Path], cluster_version: int) -> bool:
    """Migrate the newest intact file, and copy it to the other. Return whether that other one was damaged or behind."""
    inspections = {path: _inspect_file(path) for path in paths if path.exists() and path.stat().st_size}
    first, second = map(inspections.get, paths)
    if first and first.commit_count == _EARLIER_SCHEMA and second and second.commit_count >= 0:
        raise DamageError(
            f"path={paths[0]} is that of an earlier release, as after a rollback, so either file may be the newer one."
            f" To keep it, remove {paths[1].name} and {COMMIT_COUNT_FILE_NAME}. To keep the other, remove it instead"
        )
    source_path = _select_source(inspections) or paths[0]
    source_inspection = inspections.get(source_path)
    is_current = verify_commit_count(source_path.parent, source_inspection.commit_count if source_inspection else -1)
    if not source_inspection or source_inspection.commit_count == _NO_SCHEMA:
        raise DamageError(
            f"every copy of the ledger is damaged: path={source_path} is empty, as after a failed backup;"
            " restore a complete backup, or use an empty directory for a new ledger"
        )
    (target_path,) = set(paths) - {source_path}
    target_inspection = inspections.get(target_path, source_inspection)
    is_target_known = target_inspection and (target_inspection.is_intact or target_inspection == source_inspection)
    if not is_current and not is_target_known:
        raise DamageError(f"path={target_path} and {COMMIT_COUNT_FILE_NAME} are damaged; the other file may be old")
    with closing(connect_copy(source_path)) as source:
        _migrate_copy(source, cluster_version)
        try:
            _overwrite_copy(source, target_path)
        except (sqlite3.Error, UnicodeDecodeError) as error:
            if not is_damage(error):
                raise
            # SQLite cannot open it. An overwrite is preferred, because other connections would keep a deleted file.
            for suffix in ("-wal", "-shm", ""):
                target_path.with_name(target_path.name + suffix).unlink(missing_ok=True)
            _overwrite_copy(source, target_path)
    sync_path(target_path.parent)
    # Only `commit-count` tells a lost file from one that never existed, as beside a restored backup.
    has_existed = is_current or target_inspection is None or target_inspection.commit_count != _NO_SCHEMA
    if was_damaged := has_existed and target_path in inspections and target_inspection != source_inspection:
        logger.error("damaged or outdated file was rewritten", extra={"path": str(target_path)})
    return was_damaged


def _select_source(inspections: dict[Path, Inspection | None]) -> Path | None:
    """Return None without any file. Two files with the same content are right even if both were edited with SQL."""
    readable = {path: inspection for path, inspection in inspections.items() if inspection}
    if len(readable) == 2 and len({inspection.digest for inspection in readable.values()}) == 1:
        return next(iter(readable))
    # A file of an earlier schema has no digest, and may be an empty one that was created in place of a lost file.
    are_all_intact = all(inspection and inspection.is_intact for inspection in inspections.values())
    min_commit_count = _NO_SCHEMA if are_all_intact else 0
    commit_counts = {
        path: inspection.commit_count
        for path, inspection in readable.items()
        if inspection.is_intact and inspection.commit_count >= min_commit_count
    }
    if inspections and not commit_counts:
        raise DamageError(f"every copy of the ledger is damaged: paths={list(map(str, inspections))}; restore a backup")
    return max(commit_counts, key=commit_counts.__getitem__, default=None)


def _inspect_file(path: Path) -> Inspection | None:
    with closing(sqlite3.connect(path, isolation_level=None)) as connection:
        return inspect_copy(connection)


def _migrate_copy(connection: sqlite3.Connection, cluster_version: int) -> None:
    """One transaction, so that the digest always fits the schema. A migration counts as a commit."""
    migrations = read_migrations("sqlite", read_schema_version(connection), cluster_version)
    scripts = "".join(f"{script}; PRAGMA user_version = {version};" for version, script in migrations)
    connection.executescript(f"BEGIN IMMEDIATE; {scripts}")
    commit_count = connection.execute("SELECT commit_count FROM last_commit").fetchone()[0] + bool(migrations)
    digest = _compute_digest(connection, commit_count)
    connection.execute("UPDATE last_commit SET commit_count = ?, digest = ?, statements = x''", (commit_count, digest))
    connection.execute("COMMIT")


def _overwrite_copy(source: sqlite3.Connection, path: Path) -> None:
    with closing(connect_copy(path)) as target:
        source.backup(target)


def compute_schema_digest(connection: sqlite3.Connection) -> int:
    return sum(hash_values(*row) for row in connection.execute(_LIST_DEFINITIONS))


def _compute_digest(connection: sqlite3.Connection, commit_count: int) -> int:
    digest = hash_values(commit_count) + hash_values("user_version", read_schema_version(connection))
    digest += compute_schema_digest(connection)
    for table in list_tables(connection):
        digest += sum(hash_values(table, *row) for row in connection.execute(f"SELECT * FROM {table}"))
    return digest % DIGEST_MODULUS
