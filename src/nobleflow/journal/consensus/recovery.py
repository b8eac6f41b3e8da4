"""The conditions of restart rules 3 and 4, for a member whose disk may be older than what it acknowledged."""

from dataclasses import dataclass, field

from nobleflow.journal.messages import TermQuery
from nobleflow.protocol.identifiers import ProcessId


@dataclass(frozen=True, slots=True)
class Vote:
    is_recovering: bool
    is_durable: bool
    """False if the voter cannot write, so that a restart would make it forget the term."""


Votes = dict[ProcessId, Vote]


def has_election_quorum(votes: Votes, member_count: int) -> bool:
    """Two durable votes, of members that are not recovering unless all have voted. The candidate is one of `votes`."""
    is_unanimous = len(votes) == member_count
    return sum(vote.is_durable and (is_unanimous or not vote.is_recovering) for vote in votes.values()) >= 2


@dataclass(slots=True)
class Recovery:
    awaited_ids: set[ProcessId]
    """The peers that have not answered a term query of this boot and generation."""
    catch_up_index: int | None = None
    """An entry that the leader of the current term appended after it heard from this boot."""
    new_disk_ids: set[ProcessId] = field(default_factory=set)
    """The peers whose last report said that their disk is new."""
    unconfirmed_queries: dict[ProcessId, TermQuery] = field(default_factory=dict)
    """The queries that this member answered before the ledger had confirmed it, and must answer again."""
    has_used_confirmation: bool = False

    def has_adopted_term(self) -> bool:
        return not self.awaited_ids

    def is_complete(self, durable_index: int) -> bool:
        """`durable_index` is the end of the durable prefix that matches the log of the current term's leader."""
        return self.has_adopted_term() and self.catch_up_index is not None and durable_index >= self.catch_up_index
