"""Spreads to every process which segments exist and which have expired. See journal/tombstones.md."""

from collections.abc import Callable, Iterable, Mapping
from dataclasses import dataclass, field

from nobleflow.journal.archive.store import ArchiveStore
from nobleflow.journal.consensus.context import Context
from nobleflow.journal.consensus.replica import Replica
from nobleflow.journal.deletion.tombstones import SerialSet, build_serial_set
from nobleflow.journal.messages import InventoryUpdate
from nobleflow.protocol.identifiers import ProcessId, SegmentId

CHECK_INTERVAL_SECONDS = 0.25
UPDATE_INTERVAL_SECONDS = 1.0
MAX_RANGES_BYTES = 1 << 19


@dataclass(slots=True)
class _PeerInventory:
    """What one boot of a neighbor has sent or acknowledged."""

    boot_id: int | None = None
    tombstones: SerialSet = field(default_factory=SerialSet)
    retained_serials: SerialSet = field(default_factory=SerialSet)
    update_time: float = 0.0


class InventoryExchange:
    """Repeats to each neighbor what it has not acknowledged, whether or not the two share a segment."""

    def __init__(
        self,
        context: Context,
        store: ArchiveStore,
        replicas: Mapping[SegmentId, Replica],
        list_neighbors: Callable[[], Iterable[ProcessId]],
    ) -> None:
        self._context = context
        self._store = store
        self._replicas = replicas
        self._list_neighbors = list_neighbors
        self._peers: dict[ProcessId, _PeerInventory] = {}
        self._check_time = 0.0
        store.add_retained_serials(build_serial_set(store.catalog.markers))

    def check_timeouts(self) -> None:
        now, catalog = self._context.clock.now, self._store.catalog
        if now < self._check_time:
            return
        self._check_time = now + CHECK_INTERVAL_SECONDS
        committed_ids = [key for key, replica in self._replicas.items() if replica.commit_index]
        if new_ids := [key for key in committed_ids if key not in catalog.retained_serials]:
            self._store.add_retained_serials(build_serial_set(new_ids))
        self._peers = {key: self._peers.get(key) or _PeerInventory() for key in self._list_neighbors()}
        for peer_id, peer in self._peers.items():
            if new_ids or now >= peer.update_time:
                peer.update_time = now + UPDATE_INTERVAL_SECONDS
                self._send_update(peer_id, peer)

    def receive_update(self, sender: ProcessId, update: InventoryUpdate) -> None:
        """The caller has applied `update.tombstones`."""
        retained_serials = SerialSet()
        retained_serials.add_ranges(update.retained_serials)
        self._store.add_retained_serials(retained_serials)
        peer = self._peers.get(sender)
        if peer is None or peer.boot_id != update.boot_id:
            peer = self._peers[sender] = _PeerInventory(update.boot_id)
        peer.tombstones.add_ranges(update.tombstones)
        peer.retained_serials = (peer.retained_serials | retained_serials) & self._store.catalog.retained_serials
        if not update.is_acknowledgement:
            boot_id = self._context.member.boot_id
            reply = InventoryUpdate(boot_id, update.tombstones, update.retained_serials, is_acknowledgement=True)
            self._context.send_message(sender, reply)

    def _send_update(self, peer_id: ProcessId, peer: _PeerInventory) -> None:
        """The first update may be empty. Its boot id tells the neighbor to send everything again."""
        catalog = self._store.catalog
        tombstones = (catalog.tombstones - peer.tombstones).ranges[:MAX_RANGES_BYTES]
        retained = (catalog.retained_serials - peer.retained_serials).ranges[:MAX_RANGES_BYTES]
        if tombstones or retained or peer.boot_id is None:
            self._context.send_message(peer_id, InventoryUpdate(self._context.member.boot_id, tombstones, retained))
