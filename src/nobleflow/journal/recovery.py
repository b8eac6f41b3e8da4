"""The conditions of restart rules 3 and 4, for a member whose disk may be older than what it acknowledged."""

from dataclasses import dataclass

from nobleflow.protocol.identifiers import ProcessId

Votes = dict[ProcessId, bool]
"""For each member that granted its vote, whether it was recovering when it did."""


def has_election_quorum(votes: Votes, member_count: int) -> bool:
    """Two members that are not recovering, or all members. The candidate is one of `votes`."""
    return len(votes) == member_count or sum(not is_recovering for is_recovering in votes.values()) >= 2


@dataclass(slots=True)
class Recovery:
    awaited_ids: set[ProcessId]
    """The peers that have not answered a term query of this boot and generation."""
    catch_up_index: int | None = None
    """An entry that the leader of the current term appended after it heard from this boot."""

    def has_adopted_term(self) -> bool:
        return not self.awaited_ids

    def is_complete(self, durable_index: int) -> bool:
        """`durable_index` is the end of the durable prefix that matches the log of the current term's leader."""
        return self.has_adopted_term() and self.catch_up_index is not None and durable_index >= self.catch_up_index
