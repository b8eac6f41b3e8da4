"""One member of one open segment: terms, the follower's side of replication, recovery, and applying entries."""

import logging
from math import inf

from nobleflow.journal.consensus.boots import Incarnations, raise_incarnation
from nobleflow.journal.consensus.confirmation import LedgerConfirmation
from nobleflow.journal.consensus.context import Context
from nobleflow.journal.consensus.election import Election
from nobleflow.journal.consensus.leadership import Leadership
from nobleflow.journal.consensus.recovery import Recovery
from nobleflow.journal.consensus.segment_log import SegmentLog
from nobleflow.journal.consensus.terms import get_first_term, get_next_forced_term, is_forced_term
from nobleflow.journal.consensus.voter_configuration import VoterConfiguration
from nobleflow.journal.interface import LogPosition
from nobleflow.journal.messages import (
    Append,
    AppendAccepted,
    AppendRejected,
    EntryKind,
    HeaderBootIds,
    IncarnationNotice,
    JournalMessage,
    LogPrefix,
    ReplicaMessage,
    SegmentClosed,
    TermQuery,
    TermReport,
    TransferLeadership,
    VoteReply,
    VoteRequest,
)
from nobleflow.protocol.identifiers import ProcessId, SegmentId
from nobleflow.protocol.timeouts import MIN_ABSENCE_SECONDS

logger = logging.getLogger(__name__)

_MAX_UNAPPLIED_COUNT = 64
_MAX_REPORTED_BYTES = 1 << 20
_HEARTBEAT_SILENCE_SHARE = 0.19
"""Of the election timeout, and more than a tick. Entries that were sent more recently stand in for a heartbeat."""


