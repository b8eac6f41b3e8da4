"""A leader's state for one term: replication, the commit rule, CheckQuorum and leadership transfer."""

from collections import deque
from dataclasses import dataclass
from math import inf
from typing import TYPE_CHECKING

from nobleflow.journal.interface import Member
from nobleflow.journal.messages import (
    Append,
    AppendAccepted,
    AppendRejected,
    Entry,
    EntryKind,
    TransferLeadership,
)
from nobleflow.journal.voter_configuration import encode_configuration
from nobleflow.protocol.identifiers import ProcessId

if TYPE_CHECKING:
    from nobleflow.journal.replica import Replica

MAX_APPEND_BYTES = 256 << 10

CATCH_UP_WINDOW_BYTES = 1 << 20
"""Entries are read from disk only while fewer bytes are unacknowledged by that peer, in this and newer segments."""


@dataclass(slots=True)
class Progress:
    """What the leader knows about one follower."""

    next_index: int
    acknowledged_index: int
    """The start of the send window. It moves backward when the follower loses its disk."""
    reply_time: float
    entries_sent_time: float = -inf
    counted_index: int = 0
    """The highest index that the follower acknowledged while it was not recovering (restart rule 2)."""
    is_probing: bool = False
    """While set, the follower gets only empty appends, until it confirms `next_index - 1`."""
    is_serving: bool = False
    catch_up_boot_id: int | None = None
    catch_up_index: int = 0


