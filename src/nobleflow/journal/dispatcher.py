"""Decides what a message means here: for an open replica, for a segment that has moved on, or nothing."""

import logging
from functools import partial

from nobleflow.journal.archive.anti_entropy import MARKER_INTERVAL_SECONDS, AntiEntropy
from nobleflow.journal.archive.store import ArchiveStore
from nobleflow.journal.consensus.abandonment import AbandonmentCheck, is_from_new_disk
from nobleflow.journal.consensus.context import Context
from nobleflow.journal.consensus.heartbeats import QuietHeartbeats
from nobleflow.journal.consensus.locator import SegmentLocator
from nobleflow.journal.consensus.replica import Replica
from nobleflow.journal.consensus.replica_set import ReplicaSet
from nobleflow.journal.consensus.snapshot_transfer import SnapshotReceiver, SnapshotSender
from nobleflow.journal.consensus.terms import is_forced_term
from nobleflow.journal.consensus.voter_configuration import VoterConfiguration, build_first_configuration, list_holders
from nobleflow.journal.deletion.inventory import InventoryExchange
from nobleflow.journal.deletion.item_erasure import ItemEraser
from nobleflow.journal.deletion.tombstones import build_ranges
from nobleflow.journal.messages import (
    Append,
    ConfigurationNotice,
    Heartbeat,
    HeartbeatReply,
    InventoryUpdate,
    ItemReply,
    ItemRequest,
    ItemsErased,
    JournalMessage,
    Notice,
    ReplicaMessage,
    SegmentBehindHorizon,
    SegmentClosed,
    SegmentDeleted,
    SegmentQuery,
    SnapshotOffer,
    SnapshotReply,
    SnapshotRequest,
    TermQuery,
)
from nobleflow.journal.old_formats import HorizonCheck
from nobleflow.protocol.identifiers import ProcessId, SegmentId

MAX_STUCK_SEGMENT_QUERIES = 16

_TransferMessage = ItemRequest | ItemReply | SnapshotRequest | SnapshotReply

logger = logging.getLogger(__name__)


