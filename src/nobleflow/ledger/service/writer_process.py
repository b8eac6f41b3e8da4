"""Child processes that commit parallel transactions of a large batch, each on its own PostgreSQL connection.

One Python thread is saturated at about 16,000 operations per second (journal/ledger-transactions.md).
"""

import asyncio
import contextlib
import signal
import socket
from collections.abc import Iterator, Sequence
from functools import partial
from typing import NoReturn

import msgspec

from nobleflow.ledger.service.transactions import Commit, LocalWriter
from nobleflow.ledger.storage.interface import DamageError, StorageUnavailableError
from nobleflow.ledger.storage.postgres import CONNECT_TIMEOUT_SECONDS, TRANSACTION_TIMEOUT_SECONDS, PostgresStorage
from nobleflow.network.event_loop import run_event_loop
from nobleflow.network.forking import fork_child
from nobleflow.network.logs import configure_logging
from nobleflow.protocol.ledger import TransactionOperation

WRITER_PROCESS_COUNT = 4
"""With the service, five writers: one for a hot shard, and four for the other seven shards."""
PING_INTERVAL_SECONDS = 1.0
_HEADER_BYTES = 4
_RESPONSE_TIMEOUT_SECONDS = 2 * (CONNECT_TIMEOUT_SECONDS + TRANSACTION_TIMEOUT_SECONDS)
"""More than the sum of the child's timeouts, so only a stopped child exceeds it."""


class _Failure(msgspec.Struct):
    """A StorageUnavailableError, or a DamageError if it has `suspects`."""

    message: str
    suspects: set[str] | None = None


_encode_message = msgspec.msgpack.Encoder().encode
_decode_transaction = msgspec.msgpack.Decoder(tuple[list[TransactionOperation], list[int], bool] | None).decode
"""None is a ping."""
_decode_outcome = msgspec.msgpack.Decoder(Commit | _Failure).decode


class WriterProcess:
    """Calls a `LocalWriter` in a child."""

    def __init__(self, channel: socket.socket) -> None:
        self._channel = channel
        self._channel_lock = asyncio.Lock()
        self._needs_connection = True

    def expire_connection(self) -> None:
        """Make the child connect before its next transaction. An idle connection may be half-open after a failover."""
        self._needs_connection = True

    async def commit_transaction(self, operations: list[TransactionOperation], shards: Sequence[int]) -> Commit:
        """Raise ChildProcessError if the child has exited or stopped. The writer is unusable after a cancellation."""
        needs_connection, self._needs_connection = self._needs_connection, False
        outcome: Commit | _Failure = _decode_outcome(await self._call_child((operations, [*shards], needs_connection)))
        if isinstance(outcome, Commit):
            return outcome
        if outcome.suspects is None:
            raise StorageUnavailableError(outcome.message)
        raise DamageError(outcome.message, outcome.suspects)

    async def monitor_child(self) -> NoReturn:
        """Raise ChildProcessError when the child exits or stops, even if no batch needs it."""
        while True:
            await asyncio.sleep(PING_INTERVAL_SECONDS)
            await self._call_child(None)

    async def _call_child(self, request: object) -> bytearray:
        try:
            async with self._channel_lock, asyncio.timeout(_RESPONSE_TIMEOUT_SECONDS):
                await _send_message(self._channel, request)
                return await _receive_message(self._channel)
        except TimeoutError as error:
            # Not StorageUnavailableError: after a retry, the late response would be read as that of the next batch.
            raise ChildProcessError(f"a writer process did not respond in {_RESPONSE_TIMEOUT_SECONDS:g} s") from error
        except ConnectionError as error:
            raise ChildProcessError("a writer process has exited") from error


@contextlib.contextmanager
def start_writer_processes(dsn: str) -> Iterator[list[WriterProcess]]:
    """Fork, so call this before any thread or event loop starts. The children never outlive this process."""
    with contextlib.ExitStack() as stack:
        writers = []
        for writer_index in range(1, WRITER_PROCESS_COUNT + 1):
            channel, child_channel = socket.socketpair()
            stack.enter_context(channel)
            with child_channel:
                child = fork_child(partial(_run_child, PostgresStorage(dsn, writer_index), child_channel))
            stack.callback(child.join)
            stack.callback(child.kill)
            channel.setblocking(False)
            writers.append(WriterProcess(channel))
        yield writers


def _run_child(storage: PostgresStorage, channel: socket.socket) -> None:
    signal.signal(signal.SIGTERM, signal.SIG_IGN)  # systemd signals every process; the service stops its children.
    configure_logging()
    channel.setblocking(False)
    with contextlib.suppress(ConnectionError):
        run_event_loop(_serve_transactions(storage, channel))


async def _serve_transactions(storage: PostgresStorage, channel: socket.socket) -> None:
    writer = LocalWriter(storage)
    while True:
        if (transaction := _decode_transaction(await _receive_message(channel))) is None:
            await _send_message(channel, None)
            continue
        operations, shards, needs_connection = transaction
        outcome: Commit | _Failure
        try:
            if needs_connection:
                await writer.open()
            outcome = await writer.commit_transaction(operations, shards)
        except DamageError as error:
            storage.damage.suspects.clear()  # The service repairs them, because that may outlast the response timeout.
            outcome = _Failure(str(error), error.suspects)
        except StorageUnavailableError as error:
            outcome = _Failure(str(error))
        await _send_message(channel, outcome)


async def _send_message(channel: socket.socket, message: object) -> None:
    payload = _encode_message(message)
    await asyncio.get_running_loop().sock_sendall(channel, len(payload).to_bytes(_HEADER_BYTES) + payload)


async def _receive_message(channel: socket.socket) -> bytearray:
    """Requests and responses alternate, so `channel` never holds more than one message."""
    data = bytearray()
    while len(data) < _HEADER_BYTES + int.from_bytes(data[:_HEADER_BYTES]):
        chunk = await asyncio.get_running_loop().sock_recv(channel, 1 << 16)
        if not chunk:
            raise ConnectionResetError("the other process closed the channel")
        data += chunk
    return data[_HEADER_BYTES:]
