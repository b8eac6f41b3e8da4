"""Raft elections with PreVote, under restart rule 3."""

import weakref
from typing import TYPE_CHECKING

from nobleflow.journal.consensus.recovery import Vote, Votes, has_election_quorum
from nobleflow.journal.interface import LogPosition
from nobleflow.journal.messages import VoteReply, VoteRequest
from nobleflow.protocol.identifiers import ProcessId

if TYPE_CHECKING:
    from nobleflow.journal.consensus.replica import Replica

_SUSPECTED_TIMEOUT_SHARE = 0.4
"""Of the election timeout: two missed heartbeats. See journal/takeover-work.md."""
_MIN_RANKED_BUSY_RATIO = 0.5
"""Processes below it all have enough CPU time for a takeover."""
_BUSY_RATIO_PER_INDEX = 0.08
"""A later member must be less busy by this much, because the members' order spreads a router's segments."""


class Election:
    """One member's part in the election of one term, and in the pre-vote for the next.

    Both followers notice the loss of a leader at about the same time, and both start a pre-vote at once. For one
    election timeout, a ranking decides which of them yields, so the vote neither splits nor waits for a
    random delay. After that, the usual randomized retries take over.
    """

    def __init__(self, replica: "Replica") -> None:
        self.voted_for: ProcessId | None = None
        self.fenced_peer_ids: set[ProcessId] = set()
        """By their last replies."""
        self._replica: Replica = weakref.proxy(replica)  # A cycle would keep a closed segment's log.
        self._clock = replica.context.clock
        self._timeout_seconds = replica.context.config.election_timeout_seconds
        self._votes: Votes | None = None
        self._busy_ratio = 0.0
        """As of the start of the ranking, so that both competitors compare the same values."""
        self.reset_timer()

    def reset_timer(self) -> None:
        self._start_timer(self._timeout_seconds)
        self._pre_votes: Votes | None = None
        self._ranking_deadline: float | None = None

    def check_timeout(self) -> None:
        replica = self._replica
        if not replica.can_send_messages():
            # This member's messages are still waiting for its disk, so the silence is its own.
            self._start_timer(self._timeout_seconds)
        if self._clock.now - self.earliest_timeout_time < self._timer_seconds * (
            replica.context.get_timeout_factor(replica.peer_ids if replica.leader_id is None else [replica.leader_id])
            - 1
        ):
            return
        if replica.leader_id is not None:
            replica.context.peers.record_failure(replica.leader_id)
        self.start_pre_vote()

    def start_pre_vote(self, *, has_best_log: bool = False, follows_link_reset: bool = False) -> None:
        """A member that cannot write is a candidate only if another one lacks entries of its disk."""
        replica = self._replica
        replica.leader_id = None
        self._start_timer(self._timeout_seconds * replica.context.random.uniform(0.3, 0.7))
        is_candidate = has_best_log or self._votes is not None or replica.context.storage.can_write_log()
        if not (is_candidate and replica.can_vote()):
            return
        if self._ranking_deadline is None:
            self._ranking_deadline = self._clock.now + replica.context.get_election_timeout()
            self._busy_ratio = replica.context.get_busy_ratio()
        self._pre_votes = {}
        for peer_id in replica.peer_ids:
            self._request_vote(peer_id, is_pre_vote=True, follows_link_reset=follows_link_reset)

    def start_campaign(self) -> None:
        """Raise the term, which replaces this object, and ask for votes."""
        replica = self._replica
        if not replica.can_vote():
            return
        replica.raise_term(replica.log.term + 1)
        election = replica.election
        election.voted_for = replica.process_id
        election._votes = {}
        election.repeat_vote_requests()

    def repeat_vote_requests(self) -> None:
        """Ask for the missing votes, until the campaign times out."""
        if self._votes is not None and self._ranking_deadline is None:
            for peer_id in self._replica.peer_ids:
                if peer_id not in self._votes:
                    self._request_vote(peer_id, is_pre_vote=False)

    def abandon_campaign(self) -> None:
        """Another member leads this term."""
        self._votes = None
        self.reset_timer()

    def receive_request(self, sender: ProcessId, request: VoteRequest) -> None:
        replica = self._replica
        if request.follows_link_reset and request.term == replica.log.term and replica.leader_id in replica.peer_ids:
            self._shorten_timer()
        can_vote = (
            request.term == replica.log.term
            and replica.leader_id is None
            and (replica.can_vote() or (request.is_pre_vote and replica.has_resigned_to(sender)))
            and not replica.is_forced()
        )
        is_better_candidate = can_vote and self._is_better_candidate(sender, request)
        is_granted = can_vote and not is_better_candidate and (request.is_pre_vote or self.voted_for in (None, sender))
        if is_granted and not request.is_pre_vote:
            self.voted_for = sender
            self.reset_timer()
        elif is_granted and self._is_ranking():
            self._pre_votes = None
        status = replica.is_recovering(), replica.context.storage.can_write_log(), replica.is_fenced()
        reply = VoteReply(*replica.get_envelope(), request.is_pre_vote, request.boot_id, is_granted, *status)
        replica.send_message(sender, reply)
        # The sender has no leader now, so it may grant a pre-vote that it refused a moment ago.
        if is_better_candidate and self._pre_votes is not None:
            self._request_vote(sender, is_pre_vote=True)
        elif is_better_candidate and self._votes is None:
            self.start_pre_vote(has_best_log=True)

    def receive_reply(self, sender: ProcessId, reply: VoteReply) -> None:
        replica = self._replica
        (self.fenced_peer_ids.add if reply.is_fenced else self.fenced_peer_ids.discard)(sender)
        votes = self._pre_votes if reply.is_pre_vote else self._votes
        is_current = reply.term == replica.log.term and reply.candidate_boot_id == replica.boot_id
        if votes is None or not is_current or not reply.is_granted:
            return
        votes[sender] = Vote(reply.is_recovering, reply.is_durable)
        if not reply.is_pre_vote:
            self.count_votes()
        elif self._has_quorum(votes):
            self.start_campaign()

    def count_votes(self) -> None:
        if self._votes and self._replica.can_send_messages() and self._has_quorum(self._votes):
            self.abandon_campaign()
            self._replica.become_leader()

    def _has_quorum(self, peer_votes: Votes) -> bool:
        replica = self._replica
        is_durable = replica.context.storage.can_write_log() and replica.log.is_term_durable()
        votes = peer_votes | {replica.process_id: Vote(replica.is_recovering(), is_durable)}
        return has_election_quorum(votes, len(replica.log.configuration.member_ids))

    def _start_timer(self, seconds: float) -> None:
        self._timer_seconds = seconds
        self.earliest_timeout_time = self._clock.now + seconds

    def _shorten_timer(self) -> None:
        """The other follower has lost its link to the leader, and this one's reset may be late or lost."""
        seconds = min(self._timer_seconds, _SUSPECTED_TIMEOUT_SHARE * self._timeout_seconds)
        self.earliest_timeout_time -= self._timer_seconds - seconds
        self._timer_seconds = seconds

    def _is_better_candidate(self, sender: ProcessId, request: VoteRequest) -> bool:
        log, can_write = self._replica.log, self._replica.context.storage.can_write_log()
        own_position = log.get_position() if can_write else log.get_durable_position()
        position = LogPosition(request.last_term, request.last_index)
        if position != own_position:
            return own_position > position
        is_competing = request.is_pre_vote and self._pre_votes is not None and self._is_ranking()
        own_ratio, ratio = (0.0, 0.0) if request.busy_ratio is None else (self._busy_ratio, request.busy_ratio)
        return is_competing and self._get_rank(self._replica.process_id, own_ratio) > self._get_rank(sender, ratio)

    def _is_ranking(self) -> bool:
        return self._ranking_deadline is not None and self._clock.now < self._ranking_deadline

    def _get_rank(self, process_id: ProcessId, busy_ratio: float) -> tuple[float, int]:
        """The opener is first, which balances a restart of all routers. It orders the followers to spread its loss."""
        index = self._replica.log.configuration.member_ids.index(process_id)
        return -max(busy_ratio, _MIN_RANKED_BUSY_RATIO) - _BUSY_RATIO_PER_INDEX * index, -index

    def _request_vote(self, peer_id: ProcessId, *, is_pre_vote: bool, follows_link_reset: bool = False) -> None:
        replica = self._replica
        position = replica.log.get_position()
        candidate = position.last_term, position.last_index, follows_link_reset, self._busy_ratio
        request = VoteRequest(*replica.get_envelope(), is_pre_vote, *candidate)
        # The voters write the new term while the candidate does, because its own vote counts only afterwards.
        replica.context.send_message(peer_id, request)
