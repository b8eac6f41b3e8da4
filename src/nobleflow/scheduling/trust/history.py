"""What a process remembers of a worker across its connections: its work, gaps, losses and quarantines.

A declaration costs nothing, so a worker's share of users' prompts follows its enrolment and the answers that it has
completed. All processes share its quarantines and the use of its starting allowance, so neither reconnecting nor a
router's restart ends those. See journal/worker-trust.md.
"""

from bisect import bisect
from collections import Counter, OrderedDict
from collections.abc import Callable
from dataclasses import dataclass, field
from functools import partial
from math import inf

from msgspec import Struct, msgpack, structs

from nobleflow.cluster.interface import MembershipView
from nobleflow.cluster.outbox import Outbox
from nobleflow.cluster.shared_tables import SharedTable, SharedTables
from nobleflow.protocol.worker import MAX_JOBS
from nobleflow.scheduling.messages import QuarantineWorker
from nobleflow.scheduling.policy.gaps import GAP_MEMORY_SECONDS
from nobleflow.scheduling.policy.losses import SILENT_LOSS_SECONDS

_TOPIC = "quarantine"
_REDUCTION_TOPIC = "quarantine_reduction"
_MAX_HISTORY_COUNT = 50_000
_STANDBYS_PER_ANSWER = 3
_INITIAL_RENEWAL_STREAM_COUNT = 2
_MAX_GAP_COUNT = 64
_LOSS_MEMORY_SECONDS = 600.0
_SEARCH_MEMORY_SECONDS = 60.0
_GUEST_MOVE_INTERVAL_SECONDS = 2 * _SEARCH_MEMORY_SECONDS
"""A target that remembers the last visit would add up the searches, and then keep the worker."""
MIN_IDLE_CONNECTION_SECONDS = 30.0