class Replica:
    def __init__(self, context: Context, log: SegmentLog) -> None:
        self.context = context
        self.log = log
        self.segment_id = log.segment_id
        self.process_id = context.member.process_id
        self.boot_id = context.member.boot_id
        self._update_peers()
        self.leader_id: ProcessId | None = None
        self._leader_heard_at = -inf
        self._vote_request_times: dict[ProcessId, float] = {}
        self.leadership: Leadership | None = None
        self.election = Election(self)
        self.election.voted_for = self.process_id  # The segment id names the leader of the first term.
        self.commit_index = self.applied_index = log.evicted_index
        self.last_commit_term = 0
        """The last term in which this boot has committed an entry as the leader."""
        self.unrestored_state: list[bytes] | None = None
        """The snapshot of an earlier boot, until the observer needs it."""
        self.close_notice: SegmentClosed | None = None
        """A peer's word that the closing entry, which this log holds, is committed. The log is final from then on."""
        self.close_position: LogPosition | None = None
        """Set once the closing entry has been applied."""
        self.is_diverged = False
        """A forced leader discarded entries that this member has applied. Only the archive can bring it back."""
        self.is_force_requested = False
        self.is_obsolete = False
        """The ledger has settled a stream whose end this log lacks."""
        self.excluding_configuration: VoterConfiguration | None = None
        """A committed configuration without this member, or one that its log has forked from. It must drop its copy."""
        self.has_resigned = False
        self.is_resignation_confirmed = False
        self._resignation_holder: tuple[ProcessId, int] | None = None
        """The last leader that was sent the resignation, and its term."""
        self._recovery: Recovery | None = None
        self._is_superseded = False
        """Another boot has replaced this one while it ran, so its disk is an old one until it has recovered."""
        self._matched_index = 0
        """The log is known to equal that of the current term's leader up to here."""
        self._serving_index: float = inf if log.configuration.generation else 0
        """After a recovery, reads wait until this entry has been applied. Infinite until a leader has named one."""
        self._serving_count = 0
        """What the leader last reported."""
        self._deferred_messages: dict[tuple[ProcessId, type, bool], JournalMessage] = {}
        self._deferred_queries: dict[ProcessId, TermQuery] = {}
        self.confirmation = self._build_confirmation(is_recovering=False)
        if not self._is_named_boot():
            self._start_recovery()

    def is_recovering(self) -> bool:
        return self._recovery is not None

    def has_adopted_term(self) -> bool:
        return self._recovery is None or self._recovery.has_adopted_term()

    def is_unrecoverable(self) -> bool:
        """Return whether two members have new disks, so that only a later generation or a forced close can help."""
        return self._recovery is not None and len(self._recovery.new_disk_ids) + self.log.has_new_disk >= 2

    def can_vote(self) -> bool:
        return self.has_adopted_term() and not (self.has_resigned or self.is_fenced() or self.has_left_generation())

    def has_left_generation(self) -> bool:
        """Return whether this boot has asked the ledger for the next generation, and takes no more part in this one."""
        return self.confirmation.has_requested_generation() and not self.is_forced()

    def is_fenced(self) -> bool:
        """Return whether a commit could give a stream a second ending. The copy then waits for the first one."""
        return (self.is_obsolete or self.segment_id in self.context.fences.released_ids) and not self.is_forced()

    def is_stopped(self) -> bool:
        """Return whether no stream depends on this copy, so that neither readiness nor a drain waits for it."""
        is_sealed = self.has_left_generation() and self.confirmation.later_configuration is not None
        return is_sealed or self.is_fenced() or (self.confirmation.has_refusal_timed_out() and not self.is_forced())

    def has_recent_leader(self) -> bool:
        return self.context.clock.now - self._leader_heard_at < MIN_ABSENCE_SECONDS

    def can_resign(self) -> bool:
        """Return whether there is a leader that would accept a resignation."""
        return self.leader_id is not None and self.leadership is None and not self.is_recovering()

    def has_resigned_to(self, process_id: ProcessId) -> bool:
        return self._resignation_holder is not None and self._resignation_holder[0] == process_id

    def has_recent_pre_vote(self) -> bool:
        """A member without a leader repeats its request within one election timeout. The winner's does not count."""
        min_time = self.context.clock.now - 2 * self.context.get_election_timeout()
        return any(time > min_time for key, time in self._vote_request_times.items() if key != self.leader_id)

    def can_send_messages(self) -> bool:
        """Messages wait until their term is durable, unless the disk fails. A vote then says that it is not durable."""
        return self.log.is_term_durable() or not self.context.storage.can_write_log()

    def can_report_term(self) -> bool:
        """A report promises to ignore the querier's earlier boots, so it waits like `can_send_messages`."""
        return self.log.are_incarnations_durable() or not self.context.storage.can_write_log()

    def is_serving(self) -> bool:
        return self._recovery is None and self.applied_index >= self._serving_index and not self.is_diverged

    def is_idle(self) -> bool:
        """Return whether this member serves under a leader, and has applied its whole log."""
        return self.applied_index == self.log.last_index and self.leader_id is not None and self.is_serving()

    def confirm_heartbeat(self, leader_id: ProcessId, term: int, commit_index: int) -> bool:
        """Return False if an `Append` would change more than the election timer, or tell the leader something new."""
        state = self.leader_id, self.log.term, self.commit_index, self._serving_count
        if state != (leader_id, term, commit_index, len(self.peer_ids) + 1) or self.has_resigned or not self.is_idle():
            return False
        self._leader_heard_at = self.context.clock.now
        self.election.reset_timer()
        return True

    def count_serving_members(self) -> int:
        """Return how many members are caught up and healthy, or 0 without a leader."""
        if self.leadership is not None:
            return self.leadership.count_serving_members()
        return 0 if self.leader_id is None else self._serving_count

    def is_replay_urgent(self) -> bool:
        return self.leadership is not None and not self.leadership.is_announced

    def is_forced(self) -> bool:
        return is_forced_term(self.log.term)

    def get_envelope(self) -> tuple[SegmentId, HeaderBootIds, VoterConfiguration, int, int, Incarnations]:
        """Return the fields of `ReplicaMessage`."""
        log = self.log
        return self.segment_id, log.header_boot_ids, log.configuration, self.boot_id, log.term, log.incarnations

    def send_message(self, peer_id: ProcessId, message: JournalMessage) -> None:
        """Until `can_send_messages`, the newest message of each type waits."""
        if self.can_send_messages():
            self.context.send_message(peer_id, message)
        else:
            is_pre_vote = isinstance(message, VoteRequest | VoteReply) and message.is_pre_vote
            self._deferred_messages[peer_id, type(message), is_pre_vote] = message

    def merge_incarnations(self, sender: ProcessId, message: ReplicaMessage) -> bool:
        """Learn of later boots. Return False if `message` must be ignored, because its sender has been superseded."""
        known = self.log.incarnations
        if message.incarnations == known:
            return True
        if (merged := tuple(map(max, known, message.incarnations))) != known:
            self.log.write_incarnations(merged)
            self.context.request_flush()
            for index, member_id in enumerate(self.log.configuration.member_ids):
                if merged[index] != known[index]:
                    self._handle_superseded_boot(member_id)
        if self._has_latest_incarnation(message, sender):
            return True
        if not isinstance(message, IncarnationNotice):
            self.send_message(sender, IncarnationNotice(*self.get_envelope()))
        return False

    def receive_message(self, sender: ProcessId, message: ReplicaMessage) -> None:
        if message.term > self.log.term:
            self.raise_term(message.term)
        if self.has_left_generation():
            return
        match message:
            case Append():
                self._receive_append(sender, message)
            case AppendAccepted() | AppendRejected():
                if self.leadership is not None and message.term == self.log.term:
                    self.leadership.receive_reply(sender, message)
            case VoteRequest():
                self._vote_request_times[sender] = self.context.clock.now
                self._withdraw_resignation(sender, message)
                self.election.receive_request(sender, message)
            case VoteReply():
                self.election.receive_reply(sender, message)
            case TransferLeadership():
                if message.term == self.log.term and not self.is_forced():
                    self.election.start_campaign()
            case TermQuery():
                self._answer_term_query(sender, message)
            case TermReport():
                self._receive_term_report(sender, message)

    def handle_sync(self) -> None:
        """Act on records of this segment that have become durable."""
        if not self.log.is_term_durable():
            return
        for (peer_id, *_), message in self._deferred_messages.items():
            self.context.send_message(peer_id, message)
        self._deferred_messages.clear()
        self._answer_stored_queries(self._deferred_queries)
        if self.leadership is not None:
            self.leadership.handle_sync()
        elif self.leader_id is not None:
            self._acknowledge_entries(self.leader_id)
        else:
            self.election.count_votes()

    def handle_link_reset(self, peer_id: ProcessId) -> None:
        if self.leadership is not None:
            self.leadership.suspect_follower(peer_id)
        elif peer_id == self.leader_id:
            self.election.start_pre_vote(follows_link_reset=True)

    def send_periodic_messages(self) -> None:
        if self.leadership is not None:
            self.leadership.check_followers()
        if self.leadership is not None:
            self.leadership.send_heartbeats(_HEARTBEAT_SILENCE_SHARE * self.context.config.election_timeout_seconds)
        self.election.repeat_vote_requests()
        self.query_terms()

    def query_terms(self) -> None:
        if self._recovery is not None:
            for peer_id in self.peer_ids:
                if peer_id in self._recovery.awaited_ids:
                    self.send_message(
                        peer_id, TermQuery(*self.get_envelope(), self.log.last_index, self.log.has_new_disk)
                    )

    def check_confirmation(self) -> None:
        """Act on the ledger's answer. A former member keeps its copy, which `force-close` may need."""
        context, confirmation, recovery = self.context, self.confirmation, self._recovery
        if recovery is not None and self.has_resigned and self.log.configuration.sealed_position:
            return  # The next boot should be the first that asks.
        confirmation.submit_generation(
            context.record_generation, context.config.retention_seconds, is_obsolete=self.is_obsolete
        )
        if self.close_notice is not None or self.is_forced() or (recovery is None and self.has_resigned):
            return
        if (later := confirmation.later_configuration) and self.process_id in later.member_ids:
            self.adopt_configuration(later)
        elif confirmation.higher_incarnation and (self.has_left_generation() or not self.has_adopted_term()):
            index, known = self._get_member_index(), self.log.incarnations
            self.log.incarnations = (*known[:index], confirmation.higher_incarnation, *known[index + 1 :])
            self._handle_superseded_boot(self.process_id)
        elif recovery is None:
            return
        elif confirmation.is_first_boot and self._has_sealed_entries():
            self._admit_first_boot()
        elif confirmation.is_confirmed and not recovery.has_used_confirmation:
            recovery.has_used_confirmation = True
            self._answer_stored_queries(recovery.unconfirmed_queries)
            self.query_terms()

    def request_generation(self, configuration: VoterConfiguration) -> bool:
        """Leave this generation if the ledger has just answered, and return whether it was asked for the next."""
        if not self.confirmation.request_generation(configuration):
            return False
        self.step_down("generation requested")
        self._deferred_messages.clear()
        self._deferred_queries.clear()
        self.election = Election(self)
        self.log_event("segment generation requested")
        return True

    def _has_sealed_entries(self) -> bool:
        """The third member of a sealed generation needs none, like an added one."""
        log, position = self.log, self.log.configuration.sealed_position
        if position is None or log.has_new_disk:
            return False
        has_entries = log.has_entry(position[1], position[0]) and log.get_durable_index() >= position[1]
        return has_entries or self.process_id == log.configuration.member_ids[-1]

    def _admit_first_boot(self) -> None:
        """This boot has lost nothing of the generation, like a named one."""
        assert self._recovery is not None
        queries = self._recovery.unconfirmed_queries
        self.election.voted_for = self.process_id
        self.log.write_verification_flag(is_unverified=True)
        self._finish_recovery(inf)
        self._answer_stored_queries(queries)
        if self.leader_id is None:
            self.election.start_pre_vote()

    def is_past_retention(self) -> bool:
        """Return whether this copy cannot close, and every stream of its segment ended `retention_seconds` ago."""
        return self.confirmation.is_past_retention and self.leader_id is None

    def raise_term(self, term: int) -> None:
        self.step_down("higher term")
        self.log.write_term(term)
        self._enter_term()

    def _enter_term(self) -> None:
        self.election = Election(self)
        self._matched_index = 0
        if self._recovery is not None:
            self._recovery.catch_up_index = None
        self.context.request_flush()

    def adopt_configuration(self, configuration: VoterConfiguration) -> None:
        """Move to a later, committed generation. Messages of earlier ones no longer reach this replica."""
        if self.process_id not in configuration.member_ids:
            self.excluding_configuration = configuration
            return
        leadership = self.leadership
        if leadership is None or not (leadership.proposed_configuration == configuration or self.is_forced()):
            self.step_down("new generation")
        has_log = self.is_serving() and configuration.generation == self.log.configuration.generation + 1
        self.log.write_configuration(configuration, self.context.member)
        self.confirmation = self._build_confirmation(is_recovering=False)
        self._update_peers()
        self._deferred_messages.clear()
        self._deferred_queries.clear()
        self._enter_term()
        if self.leadership is not None:
            self.leadership.continue_in_new_generation()
        elif self._is_named_boot():
            if not has_log:
                # It votes before it has the log, so that the segment survives the loss of its leader meanwhile.
                self._finish_recovery(inf)
            if leadership is not None:
                self.election.start_pre_vote()
        else:
            self._start_recovery()
            self.query_terms()

    def resign(self) -> None:
        """Promise the leader that this boot will not vote against it, so that no election can be won without it."""
        if self.has_resigned:
            return
        self.has_resigned = True
        if self.leadership is not None:
            self.step_down("exit")
        elif self.leader_id is not None:
            self._acknowledge_entries(self.leader_id)

    def _withdraw_resignation(self, sender: ProcessId, request: VoteRequest) -> None:
        """A leader that campaigns in a later term has dropped the resignation. A pre-vote may precede its win."""
        holder = self._resignation_holder
        if holder is not None and holder[0] == sender and request.term > holder[1] and not request.is_pre_vote:
            self.has_resigned = self.is_resignation_confirmed = False
            self._resignation_holder = None

    def lead_first_term(self) -> None:
        self._serving_index = 0
        self.leader_id = self.process_id
        self.leadership = Leadership(self)
        self.leadership.announcement_index = None

    def become_leader(self) -> None:
        # A win waits for the term record, which follows every entry in the write-ahead log.
        assert not self.log.is_term_durable() or self.log.get_durable_index() == self.log.last_index, (
            f"segment_id={self.segment_id.hex()}: the winner of term={self.log.term} has unsynced entries"
        )
        self.leader_id = self.process_id
        self.leadership = Leadership(self)
        if not self.has_recent_leader():
            self.leadership.absence_ended_at = self.context.clock.now
        if self.log.has_new_disk:
            self.log.write_disk_recovery()
        self.leadership.append_entry(EntryKind.NO_OP)
        if self._recovery is not None:
            self._finish_recovery(self.leadership.first_index)
        self._serving_index = min(self._serving_index, self.leadership.first_index)
        self.log_event("segment leadership acquired")

    def force_leadership(self) -> None:
        self.is_force_requested = False
        self.raise_term(get_next_forced_term(self.log.term, self._get_member_index()))
        self.become_leader()

    def step_down(self, reason: str) -> None:
        leadership, self.leadership, self.leader_id = self.leadership, None, None
        if leadership is None:
            return
        self.election.reset_timer()
        self.log_event("segment leadership ended", reason=reason)
        if leadership.is_announced:
            self.context.observer.stop_leading(self.segment_id)

    def build_state(self) -> list[bytes]:
        """Return the observer's state at `applied_index`."""
        if self.unrestored_state is not None:
            return self.unrestored_state
        return self.context.observer.build_snapshot(self.segment_id)

    def check_snapshot(self, prefix: LogPrefix) -> bool:
        """Return whether the leader's snapshot should replace this log. A conflict with it is a divergence."""
        common_index = min(self.applied_index, prefix.last_index)
        if not self.log.has_entry(common_index, prefix.get_entry_term(common_index)):
            self._discard_conflicting_entries(common_index)
        return not (self.is_diverged or self.log.has_entry(prefix.last_index, prefix.get_entry_term(prefix.last_index)))

    def install_snapshot(self, prefix: LogPrefix, state: list[bytes]) -> None:
        """Adopt a snapshot of the current term's leader, which is on the disk with all its archive items."""
        self.log.adopt_prefix(prefix)
        self.unrestored_state = state
        self.commit_index = self.applied_index = self._matched_index = prefix.last_index
        self._restore_state()
        self.log_event("segment snapshot installed")
        if self.leader_id is not None:
            self._acknowledge_entries(self.leader_id)

    def evict_entries(self) -> None:
        config, leadership = self.context.config, self.leadership
        if leadership is None:
            self.log.evict_entries(self.applied_index, self.applied_index, config.journal_window_bytes)
        else:
            self.log.evict_entries(self.applied_index, leadership.get_replicated_index(), config.journal_buffer_bytes)

    def get_unapplied_count(self) -> int:
        if self.is_diverged or self.close_position is not None:
            return 0
        return max(self.commit_index - self.applied_index, 0)

    def apply_next_entry(self) -> None:
        self._restore_state()
        if self.log.is_uncommitted:
            self.log.record_commit()
            self.context.request_flush()
        entry = self.log.get_entry(self.applied_index + 1)
        self.applied_index += 1
        if entry.kind is EntryKind.DATA:
            self.context.observer.apply_entry(self.segment_id, entry.payload)
        elif entry.kind is EntryKind.CLOSE:
            self.close_position = LogPosition(entry.term, self.applied_index)
        elif (leadership := self.leadership) and leadership.announcement_index == self.applied_index:
            leadership.announcement_index = None
            due_time = self._leader_heard_at + _HEARTBEAT_SILENCE_SHARE * self.context.config.election_timeout_seconds
            self.context.observer.start_leading(self.segment_id, self.context.clock.now - due_time)
        if self.leadership is not None:
            self.leadership.run_confirmations()
        elif self.applied_index == self._serving_index and self.leader_id is not None:
            self._acknowledge_entries(self.leader_id)  # Otherwise `status` would lag behind /readyz by a heartbeat.

    def _restore_state(self) -> None:
        if self.unrestored_state is not None:
            self.context.observer.restore_snapshot(self.segment_id, self.unrestored_state)
            self.unrestored_state = None

    def _update_peers(self) -> None:
        self.peer_ids = [member_id for member_id in self.log.configuration.member_ids if member_id != self.process_id]
        self.context.add_holders(self.segment_id, self.log.configuration.added_ids)

    def _is_named_boot(self) -> bool:
        configuration = self.log.configuration
        named_boot_id = configuration.get_named_boot_id(self.process_id, self.log.header_boot_ids)
        return named_boot_id == self.boot_id and configuration.sealed_position is None

    def _start_recovery(self) -> None:
        self.log.incarnations = raise_incarnation(self.log.incarnations, self._get_member_index(), self.boot_id)
        self._recovery = Recovery(set(self.peer_ids))
        self.confirmation = self._build_confirmation(is_recovering=True)

    def _build_confirmation(self, *, is_recovering: bool) -> LedgerConfirmation:
        index = self._get_member_index()
        asker = self.segment_id, self.log.configuration, index, self.log.incarnations[index]
        return LedgerConfirmation(*asker, self.context.clock, is_recovering=is_recovering)

    def _has_latest_incarnation(self, message: ReplicaMessage, member_id: ProcessId) -> bool:
        index = self.log.configuration.member_ids.index(member_id)
        return message.incarnations[index] == self.log.incarnations[index]

    def _handle_superseded_boot(self, member_id: ProcessId) -> None:
        if member_id == self.process_id:
            # The other boot may have voted and acknowledged entries, so this one continues as after a restart.
            self._is_superseded |= self._recovery is None
            self.step_down("another boot")
            self._start_recovery()
            self._enter_term()
            self.query_terms()
        elif self.leadership is not None:
            self.leadership.reset_catch_up(member_id)
        elif self._recovery is not None and not self._recovery.has_adopted_term():
            self._recovery.awaited_ids.add(member_id)
        if member_id == self.leader_id:
            self.election.start_pre_vote()

    def _get_member_index(self) -> int:
        return self.log.configuration.member_ids.index(self.process_id)

    def _receive_append(self, sender: ProcessId, message: Append) -> None:
        log = self.log
        if message.term == log.term:
            assert self.leadership is None, f"segment_id={self.segment_id.hex()}: two leaders in term={log.term}"
            self.leader_id, self._serving_count = sender, message.serving_count
            self._leader_heard_at = self.context.clock.now
            log.write_verification_flag(is_unverified=message.is_unverified)
            self.is_resignation_confirmed = self.has_resigned and message.resigned_boot_id == self.boot_id
            self.election.abandon_campaign()
            if self._serving_index == inf:
                self._serving_index = message.commit_index
        if message.term < log.term or not log.has_entry(message.previous_index, message.previous_term):
            hint_index = log.find_last_index(message.previous_index, message.previous_term)
            hint = hint_index, log.get_entry_term(hint_index)
            rejection = AppendRejected(*self.get_envelope(), *self._get_status(), message.previous_index, *hint)
            self.send_message(sender, rejection)
            return
        if message.entries and self._is_congested():
            return
        if message.entries and message.commit_index:
            log.record_commit()
        for index, entry in enumerate(message.entries, message.previous_index + 1):
            if not log.has_entry(index, entry.term):
                self._discard_conflicting_entries(index)
                log.append_entry(entry)
        self._matched_index = max(self._matched_index, message.previous_index + len(message.entries))
        self.commit_index = max(self.commit_index, min(message.commit_index, self._matched_index))
        if (
            self._recovery is not None
            and message.catch_up_boot_id == self.boot_id
            and self._has_latest_incarnation(message, self.process_id)
        ):
            self._recovery.catch_up_index = message.catch_up_index
            # The ledger must know every boot that counts in a sealed generation.
            is_confirmed = self.confirmation.is_confirmed or not log.configuration.sealed_position
            # Only the lost disk may have known that the sender is superseded, which its report must rule out.
            if message.is_latest_term and is_confirmed and not (log.has_new_disk and log.configuration.has_vacancy()):
                self._recovery.awaited_ids.clear()
                self.election.voted_for = self.process_id
        if message.entries and log.get_durable_index() < self._matched_index:
            self.context.request_flush()
        else:
            self._acknowledge_entries(sender)

    def _discard_conflicting_entries(self, first_index: int) -> None:
        if first_index <= self.applied_index and self.is_forced():
            self.is_diverged = True
        if first_index > self.log.last_index:
            return
        if is_forked := self._has_forked(first_index):
            logger.error("segment copy conflicts with a later generation", extra={"segment_id": self.segment_id.hex()})
            self.is_diverged, self.excluding_configuration = True, self.log.configuration
        assert first_index > self.commit_index or self.is_forced() or is_forked, (
            f"segment_id={self.segment_id.hex()}: conflict at index={first_index}, commit_index={self.commit_index}"
        )
        self.log.truncate_entries(first_index)
        self.commit_index = min(self.commit_index, first_index - 1)
        self._serving_index = min(self._serving_index, first_index)

    def _has_forked(self, conflict_index: int) -> bool:
        """Return whether former members committed that entry, as they can if they start from backups.

        Only a recovering member may then start again with an empty log, because no commit has counted on it.
        """
        is_earlier = self.log.get_entry_term(conflict_index) < get_first_term(self.log.configuration.generation)
        return conflict_index <= self.commit_index and is_earlier and self.is_recovering() and not self.is_forced()

    def _acknowledge_entries(self, leader_id: ProcessId) -> None:
        durable_index = min(self._matched_index, self.log.get_durable_index())
        is_complete = self._recovery is not None and self._recovery.is_complete(durable_index)
        if is_complete and self.log.is_term_durable():
            if self.log.has_new_disk:
                self.log.write_disk_recovery()
                self.context.request_flush()
            else:
                self._finish_recovery(durable_index)
        if self.has_resigned:
            self._resignation_holder = leader_id, self.log.term
        reply = AppendAccepted(
            *self.get_envelope(),
            *self._get_status(),
            matched_index=self._matched_index,
            durable_index=durable_index,
            is_serving=self.is_serving(),
            is_congested=self._is_congested(),
            has_resigned=self.has_resigned,
            can_write=self.context.storage.can_write_log(),
            has_recent_pre_vote=self.has_recent_pre_vote(),
        )
        self.send_message(leader_id, reply)

    def _is_congested(self) -> bool:
        """Entries wait in memory for the log's disk, and before they are applied, for the archive's."""
        waiting_bytes = self.log.get_unwritten_bytes()
        if self.get_unapplied_count() > _MAX_UNAPPLIED_COUNT and self.is_serving():
            waiting_bytes += self.log.get_size_bytes(self.applied_index, self.commit_index)
        return waiting_bytes > self.context.config.journal_buffer_bytes

    def _get_status(self) -> tuple[bool, bool, bool]:
        """Return the fields of `AppendReply`. With `is_recovering`, the leader sends entries but counts none."""
        return self.is_recovering(), self.has_adopted_term(), self.context.storage.is_healthy()

    def _answer_term_query(self, sender: ProcessId, query: TermQuery) -> None:
        if self._is_superseded and query.has_new_disk and self.log.configuration.has_vacancy():
            return  # Only the other boot may have the committed entries.
        if self.leadership is not None:
            self.leadership.start_catch_up(sender, query.boot_id)
        if self._recovery is not None and not self.confirmation.is_confirmed:
            self._recovery.unconfirmed_queries[sender] = query
        if self.can_report_term():
            self.send_message(sender, self._build_term_report(query))
        else:
            self._deferred_queries[sender] = query

    def _answer_stored_queries(self, queries: dict[ProcessId, TermQuery]) -> None:
        for peer_id in list(queries):
            if self._has_latest_incarnation(query := queries.pop(peer_id), peer_id):
                self._answer_term_query(peer_id, query)

    def _build_term_report(self, query: TermQuery) -> TermReport:
        log, is_recovering, is_confirmed = self.log, self.is_recovering(), self.confirmation.is_confirmed
        report = TermReport(*self.get_envelope(), query.boot_id, log.has_new_disk, is_recovering, is_confirmed)
        report.has_resigned = self.has_resigned and self.context.can_arbitrate()
        if is_recovering and is_confirmed and log.evicted_index <= query.last_index < log.last_index:
            report.previous_index, report.previous_term = query.last_index, log.get_entry_term(query.last_index)
            if log.get_size_bytes(query.last_index, log.last_index) <= _MAX_REPORTED_BYTES:
                report.entries = list(map(log.get_entry, range(query.last_index + 1, log.last_index + 1)))
        return report

    def _extend_log(self, report: TermReport) -> None:
        """Act as on a delayed append of the current term's leader, whose acknowledgement is then lost."""
        log = self.log
        is_current = report.entries and report.entries[-1].term == log.term and not self.is_forced()
        if is_current and log.has_entry(report.previous_index, report.previous_term):
            for index, entry in enumerate(report.entries, report.previous_index + 1):
                if index > log.last_index:
                    log.append_entry(entry)
                elif not log.has_entry(index, entry.term):
                    return

    def _receive_term_report(self, sender: ProcessId, report: TermReport) -> None:
        recovery = self._recovery
        if recovery is None or recovery.has_adopted_term() or report.querier_boot_id != self.boot_id:
            return
        if not self._has_latest_incarnation(report, self.process_id):
            return
        recovery.new_disk_ids.discard(sender)
        if report.has_new_disk:
            recovery.new_disk_ids.add(sender)
            if self.log.has_new_disk:
                return  # The two lost disks were a quorum, which may have decided anything, even its own replacement.
        if report.is_recovering:
            if not (report.is_confirmed and self.confirmation.is_confirmed):
                return  # Both disks may be backups of former members.
            self.log.write_verification_flag(is_unverified=True)
        elif (self.log.configuration.is_arbitrated or report.has_resigned) and not self.confirmation.is_confirmed:
            return  # An earlier boot may have asked the ledger for the next generation.
        if self.log.has_new_disk and self.log.configuration.has_vacancy():
            index = self.log.configuration.member_ids.index(sender)
            if report.incarnations[index] < self.confirmation.get_peer_incarnation(index):
                return  # Only the lost disk knew that the sender has been superseded.
        self._extend_log(report)
        recovery.awaited_ids.discard(sender)
        if not recovery.has_adopted_term():
            return
        # An earlier boot may have voted in this term, and in none above it.
        self.election.voted_for = self.process_id
        if self.leader_id is None:
            self.election.start_pre_vote()
        else:
            self._acknowledge_entries(self.leader_id)

    def _finish_recovery(self, serving_index: float) -> None:
        self._recovery, self._is_superseded = None, False
        self._serving_index = serving_index
        self.log_event("segment recovered")

    def log_event(self, message: str, **fields: str) -> None:
        logger.info(message, extra={"segment_id": self.segment_id.hex(), "term": self.log.term, **fields})
