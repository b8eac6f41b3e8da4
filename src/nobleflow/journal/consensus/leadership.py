"""A leader's state for one term: replication, the commit rule, CheckQuorum and leadership transfer."""

from collections import deque
from collections.abc import Callable, Collection
from dataclasses import dataclass
from math import inf
from typing import TYPE_CHECKING

from nobleflow.journal.consensus.health import HUNG_WRITE_SECONDS
from nobleflow.journal.consensus.voter_configuration import REPLICA_COUNT, VoterConfiguration, encode_configuration
from nobleflow.journal.interface import Member
from nobleflow.journal.messages import (
    Append,
    AppendAccepted,
    AppendRejected,
    Entry,
    EntryKind,
    SnapshotOffer,
    TransferLeadership,
)
from nobleflow.protocol.identifiers import ProcessId

if TYPE_CHECKING:
    from nobleflow.journal.consensus.replica import Replica

MAX_APPEND_BYTES = 256 << 10

CATCH_UP_WINDOW_BYTES = 1 << 20
"""Committed entries are sent only while fewer bytes are unacknowledged by that peer, in this and newer segments."""
COMMIT_TIMEOUT_SECONDS = 3.0
"""A leader whose entries wait this long, for any reason, stops serving until it commits again."""
SLOW_COMMIT_TIMEOUT_SECONDS = 3 * HUNG_WRITE_SECONDS
"""While slow disks are tolerated. An entry may wait for the previous write, a new file's sync and its own."""
UNHEALTHY_LEADER_SECONDS = 3.0
"""A leader whose disk has been unhealthy this long hands the segment on. One slow write is not worth a takeover."""
CUT_LINK_SECONDS = 2.0


@dataclass(slots=True)
class Progress:
    """What the leader knows about one follower."""

    next_index: int
    acknowledged_index: int
    """The start of the send window. It moves backward when the follower loses its disk."""
    reply_time: float
    quorum_time: float
    """Of the last reply since it adopted the term, after which it can finish its recovery with this leader alone."""
    boot_id: int = 0
    recovered_boot_id: int = 0
    """The last boot that answered while it was not recovering. A later one may have a new disk."""
    entries_sent_time: float = -inf
    counted_index: int = 0
    """The highest index that the follower acknowledged while it was not recovering (restart rule 2)."""
    is_probing: bool = False
    """While set, the follower gets only empty appends, until it confirms `next_index - 1`."""
    is_serving: bool = False
    can_commit: bool = False
    """Like `is_serving`, but its disk need only take writes."""
    has_recent_pre_vote: bool = False
    has_resigned: bool = False
    """No boot of the follower can vote against this leader: one has resigned, and no later one has been answered."""
    catch_up_boot_id: int | None = None
    catch_up_index: int = 0
    is_latest_term: bool = False
    """As in `Append`, until the follower has recovered."""


