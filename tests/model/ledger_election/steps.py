"""A model of three ledger nodes around the product's own election rule.

A WAL is a tuple of records, and its length is its position. A heartbeat arrives at once, unless a fault holds or cuts
its link. Everything that waits for PostgreSQL is a step of its own, so it can be delayed without limit.
"""

import itertools
from collections.abc import Iterator
from functools import cache
from typing import NamedTuple

from msgspec.structs import replace

from nobleflow.ledger.node import election
from nobleflow.ledger.node.election import PrimarySample, Vote, Voter
from nobleflow.ledger.node.history import History, Timeline
from nobleflow.ledger.node.recovery import LOWEST_RANK, EmptyCopy, ReadableCopy

INDEXES = range(3)
LINKS = tuple(itertools.permutations(INDEXES, 2))
"""A receiver and a sender."""


class Bounds(NamedTuple):
    commit_count: int
    failure_count: int
    """Of suspicions of a running primary, handovers and expired ballots."""
    restart_count: int
    """One node may lose data at its restarts."""
    link_fault_count: int
    weakening: str = ""
    """It removes one condition of the rule. test_search.py lists them."""


class Disk(NamedTuple):
    history: History
    records: tuple[str, ...]


class Node(NamedTuple):
    voter: Voter
    disk: Disk | None
    role: str = "detached"
    """Or promoting, primary or standby."""
    timeline: Timeline | None = None
    """Of the role."""
    sample: PrimarySample | None = None
    """The last one, or the one that a new primary starts from."""
    replaced_disk: Disk | None = None


class State(NamedTuple):
    nodes: tuple[Node, ...]
    remaining: Bounds
    held_heartbeats: frozenset[tuple[tuple[int, int], Voter | None]] = frozenset()
    """What the receiver of each faulty link sees."""
    queued_heartbeats: frozenset[tuple[tuple[int, int], Voter]] = frozenset()
    """What such a link delivers next."""
    acknowledged: frozenset[str] = frozenset()
    unreliable_index: int | None = None


def build_initial_state(bounds: Bounds) -> State:
    disk = Disk((Timeline(1), Timeline(2, 0, "term_first")), ("promotion",))
    voters = [Voter(name=str(index), attempt_id=str(index), term=2, min_rank=LOWEST_RANK) for index in INDEXES]
    sample = election.advance_sample(PrimarySample(measure_disk(disk), LOWEST_RANK), 1, voters[1:])
    primary = Node(replace(voters[0], sample=sample), disk, "primary", disk.history[-1], sample)
    standbys = (Node(voter, disk, "standby", disk.history[-1]) for voter in voters[1:])
    return exchange_heartbeats(State((primary, *standbys), bounds))


def measure_disk(disk: Disk | None) -> ReadableCopy | EmptyCopy:
    return ReadableCopy("system", disk.history[-1].number, len(disk.records), disk.history) if disk else EmptyCopy()


def truncate_disk(disk: Disk, position: int) -> Disk:
    return Disk(tuple(item for item in disk.history if item.start_position < position), disk.records[:position])


def list_peers(state: State, index: int) -> tuple[Voter, ...]:
    held = dict(state.held_heartbeats)
    peers = (held.get((index, other), state.nodes[other].voter) for other in INDEXES if other != index)
    return tuple(filter(None, peers))


def list_replication_pairs(state: State) -> Iterator[tuple[Node, int]]:
    """Yield each primary with the index of a standby that has the name of its timeline."""
    for primary, index in itertools.product(state.nodes, INDEXES):
        standby = state.nodes[index]
        if (primary.role, standby.role) == ("primary", "standby") and primary.timeline == standby.timeline:
            yield primary, index


def exchange_heartbeats(state: State) -> State:
    for _ in range(50):
        previous = state
        for index in INDEXES:
            node = state.nodes[index]
            # While a link is faulty, ballots can fail without end. So each further one counts as a failure.
            may_ask = node.role == "detached" and not (state.held_heartbeats and node.voter.last_ballot_term)
            voter = _advance_voter(node.voter, list_peers(state, index), state.remaining.weakening, may_ask)
            state = state if voter == node.voter else _update_node(state, index, voter=voter)
        if state is previous:
            return state
    raise AssertionError(f"the heartbeats change without end: {[node.voter.term for node in state.nodes]}")


