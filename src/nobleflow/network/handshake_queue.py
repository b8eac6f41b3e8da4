"""Admits TLS handshakes a few at a time, newest first. See journal/reconnect-storms.md."""

import asyncio
import contextlib
import os
import socket
from typing import Any

MAX_HANDSHAKES_PER_POLL = 4
"""Each takes 0.5 to 5 ms, and a token needs several passes of the event loop."""

_TCP_ESTABLISHED = 1


class HandshakeQueue(socket.socket):
    """Stands in for a listening socket in `create_server`, which starts a handshake for each result of `accept`.

    A connection is queued once its ClientHello is readable. In an overload, the newest is the one whose client is least
    likely to time out during the handshake. One that its client has closed costs no handshake.
    """

    def __init__(self, listener: socket.socket, timeout_seconds: float) -> None:
        """Take ownership of `listener`. A connection is closed if its handshake has not begun in `timeout_seconds`."""
        super().__init__(fileno=os.dup(listener.fileno()))
        self._listener = listener
        self._timeout_seconds = timeout_seconds
        self._loop = asyncio.get_running_loop()
        self._timers: dict[socket.socket, asyncio.TimerHandle] = {}
        """Of the connections that are queued or have sent nothing."""
        self._queued_addresses: dict[socket.socket, Any] = {}
        self._batch_size = 0
        self._ready_event = os.eventfd(0, os.EFD_NONBLOCK | os.EFD_CLOEXEC)
        listener.setblocking(False)
        self._loop.add_reader(listener.fileno(), self._accept_connections)

    def fileno(self) -> int:
        """Return the descriptor that the server polls. It is readable while a connection is queued."""
        return self._ready_event

    def accept(self) -> tuple[socket.socket, Any]:
        """The event loop calls it until it raises, and again after the next poll if connections remain."""
        while self._queued_addresses and self._batch_size < MAX_HANDSHAKES_PER_POLL:
            connection, address = self._queued_addresses.popitem()
            self._timers.pop(connection).cancel()
            if connection.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _TCP_ESTABLISHED:
                self._batch_size += 1
                return connection, address
            connection.close()
        self._batch_size = 0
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
        os.eventfd_write(self._ready_event, 1)

    def _drop_connection(self, connection: socket.socket) -> None:
        self._timers.pop(connection).cancel()
        self._queued_addresses.pop(connection, None)
        self._loop.remove_reader(connection.fileno())
        connection.close()
