"""Receives a peer's heartbeats, and decides when it is silent. Safety does not depend on these timeouts."""

import asyncio
import contextlib
import heapq
import time
from collections import deque
from collections.abc import Callable

import aiohttp
import msgspec
from msgspec import Struct

from nobleflow.ledger.node.config import Member
from nobleflow.ledger.node.election import Voter
from nobleflow.ledger.node.recovery import NodeStatus
from nobleflow.ledger.node.status import HEARTBEAT_PATH, REQUEST_ERRORS

HEARTBEAT_INTERVAL_SECONDS = 0.1
MIN_SILENCE_TIMEOUT_SECONDS = 0.45
MAX_SILENCE_TIMEOUT_SECONDS = 3.0

_LATE_SECONDS = 0.15
_SLICE_SECONDS = 0.05
_GAP_MEMORY_SECONDS = 30.0
_CONNECT_TIMEOUT_SECONDS = 4.0
"""A connection takes three round trips."""
_RECONNECT_DELAY_SECONDS = 0.1
_OFFSET_SAMPLE_COUNT = 10


class Heartbeat(Struct, kw_only=True):
    voter: Voter
    status: NodeStatus
    requests_handover: bool = False
    """The primary of `voter.term` commits nothing for its clients."""
    is_stopping: bool = False
    """The primary is shutting its server down cleanly."""
    has_final_wal: bool = False
    """This standby has received all WAL of that primary, so the election need not wait for the other."""
    streaming_standbys: dict[str, bool] = {}
    """From the primary, by name: whether the standby is slow."""
    send_time: float = 0.0
    clock_offsets: dict[str, float] = {}
    """By attempt id: the time of a heartbeat's arrival minus its `send_time`. Two opposite ones sum to a round trip."""

    def get_urgent_fields(self) -> tuple[object, ...]:
        return self.voter, self.requests_handover, self.is_stopping, self.has_final_wal, self.status.has_silent_server


_decode_heartbeat = msgspec.msgpack.Decoder(Heartbeat).decode


class SilenceTimeout:
    """Grows while heartbeats are irregular, as on a machine that is short of CPU. One long gap is only a pause."""

    def __init__(self) -> None:
        self._gaps: deque[tuple[float, float]] = deque()
        self.seconds = MIN_SILENCE_TIMEOUT_SECONDS

    def record_gap(self, gap_seconds: float, now: float) -> None:
        if _LATE_SECONDS < gap_seconds < MAX_SILENCE_TIMEOUT_SECONDS:
            self._gaps.append((gap_seconds, now))
        elif self._gaps and self._gaps[0][1] < now - _GAP_MEMORY_SECONDS:
            self._gaps.popleft()
        else:
            return
        recent_gaps = [seconds for seconds, end_time in self._gaps if end_time >= now - _GAP_MEMORY_SECONDS]
        second_longest_gap = heapq.nlargest(2, [*recent_gaps, 0.0, 0.0])[1]
        self.seconds = min(max(MIN_SILENCE_TIMEOUT_SECONDS, 3 * second_longest_gap), MAX_SILENCE_TIMEOUT_SECONDS)


class PeerLink:
    def __init__(self, member: Member, session: aiohttp.ClientSession, handle_change: Callable[[], None]) -> None:
        self.member = member
        self.heartbeat: Heartbeat | None = None
        """The last one, or None while the peer is silent."""
        self.timeout = SilenceTimeout()
        self._session = session
        self._handle_change = handle_change
        self._offsets: deque[float] = deque(maxlen=_OFFSET_SAMPLE_COUNT)

    @property
    def clock_offset(self) -> float:
        return min(self._offsets)

    async def run(self) -> None:
        url = self.member.build_url(self.member.status_port) + HEARTBEAT_PATH
        while True:
            with contextlib.suppress(*REQUEST_ERRORS):
                async with asyncio.timeout(_CONNECT_TIMEOUT_SECONDS):
                    socket = await self._session.ws_connect(url, timeout=aiohttp.ClientWSTimeout(ws_close=0.01))
                async with socket:
                    self._offsets.clear()
                    await self._receive_heartbeats(socket)
                    self._set_heartbeat(None)
            self._set_heartbeat(None)
            await asyncio.sleep(_RECONNECT_DELAY_SECONDS)

    async def _receive_heartbeats(self, socket: aiohttp.ClientWebSocketResponse) -> None:
        """Return when the connection has closed, or has been silent for so long that a new one may be faster."""
        silence_seconds, last_time = 0.0, time.monotonic()
        while silence_seconds <= MAX_SILENCE_TIMEOUT_SECONDS:
            wait_seconds = _SLICE_SECONDS if silence_seconds else _LATE_SECONDS
            try:
                message = await socket.receive(wait_seconds)
            except TimeoutError:
                # Only time in which this node could receive counts, so that its own pause is no evidence.
                silence_seconds += wait_seconds
                if silence_seconds > self.timeout.seconds - _SLICE_SECONDS / 2:
                    self._set_heartbeat(None)
                continue
            if message.type is not aiohttp.WSMsgType.BINARY:
                return
            heartbeat, now = _decode_heartbeat(message.data), time.monotonic()
            self.timeout.record_gap(now - last_time, now)
            self._offsets.append(now - heartbeat.send_time)
            silence_seconds, last_time = 0.0, now
            self._set_heartbeat(heartbeat)

    def _set_heartbeat(self, heartbeat: Heartbeat | None) -> None:
        previous, self.heartbeat = self.heartbeat, heartbeat
        if (previous and previous.get_urgent_fields()) != (heartbeat and heartbeat.get_urgent_fields()):
            self._handle_change()