class MessageDispatcher:
    def __init__(
        self,
        context: Context,
        replicas: ReplicaSet,
        store: ArchiveStore,
        anti_entropy: AntiEntropy,
        locator: SegmentLocator,
        snapshot_sender: SnapshotSender,
        snapshot_receiver: SnapshotReceiver,
        eraser: ItemEraser,
        inventory: InventoryExchange,
    ) -> None:
        self._context = context
        self._replicas = replicas
        self._store = store
        self._anti_entropy = anti_entropy
        self._locator = locator
        self.heartbeats = QuietHeartbeats(context, replicas.by_id)
        self._snapshot_sender = snapshot_sender
        self._snapshot_receiver = snapshot_receiver
        self._eraser = eraser
        self._inventory = inventory
        self._horizons = HorizonCheck(context, store)
        self._abandonment = AbandonmentCheck(context, replicas, store)
        self._configuration_time = 0.0
        self._leaderless_ids: set[SegmentId] = set()

    def check_timeouts(self) -> None:
        if self._context.clock.now >= self._configuration_time:
            self._configuration_time = self._context.clock.now + MARKER_INTERVAL_SECONDS
            self._exchange_configurations()
            self._abandonment.check_timeouts()
            if expired_ids := [key for key, replica in self._replicas.by_id.items() if replica.is_past_retention()]:
                logger.warning("stale segments deleted", extra={"segment_ids": [key.hex() for key in expired_ids]})
                self.receive_tombstones(build_ranges(expired_ids))

    def receive_message(self, sender: ProcessId, message: JournalMessage) -> None:
        match message:
            case Heartbeat() | HeartbeatReply():
                self.heartbeats.receive_message(sender, message)
                return
            case InventoryUpdate():
                self.receive_tombstones(message.tombstones)
                self._inventory.receive_update(sender, message)
                return
        replica = self._replicas.by_id.get(message.segment_id)
        match message:
            case ReplicaMessage():
                self._receive_replica_message(sender, message, replica)
            case ConfigurationNotice() | SegmentClosed():
                self._receive_notice(sender, message, replica)
            case SegmentDeleted():
                self.receive_tombstones(build_ranges([message.segment_id]))
            case SegmentBehindHorizon():
                if self._horizons.record_refusal(sender, message.segment_id, replica):
                    self.receive_tombstones(build_ranges([message.segment_id]))
            case SegmentQuery():
                self._answer_query(sender, message.segment_id)
            case ItemRequest() | ItemReply():
                self._queue_transfer_message(sender, message)
            case ItemsErased():
                self._eraser.receive_erasures(sender, message)

    def _exchange_configurations(self) -> None:
        """Tell former members where a segment went, and ask others about segments that may have gone on elsewhere."""
        for replica in self._replicas.by_id.values():
            if replica.leadership is not None and replica.log.configuration.generation:
                holder_ids = self._context.list_other_holders(replica.segment_id)
                self._replicas.send_configuration(
                    replica.segment_id, replica.log.configuration, set(holder_ids) - set(replica.peer_ids)
                )
        leaderless_ids = {key for key, replica in self._replicas.by_id.items() if replica.leader_id is None}
        stuck_ids, self._leaderless_ids = sorted(leaderless_ids & self._leaderless_ids), leaderless_ids
        for segment_id in self._context.random.sample(stuck_ids, min(len(stuck_ids), MAX_STUCK_SEGMENT_QUERIES)):
            self._locator.advance_sweep(segment_id)

    def _receive_replica_message(self, sender: ProcessId, message: ReplicaMessage, replica: Replica | None) -> None:
        segment_id, configuration = message.segment_id, message.configuration
        known = self._replicas.get_configuration(segment_id)
        is_valid = configuration == known or configuration.is_valid(segment_id)
        process_id = self._context.member.process_id
        if not (
            is_valid
            and sender != process_id
            and sender in configuration.member_ids
            and process_id in configuration.member_ids
        ):
            logger.warning("journal message from a non-member", extra={"sender": sender})
            return
        if isinstance(message, TermQuery):
            self._context.peers.record_success(sender)  # The peer has restarted.
        notice = self._store.build_notice(segment_id) if replica is None else replica.close_notice
        if notice is not None:
            self._context.send_message(sender, notice)
            return
        if known is not None and configuration != known and configuration.generation <= known.generation:
            self._replicas.send_configuration(segment_id, known, [sender])
            return
        if replica is None:
            if self._store.is_releasing(segment_id) or (is_from_new_disk(message) and not configuration.generation):
                return
            named_boot_ids = configuration.retained_boot_ids if configuration.generation else message.header_boot_ids
            is_first_member = known is None and self._context.member.boot_id in named_boot_ids
            has_leader = isinstance(message, Append | SnapshotOffer)
            if not (is_first_member or has_leader) and self._horizons.refuse_segment(sender, segment_id):
                return
            replica = self._replicas.create_replica(segment_id, message.header_boot_ids, configuration)
        elif configuration != known:
            replica.adopt_configuration(configuration)
        self._abandonment.record_message(message, replica)
        if not replica.merge_incarnations(sender, message):
            return
        replica.receive_message(sender, message)
        match message:
            case SnapshotOffer():
                self._snapshot_receiver.receive_offer(sender, message, replica)
            case SnapshotRequest() | SnapshotReply():
                self._queue_transfer_message(sender, message)
        self._replicas.apply_eagerly(replica)

    def _queue_transfer_message(self, sender: ProcessId, message: _TransferMessage) -> None:
        key = sender, message.segment_id, type(message)
        self._context.catch_up_queue.add_step(key, partial(self._receive_transfer_message, sender, message))

    def _receive_transfer_message(self, sender: ProcessId, message: _TransferMessage) -> None:
        replica = self._replicas.by_id.get(message.segment_id)
        match message:
            case ItemRequest():
                self._anti_entropy.receive_request(sender, message)
            case ItemReply():
                self._anti_entropy.receive_reply(sender, message)
                self._snapshot_receiver.advance_downloads()
            case SnapshotRequest() if replica:
                self._snapshot_sender.receive_request(sender, message, replica)
            case SnapshotReply() if replica:
                self._snapshot_receiver.receive_reply(message, replica)

    def _answer_query(self, sender: ProcessId, segment_id: SegmentId) -> None:
        if (configuration := self._replicas.get_configuration(segment_id)) is not None:
            self._replicas.send_configuration(segment_id, configuration, [sender])
        else:
            self._anti_entropy.send_notice(segment_id, [sender])

    def _receive_notice(self, sender: ProcessId, notice: Notice, replica: Replica | None) -> None:
        self._locator.receive_notice(sender, notice)
        added_ids = notice.configuration.added_ids if isinstance(notice, ConfigurationNotice) else notice.added_ids
        if replica is None and self._context.member.process_id not in list_holders(notice.segment_id, added_ids):
            return
        match notice:
            case ConfigurationNotice():
                self._receive_configuration_notice(notice.segment_id, notice.configuration, replica)
            case SegmentClosed():
                self._receive_close_notice(sender, notice, replica)

    def _receive_configuration_notice(
        self, segment_id: SegmentId, configuration: VoterConfiguration, replica: Replica | None
    ) -> None:
        known_generation = (
            self._replicas.get_configuration(segment_id) or build_first_configuration(segment_id)
        ).generation
        if configuration.generation <= known_generation or not configuration.is_valid(segment_id):
            return
        is_member = self._context.member.process_id in configuration.member_ids
        if replica is None:
            if not is_member and self._store.get_phase(segment_id) == "unknown":
                self._store.leave_segment(segment_id, configuration)
            return
        # A removed voter keeps its log until it is replaced, because it is the first choice for the vacancy.
        # With an unhealthy disk it is no candidate, and the log would keep prompts that the segment has erased.
        awaits_return = (
            not is_member and configuration.has_vacancy() and configuration.generation == known_generation + 1
        )
        if replica.close_notice is None and not (awaits_return and self._context.storage.is_healthy()):
            replica.adopt_configuration(configuration)
            self._replicas.apply_eagerly(replica)

    def _receive_close_notice(self, sender: ProcessId, notice: SegmentClosed, replica: Replica | None) -> None:
        if replica is None and self._store.get_phase(notice.segment_id) == "deleted":
            self._anti_entropy.send_notice(notice.segment_id, [sender])
            return
        is_new = replica is None and self._store.get_phase(notice.segment_id) == "unknown"
        if is_new and self._horizons.refuse_segment(sender, notice.segment_id):
            return
        self._store.add_holders(notice.segment_id, notice.added_ids)
        if replica is None:
            if is_new:
                self._store.adopt_closed_segment(notice, keeps_items=False)
        elif replica.log.has_entry(notice.close_index, notice.close_term) and not replica.is_diverged:
            replica.close_notice = notice
            replica.commit_index = max(replica.commit_index, notice.close_index)
            self._replicas.apply_eagerly(replica)
        else:
            is_forced = replica.is_forced() or is_forced_term(notice.close_term)
            self._store.adopt_closed_segment(notice, keeps_items=not is_forced)
            self._replicas.remove_replica(replica)

    def receive_tombstones(self, ranges: bytes) -> None:
        self._store.add_tombstones(ranges)
        for segment_id in [key for key in self._replicas.by_id if key in self._store.catalog.tombstones]:
            self._store.delete_segment(segment_id)
            self._replicas.remove_replica(self._replicas.by_id[segment_id])
