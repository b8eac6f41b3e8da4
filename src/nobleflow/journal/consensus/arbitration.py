"""Lets the ledger decide a segment's next generation, for a member without which nothing more can commit.

That is one of two voters, or a leader that holds a resignation. See journal/ledger-arbitration.md.
"""

from collections.abc import Mapping

from nobleflow.journal.consensus.context import Context
from nobleflow.journal.consensus.replica import Replica
from nobleflow.journal.consensus.voter_configuration import VoterConfiguration
from nobleflow.journal.interface import LogPosition, Member
from nobleflow.protocol.identifiers import ProcessId, SegmentId


class Arbitration:
    def __init__(self, context: Context, replicas: Mapping[SegmentId, Replica]) -> None:
        self._context = context
        self._replicas = replicas

    def is_enabled(self) -> bool:
        return self._context.can_arbitrate()

    def find_other_voter(self, segment_id: SegmentId) -> ProcessId | None:
        """Return the second of two voters, if `add_member` can do without it."""
        replica = self._replicas[segment_id]
        configuration = replica.log.configuration
        is_arbitrated = configuration.has_vacancy() and configuration.is_arbitrated
        return replica.peer_ids[0] if is_arbitrated and self._can_request_generation(replica) else None

    def add_member(self, segment_id: SegmentId, added: Member) -> None:
        """Repeat this while `find_other_voter` returns a voter, because the first call may only probe the ledger."""
        replica, other_id = self._replicas[segment_id], self.find_other_voter(segment_id)
        assert other_id is not None, f"segment_id={segment_id.hex()} cannot add a member without its other voter"
        log = replica.log
        if pending := log.get_pending_configuration():
            replica.request_generation(pending[1])  # The other voter may have decided it.
        elif log.get_durable_index() == log.last_index:
            replica.request_generation(self._build_sealed_successor(replica, Member(other_id, 0), added))

    def can_seal(self, segment_id: SegmentId) -> bool:
        """Return whether any two members could continue the segment after `seal_generations`."""
        return self._build_seal(self._replicas[segment_id]) is not None

    def seal_generations(self) -> list[SegmentId]:
        """Repeat this before an exit. Return the segments that this process leads or has not finished sealing."""
        for replica in self._replicas.values():
            if replica.leadership is not None and (configuration := self._build_seal(replica)):
                replica.leadership.send_heartbeats()  # They confirm the resignation.
                if replica.request_generation(configuration):
                    replica.resign()
        return [segment_id for segment_id, replica in self._replicas.items() if self._awaits_seal(replica)]

    def _awaits_seal(self, replica: Replica) -> bool:
        if replica.has_left_generation():
            return not replica.is_stopped()
        return replica.leadership is not None and self.is_enabled() and not replica.log.configuration.has_vacancy()

    def _build_seal(self, replica: Replica) -> VoterConfiguration | None:
        leadership, log = replica.leadership, replica.log
        if leadership is None or not (leadership.holds_resignation() and self._can_request_generation(replica)):
            return None
        if log.configuration.has_vacancy() or log.get_pending_configuration() or replica.last_commit_term != log.term:
            return None
        (retained, has_entries), (third, _) = leadership.list_followers_by_progress()
        if not has_entries or log.get_durable_index() < replica.commit_index:
            return None
        return self._build_sealed_successor(replica, retained, third)

    def _can_request_generation(self, replica: Replica) -> bool:
        is_final = replica.is_forced() or replica.is_diverged or replica.close_notice is not None
        can_vote = replica.can_vote() and not replica.is_recovering()
        return self.is_enabled() and can_vote and not is_final and self._context.storage.can_write_log()

    def _build_sealed_successor(self, replica: Replica, retained: Member, third: Member) -> VoterConfiguration:
        """A boot id of 0 stands for the one that the present generation names."""
        log = replica.log

        def complete_boot_id(member: Member) -> Member:
            named_boot_id = log.configuration.get_named_boot_id(member.process_id, log.header_boot_ids)
            return Member(member.process_id, member.boot_id or named_boot_id or 0)

        # Only the leader of the log's last term knows that its uncommitted entries have not committed elsewhere.
        is_commit_index_exact = log.get_position().last_term == replica.last_commit_term
        index = replica.commit_index if is_commit_index_exact else log.last_index
        return log.configuration.build_successor(
            replica.segment_id,
            (self._context.member, complete_boot_id(retained)),
            complete_boot_id(third),
            sealed_position=LogPosition(log.get_entry_term(index), index),
        )
