"""Makes a copy's deletions equal to the ledger's. No read waits for that. See journal/deletion-lookups.md.

Holders announce their deletions to each other, so a copy can lack one for long only after a start, or while another
holder is silent. The ledger lacks those that release 0.3.0 stored, and those of a request that failed halfway.
"""

from collections.abc import Callable, Iterable, Mapping
from functools import partial

from nobleflow.journal.archive.store import ArchiveStore
from nobleflow.journal.consensus.context import Context
from nobleflow.journal.consensus.replica import Replica
from nobleflow.journal.deletion.erasures import Erasures, build_bitmap, list_bitmap_indexes
from nobleflow.protocol.identifiers import ProcessId, SegmentId

SYNC_INTERVAL_SECONDS = 10.0
MAX_PENDING_FETCHES = 32


class DeletionSync:
    def __init__(
        self,
        context: Context,
        store: ArchiveStore,
        replicas: Mapping[SegmentId, Replica],
        list_alive_peers: Callable[[], Iterable[ProcessId]],
    ) -> None:
        self._context = context
        self._store = store
        self._replicas = replicas
        self._list_alive_peers = list_alive_peers
        self._due_ids = dict.fromkeys(self._list_segments())
        self._pending_ids: set[SegmentId] = set()
        self._review_time = SYNC_INTERVAL_SECONDS + context.clock.now

    def check_timeouts(self) -> None:
        context = self._context
        if context.clock.now >= self._review_time:
            self._review_time = context.clock.now + SYNC_INTERVAL_SECONDS
            alive_ids = set(self._list_alive_peers())
            self._due_ids = {
                segment_id: None
                for segment_id in self._list_segments()
                if segment_id in self._due_ids or not alive_ids.issuperset(context.list_other_holders(segment_id))
            }
        while self._due_ids and len(self._pending_ids) < MAX_PENDING_FETCHES:
            del self._due_ids[segment_id := next(iter(self._due_ids))]
            if segment_id not in self._pending_ids:
                self._pending_ids.add(segment_id)
                context.observer.fetch_deletions(segment_id, partial(self._receive_deletions, segment_id))

    def _receive_deletions(self, segment_id: SegmentId, item_indexes: list[int]) -> None:
        self._pending_ids.remove(segment_id)
        local_indexes = list_bitmap_indexes(self._store.get_erasures(segment_id).deleted)
        for item_index in sorted(set(local_indexes).difference(item_indexes)):
            self._context.observer.record_deletion(segment_id, item_index)
        if segment_id in self._replicas or segment_id in self._store.catalog.markers:
            self._store.add_erasures(segment_id, Erasures(deleted=build_bitmap(item_indexes)))

    def _list_segments(self) -> list[SegmentId]:
        return [*self._replicas, *self._store.catalog.markers]
