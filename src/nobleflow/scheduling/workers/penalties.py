"""Quarantines of workers that failed a job. Every process is told, so reconnecting elsewhere does not end one."""

import logging
from collections import Counter
from dataclasses import dataclass

from msgspec import msgpack

from nobleflow.cluster.interface import MembershipView
from nobleflow.cluster.outbox import Outbox
from nobleflow.scheduling.messages import QuarantineWorker

logger = logging.getLogger(__name__)

_TOPIC = "quarantine"
_MIN_QUARANTINE_SECONDS = 2.0
_MAX_QUARANTINE_SECONDS = 300.0
_MAX_DOUBLING_COUNT = 8
_RETENTION_SECONDS = 3600.0


@dataclass(slots=True)
class Penalty:
    quarantine_count: int
    doubling_count: int
    """The exponent of the next quarantine's length. Each finished job lowers it by one."""
    ends_at: float
    cause: str


class PenaltyTable:
    def __init__(self, outbox: Outbox, membership: MembershipView) -> None:
        self._outbox = outbox
        self._membership = membership
        self.penalties: dict[str, Penalty] = {}
        """By worker id, in the order of their last quarantine."""
        self.cause_counts: Counter[str] = Counter()
        """The quarantines that this process started."""
        self._suspecting_wallet_ids: dict[str, str] = {}
        """By worker id."""
        membership.subscribe_to_topic(_TOPIC, self._receive_announcement)

    def record_suspicion(self, worker_id: str, wallet_id: str, cause: str, now: float) -> None:
        """A wallet can provoke this failure on a correct worker, so a quarantine takes the streams of two."""
        if self._suspecting_wallet_ids.setdefault(worker_id, wallet_id) != wallet_id:
            del self._suspecting_wallet_ids[worker_id]
            self.start_quarantine(worker_id, cause, now)

    def start_quarantine(self, worker_id: str, cause: str, now: float) -> float:
        """Return when the worker may get jobs again. Failures during a quarantine do not extend it."""
        previous = self.penalties.get(worker_id) or Penalty(0, 0, now, cause)
        if now < previous.ends_at:
            return previous.ends_at
        seconds = min(_MIN_QUARANTINE_SECONDS * (1 << previous.doubling_count), _MAX_QUARANTINE_SECONDS)
        doubling_count = min(previous.doubling_count + 1, _MAX_DOUBLING_COUNT)
        message = QuarantineWorker(worker_id, previous.quarantine_count + 1, doubling_count, seconds, cause)
        self.cause_counts[cause] += 1
        logger.warning("worker quarantined", extra={"worker_id": worker_id, "reason": cause, "seconds": seconds})
        self._outbox.send(self._outbox.local_id, message)
        for peer in self._membership.list_neighbors():
            self._outbox.send(peer.info.process_id, message)
        self._membership.announce_to_peers(_TOPIC, msgpack.encode(message))
        return self.record_quarantine(message, now)

    def _receive_announcement(self, data: bytes) -> None:
        message = msgpack.decode(data, type=QuarantineWorker)
        known = self.penalties.get(message.worker_id)
        if known is None or known.quarantine_count < message.quarantine_count:
            self._outbox.send(self._outbox.local_id, message)

    def record_quarantine(self, message: QuarantineWorker, now: float) -> float:
        """Merge a quarantine that any process started, and return when it ends."""
        penalty = Penalty(message.quarantine_count, message.doubling_count, now + message.seconds, message.cause)
        if previous := self.penalties.pop(message.worker_id, None):
            penalty.quarantine_count = max(penalty.quarantine_count, previous.quarantine_count)
            penalty.doubling_count = max(penalty.doubling_count, previous.doubling_count)
            penalty.ends_at = max(penalty.ends_at, previous.ends_at)
        self.penalties[message.worker_id] = penalty
        while self.penalties[oldest_id := next(iter(self.penalties))].ends_at < now - _RETENTION_SECONDS:
            del self.penalties[oldest_id]
        return penalty.ends_at

    def record_finished_job(self, worker_id: str, now: float) -> None:
        """A job that ends during a quarantine does not count, because it may be the one that caused it."""
        if (penalty := self.penalties.get(worker_id)) and penalty.doubling_count and now > penalty.ends_at:
            penalty.doubling_count -= 1