@dataclass(slots=True)
class WorkerHistory:
    publish_change: Callable[[], None] = lambda: None
    completed_job_count: int = 0
    is_proven: bool = False
    """Its last completed answer was not empty."""
    granted_standby_count: int = 0
    renewal_stream_count: int = 0
    """The streams that it got only so that their completion would allow further standbys."""
    recent_job_count: float = 0.0
    """Jobs of any kind, with a weight that its pool lets decay."""
    counted_loss_at: float = -inf
    gap_times: tuple[float, ...] = ()
    """When it last returned from a silence, oldest first."""
    first_timeout_at: float = inf
    """Since its last completed answer."""
    suspecting_wallet_id: str | None = None
    quarantine_count: int = 0
    doubling_count: int = 0
    """The exponent of the next quarantine's length."""
    quarantined_until: float = -inf
    quarantine_cause: str = ""
    guest_moved_at: float = -inf
    """The last attempt to send it to a router with its model."""
    searches: dict[str, tuple[float, float]] = field(default_factory=dict)
    """By receipt, the first and the last time at which a job's search for its leader called for a move."""

    @property
    def is_on_probation(self) -> bool:
        """It has not yet completed an answer for each of its quarantines. A hung worker looks healthy while idle."""
        return self.doubling_count > 0

    @property
    def uses_starting_allowance(self) -> bool:
        """Only then do other processes need its counts. Its completed answers have not earned all its standbys."""
        return self.granted_standby_count > _STANDBYS_PER_ANSWER * self.completed_job_count

    def record_job(self, *, is_standby: bool) -> None:
        self.recent_job_count += 1
        self.granted_standby_count += is_standby
        if is_standby and self.uses_starting_allowance:
            self.publish_change()

    def record_completed_job(self, now: float, *, is_empty: bool) -> None:
        """A job that ends during a quarantine does not shorten the next, because it may be the one that caused it."""
        if self.uses_starting_allowance or self.is_on_probation:
            self.publish_change()
        self.completed_job_count += 1
        self.is_proven = not is_empty
        self.first_timeout_at = inf
        if self.doubling_count and now > self.quarantined_until:
            self.doubling_count -= 1

    def record_gap(self, now: float) -> None:
        self.gap_times = (*self.gap_times[1 - _MAX_GAP_COUNT :], now)

    def count_recent_gaps(self, now: float) -> int:
        return len(self.gap_times) - bisect(self.gap_times, now - GAP_MEMORY_SECONDS)

    def record_timeout(self, now: float) -> bool:
        """Return whether it repeats an earlier one. A single outage can make several jobs time out."""
        self.first_timeout_at = min(self.first_timeout_at, now)
        return now - self.first_timeout_at > SILENT_LOSS_SECONDS

    def record_search(self, receipt: str, confirmed_at: float, now: float) -> float:
        """Return for how long the search has called for a move, on any connection to this process."""
        started_at, recorded_at = self.searches.pop(receipt, (now, now))
        if confirmed_at > recorded_at or now - recorded_at > _SEARCH_MEMORY_SECONDS:
            started_at = now
        self.searches[receipt] = started_at, now
        if len(self.searches) > MAX_JOBS:
            del self.searches[next(iter(self.searches))]
        return now - started_at

    def record_guest_move(self, now: float) -> None:
        self.guest_moved_at = now

    def clear_guest_move(self) -> None:
        self.guest_moved_at = -inf

    def allows_guest_move(self, now: float) -> bool:
        """The worker may be unable to reach the target, or be sent back because the target cannot reach a leader."""
        return now - self.guest_moved_at >= _GUEST_MOVE_INTERVAL_SECONDS

    def decay_recent_jobs(self, factor: float) -> None:
        self.recent_job_count *= factor

    def compute_slot_limit(self, max_slots: int) -> int:
        """A worker starts with half of its credential's `max_slots`, and gains one with each completed answer."""
        return min((max_slots + 1) // 2 + self.completed_job_count, max_slots)

    def allows_standby(self, max_slots: int) -> bool:
        return self.granted_standby_count < max_slots / 2 + _STANDBYS_PER_ANSWER * self.completed_job_count

    def needs_renewal_stream(self, max_slots: int) -> bool:
        """Such streams show it prompts too, so its completed answers also bound their number."""
        max_stream_count = _INITIAL_RENEWAL_STREAM_COUNT + self.completed_job_count
        return not self.allows_standby(max_slots) and self.renewal_stream_count < max_stream_count

    def record_renewal_stream(self) -> None:
        self.renewal_stream_count += 1
        self.publish_change()

    def record_loss(self, connected_at: float, now: float) -> bool:
        """Return whether the loss counts toward the alarm, which a worker must not raise by reconnecting."""
        is_established = self.recent_job_count > 0 or now - connected_at > MIN_IDLE_CONNECTION_SECONDS
        if is_counted := is_established and now - self.counted_loss_at > _LOSS_MEMORY_SECONDS:
            self.counted_loss_at = now
        return is_counted


class QuarantineReduction(Struct, array_like=True, gc=False):
    """Only the worker's registry sees its answers end, and any leader may start its next quarantine."""

    worker_id: str
    quarantine_count: int
    doubling_count: int


class _SharedHistory(Struct, array_like=True, gc=False):
    completed_job_count: int
    granted_standby_count: int
    renewal_stream_count: int
    quarantine_count: int
    doubling_count: int
    quarantine_seconds: float
    quarantine_cause: str


class HistoryTable:
    def __init__(self, outbox: Outbox, membership: MembershipView, tables: SharedTables) -> None:
        self._outbox = outbox
        self._membership = membership
        self._histories: OrderedDict[str, WorkerHistory] = OrderedDict()
        self.quarantine_counts: Counter[str] = Counter()
        """By cause, the quarantines that this process started."""
        self._table = SharedTable("worker_histories", _SharedHistory, self._export_history, self._merge_history)
        tables.add_table(self._table)
        membership.subscribe_to_topic(_TOPIC, self._receive_announcement)
        membership.subscribe_to_topic(_REDUCTION_TOPIC, self._receive_reduction)

    def get_history(self, worker_id: str) -> WorkerHistory:
        if (history := self._histories.get(worker_id)) is None:
            history = self._histories[worker_id] = WorkerHistory(partial(self._table.publish_key, worker_id))
        self._histories.move_to_end(worker_id)
        if len(self._histories) > _MAX_HISTORY_COUNT:
            self._histories.popitem(last=False)
        return history

    def find_history(self, worker_id: str) -> WorkerHistory | None:
        return self._histories.get(worker_id)

    def find_quarantined_workers(self) -> dict[str, WorkerHistory]:
        """Include those whose quarantine has ended."""
        return {worker_id: history for worker_id, history in self._histories.items() if history.quarantine_count}

    def record_completed_job(self, worker_id: str, history: WorkerHistory, now: float, *, is_empty: bool) -> None:
        previous_count = history.doubling_count
        history.record_completed_job(now, is_empty=is_empty)
        if history.doubling_count < previous_count:
            reduction = QuarantineReduction(worker_id, history.quarantine_count, history.doubling_count)
            self._membership.announce_to_peers(_REDUCTION_TOPIC, msgpack.encode(reduction))

    def _receive_reduction(self, data: bytes) -> None:
        reduction = msgpack.decode(data, type=QuarantineReduction)
        history = self.find_history(reduction.worker_id)
        if history and history.quarantine_count <= reduction.quarantine_count:
            history.doubling_count = min(history.doubling_count, reduction.doubling_count)

    def publish_quarantine(self, message: QuarantineWorker, now: float) -> None:
        """Apply a quarantine that this process has decided, and tell every other."""
        self.quarantine_counts[message.cause] += 1
        self._outbox.send(self._outbox.local_id, message)
        for peer in self._membership.list_neighbors():
            self._outbox.send(peer.info.process_id, message)
        self._membership.announce_to_peers(_TOPIC, msgpack.encode(message))
        self.record_quarantine(message, now)

    def _receive_announcement(self, data: bytes) -> None:
        message = msgpack.decode(data, type=QuarantineWorker)
        if self.get_history(message.worker_id).quarantine_count < message.quarantine_count:
            self._outbox.send(self._outbox.local_id, message)

    def record_quarantine(self, message: QuarantineWorker, now: float) -> None:
        """Merge a quarantine that any process started."""
        history = self.get_history(message.worker_id)
        history.quarantine_count = max(history.quarantine_count, message.quarantine_count)
        history.doubling_count = max(history.doubling_count, message.doubling_count)
        history.quarantined_until = max(history.quarantined_until, now + message.seconds)
        history.quarantine_cause = message.cause
        history.publish_change()

    def _export_history(self, worker_id: str, now: float) -> _SharedHistory | None:
        if (history := self.find_history(worker_id)) is None:
            return None
        return _SharedHistory(
            history.completed_job_count,
            history.granted_standby_count,
            history.renewal_stream_count,
            history.quarantine_count,
            history.doubling_count,
            max(history.quarantined_until - now, 0.0),
            history.quarantine_cause,
        )

    def _merge_history(self, worker_id: str, shared: _SharedHistory, now: float) -> bool:
        """A worker is at one process at a time, which continues the counts, so the highest ones are the latest.

        Counts that neither begin nor end in the starting allowance are no news, because every answer changes them.
        """
        history, previous = self.get_history(worker_id), self._export_history(worker_id, now)
        used_starting_allowance, previous_doubling_count = history.uses_starting_allowance, history.doubling_count
        history.completed_job_count = max(history.completed_job_count, shared.completed_job_count)
        history.granted_standby_count = max(history.granted_standby_count, shared.granted_standby_count)
        history.renewal_stream_count = max(history.renewal_stream_count, shared.renewal_stream_count)
        if shared.quarantine_count > history.quarantine_count:
            history.doubling_count, seconds = shared.doubling_count, shared.quarantine_seconds
            message = QuarantineWorker(
                worker_id, shared.quarantine_count, shared.doubling_count, seconds, shared.quarantine_cause
            )
            self.record_quarantine(message, now)
            # The registry suspends a connected worker. It must not count the period again, because `now` may be past.
            self._outbox.send(self._outbox.local_id, structs.replace(message, seconds=0.0))
        elif shared.quarantine_count == history.quarantine_count:
            history.doubling_count = min(history.doubling_count, shared.doubling_count)
        if used_starting_allowance or history.uses_starting_allowance:
            return self._export_history(worker_id, now) != previous
        return history.doubling_count != previous_doubling_count  # `record_quarantine` publishes a new quarantine.