@cache
def _advance_voter(voter: Voter, peers: tuple[Voter, ...], weakening: str, may_ask: bool) -> Voter:
    voter = replace(voter, peer_attempt_ids=tuple(peer.attempt_id for peer in peers))
    if may_ask and not voter.ballot:
        voter = replace(voter, needs_primary=not election.find_primary(voter, peers))
    elif voter.sample:
        voter = replace(voter, needs_primary=[peer.term for peer in peers] == [None, None])
    if weakening == "term_from_one_peer" and voter.term is None and peers:
        voter = replace(voter, term=peers[0].term)
    if weakening == "sample_from_before_the_restart":
        ids = (voter.attempt_id,)
        peers = tuple(replace(peer, sample=peer.sample and replace(peer.sample, attempt_ids=ids)) for peer in peers)
    voter = election.advance_voter(voter, peers)
    if weakening == "vote_before_the_others_promise" and voter.ballot and voter.copy and not voter.vote:
        voter = replace(voter, vote=Vote(voter.copy, voter.min_rank, voter.is_reluctant))
    return voter


def _update_node(state: State, index: int, voter_fields: dict | None = None, **fields: object) -> State:
    node = state.nodes[index]._replace(**fields)
    node = node._replace(voter=replace(node.voter, **voter_fields)) if voter_fields else node
    return state._replace(nodes=(*state.nodes[:index], node, *state.nodes[index + 1 :]))


def _spend_budget(state: State, name: str) -> State:
    return state._replace(remaining=state.remaining._replace(**{name: getattr(state.remaining, name) - 1}))


def _detach_node(state: State, index: int) -> State:
    node = state.nodes[index]
    fields = {"copy": measure_disk(node.disk), "sample": None, "is_reluctant": node.role == "primary"}
    return _update_node(state, index, fields, role="detached", timeline=None, sample=None)


def list_steps(state: State) -> Iterator[tuple[str, State]]:
    """What the nodes do by themselves, as in replication.py and roles.py."""
    for index, node in enumerate(state.nodes):
        voter, peers = node.voter, list_peers(state, index)
        primary = election.find_primary(voter, peers)
        if node.role == "promoting":
            disk = Disk((*node.disk.history, node.timeline), (*node.disk.records, "promotion"))
            sample = PrimarySample(measure_disk(disk), measure_disk(node.disk).rank)
            yield (
                f"{index} is promoted",
                _update_node(state, index, {"min_rank": LOWEST_RANK}, role="primary", disk=disk, sample=sample),
            )
        elif node.timeline and node.timeline.number != voter.term:
            if (
                state.remaining.weakening == "standby_votes_while_attached"
                and node.role == "standby"
                and not voter.copy
            ):
                yield f"{index} measures", _update_node(state, index, {"copy": measure_disk(node.disk)})
            else:
                yield f"{index} detaches", _detach_node(state, index)
        elif node.role == "primary":
            if not voter.sample or voter.sample.attempt_ids != voter.peer_attempt_ids:
                sample = election.advance_sample(node.sample, len(node.disk.records), peers)
                yield f"{index} samples", _update_node(state, index, {"sample": sample}, sample=sample)
        elif node.role == "standby":
            if not primary and not voter.needs_primary:
                yield f"{index} misses the primary", _update_node(state, index, {"needs_primary": True})
        elif election.has_won(voter, peers):
            timeline = Timeline(voter.term, len(node.disk.records), f"term_{voter.attempt_id}")
            fields = {"copy": None, "needs_primary": False}
            yield (
                f"{index} wins term {voter.term}",
                _update_node(state, index, fields, role="promoting", timeline=timeline),
            )
        elif primary and (election.is_admitted(voter, primary.sample) or _skips_admission(state, voter)):
            yield from _list_follower_steps(state, index, primary)
    for primary, index in list_replication_pairs(state):
        if (position := len(state.nodes[index].disk.records)) < len(primary.disk.records):
            records = (*state.nodes[index].disk.records, primary.disk.records[position])
            disk = truncate_disk(Disk(primary.disk.history, records), position + 1)
            yield f"{index} receives {records[-1]}", _update_node(state, index, disk=disk)
    for link in sorted(dict(state.held_heartbeats)):
        held = frozenset(item for item in state.held_heartbeats if item[0] != link)
        queued = frozenset(item for item in state.queued_heartbeats if item[0] != link)
        delivered = state.queued_heartbeats - queued
        label = f"link {link} {'delivers' if delivered else 'recovers'}"
        yield label, state._replace(held_heartbeats=held | delivered, queued_heartbeats=queued)