class Leadership:
    def __init__(self, replica: "Replica") -> None:
        self.first_index = replica.log.last_index + 1
        self.is_announced = False
        """Whether the observer knows that this process leads."""
        self.is_closing = False
        self.is_transfer_requested = False
        self.preferred_leader_id: ProcessId | None = None
        """It gets the leadership if it has restarted too, and has the whole log before this process has replayed it."""
        self._replica = replica
        self._context = replica.context
        self._log = replica.log
        self._quorum_time = replica.context.clock.now
        self._proposal_times: deque[tuple[int, float]] = deque()
        self._followers: dict[ProcessId, Progress] = {}
        self.update_followers()

    def update_followers(self) -> None:
        last_index, now = self._log.last_index, self._context.clock.now
        self._followers = {
            peer_id: self._followers.get(peer_id) or Progress(last_index + 1, last_index, now)
            for peer_id in self._replica.peer_ids
        }

    def list_retainable_voters(self) -> list[ProcessId]:
        """Return the followers with which this leader could commit a new configuration now."""
        is_free = self.is_announced and not (self.is_closing or self._replica.is_forced())
        if not is_free or self._log.get_pending_configuration() or not self._context.storage.is_healthy():
            return []
        return [peer_id for peer_id, progress in self._followers.items() if progress.is_serving]

    def propose_configuration(self, retained_id: ProcessId, added: Member | None) -> None:
        assert retained_id in self.list_retainable_voters(), f"{retained_id=} cannot commit a configuration now"
        configuration = self._log.configuration.build_successor(
            self._replica.segment_id, (self._replica.process_id, retained_id), added
        )
        self.append_entry(EntryKind.CONFIGURATION, encode_configuration(configuration))

    def append_entry(self, kind: EntryKind, payload: bytes = b"") -> None:
        self._log.append_entry(Entry(self._log.term, kind, payload))
        if kind is EntryKind.DATA:
            self._proposal_times.append((self._log.last_index, self._context.clock.now))
        self._context.request_flush()

    def advance_commit(self) -> None:
        """Commit what any two members hold durably. The leader need not be one of them."""
        durable_index = self._log.get_durable_index()
        indexes = {peer_id: progress.counted_index for peer_id, progress in self._followers.items()}
        indexes[self._replica.process_id] = durable_index
        commit_index = sorted(indexes.values())[-2]
        pending = self._log.get_pending_configuration()
        if self._replica.is_forced():
            commit_index, pending = durable_index, None
        elif pending:
            # From a configuration entry on, nothing may depend on the member that it removes.
            retained_index = min(indexes[retained_id] for retained_id in self._log.get_retained_ids())
            commit_index = min(commit_index, max(retained_index, pending[0] - 1))
        if commit_index < self.first_index or commit_index <= self._replica.commit_index:
            return
        self._replica.commit_index = commit_index
        while self._proposal_times and self._proposal_times[0][0] <= commit_index:
            self._context.commit_durations.record_duration(self._context.clock.now - self._proposal_times.popleft()[1])
        if pending and commit_index >= pending[0]:
            self._replica.adopt_configuration(pending[1])

    def get_quorum_silence_seconds(self) -> float:
        return self._context.clock.now - self._quorum_time

    def receive_reply(self, sender: ProcessId, reply: AppendAccepted | AppendRejected) -> None:
        progress = self._followers[sender]
        progress.reply_time = self._context.clock.now
        if reply.has_adopted_term:
            # A follower that has adopted the term can finish its recovery with this leader alone.
            self._quorum_time = progress.reply_time
        if reply.is_storage_healthy:
            self._context.peers.record_success(sender)
        else:
            self._context.peers.record_failure(sender)
        if reply.is_recovering and reply.boot_id != progress.catch_up_boot_id:
            self.append_entry(EntryKind.NO_OP)
            progress.catch_up_boot_id, progress.catch_up_index = reply.boot_id, self._log.last_index
        if isinstance(reply, AppendAccepted):
            self._receive_acceptance(progress, reply)
            has_restarted = progress.catch_up_boot_id is not None
            is_preferred = sender == self.preferred_leader_id and has_restarted and reply.is_storage_healthy
            if is_preferred and not self.is_announced and progress.counted_index == self._log.last_index:
                self._yield_to_follower(sender)
        else:
            self._receive_rejection(sender, progress, reply)

    def send_entries(self, unacknowledged_bytes: dict[ProcessId, int]) -> None:
        """Fill the send windows. `unacknowledged_bytes` accumulates over the segments of one flush."""
        log = self._log
        for peer_id, progress in self._followers.items():
            if progress.is_probing or progress.acknowledged_index == log.last_index:
                continue
            window_bytes = log.get_size_bytes(progress.acknowledged_index, progress.next_index - 1)
            other_bytes = unacknowledged_bytes.get(peer_id, 0)
            entries: list[Entry] = []
            while (index := progress.next_index + len(entries)) <= log.last_index:
                if window_bytes >= self._context.config.journal_window_bytes:
                    break
                if other_bytes + window_bytes >= CATCH_UP_WINDOW_BYTES and not log.is_cached(index):
                    break
                if (entry := self._replica.read_entry(index)) is None:
                    return
                entries.append(entry)
                window_bytes += log.get_size_bytes(index - 1, index)
                if log.get_size_bytes(progress.next_index - 1, index) >= MAX_APPEND_BYTES:
                    self._send_append(peer_id, progress, entries)
                    entries = []
            if entries:
                self._send_append(peer_id, progress, entries)
            unacknowledged_bytes[peer_id] = other_bytes + window_bytes
        if self.is_transfer_requested:
            self._transfer_leadership()

    def send_heartbeats(self, min_silence_seconds: float = 0.0) -> None:
        """Skip the followers that were sent entries and have replied, both within `min_silence_seconds`."""
        for peer_id, progress in self._followers.items():
            if self._context.clock.now - min(progress.entries_sent_time, progress.reply_time) >= min_silence_seconds:
                self._send_append(peer_id, progress, [])

    def check_followers(self) -> None:
        now, timeout_seconds = self._context.clock.now, self._context.config.election_timeout_seconds
        for peer_id, progress in self._followers.items():
            if now - progress.reply_time >= timeout_seconds:
                self.suspect_follower(peer_id)
        if self.get_quorum_silence_seconds() >= 1.5 * timeout_seconds and not self._replica.is_forced():
            self._replica.step_down("no quorum")

    def count_serving_members(self) -> int:
        return 1 + sum(progress.is_serving for progress in self._followers.values())

    def suspect_follower(self, peer_id: ProcessId) -> None:
        progress = self._followers[peer_id]
        progress.is_probing = True
        progress.is_serving = False
        self._context.peers.record_failure(peer_id)

    def _receive_acceptance(self, progress: Progress, reply: AppendAccepted) -> None:
        if not reply.durable_index <= reply.matched_index <= self._log.last_index:
            return
        if reply.matched_index >= progress.next_index - 1:
            progress.next_index = reply.matched_index + 1
            progress.is_probing = reply.is_congested
        progress.acknowledged_index = reply.durable_index
        progress.is_serving = reply.is_serving and reply.is_storage_healthy
        if not reply.is_recovering and reply.durable_index > progress.counted_index:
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
        progress.is_serving = False
        self._send_append(sender, progress, [])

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
        )
        self._replica.send_message(peer_id, message)

    def _transfer_leadership(self) -> None:
        """Step down in favor of a follower that has been sent the whole log."""
        self.is_transfer_requested = False
        candidates = [
            (progress.counted_index, peer_id)
            for peer_id, progress in self._followers.items()
            if progress.is_serving and not progress.is_probing and progress.next_index > self._log.last_index
        ]
        if candidates and not self._replica.is_forced():
            self._yield_to_follower(max(candidates)[1])

    def _yield_to_follower(self, peer_id: ProcessId) -> None:
        self._replica.send_message(peer_id, TransferLeadership(*self._replica.get_envelope()))
        self._replica.step_down("transfer")
