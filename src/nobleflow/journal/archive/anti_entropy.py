"""Brings members up to date on segments that are no longer open, and repairs archives from peers."""

from itertools import islice

from nobleflow.journal.archive.reader import ArchiveReader
from nobleflow.journal.archive.store import ArchiveStore
from nobleflow.journal.consensus.context import Context
from nobleflow.journal.messages import ItemReply, ItemRequest
from nobleflow.protocol.identifiers import ProcessId, SegmentId

MARKER_INTERVAL_SECONDS = 2.0
FETCH_TIMEOUT_SECONDS = 1.0
SILENT_PEER_RETRY_SECONDS = 3.0
MAX_REQUESTED_ITEMS = 128
MAX_REPLY_BYTES = 512 << 10
"""A reply ends with the item that reaches this size."""


class AntiEntropy:
    """A member with an empty disk does not know whom to ask, so its peers repeat what they know, unasked."""

    def __init__(self, context: Context, store: ArchiveStore, reader: ArchiveReader) -> None:
        self._context = context
        self._store = store
        self._reader = reader
        self._source_ids: dict[SegmentId, ProcessId] = {}
        self._marker_time = 0.0
        self._request_deadline = 0.0
        self._requested_peer_id: ProcessId | None = None
        self._retry_times: dict[ProcessId | tuple[SegmentId, ProcessId], float] = {}
        """When to ask again a peer that did not answer, or one that had no items of a segment."""

    def check_timeouts(self) -> None:
        now = self._context.clock.now
        if now >= self._marker_time:
            self._marker_time = now + MARKER_INTERVAL_SECONDS
            for segment_id in self._store.catalog.markers:
                self.send_marker(segment_id)
        self._request_items()

    def send_marker(self, segment_id: SegmentId) -> None:
        self.send_notice(segment_id, self._context.list_other_holders(segment_id))

    def prefer_source(self, segment_id: SegmentId, peer_id: ProcessId) -> None:
        """That peer is known to hold the segment's missing items."""
        self._source_ids = {key: value for key, value in self._source_ids.items() if key in self._store.archives}
        self._source_ids[segment_id] = peer_id
        self._request_items()

    def receive_request(self, sender: ProcessId, request: ItemRequest) -> None:
        segment_id, archive = request.segment_id, self._store.archives.get(request.segment_id)
        item_indexes, size_bytes = [], 0
        for item_index in request.item_indexes[:MAX_REQUESTED_ITEMS]:
            if archive and size_bytes < MAX_REPLY_BYTES:
                item_indexes.append(item_index)
                size_bytes += archive.get_readable_bytes(item_index)
        self._context.catch_up_queue.charge_sent_bytes(size_bytes)

        def send_reply(items: dict[int, bytes]) -> None:
            reply = ItemReply(segment_id, list(items.items()), self._store.get_erasures(segment_id))
            if self._store.get_phase(segment_id) == "closed":
                archive = self._store.archives[segment_id]
                reply.items += [(item_index, None) for item_index in item_indexes if not archive.has_item(item_index)]
            self._context.send_message(sender, reply)

        self._reader.read_items(segment_id, item_indexes, send_reply)

    def receive_reply(self, sender: ProcessId, reply: ItemReply) -> None:
        segment_id = reply.segment_id
        self._context.catch_up_limit.charge_units(sum(len(data) for _, data in reply.items if data))
        if sender == self._requested_peer_id:
            self._request_deadline, self._requested_peer_id = 0.0, None
        if (refusing_ids := self._store.damaged_segment_ids.get(segment_id)) is not None:
            refusing_ids.add(sender)
            self._store.add_erasures(segment_id, reply.erasures)
            self._context.observer.inspect_items(segment_id, (data for _, data in reply.items if data))
            for item_index, data in reply.items:
                if item_index in self._store.archives[segment_id].missing_indexes:
                    refusing_ids.clear()
                    self._retry_times.pop((segment_id, sender), None)
                    self._store.write_item(segment_id, item_index, data)
        self._request_items()

    def _request_items(self) -> None:
        """Keep one request in flight, for the newest segment that has a peer worth asking."""
        now = self._context.clock.now
        if not self._store.damaged_segment_ids or now < self._request_deadline or self._store.is_congested():
            return
        if self._context.catch_up_limit.is_exceeded():
            return
        if self._requested_peer_id is not None:
            self._retry_times[self._requested_peer_id] = now + SILENT_PEER_RETRY_SECONDS
            # Once a peer has answered without the items, readiness does not wait for a silent one.
            for refusing_ids in filter(None, self._store.damaged_segment_ids.values()):
                refusing_ids.add(self._requested_peer_id)
            self._requested_peer_id = None
        self._retry_times = {key: retry_time for key, retry_time in self._retry_times.items() if now < retry_time}
        for segment_id in sorted(self._store.damaged_segment_ids, reverse=True):
            peer_ids = [
                peer_id
                for peer_id in self._context.list_other_holders(segment_id)
                if (segment_id, peer_id) not in self._retry_times and peer_id not in self._retry_times
            ]
            if self._source_ids.get(segment_id) in peer_ids:
                peer_ids = [self._source_ids[segment_id]]
            if peer_ids:
                # A request to a dead peer delays all others by its timeout.
                answering_ids = [peer_id for peer_id in peer_ids if not self._context.peers.is_failing(peer_id)]
                self._send_request(segment_id, self._context.random.choice(answering_ids or peer_ids))
                return

    def _send_request(self, segment_id: SegmentId, peer_id: ProcessId) -> None:
        now = self._context.clock.now
        self._request_deadline, self._requested_peer_id = now + FETCH_TIMEOUT_SECONDS, peer_id
        self._retry_times[segment_id, peer_id] = now + FETCH_TIMEOUT_SECONDS
        missing_indexes = self._store.archives[segment_id].missing_indexes
        item_indexes = list(islice(missing_indexes, MAX_REQUESTED_ITEMS))
        # Items that no peer can supply must not keep the others from being requested.
        for item_index in item_indexes:
            missing_indexes[item_index] = missing_indexes.pop(item_index)
        self._context.send_message(peer_id, ItemRequest(segment_id, item_indexes))

    def send_notice(self, segment_id: SegmentId, peer_ids: list[ProcessId]) -> None:
        if peer_ids and (notice := self._store.build_notice(segment_id)) is not None:
            for peer_id in peer_ids:
                self._context.send_message(peer_id, notice)
