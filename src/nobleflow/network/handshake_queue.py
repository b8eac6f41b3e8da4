"""Limits the time for TLS handshakes in each pass of the event loop. See journal/reconnect-storms.md."""

import asyncio
import contextlib
import os
import socket
import time
from collections import OrderedDict
from collections.abc import Callable
from typing import Any

from nobleflow.network.event_loop import run_descriptor_reader
from nobleflow.protocol.clock import Clock

FIRST_BATCH_SECONDS = 0.006
BATCH_SHARE = 0.5
"""Of the other work in a pass. A token needs several passes, so a batch must not lengthen a short one much."""
MAX_BATCH_SECONDS = 0.025
STARTUP_BATCH_SECONDS = 0.06
"""After a restart of all routers, nearly every stream is waiting for a handshake."""
STARTUP_SECONDS = 15.0
MAX_QUEUED_SECONDS = 4.0
"""A reset then sends the client to another router, before its own timeout would."""

_INITIAL_HANDSHAKE_SECONDS = 0.002
_MIN_HANDSHAKE_SECONDS = 0.0005
"""Connections that fail at once must not make the next batch larger than real handshakes would."""
_TCP_ESTABLISHED = 1


class HandshakeQueue(socket.socket):
    """Stands in for a listening socket in `create_server`, which starts a handshake for each result of `accept`.

    A connection is queued once its ClientHello is readable. One that its client has closed costs no handshake.
    """

    def __init__(
        self,
        listener: socket.socket,
        timeout_seconds: float,
        is_deferred: Callable[[], bool] = lambda: False,
        clock: Clock = time,
        *,
        admits_newest_first: bool,
    ) -> None:
        """Take ownership of `listener`. A connection is closed if it sends nothing in `timeout_seconds`.

        While `is_deferred` holds during the startup, other work is more urgent, and a batch has one handshake.
        `admits_newest_first` suits dialers with a short timeout, which would otherwise end during the handshake.
        """
        super().__init__(fileno=os.dup(listener.fileno()))
        self._listener = listener
        self._timeout_seconds = timeout_seconds
        self._loop = asyncio.get_running_loop()
        self._timers: dict[socket.socket, asyncio.TimerHandle] = {}
        """Of the connections that are queued or have sent nothing."""
        self._queued_addresses: OrderedDict[socket.socket, Any] = OrderedDict()
        self._admits_newest_first = admits_newest_first
        self._is_deferred = is_deferred
        self._clock = clock
        self._startup_end_time = clock.monotonic() + STARTUP_SECONDS
        self._handshake_seconds = _INITIAL_HANDSHAKE_SECONDS
        self._batch_seconds = self._batch_start_time = 0.0
        self._pass_start_time = 0.0
        self._previous_batch_seconds: float | None = None
        """None if that batch emptied the queue, so that the loop may have been idle since."""
        self._batch: list[socket.socket] = []
        self._ready_event = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        listener.setblocking(False)
        self._loop.add_reader(listener.fileno(), self._accept_connections)

    @property
    def queued_count(self) -> int:
        return len(self._queued_addresses)

    def fileno(self) -> int:
        """Return the descriptor that the server polls. It is readable while a connection is queued."""
        return self._ready_event

    def accept(self) -> tuple[socket.socket, Any]:
        """The event loop calls it until it raises, and again after the next poll if connections remain."""
        if not self._batch:
            self._batch_seconds = self._choose_batch_seconds()
        while self._queued_addresses and len(self._batch) * self._handshake_seconds < self._batch_seconds:
            connection, address = self._queued_addresses.popitem(last=self._admits_newest_first)
            self._timers.pop(connection).cancel()
            if connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _TCP_ESTABLISHED:
                if not self._batch:
                    self._loop.call_soon(self._start_measurement)
                self._batch.append(connection)
                return connection, address
            connection.close()
        if self._batch:
            self._loop.call_soon(self._answer_hellos, self._batch)
            self._batch = []
        if not self._queued_addresses:
            with contextlib.suppress(BlockingIOError):
                os.eventfd_read(self._ready_event)
        raise BlockingIOError

    def close(self) -> None:
        if self._listener.fileno() < 0:
            return
        self._loop.remove_reader(self._listener.fileno())
        self._listener.close()
        for connection in list(self._timers):
            self._drop_connection(connection)
        os.close(self._ready_event)
        self._ready_event = -1
        super().close()

    def _choose_batch_seconds(self) -> float:
        now = self._clock.monotonic()
        pass_seconds, self._pass_start_time = now - self._pass_start_time, now
        if now < self._startup_end_time:
            return _MIN_HANDSHAKE_SECONDS if self._is_deferred() else STARTUP_BATCH_SECONDS
        if self._previous_batch_seconds is None:
            return FIRST_BATCH_SECONDS
        other_seconds = pass_seconds - self._previous_batch_seconds
        return min(max(BATCH_SHARE * other_seconds, _MIN_HANDSHAKE_SECONDS), MAX_BATCH_SECONDS)

    def _start_measurement(self) -> None:
        """The server's task for each connection of the batch runs between this callback and `_answer_hellos`."""
        self._batch_start_time = self._clock.monotonic()

    def _answer_hellos(self, batch: list[socket.socket]) -> None:
        """A transport does the key exchange in its first read, which must not be left out of the measurement."""
        for connection in batch:
            run_descriptor_reader(connection.fileno())
        batch_seconds = self._clock.monotonic() - self._batch_start_time
        self._previous_batch_seconds = batch_seconds if self._queued_addresses else None
        seconds = max(batch_seconds / len(batch), _MIN_HANDSHAKE_SECONDS)
        self._handshake_seconds += (seconds - self._handshake_seconds) / 2

    def _accept_connections(self) -> None:
        while True:
            try:
                connection, address = self._listener.accept()
            except ConnectionAbortedError:
                continue
            except BlockingIOError:
                return
            self._timers[connection] = self._loop.call_later(self._timeout_seconds, self._drop_connection, connection)
            self._loop.add_reader(connection.fileno(), self._queue_connection, connection, address)

    def _queue_connection(self, connection: socket.socket, address: Any) -> None:
        self._loop.remove_reader(connection.fileno())
        self._queued_addresses[connection] = address
        self._timers[connection].cancel()
        self._timers[connection] = self._loop.call_later(MAX_QUEUED_SECONDS, self._drop_connection, connection)
        os.eventfd_write(self._ready_event, 1)

    def _drop_connection(self, connection: socket.socket) -> None:
        self._timers.pop(connection).cancel()
        self._queued_addresses.pop(connection, None)
        self._loop.remove_reader(connection.fileno())
        connection.close()
