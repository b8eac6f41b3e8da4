"""The rule by which the nodes choose a primary. It does no I/O, and tests/model/ledger_election checks it.

A commit needs the primary and either standby. So any two nodes hold every commit, and once they have both detached,
no earlier primary can commit. The more advanced of the two is then promoted. Each promotion begins a term, whose number
is that of its PostgreSQL timeline.

A disk can come back empty or older than what it acknowledged, so a node trusts nothing from before its start. It first
takes the term from both peers, and then a position from the primary, which bounds all that it can have acknowledged.
Without that position it votes only if all three nodes do.
"""

import itertools
from collections.abc import Sequence

from msgspec import Struct
from msgspec.structs import replace

from nobleflow.ledger.node.config import MEMBER_COUNT
from nobleflow.ledger.node.history import can_follow, is_superseded
from nobleflow.ledger.node.recovery import (
    DatabaseCopy,
    FormationError,
    Rank,
    ReadableCopy,
    select_among_all_copies,
    select_newest_copy,
)


class Ballot(Struct, frozen=True):
    """A node joins one ballot per term, and any two ballots share a node. So a term has at most one primary."""

    term: int
    attempt_ids: tuple[str, ...]


class Vote(Struct, frozen=True):
    """It never changes during its ballot, so every voter computes the same winner."""

    copy: DatabaseCopy
    min_rank: Rank | None
    is_reluctant: bool


class PrimarySample(Struct, frozen=True):
    """A node may attach only after a sample has listed its attempt."""

    copy: ReadableCopy
    inherited_rank: Rank
    """That of the primary's vote. It covers every commit of the earlier terms."""
    attempt_ids: tuple[str, ...] = ()
    """The peers that had started before `copy.wal_position` was read."""
    first_attempts: tuple[tuple[str, str], ...] = ()
    """Each peer's name, and the first of its attempts that this term has listed. No earlier one has attached."""


class Voter(Struct, frozen=True, kw_only=True):
    """What a node tells its peers. All of it is lost when the node restarts."""

    name: str
    attempt_id: str
    term: int | None = None
    """The node neither writes nor acknowledges for an earlier one. None until it has learned it from both peers."""
    min_rank: Rank | None = None
    """Each commit that the node has ever acknowledged is in `copy`, or in every copy of at least this rank."""
    copy: DatabaseCopy | None = None
    """None unless the server is detached: it then neither writes nor receives WAL."""
    ballot: Ballot | None = None
    last_ballot_term: int = 0
    vote: Vote | None = None
    sample: PrimarySample | None = None
    """Set while the node is the primary of `term`."""
    needs_primary: bool = False
    is_reluctant: bool = False
    """Another node is preferred as the primary if it is as advanced."""
    peer_attempt_ids: tuple[str, ...] = ()
    """The peers whose messages arrive."""


def advance_voter(own: Voter, peers: Sequence[Voter]) -> Voter:
    """Return the next state of `own`. `peers` are the nodes that respond; their states may be out of date."""
    own = _adopt_term(own, peers)
    if own.ballot is None and (ballot := _propose_ballot(own, peers)):
        own = _join_ballot(own, ballot)
    return _advance_ballot(own, own.ballot, peers) if own.ballot else _learn_min_rank(own, peers)


def find_primary(own: Voter, peers: Sequence[Voter]) -> Voter | None:
    return next((peer for peer in peers if peer.sample and peer.term == own.term), None)


def has_won(own: Voter, peers: Sequence[Voter]) -> bool:
    """Return whether this node must promote its server for `own.term`."""
    votes = _collect_votes(own, peers)
    return bool(votes and own.vote and own.vote.copy == own.copy and _find_winner(votes, own.term) == own.name)


def advance_sample(sample: PrimarySample, wal_position: int, peers: Sequence[Voter]) -> PrimarySample:
    """`peers` must have been listed before `wal_position` was read."""
    first_attempts = {peer.name: peer.attempt_id for peer in peers} | dict(sample.first_attempts)
    return PrimarySample(
        replace(sample.copy, wal_position=wal_position),
        sample.inherited_rank,
        tuple(peer.attempt_id for peer in peers),
        tuple(sorted(first_attempts.items())),
    )


def is_admitted(own: Voter, sample: PrimarySample) -> bool:
    return own.min_rank is not None and own.attempt_id in sample.attempt_ids


def close_ballot(own: Voter) -> Voter:
    """Leaving a ballot is always safe, because the node keeps its term."""
    return replace(own, ballot=None, vote=None)


def can_follow_primary(copy: DatabaseCopy, primary: ReadableCopy) -> bool:
    """PostgreSQL compares only positions, so it would accept the acknowledgements of a diverged standby."""
    return (
        isinstance(copy, ReadableCopy)
        and copy.system_id == primary.system_id
        and can_follow(copy.history, copy.wal_position, primary.history)
    )


def has_conflict(copy: DatabaseCopy, primary: ReadableCopy) -> bool:
    """Return whether `copy` is of another ledger, or may hold commits that `primary` lacks, as after a restore."""
    if not isinstance(copy, ReadableCopy) or can_follow_primary(copy, primary):
        return False
    return copy.system_id != primary.system_id or not is_superseded(copy.history, primary.history)


