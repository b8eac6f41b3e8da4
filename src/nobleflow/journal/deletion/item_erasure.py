"""Deletes single items on request, expires those of a segment that stays open, and tells the other holders."""

from msgspec.structs import replace

from nobleflow.journal.archive.anti_entropy import MARKER_INTERVAL_SECONDS
from nobleflow.journal.archive.store import ArchiveStore
from nobleflow.journal.consensus.context import Context
from nobleflow.journal.consensus.terms import get_first_term
from nobleflow.journal.deletion.erasures import (
    NO_ERASURES,
    Erasures,
    build_bitmap,
    has_bitmap_index,
    list_bitmap_indexes,
)
from nobleflow.journal.messages import ItemsErased
from nobleflow.journal.storage.records import FILE_HEADER_BYTES
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.identifiers import ProcessId, SegmentId, count_routers, get_segment_members, is_same_router

EXPIRY_CHECKS_PER_RETENTION = 20
LOG_RELEASE_SECONDS = 20.0


class ItemEraser:
    def __init__(self, context: Context, store: ArchiveStore, clock: Clock) -> None:
        self._context = context
        self._store = store
        self._clock = clock
        self._reports: dict[SegmentId, dict[ProcessId, Erasures]] = {}
        """What each holder, this one included, last announced as durable."""
        self._archive_holder_ids: dict[SegmentId, set[ProcessId]] = {}
        """The processes of other routers that have reported `has_durable_archive` since the last announcement."""
        self._recorded_indexes: dict[SegmentId, set[int]] = {}
        """The deletions that this holder has given to the ledger, because its own disk could not store them."""
        self._announcement_time = 0.0
        self._countdown_time = clock.monotonic()

    def delete_item(self, segment_id: SegmentId, item_index: int) -> bool:
        """Return whether two routers have stored the deletion."""
        self._store.add_erasures(segment_id, Erasures(deleted=build_bitmap([item_index])))
        reports = self._reports.get(segment_id, {})
        return count_routers(key for key, report in reports.items() if has_bitmap_index(report.deleted, item_index)) > 1

    def receive_erasures(self, sender: ProcessId, message: ItemsErased) -> None:
        self._store.add_erasures(message.segment_id, message.erasures)
        self._reports.setdefault(message.segment_id, {})[sender] = message.erasures
        peer_erasures = self._store.writer.peer_erasures
        peer_erasures[message.segment_id] = peer_erasures.get(message.segment_id, NO_ERASURES) | message.erasures
        if message.has_durable_archive and not is_same_router(sender, self._context.member.process_id):
            self._archive_holder_ids.setdefault(message.segment_id, set()).add(sender)
        if message.requests_reply:
            self._context.send_message(sender, self._build_report(message.segment_id))

    def check_timeouts(self) -> None:
        self._record_unstored_deletions()
        if self._context.clock.now >= self._announcement_time:
            self._announcement_time = self._context.clock.now + MARKER_INTERVAL_SECONDS
            self._reports = {key: value for key, value in self._reports.items() if key in self._store.catalog.erasures}
            for segment_id in self._store.writer.peer_erasures.keys() - self._store.catalog.erasures.keys():
                del self._store.writer.peer_erasures[segment_id]
            self.announce_erasures(includes_unchanged=True)
            if self._context.storage.get_unhealthy_seconds() > LOG_RELEASE_SECONDS:
                self._release_logs()
            self._archive_holder_ids.clear()
        elapsed_seconds = self._clock.monotonic() - self._countdown_time
        if elapsed_seconds >= self._context.config.retention_seconds / EXPIRY_CHECKS_PER_RETENTION:
            self._countdown_time += elapsed_seconds
            self._expire_items(elapsed_seconds)

    def announce_erasures(self, *, includes_unchanged: bool = False) -> None:
        own_id = self._context.member.process_id
        for segment_id, erasures in self._store.writer.durable_erasures.items():
            reports = self._reports.setdefault(segment_id, {})
            if includes_unchanged or reports.get(own_id, NO_ERASURES) != erasures:
                reports[own_id] = erasures
                self._send_report(self._build_report(segment_id))

    def request_archive_holders(self, segment_id: SegmentId) -> set[ProcessId]:
        """Return the processes, this one included, that have recently reported a durable archive, and ask again."""
        report = replace(self._build_report(segment_id), requests_reply=True)
        self._send_report(report)
        own_ids = {self._context.member.process_id} if report.has_durable_archive else set()
        return own_ids | self._archive_holder_ids.get(segment_id, set())

    def _record_unstored_deletions(self) -> None:
        """A failing disk overwrites an item on a peer's report. If that peer is lost, only the ledger tells why."""
        writer, previous_indexes, self._recorded_indexes = self._store.writer, self._recorded_indexes, {}
        for segment_id, reported in () if self._context.storage.is_healthy() else writer.peer_erasures.items():
            stored = writer.durable_erasures.get(segment_id, NO_ERASURES)
            if (stored | reported).deleted != stored.deleted:
                indexes = set(list_bitmap_indexes(reported.deleted)).difference(list_bitmap_indexes(stored.deleted))
                for item_index in sorted(indexes.difference(previous_indexes.get(segment_id, ()))):
                    self._context.observer.record_deletion(segment_id, item_index)
                self._recorded_indexes[segment_id] = indexes

    def _build_report(self, segment_id: SegmentId) -> ItemsErased:
        erasures = self._store.writer.durable_erasures.get(segment_id, NO_ERASURES)
        return ItemsErased(segment_id, erasures, self._store.has_durable_archive(segment_id))

    def _send_report(self, report: ItemsErased) -> None:
        for holder_id in self._context.list_other_holders(report.segment_id):
            self._context.send_message(holder_id, report)

    def _release_logs(self) -> None:
        """Release each closed segment's log without a durable catalog, if both other voters have the archive.

        Segments share log files, so the log of any of them can keep another's erased text on the disk. A released
        log can leave a prefix, like an old disk. That is safe only if the segment has always had the same three
        voters, because a recovery then asks two that have its close marker.
        """
        for segment_id, marker in self._store.catalog.markers.items():
            if self._store.is_releasing(segment_id) and marker.close_term < get_first_term(generation=1):
                voter_ids = set(get_segment_members(segment_id)) - {self._context.member.process_id}
                if voter_ids.issubset(self._archive_holder_ids.get(segment_id, ())):
                    self._store.writer.release_log(segment_id)
                else:
                    self._send_report(replace(self._build_report(segment_id), requests_reply=True))

    def _expire_items(self, elapsed_seconds: float) -> None:
        catalog = self._store.catalog
        previous_countdowns, catalog.item_countdowns = catalog.item_countdowns, {}
        for segment_id, archive in self._store.archives.items():
            if segment_id in catalog.markers:
                continue
            countdowns = []
            for remaining_seconds, items in previous_countdowns.get(segment_id, ()):
                if remaining_seconds > elapsed_seconds:
                    countdowns.append((remaining_seconds - elapsed_seconds, items))
                else:
                    self._store.add_erasures(segment_id, Erasures(expired=items))
            stored_indexes = archive.list_item_indexes(range(FILE_HEADER_BYTES, archive.get_size_bytes()))
            if not archive.erased_indexes.issuperset(stored_indexes):
                countdowns.append((self._context.config.retention_seconds, build_bitmap(stored_indexes)))
            if countdowns:
                catalog.item_countdowns[segment_id] = countdowns
        if catalog.item_countdowns:
            self._store.writer.write_catalog()
