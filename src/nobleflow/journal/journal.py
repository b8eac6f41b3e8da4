"""The journal of one router process: routes calls, messages and timeouts to the segments that it is a member of."""

import logging
from collections import Counter
from collections.abc import Callable, Iterable, Sequence
from random import Random
from typing import get_args

from nobleflow.journal.anti_entropy import MARKER_INTERVAL_SECONDS, AntiEntropy
from nobleflow.journal.archive_store import ArchiveStore
from nobleflow.journal.config import JournalConfig
from nobleflow.journal.context import Context
from nobleflow.journal.health import MonitoredStorage, PeerHealth, RunningClock
from nobleflow.journal.interface import JournalObserver, LogPosition, Member, SegmentPhase
from nobleflow.journal.leadership import Leadership
from nobleflow.journal.locator import SegmentLocator
from nobleflow.journal.messages import (
    EntryKind,
    HeaderBootIds,
    ItemReply,
    ItemRequest,
    JournalMessage,
    Notice,
    ReplicaMessage,
    RosterNotice,
    SegmentClosed,
    SegmentDeleted,
    SegmentQuery,
    TermQuery,
)
from nobleflow.journal.replica import FORCED_TERM_STEP, Replica
from nobleflow.journal.roster import REPLICA_COUNT, Roster, build_first_roster, list_holders
from nobleflow.journal.scrubber import Scrubber
from nobleflow.journal.segment_log import SegmentLog
from nobleflow.journal.startup import restore_logs
from nobleflow.journal.statistics import CommitDurations, JournalStatistics
from nobleflow.journal.storage import Storage, StorageCompletion
from nobleflow.journal.write_ahead_log import LogBlock, WriteAheadLog
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.identifiers import ProcessId, SegmentId, build_segment_id

logger = logging.getLogger(__name__)

HEARTBEATS_PER_ELECTION_TIMEOUT = 5

MAX_EAGER_APPLY_COUNT = 16
"""A longer backlog is replayed by `flush`, a slice at a time."""
REPLAY_SLICE_SECONDS = 0.004
REPLAY_SLICE_COUNT = 256
MAX_TAKEOVER_SLICE_SECONDS = 0.08
MAX_STUCK_SEGMENT_QUERIES = 16


