"""Accepts a busy process's new connections once per tick, so that their requests share a wake-up and warm caches."""

import socket

from nobleflow.network.event_loop import move_descriptor_reader
from nobleflow.network.reader_batch import ReaderBatch


class AcceptBatch:
    """See journal/cpu-per-request.md."""

    def __init__(self) -> None:
        self._listeners = ReaderBatch()
        self._is_enabled = False

    def add_listener(self, listener: socket.socket) -> None:
        """A server of the running event loop must be serving `listener`."""
        move_descriptor_reader(listener.fileno(), self._listeners)
        self._is_enabled = True

    def disable(self) -> None:
        """Call it well before a listener is closed, which resets the connections in its backlog."""
        self._is_enabled = False
        self._listeners.set_deferred(False)

    def accept_connections(self, *, is_busy: bool) -> None:
        """Call it in every tick. If more connections wait than one poll accepts, none waits for the next tick."""
        if self._listeners.is_deferred:
            self._listeners.read_sockets()
        self._listeners.set_deferred(is_busy and self._is_enabled and not self._listeners.has_input())
