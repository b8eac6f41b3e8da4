"""Tracks the process that answers for a stream, on behalf of a reader or a job."""

from msgspec import Struct

from nobleflow.cluster.outbox import Outbox
from nobleflow.protocol.identifiers import ProcessId

RENEWAL_INTERVAL_SECONDS = 0.2
LEASE_TIMEOUT_SECONDS = 0.7
SEARCH_INTERVAL_SECONDS = 0.05
MAX_SEARCH_INTERVAL_SECONDS = 1.0


class SourceLease:
    """The holder renews with its source, or asks all members while it has none. Only a source answers.

    A lease with the local process needs no renewal, because local messages are never lost.
    """

    __slots__ = ("_confirmed_at", "_local_id", "_next_send_at", "_receipt", "_search_started_at", "source_id")

    def __init__(self, receipt: str, local_id: ProcessId, source_id: ProcessId | None, now: float) -> None:
        self.source_id = source_id
        self._receipt = receipt
        self._local_id = local_id
        self._confirmed_at = self._search_started_at = self._next_send_at = now

    @property
    def is_local(self) -> bool:
        return self.source_id == self._local_id

    def confirm(self, source_id: ProcessId, now: float) -> None:
        self.source_id = source_id
        self._confirmed_at = now

    def start_search(self, now: float) -> None:
        self.source_id = None
        self._search_started_at = self._next_send_at = now

    def get_search_seconds(self, now: float) -> float:
        return 0.0 if self.source_id is not None else now - self._search_started_at

    def is_renewal_due(self, now: float) -> bool:
        """Also starts a search if the source has been silent for LEASE_TIMEOUT_SECONDS."""
        if self.is_local:
            return False
        if self.source_id is not None and now - self._confirmed_at > LEASE_TIMEOUT_SECONDS:
            self.start_search(now)
        return now >= self._next_send_at

    def send_renewal(self, outbox: Outbox, message: Struct, now: float) -> None:
        if self.source_id is not None:
            self._next_send_at = now + RENEWAL_INTERVAL_SECONDS
            outbox.send(self.source_id, message)
            return
        backoff_seconds = SEARCH_INTERVAL_SECONDS + self.get_search_seconds(now) / 8
        self._next_send_at = now + min(backoff_seconds, MAX_SEARCH_INTERVAL_SECONDS)
        outbox.send_to_members(self._receipt, message)
