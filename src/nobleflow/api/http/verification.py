"""Proves that a client is still there: its TCP acknowledges data that was written after the question arose."""

import asyncio
from collections.abc import Callable

from nobleflow.api.http.connection import ClientConnection
from nobleflow.api.http.liveness import measure_silence_seconds

_MIN_POLL_SECONDS = 0.001
_MAX_POLL_SECONDS = 0.25
_POLL_BACKOFF_FACTOR = 1.5


class ClientVerification:
    """The kernel signals no acknowledgement, so it is polled."""

    __slots__ = ("_callback", "_connection", "_keepalive_required_after", "_required_bytes", "_timer")

    def __init__(self, connection: ClientConnection, callback: Callable[[], None], *, counts_response: bool) -> None:
        """`counts_response`: the question is older than the response, so any of its bytes is a proof too."""
        self._connection, self._callback = connection, callback
        offset = connection.response_offset if counts_response else None
        written_bytes = connection.transport.count_written_bytes() if offset is None else offset
        has_probe = connection.write_probe()
        self._required_bytes = written_bytes + 1 if has_probe else written_bytes
        self._keepalive_required_after = None if has_probe else connection.loop.time()
        """Set if the status line has no byte left, so that only TCP's next keepalive probe can give the proof."""
        # This follows the probe's flush. A timer can precede that, and both probes would then share one segment.
        self._timer: asyncio.Handle | None = connection.loop.call_soon(self._schedule_poll, _MIN_POLL_SECONDS)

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
        if is_acknowledged and self._keepalive_required_after is not None:
            elapsed_seconds = connection.loop.time() - self._keepalive_required_after
            is_acknowledged = measure_silence_seconds(connection.transport.socket) < elapsed_seconds
        if is_acknowledged and not connection.compute_reset_wait_seconds():
            self._callback()
        else:
            if delay_seconds == _MIN_POLL_SECONDS and not is_acknowledged and self._keepalive_required_after is None:
                # Linux delays the ACK of one small segment by 40 ms, but not that of two, once the client reads them.
                connection.repeat_probe()
            self._schedule_poll(min(_POLL_BACKOFF_FACTOR * delay_seconds, _MAX_POLL_SECONDS))
