"""Visits the led streams whose timeouts are due, in order and within a budget. See journal/bounded-passes.md."""

from collections import OrderedDict
from collections.abc import Callable

from nobleflow.streams.leader.context import LeaderContext
from nobleflow.streams.leader.stream_leader import StreamLeader

STREAM_CHECK_SECONDS = 0.25
_CHECKS_PER_FULL_ROUND = 4


class StreamChecks:
    def __init__(self, context: LeaderContext, has_time: Callable[[], bool]) -> None:
        self._context = context
        self._has_time = has_time
        self._queue: OrderedDict[StreamLeader, float | None] = OrderedDict()
        """With the `read_at` of a periodic check, or None if only the handoff is due."""
        self._round_count = 0

    def queue_handoffs(self, now: float) -> None:
        for stream, deadline in self._context.handoff_deadlines.items():
            if now >= deadline:
                self._queue.setdefault(stream, None)

    def queue_round(self, read_at: float, now: float) -> None:
        """Call it every STREAM_CHECK_SECONDS. A stream that just journaled a token has a worker and a reader.

        Late event loops space out the tokens of all streams, whose checks would make them later still.
        """
        writers = self._context.writers
        self._round_count += 1
        idle_seconds = STREAM_CHECK_SECONDS + 2 * self._context.outbox.max_backlog_seconds
        streams = writers.list_idle_owners(now - idle_seconds, now)
        if self._round_count % _CHECKS_PER_FULL_ROUND == 0:
            streams += [stream for stream in writers.list_timed_owners() if stream.has_timeouts(now)]
        self._queue.update((stream, read_at) for stream in streams if now >= stream.first_check_at)

    def run_queued(self) -> None:
        while self._queue and self._has_time():
            stream, read_at = self._queue.popitem(last=False)
            if self._context.streams.get(stream.receipt) is not stream:
                continue
            if read_at is None:
                stream.advance_handoff(self._context.clock.monotonic())
            else:
                stream.check_timeouts(read_at, self._context.clock.monotonic())
