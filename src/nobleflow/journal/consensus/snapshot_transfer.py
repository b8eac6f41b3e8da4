"""Brings a follower up to date whose next entry has left its leader's memory. See journal/compaction.md.

The follower fetches the leader's present state, and then the archive items that it lacks. Its log changes only when
both are on its disk, so it never acknowledges an entry whose effects it could lose.
"""

from dataclasses import dataclass, field
from functools import partial

from nobleflow.journal.archive.anti_entropy import AntiEntropy
from nobleflow.journal.archive.store import ArchiveStore
from nobleflow.journal.consensus.compaction import Compactor
from nobleflow.journal.consensus.context import Context
from nobleflow.journal.consensus.replica import Replica
from nobleflow.journal.deletion.erasures import build_bitmap, list_bitmap_indexes
from nobleflow.journal.messages import SnapshotManifest, SnapshotOffer, SnapshotReply, SnapshotRequest
from nobleflow.protocol.identifiers import ProcessId, SegmentId

MAX_REPLY_BYTES = 1 << 17
MAX_DOWNLOAD_COUNT = 8
"""A leader repeats its offers with its heartbeats, newest segment first."""
REQUEST_TIMEOUT_SECONDS = 0.5
TRANSFER_TIMEOUT_SECONDS = 3.0
"""Without progress for this long, both sides discard a transfer."""


@dataclass(slots=True)
class _Upload:
    snapshot_id: int
    manifest: SnapshotManifest
    parts: list[bytes]
    deadline: float = 0.0
    is_complete: bool = False


@dataclass(slots=True)
class _Download:
    source_id: ProcessId
    term: int
    deadline: float
    request_time: float = 0.0
    snapshot_id: int = 0
    manifest: SnapshotManifest | None = None
    parts: list[bytes] = field(default_factory=list)
    awaited_indexes: set[int] | None = None
    """The items that the source holds and this member lacks. None until all parts are here."""


class SnapshotSender:
    def __init__(self, context: Context, store: ArchiveStore) -> None:
        self._context = context
        self._store = store
        self._uploads: dict[tuple[Replica, ProcessId, int], _Upload] = {}

    def check_timeouts(self) -> None:
        self._uploads = {key: item for key, item in self._uploads.items() if self._context.clock.now < item.deadline}

    def receive_request(self, sender: ProcessId, request: SnapshotRequest, replica: Replica) -> None:
        if replica.leadership is None or request.term != replica.log.term:
            return
        key = replica, sender, request.term
        upload = self._uploads.get(key)
        if upload is None or (upload.is_complete and not request.snapshot_id):
            upload = self._uploads[key] = self._build_upload(replica)
        first_index = end_index = request.part_index if request.snapshot_id == upload.snapshot_id else 0
        size_bytes = 0
        while end_index < len(upload.parts) and size_bytes < MAX_REPLY_BYTES:
            size_bytes += len(upload.parts[end_index])
            end_index += 1
        self._context.catch_up_queue.charge_sent_bytes(size_bytes)
        upload.deadline = self._context.clock.now + TRANSFER_TIMEOUT_SECONDS
        upload.is_complete = end_index == len(upload.parts)
        manifest, parts = None if first_index else upload.manifest, upload.parts[first_index:end_index]
        reply = SnapshotReply(*replica.get_envelope(), upload.snapshot_id, manifest, first_index, parts)
        replica.send_message(sender, reply)

    def _build_upload(self, replica: Replica) -> _Upload:
        archive, parts = self._store.get_archive(replica.segment_id), replica.build_state()
        manifest = SnapshotManifest(
            replica.log.build_prefix(replica.applied_index),
            len(parts),
            build_bitmap(archive.list_item_indexes()),
            build_bitmap([index for index in archive.missing_indexes if archive.is_lost(index)]),
            self._store.get_erasures(replica.segment_id),
        )
        return _Upload(self._context.random.getrandbits(61) + 1, manifest, parts)


