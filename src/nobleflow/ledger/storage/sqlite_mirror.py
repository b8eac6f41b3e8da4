"""Runs every statement on two SQLite files, and fails if their results differ.

The files share no page and no log, so one fault damages only one. A transaction commits in the first and then in the
second. The first also stores the transaction's statements, so that a crash in between needs no rewrite of a whole file.
"""

import fcntl
import os
import sqlite3
from collections import Counter
from collections.abc import Callable, Iterator, Sequence
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path

import msgspec

from nobleflow.ledger.storage.interface import DamageError, Query, Row, read_migrations
from nobleflow.ledger.storage.sqlite_copies import (
    DIGEST_MODULUS,
    compute_schema_digest,
    connect_copy,
    hash_values,
    inspect_copy,
    list_tables,
    read_schema_version,
    verify_commit_count,
    write_commit_count,
)
from nobleflow.network.files import sync_path

_CANCELLATION_CHECK_INSTRUCTIONS = 1_000_000
_SELECT_LAST_COMMIT = "SELECT commit_count, digest FROM last_commit"


class CommitMismatchError(DamageError):
    """The files have different last commits, as after a crash between them. It is no evidence of a damaged page."""


class _Copy:
    """A connection that sums the hashes of the rows that it changes."""

    def __init__(self, connection: sqlite3.Connection) -> None:
        self.connection = connection
        self.digest_change = 0
        connection.create_function("add_row", -1, self._add_row)
        connection.executescript("PRAGMA temp_store = MEMORY; PRAGMA recursive_triggers = ON")
        self.create_triggers()

    def create_triggers(self) -> None:
        connection = self.connection
        for table in list_tables(connection):
            columns = [row[1] for row in connection.execute(f"PRAGMA table_info({table})")]
            add, remove = (
                f"SELECT add_row({sign}, '{table}', {', '.join(f'{row}.{column}' for column in columns)});"
                for sign, row in ((1, "new"), (-1, "old"))
            )
            for event, body in (("INSERT", add), ("UPDATE", add + remove), ("DELETE", remove)):
                definition = f"{event}_{table} AFTER {event} ON {table} BEGIN {body} END"
                connection.execute(f"CREATE TEMP TRIGGER IF NOT EXISTS {definition}")

    def begin_transaction(self) -> None:
        self.connection.execute("BEGIN IMMEDIATE")
        self.digest_change = 0

    def write_rows(self, sql: str, parameter_rows: Sequence[Row]) -> None:
        if sql.startswith(("CREATE", "ALTER")):
            self.digest_change -= compute_schema_digest(self.connection)
            self.connection.execute(sql)
            self.digest_change += compute_schema_digest(self.connection)
        else:
            self.connection.executemany(sql, parameter_rows)

    def compute_next_commit(self) -> tuple[int, int]:
        """Return the commit count and the digest that the open transaction leads to."""
        commit_count, digest = _read_last_commit(self.connection)
        digest += self.digest_change + hash_values(commit_count + 1) - hash_values(commit_count)
        return commit_count + 1, digest % DIGEST_MODULUS

    def store_commit(self, commit: tuple[int, int], statements: bytes) -> None:
        sql = "UPDATE last_commit SET commit_count = ?, digest = ?, statements = ?"
        self.connection.execute(sql, (*commit, statements))
        self.connection.execute("COMMIT")

    def _add_row(self, sign: int, *values: object) -> None:
        self.digest_change += sign * hash_values(*values)


class MirroredTransaction:
    def __init__(self, copies: Sequence[_Copy]) -> None:
        self._copies = copies
        self._own, self._other = (copy.connection for copy in copies)
        self.statements: list[tuple[str, Sequence[Row]]] = []
        """The SQL of each write, and the parameters of each of its executions."""

    def read_rows(self, sql: str, parameters: Row = ()) -> list[Row]:
        rows = self._own.execute(sql, parameters).fetchall()
        if rows != self._other.execute(sql, parameters).fetchall():
            raise DamageError("the database is damaged: its two files have different rows")
        return rows

    def write_rows(self, sql: str, parameter_rows: Sequence[Row] = ((),)) -> None:
        """`sql` must be deterministic, so it may not read the clock. After a schema change, close the writer."""
        self.statements.append((sql, parameter_rows))
        errors = []
        for copy in self._copies:
            try:
                copy.write_rows(sql, parameter_rows)
            except sqlite3.IntegrityError as error:
                errors.append(error)
        if len(errors) == 1:
            raise DamageError(f"the database is damaged: only one of its two files refused a row: {errors[0]}")
        if errors:
            raise errors[0]