def _skips_admission(state: State, voter: Voter) -> bool:
    return state.remaining.weakening == "unlisted_standby" and voter.min_rank is not None


def _list_follower_steps(state: State, index: int, primary: Voter) -> Iterator[tuple[str, State]]:
    node, source, copy = state.nodes[index], state.nodes[int(primary.name)], primary.sample.copy
    is_unverified = state.remaining.weakening == "unverified_standby" and node.disk
    if election.can_follow_primary(node.voter.copy, copy) or is_unverified:
        fields = {"copy": None, "needs_primary": False, "is_reluctant": False}
        yield f"{index} attaches", _update_node(state, index, fields, role="standby", timeline=copy.history[-1])
    elif (
        not election.has_conflict(node.voter.copy, copy)
        and source.timeline == copy.history[-1]
        and source.role == "primary"
    ):
        fields = {"copy": measure_disk(source.disk)}
        yield f"{index} is cloned", _update_node(state, index, fields, disk=source.disk, replaced_disk=node.disk)


def list_faults(state: State) -> Iterator[tuple[str, State]]:
    """Clients' writes count as faults here, because they are bounded too."""
    remaining = state.remaining
    for index, node in enumerate(state.nodes):
        if remaining.commit_count and node.role == "primary":
            disk = node.disk._replace(records=(*node.disk.records, f"commit {remaining.commit_count}"))
            yield f"{index} writes", _update_node(_spend_budget(state, "commit_count"), index, disk=disk)
        if remaining.failure_count:
            yield from _list_failures(_spend_budget(state, "failure_count"), index)
        if remaining.restart_count:
            yield from _list_restarts(_spend_budget(state, "restart_count"), index)
    if remaining.link_fault_count:
        spent, held_links = _spend_budget(state, "link_fault_count"), dict(state.held_heartbeats)
        for link in LINKS:
            if link in held_links and link not in dict(state.queued_heartbeats):
                queued = state.queued_heartbeats | {(link, state.nodes[link[1]].voter)}
                yield f"link {link} queues", spent._replace(queued_heartbeats=queued)
            for heartbeat in (state.nodes[link[1]].voter, None) if link not in held_links else ():
                label = f"link {link} is {'delayed' if heartbeat else 'cut'}"
                yield label, spent._replace(held_heartbeats=state.held_heartbeats | {(link, heartbeat)})


def _list_failures(state: State, index: int) -> Iterator[tuple[str, State]]:
    node = state.nodes[index]
    if node.voter.sample:
        yield f"{index} hands over", _detach_node(state, index)
        for other in INDEXES:
            if state.nodes[other].role == "standby":
                state = _update_node(state, other, {"needs_primary": True})
        yield f"the standbys suspect {index}", state
    elif node.voter.ballot:
        yield f"the ballot of {index} expires", _update_node(state, index, voter=election.close_ballot(node.voter))
    elif state.held_heartbeats and node.role == "detached":
        for other in INDEXES:
            if state.nodes[other].role == "detached":
                state = _update_node(state, other, {"needs_primary": True})
        yield "the detached nodes ask for another ballot", state


def _list_restarts(state: State, index: int) -> Iterator[tuple[str, State]]:
    node = state.nodes[index]
    disks = {node.disk: state.unreliable_index}
    if state.unreliable_index in (None, index):
        for disk in filter(None, (node.disk, node.replaced_disk)):
            disks = {truncate_disk(disk, length + 1): index for length in range(len(disk.records))} | disks
        disks = {None: index} | disks
    # The new process opens new connections, but a peer may still see the old one's last heartbeat.
    held = frozenset((link, None if link[0] == index else heartbeat) for link, heartbeat in state.held_heartbeats)
    state = state._replace(queued_heartbeats=frozenset(item for item in state.queued_heartbeats if item[0][0] != index))
    for disk, unreliable_index in disks.items():
        min_rank = LOWEST_RANK if state.remaining.weakening == "restarted_node_trusts_its_disk" else None
        voter = Voter(
            name=str(index), attempt_id=node.voter.attempt_id + "'", copy=measure_disk(disk), min_rank=min_rank
        )
        restarted = _update_node(state, index, voter=voter, disk=disk, role="detached", timeline=None, sample=None)
        label = f"{index} restarts with {disk and disk.records}"
        yield label, restarted._replace(held_heartbeats=held, unreliable_index=unreliable_index)
