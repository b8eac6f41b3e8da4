"""Buffers messages by destination. A process addresses itself like any other, so logic is written once for both."""

from collections.abc import Callable, Sequence

from msgspec import Struct

from nobleflow.cluster.congestion import CongestionMonitor
from nobleflow.cluster.leader_hints import LeaderHints
from nobleflow.protocol.identifiers import ProcessId, SegmentId, parse_receipt
from nobleflow.protocol.timeouts import SEARCH_TIMEOUT_SECONDS


class RelayMessage(Struct, array_like=True, gc=False):
    """Messages may be lost, duplicated or reordered, so each one states a level and is repeated until it holds."""


class Outbox:
    def __init__(
        self,
        local_id: ProcessId,
        request_flush: Callable[[], None],
        request_proposal: Callable[[], None],
        find_members: Callable[[SegmentId], Sequence[ProcessId]],
        congestion: CongestionMonitor,
    ) -> None:
        self.local_id = local_id
        self.request_flush = request_flush
        self.request_proposal = request_proposal
        """Has the journal's pending records proposed, and the messages sent, without waiting for the next tick."""
        self.find_segment_members = find_members
        self.leader_hints = LeaderHints()
        self._congestion = congestion
        self.get_timeout_factor = congestion.get_timeout_factor
        self.get_backlog_seconds = congestion.get_backlog_seconds
        self.compute_extra_wait = congestion.compute_extra_wait
        self.record_arrival = congestion.record_arrival
        self.has_recent_timer_lag = congestion.has_recent_timer_lag
        self._batches: dict[ProcessId, list[Struct]] = {}

    @property
    def timeout_factor(self) -> float:
        """Multiplies every wait for a peer's answer, and the time until a message is repeated.

        A wait for known peers uses `get_timeout_factor`, which also follows their own late frames.
        """
        return self._congestion.timeout_factor

    @property
    def max_timeout_factor(self) -> float:
        return self._congestion.max_timeout_factor

    @property
    def max_backlog_seconds(self) -> float:
        return self._congestion.max_backlog_seconds

    @property
    def worker_waited_at(self) -> float:
        return self._congestion.worker_waited_at

    @property
    def expects_slow_commits(self) -> bool:
        return self._congestion.expects_slow_commits

    @property
    def has_messages(self) -> bool:
        return bool(self._batches)

    def has_recent_delay(self, now: float) -> bool:
        return self._congestion.has_recent_delay(now)

    def send(self, process_id: ProcessId, message: Struct) -> None:
        batch = self._batches.get(process_id)
        if batch is None:
            self._batches[process_id] = [message]
            self.request_flush()
        else:
            batch.append(message)

    def find_members(self, receipt: str) -> Sequence[ProcessId]:
        """Return the processes that hold the stream. The answer can be outdated, and improves with repetition."""
        return self.find_segment_members(parse_receipt(receipt).segment_id)

    def get_member_timeout_factor(self, segment_id: SegmentId | None) -> float:
        """Return the factor for a wait for any member of that segment."""
        if segment_id is None or self.max_timeout_factor == self.timeout_factor:
            return self.timeout_factor
        return self.get_timeout_factor(self.find_segment_members(segment_id))

    def compute_search_timeout(self, timeout_factor: float, segment_id: SegmentId | None = None) -> float:
        """A backlog does not extend a search for `segment_id` while most of its members are silent."""
        backlog_seconds = self.max_backlog_seconds
        if backlog_seconds and segment_id and self._congestion.are_most_silent(self.find_segment_members(segment_id)):
            backlog_seconds = 0.0
        return max(SEARCH_TIMEOUT_SECONDS * timeout_factor, SEARCH_TIMEOUT_SECONDS + 2 * backlog_seconds)

    def send_to_members(self, receipt: str, message: Struct) -> None:
        for process_id in self.find_members(receipt):
            self.send(process_id, message)

    def find_receivers(self, message_type: type[Struct]) -> set[ProcessId]:
        return {process_id for process_id, batch in self._batches.items() if message_type in map(type, batch)}

    def take_local_messages(self) -> list[Struct] | None:
        return self._batches.pop(self.local_id, None)

    def take_batches(self) -> dict[ProcessId, list[Struct]]:
        assert self.local_id not in self._batches, "local messages are never repeated, so they must be taken first"
        batches, self._batches = self._batches, {}
        return batches
