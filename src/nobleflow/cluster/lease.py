"""Tracks the process that answers for a stream, on behalf of a reader or a job."""

from collections.abc import Sequence

from msgspec import Struct

from nobleflow.cluster.leader_hints import HINTED_ANSWER_SECONDS
from nobleflow.cluster.outbox import Outbox, RelayMessage
from nobleflow.protocol.identifiers import ProcessId, SegmentId, get_segment_members, parse_receipt
from nobleflow.protocol.timeouts import LEASE_TIMEOUT_SECONDS, RENEWAL_INTERVAL_SECONDS

SEARCH_INTERVAL_SECONDS = 0.05
MAX_SEARCH_INTERVAL_SECONDS = 1.0
_MAX_SKIPPED_SEARCHES = 3


class Takeover(RelayMessage, tag="c_takeover"):
    """The sender now leads a segment which the receiver has searched for, or soon may. It only changes timing."""

    segment_id: SegmentId
    busy_seconds: float = 0.0
    """For how long the sender expects to be saturated by the segment's streams."""


def has_lease_expired(outbox: Outbox, peer_id: ProcessId | None, silent_seconds: float) -> bool:
    if silent_seconds <= LEASE_TIMEOUT_SECONDS:
        return False
    timeout_seconds = LEASE_TIMEOUT_SECONDS * outbox.get_timeout_factor([peer_id])
    return silent_seconds > max(timeout_seconds, LEASE_TIMEOUT_SECONDS + 2 * outbox.compute_extra_wait([peer_id]))


class SourceLease:
    """The holder renews with its source, or searches while it has none. Only a source answers.

    A search asks all members. A hinted leader is first asked alone, once.

    A lease with the local process needs no renewal, because local messages are never lost.
    """

    __slots__ = (
        "_asked_ids",
        "_is_arriving",
        "_local_id",
        "_search_started_at",
        "_skips_left",
        "confirmed_at",
        "hinted_id",
        "next_send_at",
        "receipt",
        "renewal_id",
        "search_slowdown",
        "segment_id",
        "source_id",
    )

    def __init__(self, receipt: str, local_id: ProcessId, source_id: ProcessId | None, now: float) -> None:
        self.source_id = source_id
        self.receipt = receipt
        self.segment_id: SegmentId | None = None
        """Known once it has searched."""
        self.hinted_id: ProcessId | None = None
        """The hinted leader that the present search has asked alone."""
        self._is_arriving = source_id is None
        self._local_id = local_id
        self._asked_ids: Sequence[ProcessId] = ()
        self.renewal_id = self._skips_left = 0
        self.search_slowdown = 1.0
        """Multiplies the intervals between searches, until a source answers."""
        self.confirmed_at = self._search_started_at = self.next_send_at = now

    @property
    def is_local(self) -> bool:
        return self.source_id == self._local_id

    def confirm(self, outbox: Outbox, source_id: ProcessId, now: float) -> None:
        self.source_id = source_id
        self.confirmed_at, self.search_slowdown = now, 1.0
        self.next_send_at = min(self.next_send_at, self._compute_renewal_time(outbox, now))

    def start_search(self, now: float) -> None:
        self.source_id, self.hinted_id, self._skips_left, self._asked_ids = None, None, 0, ()
        self._search_started_at = self.next_send_at = now

    def get_search_seconds(self, now: float) -> float:
        return 0.0 if self.source_id is not None else now - self._search_started_at

    def is_renewal_due(self, outbox: Outbox, now: float) -> bool:
        """Also starts a search if the source has been silent for LEASE_TIMEOUT_SECONDS."""
        if self.is_local:
            return False
        if self.source_id is not None and has_lease_expired(outbox, self.source_id, now - self.confirmed_at):
            outbox.leader_hints.remove_process(self.source_id)
            self.start_search(now)
        if now < self.next_send_at:
            return False
        receiver_ids = self._asked_ids if self.source_id is None else (self.source_id,)
        return not receiver_ids or now >= self.next_send_at + outbox.compute_extra_wait(receiver_ids)

    def send_renewal(self, outbox: Outbox, message: Struct, now: float) -> None:
        if self.source_id is not None:
            self.next_send_at = self._compute_renewal_time(outbox, now)
            outbox.send(self.source_id, message)
            return
        self.segment_id = self.segment_id or parse_receipt(self.receipt).segment_id
        if self._is_arriving:
            self._is_arriving = False
            outbox.record_arrival(get_segment_members(self.segment_id)[0], now)
        leader_id = outbox.leader_hints.find_leader(self.segment_id, now)
        if leader_id is not None and leader_id != self.hinted_id:
            self.hinted_id, self._asked_ids, self._skips_left = leader_id, (leader_id,), 0
            wait_seconds = HINTED_ANSWER_SECONDS + outbox.leader_hints.get_extra_wait_seconds(leader_id, now)
            wait_seconds = min(wait_seconds * outbox.timeout_factor, MAX_SEARCH_INTERVAL_SECONDS)
            self.next_send_at = now + self.search_slowdown * wait_seconds
        else:
            self._asked_ids, self._skips_left = outbox.find_segment_members(self.segment_id), _MAX_SKIPPED_SEARCHES
            self._schedule_search(outbox, now)
        for process_id in self._asked_ids:
            outbox.send(process_id, message)

    def has_asked(self, process_id: ProcessId) -> bool:
        return self.source_id is None and process_id in self._asked_ids

    def skip_search(self, outbox: Outbox, now: float) -> bool:
        """Leave out the repetition of a search that is due, or return False if it must be sent."""
        if self.source_id is not None or not self._skips_left:
            return False
        if self.segment_id and outbox.find_segment_members(self.segment_id) != self._asked_ids:
            return False  # A replacement of a member may lead, and has not been asked.
        self._skips_left -= 1
        self._schedule_search(outbox, now)
        return True

    def _compute_renewal_time(self, outbox: Outbox, now: float) -> float:
        return now + RENEWAL_INTERVAL_SECONDS + outbox.leader_hints.get_extra_wait_seconds(self.source_id, now)

    def _schedule_search(self, outbox: Outbox, now: float) -> None:
        backoff_seconds = SEARCH_INTERVAL_SECONDS * outbox.timeout_factor + self.get_search_seconds(now) / 8
        self.next_send_at = now + self.search_slowdown * min(backoff_seconds, MAX_SEARCH_INTERVAL_SECONDS)
