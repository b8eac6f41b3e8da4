"""Removes the contexts of deleted responses from the workers' caches.

Standbys and replaced workers may have one too, so every process hears of every deletion. A worker that was not
connected at that time needs no record of it, because no entry outlasts its connection.
"""

from collections.abc import Callable

import msgspec

from nobleflow.cluster.interface import MembershipView
from nobleflow.protocol.worker import Forget
from nobleflow.scheduling.expiring_set import ExpiringSet

_MEMORY_SECONDS = 60.0
"""A worker may report an entry after its deletion. One that is silent for far less loses its connection."""
_TOPIC = "deleted_receipts"

SendFrame = Callable[[Forget], None]

_decode_receipts = msgspec.msgpack.Decoder(list[str]).decode


class CacheDeletions:
    def __init__(self, membership: MembershipView) -> None:
        self._membership = membership
        self._senders: dict[str, tuple[SendFrame, ...]] = {}
        """By receipt, the connections of this process's workers that have its entry."""
        self._deleted_receipts: ExpiringSet[str] = ExpiringSet(_MEMORY_SECONDS)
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
        self._unannounced_receipts[receipt] = None

    def check_timeouts(self, now: float) -> None:
        """Call it a few times a second."""
        receipts = list(self._unannounced_receipts)
        if receipts:
            self._membership.announce_to_peers(_TOPIC, msgspec.msgpack.encode(receipts))
        for receipt in receipts + self._received_receipts:
            self._deleted_receipts.add(receipt, now)
            for send_frame in self._senders.get(receipt, ()):
                send_frame(Forget([receipt]))
        self._unannounced_receipts.clear()
        self._received_receipts.clear()
        self._deleted_receipts.remove_expired(now)