class Journal:
    """Implements `JournalPort`. Apart from reads through `storage`, it does no I/O and keeps no timers."""

    def __init__(
        self,
        *,
        member: Member,
        config: JournalConfig,
        clock: Clock,
        random: Random,
        storage: Storage,
        observer: JournalObserver,
        send_message: Callable[[ProcessId, JournalMessage], None],
        request_flush: Callable[[], None],
        list_alive_peers: Callable[[], Iterable[ProcessId]],
    ) -> None:
        """Scan the disk. No callback runs yet. Raises FormatVersionError for files of another release."""
        running_clock = RunningClock(clock)
        self._clock = clock
        self._context = context = Context(
            member=member,
            config=config,
            clock=running_clock,
            random=random,
            storage=MonitoredStorage(storage, config, running_clock),
            peers=PeerHealth(running_clock),
            observer=observer,
            commit_durations=CommitDurations(),
            send_message=send_message,
            request_flush=request_flush,
        )
        files = storage.list_files()
        self._write_ahead_log = WriteAheadLog(context.storage, files, config.journal_file_bytes, running_clock)
        self._store = ArchiveStore(context, files, self._write_ahead_log, clock)
        self._anti_entropy = AntiEntropy(context, self._store)
        self._locator = SegmentLocator(context, list_alive_peers)
        logs = restore_logs(self._write_ahead_log, self._store.catalog, member.process_id)
        self._replicas = {log.segment_id: Replica(context, log) for log in logs}
        """The open segments, newest first."""
        self._scrubber = Scrubber(context, self._store, self._write_ahead_log, self._repair_log)
        self._heartbeat_time = 0.0
        self._roster_time = 0.0
        self._replay_end_time = clock.monotonic()
        self._leaderless_ids: set[SegmentId] = set()

    def open_segment(self, followers: tuple[Member, Member]) -> SegmentId:
        self._context.clock.advance_time()
        opener, (first, second) = self._context.member, followers
        member_ids = opener.process_id, first.process_id, second.process_id
        assert len(set(member_ids)) == 3, f"{member_ids=} must be distinct"
        boot_ids = opener.boot_id, first.boot_id, second.boot_id
        segment_id = build_segment_id(member_ids, self._clock.time(), self._context.random)
        replica = self._create_replica(segment_id, boot_ids, build_first_roster(segment_id))
        replica.lead_first_term()
        replica.send_periodic_messages()
        return segment_id

    def propose_entry(self, segment_id: SegmentId, payload: bytes) -> None:
        self._context.clock.advance_time()
        leadership = self._get_leadership(segment_id)
        assert not leadership.is_closing, f"segment_id={segment_id.hex()}: propose_entry after close_segment"
        leadership.append_entry(EntryKind.DATA, payload)

    def close_segment(self, segment_id: SegmentId) -> None:
        leadership = self._get_leadership(segment_id)
        if not leadership.is_closing:
            leadership.is_closing = True
            leadership.append_entry(EntryKind.CLOSE)

    def transfer_leadership(self, segment_id: SegmentId) -> None:
        self._get_leadership(segment_id).is_transfer_requested = True
        self._context.request_flush()

    def list_possible_stayers(self, segment_id: SegmentId) -> list[ProcessId]:
        """Return the followers that `propose_roster` accepts now, which are none unless this process leads."""
        leadership = self._replicas[segment_id].leadership
        return leadership.list_possible_stayers() if leadership else []

    def propose_roster(self, segment_id: SegmentId, stayer_id: ProcessId, added_id: ProcessId | None) -> None:
        """Continue the segment with this process, `stayer_id` and `added_id`. With None, the third seat is vacant."""
        self._get_leadership(segment_id).propose_roster(stayer_id, added_id)

    def add_holder(self, segment_id: SegmentId, process_id: ProcessId) -> None:
        """Make that process fetch a copy of a closed segment."""
        self._store.add_holders(segment_id, (process_id,))
        self._anti_entropy.send_marker(segment_id)

    def get_roster(self, segment_id: SegmentId) -> Roster | None:
        """Return the last roster that this present or former member of an open segment knows."""
        replica = self._replicas.get(segment_id)
        return replica.log.roster if replica else self._store.catalog.departures.get(segment_id)

    def find_members(self, segment_id: SegmentId) -> Sequence[ProcessId]:
        """Return the processes to ask about a segment. While nobody answers, later calls return a better guess."""
        catalog = self._store.catalog
        if (replica := self._replicas.get(segment_id)) is not None:
            return replica.log.roster.member_ids
        if segment_id in catalog.markers or segment_id in catalog.tombstones:
            return self.list_holders(segment_id)
        return self._locator.find_members(segment_id)

    def force_leadership(self, segment_id: SegmentId) -> None:
        if self.get_log_position(segment_id) is None:
            phase = self.get_phase(segment_id)
            raise ValueError(f"this process holds no usable log of segment_id={segment_id.hex()} ({phase=})")
        self._replicas[segment_id].is_force_requested = True
        self._context.request_flush()

    def get_log_position(self, segment_id: SegmentId) -> LogPosition | None:
        replica = self._replicas.get(segment_id)
        if replica is None or replica.is_diverged or replica.applied_index > replica.log.last_index:
            return None
        return replica.log.get_position()

    def write_archive_item(self, segment_id: SegmentId, item_index: int, data: bytes) -> None:
        assert segment_id in self._replicas, f"segment_id={segment_id.hex()} is not open"
        self._store.write_item(segment_id, item_index, data)

    def read_archive_item(self, segment_id: SegmentId, item_index: int) -> bytes | None:
        return self._store.read_item(segment_id, item_index)

    def get_phase(self, segment_id: SegmentId) -> SegmentPhase:
        if (replica := self._replicas.get(segment_id)) is None:
            return self._store.get_phase(segment_id)
        return "active" if replica.is_serving() else "recovering"

    def get_leader(self, segment_id: SegmentId) -> ProcessId | None:
        replica = self._replicas.get(segment_id)
        if replica is None or (replica.leadership is not None and not replica.leadership.is_announced):
            return None
        return replica.leader_id

    def list_open_segments(self) -> list[SegmentId]:
        return list(self._replicas)

    def is_peer_failing(self, process_id: ProcessId) -> bool:
        return self._context.peers.is_failing(process_id)

    def is_storage_healthy(self) -> bool:
        return self._context.storage.is_healthy()

    def is_recovered(self) -> bool:
        has_archives = self._scrubber.has_verified_archives and not self._store.is_fetching()
        return has_archives and all(replica.is_serving() for replica in self._replicas.values())

    def list_closed_segments(self) -> list[SegmentId]:
        return list(self._store.catalog.markers)

    def list_holders(self, segment_id: SegmentId) -> Sequence[ProcessId]:
        """Return the processes that hold the segment or have held it, as far as this one knows."""
        return list_holders(segment_id, self._context.added_ids.get(segment_id, ()))

    def is_repairing(self) -> bool:
        return any(
            0 < replica.count_serving_members() < len(replica.log.roster.member_ids)
            for replica in self._replicas.values()
        )

    def count_serving_members(self, segment_id: SegmentId) -> int:
        """Return how many members of an open segment are caught up and healthy, or 0 while it has no leader."""
        return self._replicas[segment_id].count_serving_members()

    def get_statistics(self) -> JournalStatistics:
        counts = Counter(map(self.get_phase, [*self._replicas, *self._store.catalog.markers]))
        counts["deleted"] = len(self._store.catalog.tombstones)
        return JournalStatistics(
            segment_counts={phase: counts[phase] for phase in get_args(SegmentPhase) if phase != "unknown"},
            led_segment_count=sum(replica.leadership is not None for replica in self._replicas.values()),
            leaderless_segment_count=sum(replica.leader_id is None for replica in self._replicas.values()),
            commit_durations=self._context.commit_durations,
            log_bytes=self._write_ahead_log.get_disk_bytes(),
            archive_bytes=self._store.get_disk_bytes(),
            storage_error_count=self._context.storage.error_count,
            corruption_count=self._context.storage.corruption_count,
            missing_item_count=self._store.count_missing_items(),
        )

    def receive_message(self, sender: ProcessId, message: JournalMessage) -> None:
        self._context.clock.advance_time()
        self._anti_entropy.recent_peer_ids.add(sender)
        replica = self._replicas.get(message.segment_id)
        match message:
            case ReplicaMessage():
                self._receive_replica_message(sender, message, replica)
            case RosterNotice() | SegmentClosed() | SegmentDeleted():
                self._receive_notice(sender, message, replica)
            case SegmentQuery():
                self._answer_query(sender, message.segment_id)
            case ItemRequest():
                self._anti_entropy.receive_request(sender, message)
            case ItemReply():
                self._anti_entropy.receive_reply(sender, message)

    def handle_link_reset(self, process_id: ProcessId) -> None:
        self._context.clock.advance_time()
        self._context.peers.record_failure(process_id)
        for replica in self._replicas.values():
            if process_id in replica.peer_ids:
                replica.handle_link_reset(process_id)

    def handle_storage_completion(self, completion: StorageCompletion) -> None:
        self._context.clock.advance_time()
        self._context.storage.record_completion(completion)
        if completion.queue == "scrub":
            self._scrubber.advance()
        elif completion.queue == "archive":
            self._store.finish_write(is_successful=completion.error is None)
            if any(map(self._can_apply, self._replicas.values())):
                self._context.request_flush()
        elif completion.error is None:
            for segment_id in self._write_ahead_log.finish_write():
                if (replica := self._replicas.get(segment_id)) is not None:
                    replica.handle_sync()
                    self._apply_eagerly(replica)
            if self._write_ahead_log.can_start_write():
                self._context.request_flush()

    def flush(self) -> None:
        """Send new entries, start one write for all segments, and replay a slice of any backlog."""
        self.send_entries()
        self._write_ahead_log.start_write()
        if replicas := [replica for replica in self._replicas.values() if replica.applied_index < replica.commit_index]:
            self._replay_entries(replicas)

    def send_entries(self) -> None:
        self._context.clock.advance_time()
        unacknowledged_bytes: dict[ProcessId, int] = {}
        for replica in self._replicas.values():
            if replica.is_force_requested:
                replica.force_leadership()
            if replica.leadership is not None and replica.log.is_term_durable():
                replica.leadership.send_entries(unacknowledged_bytes)

    def check_timeouts(self) -> None:
        context = self._context
        context.clock.advance_time()
        context.storage.check_health()
        # All segments share one heartbeat timer, so that their messages share one frame per peer.
        if context.clock.now >= self._heartbeat_time:
            interval_seconds = context.config.election_timeout_seconds / HEARTBEATS_PER_ELECTION_TIMEOUT
            self._heartbeat_time = context.clock.now + interval_seconds
            for replica in self._replicas.values():
                replica.send_periodic_messages()
        for replica in self._replicas.values():
            if replica.leadership is None:
                replica.election.check_timeout()
        if context.clock.now >= self._roster_time:
            self._roster_time = context.clock.now + MARKER_INTERVAL_SECONDS
            self._exchange_rosters()
        self._store.check_timeouts()
        self._anti_entropy.check_timeouts()
        self._scrubber.advance()
        if self._write_ahead_log.can_start_write():
            context.request_flush()

    def _exchange_rosters(self) -> None:
        """Tell former members where a segment went, and ask everyone about segments that may have gone on elsewhere."""
        for replica in self._replicas.values():
            if replica.leadership is not None and replica.log.roster.generation:
                holder_ids = self._context.list_other_holders(replica.segment_id)
                self._send_roster(replica.segment_id, replica.log.roster, set(holder_ids) - set(replica.peer_ids))
        leaderless_ids = {key for key, replica in self._replicas.items() if replica.leader_id is None}
        stuck_ids, self._leaderless_ids = sorted(leaderless_ids & self._leaderless_ids), leaderless_ids
        for segment_id in self._context.random.sample(stuck_ids, min(len(stuck_ids), MAX_STUCK_SEGMENT_QUERIES)):
            self._locator.broadcast_query(segment_id)

    def _send_roster(self, segment_id: SegmentId, roster: Roster, process_ids: Iterable[ProcessId]) -> None:
        for process_id in sorted(process_ids):
            self._context.send_message(process_id, RosterNotice(segment_id, roster))

    def _repair_log(self, block: LogBlock) -> None:
        """Fetch the entries from `block` on again. That suspends this member's votes, so it waits until all serve."""
        replicas = [self._replicas[key] for key in self._write_ahead_log.list_segments(block) if key in self._replicas]
        if any(replica.count_serving_members() < REPLICA_COUNT for replica in replicas):
            return
        self._write_ahead_log.abandon_records(block)
        for replica in replicas:
            replica.discard_corrupt_entries(replica.log.find_first_index(block.position))
            replica.log.write_term(replica.log.term)

    def _get_leadership(self, segment_id: SegmentId) -> Leadership:
        leadership = self._replicas[segment_id].leadership
        assert leadership is not None and leadership.is_announced, f"segment_id={segment_id.hex()} is not led here"
        return leadership

    def _create_replica(self, segment_id: SegmentId, header_boot_ids: HeaderBootIds, roster: Roster) -> Replica:
        log = SegmentLog(segment_id, header_boot_ids, self._write_ahead_log)
        self._store.catalog.departures.pop(segment_id, None)
        log.write_header(roster)
        replica = self._replicas[segment_id] = Replica(self._context, log)
        self._replicas = {key: self._replicas[key] for key in sorted(self._replicas, reverse=True)}
        replica.query_terms()
        return replica

    def _remove_replica(self, replica: Replica) -> None:
        """Call this after the store knows the segment's fate, because the observer may ask for its phase."""
        del self._replicas[replica.segment_id]
        replica.step_down("closed")
        self._context.observer.release_segment(replica.segment_id)

    def _receive_replica_message(self, sender: ProcessId, message: ReplicaMessage, replica: Replica | None) -> None:
        segment_id, roster = message.segment_id, message.roster
        known_roster = self.get_roster(segment_id)
        is_valid = roster == known_roster or roster.is_valid(segment_id)
        process_id = self._context.member.process_id
        if not (is_valid and sender != process_id and sender in roster.member_ids and process_id in roster.member_ids):
            logger.warning("journal message from a non-member", extra={"sender": sender})
            return
        self._anti_entropy.record_boot_id(sender, message.boot_id)
        if isinstance(message, TermQuery):
            self._context.peers.record_success(sender)  # The peer has restarted.
        notice = self._store.build_notice(segment_id) if replica is None else replica.close_notice
        if notice is not None:
            self._context.send_message(sender, notice)
            return
        if known_roster is not None and roster != known_roster and roster.generation <= known_roster.generation:
            self._send_roster(segment_id, known_roster, [sender])
            return
        if replica is None:
            if self._store.is_releasing(segment_id):
                return
            replica = self._create_replica(segment_id, message.header_boot_ids, roster)
        elif roster != known_roster:
            replica.adopt_roster(roster)
        replica.receive_message(sender, message)
        self._apply_eagerly(replica)

    def _answer_query(self, sender: ProcessId, segment_id: SegmentId) -> None:
        catalog = self._store.catalog
        if (roster := self.get_roster(segment_id)) is not None:
            self._send_roster(segment_id, roster, [sender])
        elif segment_id in catalog.markers or segment_id in catalog.tombstones:
            self._anti_entropy.send_notice(segment_id, [sender])

    def _receive_notice(self, sender: ProcessId, notice: Notice, replica: Replica | None) -> None:
        self._locator.receive_notice(sender, notice)
        added_ids = notice.roster.added_ids if isinstance(notice, RosterNotice) else notice.added_ids
        if replica is None and self._context.member.process_id not in list_holders(notice.segment_id, added_ids):
            return
        match notice:
            case RosterNotice():
                self._receive_roster_notice(notice.segment_id, notice.roster, replica)
            case SegmentClosed():
                self._receive_close_notice(notice, replica)
            case SegmentDeleted():
                self._receive_delete_notice(sender, notice, replica)

    def _receive_roster_notice(self, segment_id: SegmentId, roster: Roster, replica: Replica | None) -> None:
        known_generation = (self.get_roster(segment_id) or build_first_roster(segment_id)).generation
        if roster.generation <= known_generation or not roster.is_valid(segment_id):
            return
        is_member = self._context.member.process_id in roster.member_ids
        if replica is None:
            if not is_member and self._store.get_phase(segment_id) == "unknown":
                self._store.leave_segment(segment_id, roster)
            return
        # A member whose seat is still vacant keeps its log, because it is the first choice to fill that seat.
        awaits_return = not is_member and roster.has_vacancy() and roster.generation == known_generation + 1
        if replica.close_notice is None and not awaits_return:
            replica.adopt_roster(roster)
            self._apply_eagerly(replica)

    def _receive_close_notice(self, notice: SegmentClosed, replica: Replica | None) -> None:
        if replica is None and self._store.get_phase(notice.segment_id) == "deleted":
            return
        self._store.add_holders(notice.segment_id, notice.added_ids)
        if replica is None:
            if self._store.get_phase(notice.segment_id) == "unknown":
                self._store.adopt_closed_segment(notice, keeps_items=False)
        elif replica.log.has_entry(notice.close_index, notice.close_term) and not replica.is_diverged:
            replica.close_notice = notice
            replica.commit_index = max(replica.commit_index, notice.close_index)
            self._apply_eagerly(replica)
        else:
            is_forced = replica.is_forced() or notice.close_term >= FORCED_TERM_STEP
            self._store.adopt_closed_segment(notice, keeps_items=not is_forced)
            self._remove_replica(replica)

    def _receive_delete_notice(self, sender: ProcessId, notice: SegmentDeleted, replica: Replica | None) -> None:
        if replica is None:
            if notice.has_tombstone and self._store.get_phase(notice.segment_id) == "unknown":
                self._store.add_holders(notice.segment_id, notice.added_ids)
                self._store.delete_segment(notice.segment_id)
            return
        # Without a tombstone, one peer may simply never have heard of a segment that the other two still serve.
        replica.disowning_peer_ids.add(sender)
        if notice.has_tombstone or replica.disowning_peer_ids.issuperset(replica.peer_ids):
            self._store.delete_segment(notice.segment_id)
            self._remove_replica(replica)

    def _can_apply(self, replica: Replica) -> bool:
        """Only a leader must go on while the archive queue is behind."""
        return replica.get_unapplied_count() > 0 and (replica.leadership is not None or not self._store.is_congested())

    def _apply_eagerly(self, replica: Replica) -> None:
        if (roster := replica.excluding_roster) is not None:
            self._send_roster(replica.segment_id, roster, roster.member_ids)
            self._store.leave_segment(replica.segment_id, roster)
            self._remove_replica(replica)
            return
        if replica.get_unapplied_count() <= MAX_EAGER_APPLY_COUNT:
            while self._can_apply(replica):
                replica.apply_next_entry()
        elif self._can_apply(replica):
            self._context.request_flush()
        self._finish_applying(replica)

    def _replay_entries(self, replicas: list[Replica]) -> None:
        """Apply entries for a bounded time: led segments first, then the newest."""
        start_time, slice_seconds = self._clock.monotonic(), REPLAY_SLICE_SECONDS
        if any(replica.leadership is not None and not replica.leadership.is_announced for replica in replicas):
            # Its streams are stalled, so the replay gets as much time as all other work, which is mostly their retries.
            slice_seconds = min(max(start_time - self._replay_end_time, slice_seconds), MAX_TAKEOVER_SLICE_SECONDS)
        deadline = start_time + slice_seconds
        remaining_count = round(REPLAY_SLICE_COUNT * slice_seconds / REPLAY_SLICE_SECONDS)
        for replica in sorted(replicas, key=lambda replica: replica.leadership is None):
            while remaining_count and self._can_apply(replica):
                replica.apply_next_entry()
                remaining_count = remaining_count - 1 if self._clock.monotonic() < deadline else 0
            self._finish_applying(replica)
        self._replay_end_time = self._clock.monotonic()
        if not remaining_count:
            self._context.request_flush()

    def _finish_applying(self, replica: Replica) -> None:
        replica.log.evict_entries(replica.applied_index)
        if replica.close_position is None:
            return
        if replica.leadership is not None:
            replica.leadership.send_heartbeats()  # They carry the commit index that closes the followers.
        self._store.close_segment(replica.segment_id, replica.close_position)
        self._remove_replica(replica)
