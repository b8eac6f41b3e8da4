"""Reads a busy process's client port once per tick, so that handshakes and requests share warm CPU caches."""

import socket

from nobleflow.network.event_loop import move_descriptor_reader
from nobleflow.network.reader_batch import ReaderBatch

MIN_CONNECTION_COUNT = 256
"""With fewer, a batch would rarely have a second request."""


class RequestBatch:
    """See journal/http-server.md."""

    def __init__(self) -> None:
        self.sockets = ReaderBatch()
        self._is_enabled = False

    def add_listener(self, listener: socket.socket) -> None:
        """The running event loop must have a reader for `listener`."""
        move_descriptor_reader(listener.fileno(), self.sockets)
        self._is_enabled = True

    def disable(self) -> None:
        """Call it well before the listener is closed, which resets the connections in its backlog."""
        self._is_enabled = False
        self.sockets.set_deferred(False)

    def read_requests(self, *, is_busy: bool) -> None:
        """Call it in every tick. If one poll leaves input behind, none waits for the next tick."""
        if self.sockets.is_deferred:
            self.sockets.read_sockets()
        is_batching = is_busy and self._is_enabled and self.sockets.reader_count >= MIN_CONNECTION_COUNT
        self.sockets.set_deferred(is_batching and not self.sockets.has_input())
