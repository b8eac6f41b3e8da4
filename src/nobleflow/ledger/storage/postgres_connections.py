"""Transactions and errors of one PostgreSQL connection."""

import asyncio
import re
import socket
from collections.abc import AsyncIterator, Callable
from contextlib import asynccontextmanager, suppress

import asyncpg

from nobleflow.ledger.storage.interface import ConstraintError, DamageError, Query, StorageUnavailableError
from nobleflow.ledger.storage.postgres_mirror import MISMATCH_SQLSTATE
from nobleflow.network.link import set_tcp_timeout

TCP_TIMEOUT_SECONDS = 10
DAMAGE_ERRORS = (asyncpg.InternalServerError, asyncpg.PostgresIOError)
"""Class XX has wrong checksums and damaged indexes. 58030 is the read error of a disk or a checksumming file system."""
LOCK_SCHEMA = f"SELECT pg_advisory_xact_lock({int.from_bytes(b'nobleflo')}); LOCK pg_namespace IN ACCESS SHARE MODE"
"""Held while the schema changes. Only a table's lock makes the session discard what it has cached of the catalogs."""

_RELATION_IN_MESSAGE = re.compile(r'base/\d+/(\d+)|"(\w+)"|(pg_toast_\d+)')


async def enable_keepalive(connection: asyncpg.Connection) -> None:
    """Without it, a statement that has no timeout would wait for ever for a machine that has failed without a reset."""
    server_socket = connection._transport.get_extra_info("socket")  # asyncpg has no parameter for it.
    if server_socket.family != socket.AF_UNIX:
        set_tcp_timeout(server_socket, TCP_TIMEOUT_SECONDS)


@asynccontextmanager
async def translate_errors(timeout_seconds: float | None, close: Callable[[], None]) -> AsyncIterator[None]:
    try:
        async with asyncio.timeout(timeout_seconds):
            yield
    except (OSError, asyncpg.PostgresError, asyncpg.InterfaceError, asyncpg.InternalClientError) as error:
        if (suspects := _find_suspects(error)) is not None:
            raise DamageError(f"the database is damaged: {error}", suspects) from error
        if isinstance(error, asyncpg.IntegrityConstraintViolationError):
            raise ConstraintError(error.message) from error
        close()
        raise StorageUnavailableError(f"{type(error).__name__}: {error}") from error


def _find_suspects(error: Exception) -> list[str] | None:
    """Return the names and file nodes of the relations that `error` mentions, or None if it is no sign of damage."""
    if isinstance(error, DAMAGE_ERRORS):
        return ["".join(groups) for groups in _RELATION_IN_MESSAGE.findall(str(error))] or [""]
    if isinstance(error, asyncpg.PostgresError) and error.sqlstate == MISMATCH_SQLSTATE:
        return [error.table_name or ""]
    if isinstance(error, asyncpg.UniqueViolationError) and error.constraint_name == "transfers_pkey":
        return ["transfers"]  # The page of its sequence is stale.
    return None


async def commit_statement(connection: asyncpg.Connection, query: Query) -> None:
    """Run a statement that commits, and return only if the commit was replicated."""
    warnings: list[asyncpg.PostgresLogMessage] = []

    def record_warning(_: asyncpg.Connection, message: asyncpg.PostgresLogMessage) -> None:
        warnings.append(message)

    connection.add_log_listener(record_warning)
    try:
        await connection.execute(query.sql, *query.parameters)
    finally:
        connection.remove_log_listener(record_warning)
    if warnings:
        # When the wait for the standbys is cancelled, the commit succeeds and only a warning says so.
        raise StorageUnavailableError(f"the commit may not be replicated: {warnings[0].message}")


@asynccontextmanager
async def open_transaction(connection: asyncpg.Connection, begin: str = "BEGIN") -> AsyncIterator[None]:
    try:
        await connection.execute(begin)
        yield
        await commit_statement(connection, Query("COMMIT"))
    except BaseException:
        with suppress(asyncpg.InterfaceError):  # A pool takes a closed connection back by itself.
            connection.terminate()  # A rollback could wait for ever behind a commit that waits for the standbys.
        raise


async def execute_transaction(connection: asyncpg.Connection, statements: str) -> None:
    """`statements` has no parameters, so it is not prepared.

    During that round trip the backend is active, and no timeout would free the locks of a paused service.
    """
    async with open_transaction(connection):
        await connection.execute(statements)
