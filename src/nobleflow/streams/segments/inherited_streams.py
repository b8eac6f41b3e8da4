"""The streams of a takeover that have no `StreamLeader` yet. See journal/takeover-latency.md.

Each gets one with its first message, or else in its turn within a budget. No record of a stream commits without its
leader, so the delay loses no event.
"""

from collections.abc import Callable

from nobleflow.protocol.timeouts import MAX_UNCHECKED_TAKEOVER_SECONDS, REATTACHMENT_SECONDS
from nobleflow.streams.leader.context import LeaderContext, RecordSink
from nobleflow.streams.leader.stream_leader import StreamLeader
from nobleflow.streams.state import StreamState

_STANDBY_DELAY_SECONDS = REATTACHMENT_SECONDS / 2
"""Nearly all clients have returned by then."""


class InheritedStreams:
    def __init__(self, context: LeaderContext, has_time: Callable[[], bool]) -> None:
        """`has_time` is that of a `PassBudget` which continues with `start_queued_leaders`."""
        self._context = context
        self._has_time = has_time
        self._streams: dict[str, tuple[RecordSink, StreamState]] = {}
        self._first_check_at = self._first_standby_at = context.clock.monotonic()

    def __len__(self) -> int:
        return len(self._streams)

    def add_stream(self, segment: RecordSink, stream: StreamState) -> None:
        self._streams[stream.opening.receipt] = segment, stream

    def remove_stream(self, receipt: str) -> None:
        self._streams.pop(receipt, None)

    def postpone_optional_work(self, busy_seconds: float) -> None:
        now = self._context.clock.monotonic()
        self._first_check_at = now + min(busy_seconds, MAX_UNCHECKED_TAKEOVER_SECONDS)
        self._first_standby_at = now + _STANDBY_DELAY_SECONDS

    def find_leader(self, receipt: str) -> StreamLeader | None:
        """Return that of any stream which this process leads."""
        leader = self._context.streams.get(receipt)
        return self._start_leader(receipt) if leader is None and receipt in self._streams else leader

    def start_queued_leaders(self) -> None:
        while self._streams and self._has_time():
            self._start_leader(next(reversed(self._streams)))

    def _start_leader(self, receipt: str) -> StreamLeader:
        segment, stream = self._streams.pop(receipt)
        assert stream.info is not None, f"{receipt=} was not accepted"
        leader = StreamLeader(self._context, segment, stream, stream.info.max_tokens, stream.reserved_token_count)
        leader.first_check_at = self._first_check_at
        leader.standby.postpone_start(self._first_standby_at)
        leader.resume_stream(self._context.clock.monotonic())
        return leader