class MirroredWriter:
    def __init__(self, paths: Sequence[Path]) -> None:
        """Raise DamageError or sqlite3.Error unless both files have the newest schema and the same last commit."""
        self._directory = paths[0].parent
        with lock_directory(self._directory), ExitStack() as stack:
            connections = [stack.enter_context(closing(connect_copy(path))) for path in paths]
            version, other_version = map(read_schema_version, connections)
            if version != other_version or read_migrations("sqlite", version):
                raise DamageError(f"the two files have the schemas {version=} and {other_version=}")
            self._copies = list(map(_Copy, connections))
            self._complete_last_commit()
            for copy in self._copies:
                copy.create_triggers()  # That commit may have created a table.
            verify_commit_count(self._directory, commit_count := _read_last_commit(connections[0])[0])
            for connection in connections:
                # A killed process can leave a commit that was written but not synced. This write syncs it before any
                # answer reveals it.
                connection.execute(f"PRAGMA user_version = {version}")
            write_commit_count(self._directory, commit_count)
            sync_path(self._directory)
            self._connections = stack.pop_all()

    def close(self) -> None:
        self._connections.close()

    @contextmanager
    def open_transaction(self) -> Iterator[MirroredTransaction]:
        own, other = self._copies
        with lock_directory(self._directory), own.connection, other.connection:
            for copy in self._copies:
                copy.begin_transaction()
            _verify_last_commits(own.connection, other.connection)
            yield (transaction := MirroredTransaction(self._copies))
            if transaction.statements:
                if (commit := own.compute_next_commit()) != other.compute_next_commit():
                    raise DamageError("the database is damaged: a write changed different rows in its two files")
                own.store_commit(commit, msgspec.msgpack.encode(transaction.statements))
                other.store_commit(commit, b"")
                write_commit_count(self._directory, commit[0])

    def _complete_last_commit(self) -> None:
        own, other = self._copies
        commit = _read_last_commit(own.connection)
        if commit[0] == _read_last_commit(other.connection)[0] + 1:
            (statements,) = own.connection.execute("SELECT statements FROM last_commit").fetchone()
            with other.connection, suppress(msgspec.DecodeError, TypeError):
                other.begin_transaction()
                for sql, parameter_rows in msgspec.msgpack.decode(statements):
                    other.write_rows(sql, parameter_rows)
                if other.compute_next_commit() == commit:
                    other.store_commit(commit, b"")
                other.connection.rollback()
        _verify_last_commits(own.connection, other.connection)


def read_queries(paths: Sequence[Path], queries: Sequence[Query], is_cancelled: Callable[[], bool]) -> list[list[Row]]:
    with _open_snapshots(paths, is_cancelled) as connections:
        own, other = ([item.execute(*query).fetchall() for query in queries] for item in connections)
    if list(map(Counter, own)) != list(map(Counter, other)):
        raise DamageError("the database is damaged: a scan differs between its two files")
    return own


def compare_files(paths: Sequence[Path], is_cancelled: Callable[[], bool]) -> None:
    with _open_snapshots(paths, is_cancelled) as connections:
        for path, inspection in zip(paths, map(inspect_copy, connections), strict=True):
            if not (inspection and inspection.is_intact):
                raise DamageError(f"the database is damaged: path={path} does not match its digest")


@contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    """Held while the two files may differ. Other threads and other services wait for it."""
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        yield
    finally:
        os.close(descriptor)


@contextmanager
def _open_snapshots(paths: Sequence[Path], is_cancelled: Callable[[], bool]) -> Iterator[list[sqlite3.Connection]]:
    with ExitStack() as stack:
        with lock_directory(paths[0].parent):
            connections = [stack.enter_context(closing(sqlite3.connect(path, isolation_level=None))) for path in paths]
            for connection in connections:
                connection.set_progress_handler(is_cancelled, _CANCELLATION_CHECK_INSTRUCTIONS)
                connection.execute("BEGIN")
            _verify_last_commits(*connections)
        yield connections


def _read_last_commit(connection: sqlite3.Connection) -> tuple[int, int]:
    match connection.execute(_SELECT_LAST_COMMIT).fetchall():
        case [(int(commit_count), int(digest))]:
            return commit_count, digest
    raise DamageError("the database is damaged: the table last_commit has no valid row")


def _verify_last_commits(*connections: sqlite3.Connection) -> None:
    own, other = map(_read_last_commit, connections)
    if own != other:
        raise CommitMismatchError(f"the last commits of the two files differ: commit_counts={[own[0], other[0]]}")