def select_winner(votes: dict[str, Vote]) -> str:
    """Return the node whose copy holds every commit, or raise FormationError."""
    copies = {name: votes[name].copy for name in sorted(votes, key=lambda name: (votes[name].is_reluctant, name))}
    if len(votes) == MEMBER_COUNT:
        return select_among_all_copies(copies)
    readable = {name: copy for name, copy in copies.items() if isinstance(copy, ReadableCopy)}
    if readable:
        winner = select_newest_copy(readable)
        if all(vote.min_rank is not None and vote.min_rank <= readable[winner].rank for vote in votes.values()):
            return winner
    raise FormationError(f"{sorted(votes)} may lack the newest commits, because one has restarted and not caught up")


def find_obstacle(voters: Sequence[Voter]) -> str | None:
    """Return why a ballot of `voters` would have no winner, if that is known before they detach."""
    votes = {voter.name: _build_vote(voter, voter.copy) for voter in voters if voter.copy}
    try:
        if len(votes) == len(voters):
            select_winner(votes)
    except FormationError as error:
        return str(error)
    return None


def _adopt_term(own: Voter, peers: Sequence[Voter]) -> Voter:
    invitations = [
        peer.ballot
        for peer in peers
        if peer.ballot and own.attempt_id in peer.ballot.attempt_ids and peer.ballot.term > own.last_ballot_term
    ]
    peer_terms = [peer.term for peer in peers if peer.term is not None]
    # A ballot that this node joined before its restart is known to only one peer.
    if own.term is None and not (len(peers) == MEMBER_COUNT - 1 and (invitations or len(peer_terms) == len(peers))):
        return own
    if (term := max([own.term or 0, *peer_terms])) != own.term:
        own = replace(close_ballot(own), term=term, sample=None)
    return next((_join_ballot(own, ballot) for ballot in invitations if ballot.term == term), own)


def _join_ballot(own: Voter, ballot: Ballot) -> Voter:
    """The caller sets `needs_primary` again after a delay, so that ballots that fail do not repeat at once."""
    own = replace(own, term=ballot.term, ballot=ballot, last_ballot_term=ballot.term)
    return replace(own, vote=None, sample=None, needs_primary=False)


def _propose_ballot(own: Voter, peers: Sequence[Voter]) -> Ballot | None:
    """Prefer two voters, because the third node may be slow. Any choice is safe."""
    available = sorted(
        (voter for voter in (own, *peers) if voter.needs_primary and not voter.ballot), key=lambda voter: voter.name
    )
    pairs = itertools.combinations([voter for voter in available if voter.min_rank is not None], 2)
    groups: list[Sequence[Voter]] = [*sorted(pairs, key=_rank_group), *itertools.combinations(available, MEMBER_COUNT)]
    voters = next((group for group in groups if _is_connected(group) and not find_obstacle(group)), ())
    if own not in voters:
        return None
    timelines = [voter.copy.timeline for voter in voters if isinstance(voter.copy, ReadableCopy)]
    term = 1 + max([*timelines, *(voter.term or 0 for voter in (own, *peers))])
    return Ballot(term, tuple(voter.attempt_id for voter in voters))


def _rank_group(voters: Sequence[Voter]) -> tuple[int, int]:
    missing_copy_count = sum(voter.copy is not None and not isinstance(voter.copy, ReadableCopy) for voter in voters)
    return missing_copy_count, sum(voter.is_reluctant for voter in voters)


def _is_connected(voters: Sequence[Voter]) -> bool:
    return all(first.attempt_id in second.peer_attempt_ids for first, second in itertools.permutations(voters, 2))


def _advance_ballot(own: Voter, ballot: Ballot, peers: Sequence[Voter]) -> Voter:
    others = [peer for peer in peers if peer.attempt_id in ballot.attempt_ids]
    has_lost_voter = len(others) + 1 < len(ballot.attempt_ids) or any(
        peer.ballot != ballot and peer.last_ballot_term >= ballot.term for peer in others
    )
    if has_lost_voter or find_primary(own, (own, *peers)):
        return close_ballot(own)
    # The vote waits for the others' terms, so that this node learns the term from them if it restarts afterwards.
    if own.vote is None and own.copy and all(peer.ballot == ballot for peer in others):
        own = replace(own, vote=_build_vote(own, own.copy))
    votes = _collect_votes(own, peers)
    return close_ballot(own) if votes and _find_winner(votes, ballot.term) is None else own


def _build_vote(voter: Voter, copy: DatabaseCopy) -> Vote:
    return Vote(copy, voter.min_rank, voter.is_reluctant)


def _collect_votes(own: Voter, peers: Sequence[Voter]) -> dict[str, Vote] | None:
    votes = {voter.name: voter.vote for voter in (own, *peers) if voter.vote and voter.ballot == own.ballot}
    return votes if own.ballot and len(votes) == len(own.ballot.attempt_ids) else None


def _find_winner(votes: dict[str, Vote], term: int | None) -> str | None:
    """A copy can be on a later timeline than its node's term, if it followed its primary through a promotion."""
    if any(isinstance(vote.copy, ReadableCopy) and vote.copy.timeline >= (term or 0) for vote in votes.values()):
        return None
    try:
        return select_winner(votes)
    except FormationError:
        return None


def _learn_min_rank(own: Voter, peers: Sequence[Voter]) -> Voter:
    primary = find_primary(own, peers)
    if own.min_rank is not None or own.copy is None or not (primary and primary.sample):
        return own
    sample = primary.sample
    if own.attempt_id not in sample.attempt_ids or has_conflict(own.copy, sample.copy):
        return own
    is_first_attempt = (own.name, own.attempt_id) in sample.first_attempts
    return replace(own, min_rank=sample.inherited_rank if is_first_attempt else sample.copy.rank, needs_primary=False)
