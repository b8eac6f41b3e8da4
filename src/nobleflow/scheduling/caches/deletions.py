"""Removes the contexts of deleted responses from the workers' caches.

Standbys and replaced workers may have one too, so every process hears of every deletion, also after a partition. A
worker that was not connected at that time needs no record of it, because no entry outlasts its connection.
"""

from collections.abc import Callable

import msgspec

from nobleflow.cluster.interface import MembershipView
from nobleflow.cluster.shared_tables import MIN_REMAINING_SECONDS, SharedTable, SharedTables
from nobleflow.protocol.worker import MAX_CACHE_ENTRY_AGE_SECONDS, Forget

_MAX_RECEIPT_COUNT = 50_000
_TOPIC = "deleted_receipts"

SendFrame = Callable[[Forget], None]

_decode_receipts = msgspec.msgpack.Decoder(list[str]).decode


class CacheDeletions:
    def __init__(self, membership: MembershipView, tables: SharedTables) -> None:
        self._tables = tables
        self._membership = membership
        self._senders: dict[str, tuple[SendFrame, ...]] = {}
        """By receipt, the connections of this process's workers that have its entry."""
        self._deleted_receipts: dict[str, float] = {}
        """Each with the time by which every cache has dropped its entry anyway."""
        self._table = SharedTable(
            "deleted_receipts", float, self._export_deletion, self._merge_deletion, is_stored=False
        )
        tables.add_table(self._table)
        self._checked_at = 0.0
        self._unannounced_receipts: dict[str, None] = {}
        self._received_receipts: list[str] = []
        membership.subscribe_to_topic(_TOPIC, lambda payload: self._received_receipts.extend(_decode_receipts(payload)))

    def add_entry(self, receipt: str, send_frame: SendFrame) -> None:
        self._senders[receipt] = (*self._senders.get(receipt, ()), send_frame)
        if receipt in self._deleted_receipts:
            send_frame(Forget([receipt]))

    def remove_entry(self, receipt: str, send_frame: SendFrame) -> None:
        if senders := tuple(sender for sender in self._senders.pop(receipt) if sender != send_frame):
            self._senders[receipt] = senders

    def record_deletion(self, receipt: str) -> None:
        """The neighbors learn of it before the client, so a crash of this process cannot lose it."""
        self._unannounced_receipts[receipt] = None
        self._add_deletion(receipt, self._checked_at)
        self._tables.send_changes(self._table, self._checked_at)

    def check_timeouts(self, now: float) -> None:
        """Call it a few times a second."""
        self._checked_at, receipts = now, list(self._unannounced_receipts)
        if receipts:
            self._membership.announce_to_peers(_TOPIC, msgspec.msgpack.encode(receipts))
        for receipt in self._received_receipts:
            self._add_deletion(receipt, now)
        self._unannounced_receipts.clear()
        self._received_receipts.clear()

    def _add_deletion(self, receipt: str, now: float) -> None:
        if len(self._deleted_receipts) >= _MAX_RECEIPT_COUNT:
            del self._deleted_receipts[next(iter(self._deleted_receipts))]
        if self._merge_deletion(receipt, MAX_CACHE_ENTRY_AGE_SECONDS, now):
            self._table.publish_key(receipt)

    def _merge_deletion(self, receipt: str, remaining_seconds: float, now: float) -> bool:
        """A full table stores nothing more, or the neighbors would exchange their evicted receipts without end."""
        if receipt in self._deleted_receipts:
            return False
        for send_frame in self._senders.get(receipt, ()):
            send_frame(Forget([receipt]))
        if is_stored := remaining_seconds > MIN_REMAINING_SECONDS and len(self._deleted_receipts) < _MAX_RECEIPT_COUNT:
            self._deleted_receipts[receipt] = now + remaining_seconds
        return is_stored

    def _export_deletion(self, receipt: str, now: float) -> float | None:
        if (remaining_seconds := self._deleted_receipts.get(receipt, now) - now) > 0:
            return remaining_seconds
        self._deleted_receipts.pop(receipt, None)
        return None