class Leadership:
    def __init__(self, replica: "Replica") -> None:
        self.first_index = replica.log.last_index + 1
        self.announcement_index: int | None = self.first_index
        """The observer learns that this process leads when this entry is applied. None while it knows."""
        self.proposed_configuration: VoterConfiguration | None = None
        self.is_closing = False
        self._is_transfer_requested = False
        self._excluded_successor_ids: Collection[ProcessId] = ()
        self.absence_ended_at = -inf
        """The end of the last time without a quorum, in which an operator may have closed the segment by force."""
        self._is_commit_deferred = self._awaits_durable_term = False
        self._replica = replica
        self._context = replica.context
        self._log = replica.log
        self._commit_time = replica.context.clock.now
        """Since when the uncommitted entries have waited without any commit."""
        self._prepared_removal: tuple[int, ProcessId] | None = None
        """The index of a no-op, and the voter that remains with this leader if it commits that entry."""
        self._proposal_times: deque[tuple[int, float]] = deque()
        self._confirmations: deque[tuple[int, Callable[[], None]]] = deque()
        """Each callback waits until the entry with its index has been applied."""
        self._followers: dict[ProcessId, Progress] = {}
        self._update_followers()

    @property
    def is_announced(self) -> bool:
        return self.announcement_index is None

    def continue_in_new_generation(self) -> None:
        """Lead the generation's first term. The observer notices nothing."""
        self._update_followers()
        self.first_index, self._awaits_durable_term = self._log.last_index + 1, True
        self.append_entry(EntryKind.NO_OP)

    def handle_sync(self) -> None:
        """The entries that have waited for a new generation's term to become durable need a flush."""
        self.advance_commit()
        if self._awaits_durable_term and self._log.is_term_durable():
            self._awaits_durable_term = False
            self._context.request_flush()

    def list_retainable_voters(self) -> list[ProcessId]:
        """Return the followers that the next configuration may keep, together with this leader, healthy ones first.

        Both must hold every committed entry, because the added member votes with an empty log. The ledger must have the
        present generation, so that at most one replaced member counts in the assumption on old disks.
        """
        commit_index = self._replica.commit_index
        is_free = self.is_announced and not (self.is_closing or self._prepared_removal or self._replica.is_forced())
        has_log = self._context.storage.can_write_log() and self._log.get_durable_index() >= commit_index
        if (
            not (is_free and has_log and self._replica.confirmation.is_recorded)
            or self._log.get_pending_configuration()
        ):
            return []
        return [
            peer_id
            for peer_id, progress in sorted(self._followers.items(), key=lambda item: not item[1].is_serving)
            if progress.can_commit and progress.counted_index >= commit_index
        ]

    def holds_resignation(self) -> bool:
        return any(progress.has_resigned for progress in self._followers.values())

    def list_followers_by_progress(self) -> list[tuple[Member, bool]]:
        """Return each follower's last recovered boot, or id 0, and whether it has stored every committed entry."""
        return [
            (Member(peer_id, progress.recovered_boot_id), progress.counted_index >= self._replica.commit_index)
            for peer_id, progress in sorted(self._followers.items(), key=lambda item: -item[1].counted_index)
        ]

    def has_cut_link(self) -> bool:
        """Return whether one follower has long reached only the other, which as the leader could serve all three."""
        followers, min_time = self._followers.values(), self._context.clock.now - CUT_LINK_SECONDS
        has_witness = any(progress.is_serving and progress.has_recent_pre_vote for progress in followers)
        is_silent = any(progress.reply_time < min_time for progress in followers)
        return has_witness and is_silent and not self._replica.has_recent_pre_vote()

    def propose_configuration(self, retained_id: ProcessId, added: Member | None) -> None:
        """A follower that holds a removal can never advance without this leader, so the two first commit a no-op."""
        assert retained_id in self.list_retainable_voters(), f"{retained_id=} cannot be retained now"
        if added is None:
            self.append_entry(EntryKind.NO_OP)
            self._prepared_removal = self._log.last_index, retained_id
        else:
            self._append_configuration(retained_id, added)

    def append_entry(self, kind: EntryKind, payload: bytes = b"") -> None:
        if self._replica.commit_index == self._log.last_index:
            self._commit_time = self._context.clock.now
        if self._replica.commit_index:
            self._log.record_commit()
        self._log.append_entry(Entry(self._log.term, kind, payload))
        if kind is EntryKind.DATA:
            self._proposal_times.append((self._log.last_index, self._context.clock.now))
        self._context.request_flush()

    def request_confirmation(self, callback: Callable[[], None]) -> None:
        self._confirmations.append((self._log.last_index + 1, callback))
        self._context.request_flush()

    def request_transfer(self, excluded_ids: Collection[ProcessId]) -> None:
        self._is_transfer_requested, self._excluded_successor_ids = True, excluded_ids
        self._context.request_flush()

    def run_confirmations(self) -> None:
        while self._confirmations and self._confirmations[0][0] <= self._replica.applied_index:
            self._confirmations.popleft()[1]()

    def advance_commit(self) -> None:
        """Commit what any two members hold durably. The leader need not be one of them."""
        indexes = sorted([self._log.get_durable_index(), *(item.counted_index for item in self._followers.values())])
        is_forced = self._replica.is_forced()
        commit_index = indexes[-1] if is_forced else indexes[-2]
        if commit_index < self.first_index or commit_index <= self._replica.commit_index:
            return
        self._is_commit_deferred = not is_forced and self._context.fences.awaits_ledger(self.absence_ended_at)
        if self._is_commit_deferred or self._replica.is_fenced():
            return
        if not is_forced and (pending := self._log.get_pending_configuration()):
            # Nothing else commits in this generation, so the two retained voters hold all that did.
            if commit_index >= pending[0]:
                self._replica.adopt_configuration(pending[1])
            return
        self._replica.commit_index, self._commit_time = commit_index, self._context.clock.now
        self._replica.last_commit_term = self._log.term
        while self._proposal_times and self._proposal_times[0][0] <= commit_index:
            self._context.commit_durations.record_duration(self._context.clock.now - self._proposal_times.popleft()[1])
        if self._prepared_removal and self._prepared_removal[0] <= commit_index:
            (_, retained_id), self._prepared_removal = self._prepared_removal, None
            if retained_id in self.list_retainable_voters():
                self._append_configuration(retained_id, None)

    def check_fence(self) -> None:
        if self._replica.is_fenced():
            self._replica.step_down("the ledger has a later state")
        elif self._is_commit_deferred:
            self._is_commit_deferred = False
            self.advance_commit()
            self._context.request_flush()

    def get_quorum_silence_seconds(self) -> float:
        """A leader that cannot write needs both followers."""
        select_time = max if self._context.storage.can_write_log() else min
        return self._context.clock.now - select_time(progress.quorum_time for progress in self._followers.values())

    def is_stalled(self) -> bool:
        timeout_seconds = (
            SLOW_COMMIT_TIMEOUT_SECONDS if self._context.expects_slow_commits() else COMMIT_TIMEOUT_SECONDS
        )
        deadline = self._commit_time + max(timeout_seconds, 2 * self._context.get_election_timeout(self._followers))
        return self._replica.commit_index < self._log.last_index and self._context.clock.now >= deadline

    def is_quiet(self) -> bool:
        """Return whether every follower has held the whole log for a while, and still answers."""
        recent_time = self._context.clock.now - self._context.get_election_timeout()
        for progress in self._followers.values():
            is_current = progress.is_serving and progress.acknowledged_index == self._log.last_index
            if progress.is_probing or not is_current or progress.reply_time <= recent_time:
                return False
        return self._commit_time < recent_time

    def receive_heartbeat_reply(self, sender: ProcessId, is_confirmed: bool) -> None:
        if (progress := self._followers.get(sender)) and is_confirmed:
            progress.reply_time = progress.quorum_time = self._context.clock.now
        elif progress:
            self._send_append(sender, progress, [])

    def receive_reply(self, sender: ProcessId, reply: AppendAccepted | AppendRejected) -> None:
        progress = self._followers[sender]
        progress.reply_time = self._context.clock.now
        if reply.has_adopted_term:
            progress.quorum_time = progress.reply_time
        if reply.is_storage_healthy:
            self._context.peers.record_success(sender)
        else:
            self._context.peers.record_failure(sender)
        if reply.is_recovering:
            self.start_catch_up(sender, reply.boot_id)
        if isinstance(reply, AppendAccepted):
            self._receive_acceptance(progress, reply)
        else:
            self._receive_rejection(sender, progress, reply)

    def start_catch_up(self, peer_id: ProcessId, boot_id: int) -> None:
        """Call this before any answer to a recovering boot, which may vote once it has the answer."""
        progress = self._followers[peer_id]
        if boot_id == progress.catch_up_boot_id:
            return
        self.append_entry(EntryKind.NO_OP)
        progress.catch_up_boot_id, progress.catch_up_index = boot_id, self._log.last_index
        # While a follower cannot vote, no election is won without this member, so no later term has a leader.
        progress.is_latest_term = self.holds_resignation()
        progress.has_resigned = False

    def reset_catch_up(self, peer_id: ProcessId) -> None:
        """The follower has a new incarnation, which needs its own entry even if the boot is the same."""
        progress = self._followers[peer_id]
        progress.catch_up_boot_id = None
        progress.is_serving = progress.can_commit = False

    def send_entries(self, unacknowledged_bytes: dict[ProcessId, int]) -> None:
        """Fill the send windows. `unacknowledged_bytes` accumulates over the segments of one flush."""
        log = self._log
        if self._confirmations and self._confirmations[-1][0] > log.last_index:
            self.append_entry(EntryKind.NO_OP)
        for peer_id, progress in self._followers.items():
            if progress.is_probing or progress.acknowledged_index == log.last_index:
                continue
            if progress.acknowledged_index < log.evicted_index:
                if progress.next_index <= log.evicted_index:
                    self._offer_snapshot(peer_id, progress)
                continue
            window_bytes = log.get_size_bytes(progress.acknowledged_index, progress.next_index - 1)
            other_bytes = unacknowledged_bytes.get(peer_id, 0)
            entries: list[Entry] = []
            while (index := progress.next_index + len(entries)) <= log.last_index:
                if window_bytes >= self._context.config.journal_window_bytes:
                    break
                if other_bytes + window_bytes >= CATCH_UP_WINDOW_BYTES and index <= self._replica.commit_index:
                    break
                entries.append(log.get_entry(index))
                window_bytes += log.get_size_bytes(index - 1, index)
                if log.get_size_bytes(progress.next_index - 1, index) >= MAX_APPEND_BYTES:
                    self._send_append(peer_id, progress, entries)
                    entries = []
            if entries:
                self._send_append(peer_id, progress, entries)
            unacknowledged_bytes[peer_id] = other_bytes + window_bytes
        if self._is_transfer_requested:
            self._transfer_leadership()

    def send_heartbeats(self, min_silence_seconds: float = 0.0) -> None:
        """Skip the followers that were sent entries and have replied, both within `min_silence_seconds`."""
        for peer_id, progress in self._followers.items():
            if self._context.clock.now - min(progress.entries_sent_time, progress.reply_time) >= min_silence_seconds:
                self._send_append(peer_id, progress, [])

    def check_followers(self) -> None:
        now, timeout_seconds = self._context.clock.now, self._context.get_election_timeout(self._followers)
        for peer_id, progress in self._followers.items():
            if now - progress.reply_time >= timeout_seconds:
                self.suspect_follower(peer_id)
        has_quorum = self.get_quorum_silence_seconds() < 1.5 * timeout_seconds or self._replica.is_forced()
        if not has_quorum:
            self.absence_ended_at = now
        # A restarted follower may have no other way to recover than this leader's word that its term is the latest.
        if not (has_quorum or self.count_resigned_followers()):
            self._replica.step_down("no quorum")
        elif self.is_announced and (self.is_stalled() or not has_quorum):
            self._suspend_service()
        elif self._context.storage.get_unhealthy_seconds() >= UNHEALTHY_LEADER_SECONDS:
            # This member's vote may not become durable, so the election needs both followers.
            has_voters = sum(progress.can_commit for progress in self._followers.values()) == REPLICA_COUNT - 1
            self._is_transfer_requested |= has_voters and self.count_serving_members() > 1
            self._context.request_flush()

    def get_replicated_index(self) -> int:
        return min(progress.acknowledged_index for progress in self._followers.values())

    def count_serving_members(self) -> int:
        return 1 + sum(progress.is_serving for progress in self._followers.values())

    def count_resigned_followers(self) -> int:
        """A follower counts until its next boot has recovered."""
        return sum(progress.has_resigned or progress.is_latest_term for progress in self._followers.values())

    def suspect_follower(self, peer_id: ProcessId) -> None:
        progress = self._followers[peer_id]
        progress.is_probing = True
        progress.is_serving = progress.can_commit = False
        self._context.peers.record_failure(peer_id)

    def _update_followers(self) -> None:
        last_index, now = self._log.last_index, self._context.clock.now
        self._followers = {
            peer_id: self._followers.get(peer_id) or Progress(last_index + 1, last_index, now, now)
            for peer_id in self._replica.peer_ids
        }

    def _append_configuration(self, retained_id: ProcessId, added: Member | None) -> None:
        retained = self._context.member, Member(retained_id, self._followers[retained_id].boot_id)
        self.proposed_configuration = self._log.configuration.build_successor(
            self._log.segment_id, retained, added, can_arbitrate=self._context.can_arbitrate()
        )
        self.append_entry(EntryKind.CONFIGURATION, encode_configuration(self.proposed_configuration))

    def _suspend_service(self) -> None:
        """Release the streams but keep the term, because a recovering follower could not elect a leader again."""
        self.append_entry(EntryKind.NO_OP)
        self.announcement_index, self._commit_time = self._log.last_index, -inf
        self._confirmations.clear()
        self._replica.log_event("segment cannot commit")
        self._context.observer.stop_leading(self._replica.segment_id)

    def _receive_acceptance(self, progress: Progress, reply: AppendAccepted) -> None:
        if not reply.durable_index <= reply.matched_index <= self._log.last_index:
            return
        if reply.matched_index >= progress.next_index - 1:
            progress.next_index = reply.matched_index + 1
            progress.is_probing = reply.is_congested
        progress.acknowledged_index = reply.durable_index
        progress.boot_id = reply.boot_id
        if not reply.is_recovering:
            progress.recovered_boot_id = reply.boot_id
        if reply.boot_id == progress.catch_up_boot_id and not reply.is_recovering:
            progress.is_latest_term = False
        if reply.has_resigned and not reply.is_recovering:
            progress.has_resigned = True
        progress.is_serving = reply.is_serving and reply.is_storage_healthy and not reply.has_resigned
        progress.can_commit = progress.is_serving or (reply.is_serving and reply.can_write and not reply.has_resigned)
        progress.has_recent_pre_vote = reply.has_recent_pre_vote
        if reply.durable_index > progress.counted_index and (not reply.is_recovering or self._replica.is_forced()):
            progress.counted_index = reply.durable_index
            self.advance_commit()
        if progress.next_index <= self._log.last_index and not progress.is_probing:
            self._context.request_flush()

    def _receive_rejection(self, sender: ProcessId, progress: Progress, reply: AppendRejected) -> None:
        if progress.is_probing and reply.rejected_index != progress.next_index - 1:
            return
        progress.acknowledged_index = self._log.find_last_index(reply.hint_index, reply.hint_term)
        progress.next_index = progress.acknowledged_index + 1
        progress.is_probing = True
        progress.is_serving = progress.can_commit = False
        if progress.next_index <= self._log.evicted_index:
            self._offer_snapshot(sender, progress)
        else:
            self._send_append(sender, progress, [])

    def _offer_snapshot(self, peer_id: ProcessId, progress: Progress) -> None:
        """The follower rejects each heartbeat until it has the snapshot, which repeats the offer."""
        index = self._log.evicted_index
        progress.next_index, progress.is_probing = index + 1, True
        progress.is_serving = progress.can_commit = False
        offer = SnapshotOffer(*self._replica.get_envelope(), index, self._log.get_entry_term(index))
        self._replica.send_message(peer_id, offer)

    def _send_append(self, peer_id: ProcessId, progress: Progress, entries: list[Entry]) -> None:
        previous_index = progress.next_index - 1
        if entries:
            progress.next_index += len(entries)
            progress.entries_sent_time = self._context.clock.now
        message = Append(
            *self._replica.get_envelope(),
            previous_index,
            self._log.get_entry_term(previous_index),
            entries,
            self._replica.commit_index,
            progress.catch_up_boot_id,
            progress.catch_up_index,
            self.count_serving_members(),
            progress.is_latest_term and self._replica.can_report_term(),
            progress.boot_id if progress.has_resigned else None,
            self._log.is_unverified,
        )
        self._replica.send_message(peer_id, message)

    def _transfer_leadership(self) -> None:
        """Step down in favor of a follower that has been sent the whole log."""
        followers = {key: value for key, value in self._followers.items() if key not in self._excluded_successor_ids}
        self._is_transfer_requested, self._excluded_successor_ids = False, ()
        has_healthy_follower = any(progress.is_serving for progress in followers.values())
        candidates = [
            (progress.counted_index, peer_id)
            for peer_id, progress in followers.items()
            if (progress.is_serving if has_healthy_follower else progress.can_commit)
            and not progress.is_probing
            and progress.next_index > self._log.last_index
        ]
        if candidates and not self._replica.is_forced():
            self._replica.send_message(max(candidates)[1], TransferLeadership(*self._replica.get_envelope()))
            self._replica.step_down("transfer")
