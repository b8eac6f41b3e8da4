"""Reads a busy process's client port at intervals, so that handshakes and requests share warm CPU caches.

The first request after a tick's tokens costs several times as much as the next. See journal/http-server.md.
"""

import socket
import struct
import time
from math import inf

from nobleflow.network.event_loop import move_descriptor_reader
from nobleflow.network.reader_batch import ReaderBatch
from nobleflow.protocol.clock import Clock

MIN_CONNECTION_COUNT = 256
"""With fewer, a batch would rarely have a second request."""
BURST_CONNECTION_COUNT = 12
"""So many new connections in one batch are probably the stalled clients of a failed router."""
BURST_SECONDS = 1.0

_EARLY_TICK_SECONDS = 0.002
"""The timer of a tick at the start of an interval may fire this early."""
# The field tcpi_unacked of Linux's struct tcp_info, which for a listener is the length of its backlog.
_TCP_INFO = struct.Struct("24xI")


class RequestBatch:
    def __init__(self, hold_seconds: float, clock: Clock = time) -> None:
        self.sockets = ReaderBatch()
        self._hold_seconds = hold_seconds
        self._clock = clock
        self._listener: socket.socket | None = None
        self._interval_index = 0
        self._burst_end_time = -inf

    def add_listener(self, listener: socket.socket) -> None:
        """The running event loop must have a reader for `listener`."""
        move_descriptor_reader(listener.fileno(), self.sockets)
        self._listener = listener

    def disable(self) -> None:
        """Call it well before the listener is closed, which resets the connections in its backlog."""
        self._listener = None
        self.sockets.set_deferred(False)

    def read_requests(self, *, is_busy: bool) -> None:
        """Call it in every tick. If one poll leaves input behind, none waits for the next tick."""
        is_batching = is_busy and self._hold_seconds and self.sockets.reader_count >= MIN_CONNECTION_COUNT
        if self._listener is None or not is_batching:
            self.sockets.set_deferred(False)
        elif self._has_burst(self._listener) or self._start_interval() or not self.sockets.is_deferred:
            self.sockets.read_sockets()
            self.sockets.set_deferred(not self.sockets.has_input())

    def _start_interval(self) -> bool:
        """Intervals follow the Unix clock, so the routers' batches also share their messages to each other."""
        previous_index = self._interval_index
        self._interval_index = int((self._clock.time() + _EARLY_TICK_SECONDS) / self._hold_seconds)
        return self._interval_index != previous_index

    def _has_burst(self, listener: socket.socket) -> bool:
        now = self._clock.monotonic()
        (backlog_length,) = _TCP_INFO.unpack(listener.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _TCP_INFO.size))
        if backlog_length >= BURST_CONNECTION_COUNT:
            self._burst_end_time = now + BURST_SECONDS
        return now < self._burst_end_time