class SnapshotReceiver:
    def __init__(
        self,
        context: Context,
        replicas: dict[SegmentId, Replica],
        store: ArchiveStore,
        anti_entropy: AntiEntropy,
        compactor: Compactor,
    ) -> None:
        self._context = context
        self._replicas = replicas
        self._store = store
        self._anti_entropy = anti_entropy
        self._compactor = compactor
        self._downloads: dict[Replica, _Download] = {}

    def receive_offer(self, sender: ProcessId, offer: SnapshotOffer, replica: Replica) -> None:
        if not self._is_following(replica, offer.term) or replica.log.has_entry(
            offer.evicted_index, offer.evicted_term
        ):
            return
        is_busy = replica in self._downloads or self._compactor.is_writing(replica)
        if not is_busy and sum(item.awaited_indexes is None for item in self._downloads.values()) < MAX_DOWNLOAD_COUNT:
            self._downloads[replica] = _Download(sender, offer.term, self._context.clock.now + TRANSFER_TIMEOUT_SECONDS)
            self.advance_downloads()

    def receive_reply(self, reply: SnapshotReply, replica: Replica) -> None:
        self._context.catch_up_limit.charge_units(sum(map(len, reply.parts)))
        download = self._downloads.get(replica)
        if download is None or reply.term != download.term or download.awaited_indexes is not None:
            return
        if reply.manifest is not None and reply.snapshot_id != download.snapshot_id:
            download.snapshot_id, download.manifest, download.parts = reply.snapshot_id, reply.manifest, []
        if (reply.snapshot_id, reply.part_index) == (download.snapshot_id, len(download.parts)):
            download.parts += reply.parts
            download.request_time, download.deadline = 0.0, self._context.clock.now + TRANSFER_TIMEOUT_SECONDS
            self.advance_downloads()

    def advance_downloads(self) -> None:
        for replica, download in list(self._downloads.items()):
            if self._context.catch_up_limit.is_exceeded():
                download.deadline = self._context.clock.now + TRANSFER_TIMEOUT_SECONDS
            if self._context.clock.now >= download.deadline or not self._is_following(replica, download.term):
                del self._downloads[replica]
            elif download.manifest is None or len(download.parts) < download.manifest.part_count:
                self._request_parts(replica, download)
            elif not replica.check_snapshot(download.manifest.prefix):
                del self._downloads[replica]
            elif self._fetch_items(replica, download, download.manifest) and not self._compactor.is_writing(replica):
                del self._downloads[replica]
                install = partial(self._install_snapshot, replica, download, download.manifest)
                self._compactor.write_snapshot(replica, download.manifest.prefix, download.parts, install)

    def _is_following(self, replica: Replica, term: int) -> bool:
        is_open = self._replicas.get(replica.segment_id) is replica and replica.close_notice is None
        return is_open and replica.log.term == term and replica.leadership is None and not replica.is_diverged

    def _request_parts(self, replica: Replica, download: _Download) -> None:
        if self._context.clock.now >= download.request_time and not self._context.catch_up_limit.is_exceeded():
            download.request_time = self._context.clock.now + REQUEST_TIMEOUT_SECONDS
            request = SnapshotRequest(*replica.get_envelope(), download.snapshot_id, len(download.parts))
            replica.send_message(download.source_id, request)

    def _fetch_items(self, replica: Replica, download: _Download, manifest: SnapshotManifest) -> bool:
        """Return whether this member has every item that the source holds. It fetches the others later."""
        if download.awaited_indexes is None:
            item_indexes = list_bitmap_indexes(manifest.items)
            self._store.add_erasures(replica.segment_id, manifest.erasures)
            self._store.expect_items(replica.segment_id, item_indexes)
            self._anti_entropy.prefer_source(replica.segment_id, download.source_id)
            download.awaited_indexes = set(item_indexes).difference(list_bitmap_indexes(manifest.missing_items))
        awaited_count = len(download.awaited_indexes)
        download.awaited_indexes.intersection_update(self._store.get_archive(replica.segment_id).missing_indexes)
        if len(download.awaited_indexes) < awaited_count:
            # Items are fetched for one segment at a time, so this is progress for the queued transfers too.
            for waiting in self._downloads.values():
                if waiting.awaited_indexes is not None:
                    waiting.deadline = self._context.clock.now + TRANSFER_TIMEOUT_SECONDS
        return not download.awaited_indexes

    def _install_snapshot(self, replica: Replica, download: _Download, manifest: SnapshotManifest) -> bool:
        is_accepted = self._is_following(replica, download.term) and replica.check_snapshot(manifest.prefix)
        if is_accepted:
            replica.install_snapshot(manifest.prefix, download.parts)
        return is_accepted
