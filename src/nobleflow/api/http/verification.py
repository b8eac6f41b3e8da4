"""Proves that a client is still there: its TCP acknowledges data that was written after the question arose."""

import asyncio
from collections.abc import Callable

from nobleflow.api.http.connection import ClientConnection

_MIN_POLL_SECONDS = 0.001
_MAX_POLL_SECONDS = 0.25
_POLL_BACKOFF_FACTOR = 1.5


class ClientVerification:
    """The kernel signals no acknowledgement, so it is polled."""

    __slots__ = ("_callback", "_connection", "_required_bytes", "_timer")

    def __init__(self, connection: ClientConnection, callback: Callable[[], None]) -> None:
        self._connection, self._callback = connection, callback
        self._timer: asyncio.TimerHandle | None = None
        written_bytes = connection.transport.count_written_bytes()
        self._required_bytes = written_bytes + 1 if connection.write_probe() else written_bytes
        self._schedule_poll(_MIN_POLL_SECONDS)

    def cancel(self) -> None:
        if self._timer:
            self._timer.cancel()
            self._timer = None

    def _schedule_poll(self, delay_seconds: float) -> None:
        self._timer = self._connection.loop.call_later(delay_seconds, self._poll_client, delay_seconds)

    def _poll_client(self, delay_seconds: float) -> None:
        connection, self._timer = self._connection, None
        if connection.transport.is_closing():
            return
        # A TCP proxy still acknowledges data after it has passed on its client's close.
        is_acknowledged = connection.transport.count_acknowledged_bytes() >= self._required_bytes
        if is_acknowledged and not connection.compute_reset_wait_seconds():
            self._callback()
        else:
            self._schedule_poll(min(_POLL_BACKOFF_FACTOR * delay_seconds, _MAX_POLL_SECONDS))
