"""The states and steps of three ledger nodes: elections, the startup barrier, replication and repair.

Any enabled step may come next, so every node may pause for any time, also between a decision and its effect. The steps
of Patroni and PostgreSQL are written by hand. Those of Nobleflow call its own functions.
"""

from collections.abc import Iterator
from typing import Literal, NamedTuple

from nobleflow.ledger.node.history import Timeline, can_follow, is_superseded
from tests.model.ledger_version1.decisions import (
    NAMES,
    Disk,
    SyncKey,
    exclude_leader,
    get_candidate_names,
    is_write_allowed,
    needs_restart,
    select_first_primary,
)

NO_NAMES: frozenset[str] = frozenset()


class Bounds(NamedTuple):
    commit_count: int
    fault_count: int
    """Crashes of one node or of all, broken replication links, and losses of the lock by a running node."""
    weakening: str = ""


class Node(NamedTuple):
    disk: Disk | None
    phase: Literal["waiting", "standby", "campaigning", "promoting", "primary"]
    upstream: str = ""
    required_standbys: frozenset[str] = NO_NAMES
    """PostgreSQL's synchronous_standby_names. While it is empty, commits wait."""
    written_standbys: frozenset[str] = NO_NAMES
    """In this node's last write of the sync key."""
    confirmed_standbys: frozenset[str] = NO_NAMES
    """Seen to be up to date, for a write of the sync key that may be delayed."""
    deposed_names: frozenset[str] = NO_NAMES
    """Primaries that have not had the lock since this node joined. Its cache of etcd is not older than that."""


class State(NamedTuple):
    nodes: tuple[Node, ...]
    lock_holder: str
    sync: SyncKey
    sync_writer: str
    """The node that knows the sync key's revision, because it wrote the key last."""
    acknowledged: frozenset[int] = frozenset()
    commit_count: int = 0
    fault_count: int = 0
    promotion_count: int = 0
    has_lost_data: bool = False
    replaced_disks: tuple[Disk | None, ...] = (None,) * len(NAMES)
    """What each node had before its last clone, which an old snapshot can bring back."""

    def get_node(self, name: str) -> Node:
        return self.nodes[NAMES.index(name)]

    def change_node(self, name: str, **fields: object) -> "State":
        return self._replace(nodes=_replace_item(self.nodes, name, self.get_node(name)._replace(**fields)))

    def stop_server(self, name: str, phase: str, disk: Disk | None) -> "State":
        nodes = tuple(node._replace(upstream="") if node.upstream == name else node for node in self.nodes)
        sync_writer = "" if self.sync_writer == name else self.sync_writer
        state = self._replace(nodes=_replace_item(nodes, name, Node(disk, phase)), sync_writer=sync_writer)
        return state.remove_deposed_name(name)

    def remove_deposed_name(self, name: str) -> "State":
        nodes = (
            node._replace(deposed_names=node.deposed_names - {name}) if node.deposed_names else node
            for node in self.nodes
        )
        return self._replace(nodes=tuple(nodes))

    def list_followers(self, name: str) -> dict[str, Disk]:
        return {other: node.disk for other, node in zip(NAMES, self.nodes, strict=True) if node.upstream == name}


Steps = Iterator[tuple[str, State]]


def _replace_item(items: tuple, name: str, item: object) -> tuple:
    return tuple(item if other == name else old_item for other, old_item in zip(NAMES, items, strict=True))


def build_initial_state() -> State:
    disk, standbys = Disk((Timeline(1),), ()), frozenset("bc")
    nodes = Node(disk, "primary", "", standbys, standbys), Node(disk, "standby", "a"), Node(disk, "standby", "a")
    return State(nodes, "a", SyncKey("a", standbys), "a")


def list_acknowledging_disks(state: State) -> list[Disk]:
    """Return the disk of each primary whose commits return now. PostgreSQL compares only positions."""
    disks = []
    for name, node in zip(NAMES, state.nodes, strict=True):
        if node.required_standbys:
            positions = {other: len(disk.commits) for other, disk in state.list_followers(name).items()}
            if all(positions.get(other, -1) >= len(node.disk.commits) for other in node.required_standbys):
                disks.append(node.disk)
    return disks


class Model:
    def __init__(self, bounds: Bounds) -> None:
        self._bounds = bounds
        self._weakening = bounds.weakening

    def list_steps(self, state: State) -> Steps:
        """Yield all steps that are not faults."""
        waiting_names = frozenset(name for name in NAMES if state.get_node(name).phase == "waiting")
        has_quorum = len(waiting_names) < 2
        yield from self._list_formations(state, waiting_names)
        if has_quorum and state.lock_holder in waiting_names:
            yield "the lock expires", state._replace(lock_holder="")
        for name, node in zip(NAMES, state.nodes, strict=True):
            if node.phase == "waiting":
                if has_quorum and (name not in get_candidate_names(state.sync) or self._weakening == "candidate_joins"):
                    yield f"{name} joins", self._join_cluster(state, name)
                continue
            if needs_restart(name, waiting_names, state.sync):
                yield f"{name} restarts", state.stop_server(name, "waiting", node.disk)
            yield from self._list_election_steps(state, name, node, has_quorum)
            if node.phase == "primary":
                yield from self._list_primary_steps(state, name, node, has_quorum)
            else:
                yield from self._list_standby_steps(state, name, node)

    def list_faults(self, state: State) -> Steps:
        if state.fault_count == self._bounds.fault_count:
            return
        state = state._replace(fault_count=state.fault_count + 1)
        stopped_state = state
        for name, node in zip(NAMES, state.nodes, strict=True):
            stopped_state = stopped_state.stop_server(name, "waiting", node.disk)
        yield "all crash", stopped_state
        for name, node in zip(NAMES, state.nodes, strict=True):
            if node.phase != "waiting":
                yield f"{name} crashes", state.stop_server(name, "waiting", node.disk)
            if node.upstream:
                yield f"{name} loses its link", state.change_node(name, upstream="")
            for disk in () if state.has_lost_data else _list_old_disks(state, name):
                for label, base in ((f"{name} crashes", state), ("all crash", stopped_state)):
                    changed = base.stop_server(name, "waiting", disk)
                    changed = changed._replace(has_lost_data=True, replaced_disks=(None,) * len(NAMES))
                    yield f"{label}, and {name} gets {disk=}", changed
        if state.lock_holder:
            yield "the lease expires", state._replace(lock_holder="")
            if state.sync.standbys:
                revoked = state._replace(lock_holder="", sync_writer="")
                yield "the lock is revoked", revoked
                yield "the primary is excluded", revoked._replace(sync=exclude_leader(state.sync))

    def _may_write(self, key: str, name: str, state: State) -> bool:
        return self._weakening == "unguarded_writes" or is_write_allowed(key, name, state.lock_holder, state.sync)

    def _join_cluster(self, state: State, name: str) -> State:
        primary_names = {other for other in NAMES if state.get_node(other).phase in ("promoting", "primary")}
        deposed_names = NO_NAMES if self._weakening == "stale_cache_at_start" else primary_names - {state.lock_holder}
        changed = state.change_node(name, phase="standby", deposed_names=frozenset(deposed_names))
        return changed if self._weakening == "join_without_fence" else changed._replace(sync_writer="")

    def _list_formations(self, state: State, waiting_names: frozenset[str]) -> Steps:
        if len(waiting_names) < (2 if self._weakening == "two_nodes_form" else len(NAMES)):
            return
        disks = tuple(node.disk if node.phase == "waiting" else None for node in state.nodes)
        primary_name = select_first_primary(disks)
        if self._weakening == "longest_wal_forms":
            primary_name = max(NAMES, key=lambda name: len(disk.commits) if (disk := disks[NAMES.index(name)]) else -1)
        if primary_name:
            nodes = tuple(Node(node.disk, "standby") if node.phase == "waiting" else node for node in state.nodes)
            yield "formation", state._replace(nodes=nodes, lock_holder="", sync=SyncKey(primary_name), sync_writer="")

    def _list_election_steps(self, state: State, name: str, node: Node, has_quorum: bool) -> Steps:
        has_lock = state.lock_holder == name
        if node.phase == "standby" and node.disk and not state.lock_holder and name in get_candidate_names(state.sync):
            yield f"{name} decides to campaign", state.change_node(name, phase="campaigning")
        if node.phase != "standby" and has_quorum and not state.lock_holder and self._may_write("leader", name, state):
            yield f"{name} takes the lock", state._replace(lock_holder=name).remove_deposed_name(name)
        if node.phase == "campaigning" and has_lock and has_quorum and self._may_write("sync", name, state):
            changed = state.change_node(name, phase="promoting")
            yield f"{name} resets the sync key", changed._replace(sync=SyncKey(name), sync_writer=name)
        if node.phase == "campaigning" and not has_lock:
            yield f"{name} gives up", state.change_node(name, phase="standby")
        if node.phase == "promoting":
            history, commits = node.disk
            promotion_id = str(state.promotion_count)
            disk = Disk((*history, Timeline(history[-1].number + 1, len(commits), promotion_id)), commits)
            changed = state.change_node(name, phase="primary", disk=disk, upstream="")
            yield f"{name} is promoted", changed._replace(promotion_count=state.promotion_count + 1)
        if (
            node.phase == "primary"
            and not has_lock
            and (state.lock_holder or not self._may_write("leader", name, state))
        ):
            yield f"{name} is demoted", state.stop_server(name, "standby", node.disk)

    def _list_primary_steps(self, state: State, name: str, node: Node, has_quorum: bool) -> Steps:
        history, commits = node.disk
        if state.commit_count < self._bounds.commit_count:
            changed = state.change_node(name, disk=Disk(history, (*commits, state.commit_count)))
            yield f"{name} writes a commit", changed._replace(commit_count=state.commit_count + 1)
        followers = state.list_followers(name)
        is_verified = self._weakening != "unverified_standbys"
        picked = frozenset(other for other, disk in followers.items() if disk.history == history or not is_verified)

        def write_standbys(standbys: frozenset[str]) -> State:
            changed = state.change_node(name, written_standbys=standbys, confirmed_standbys=NO_NAMES)
            return changed._replace(sync=SyncKey(name, standbys), sync_writer=name)

        if has_quorum and self._may_write("sync", name, state):
            if state.sync_writer != name:
                standbys = state.sync.standbys if state.sync.leader == name else NO_NAMES
                yield f"{name} rewrites the sync key", write_standbys(standbys)
            elif node.confirmed_standbys:
                yield f"{name} adds standbys to the sync key", write_standbys(node.confirmed_standbys)
            elif not node.written_standbys <= picked:
                yield f"{name} removes standbys from the sync key", write_standbys(node.written_standbys & picked)
        if node.confirmed_standbys:
            return
        if picked != node.required_standbys:
            if node.written_standbys <= picked or self._weakening == "standby_released_before_sync_key":
                yield f"{name} requires standbys={sorted(picked)}", state.change_node(name, required_standbys=picked)
        elif picked > node.written_standbys:
            confirmed = frozenset(other for other in picked if len(followers[other].commits) >= len(commits))
            if confirmed | node.written_standbys > node.written_standbys:
                changed = state.change_node(name, confirmed_standbys=confirmed | node.written_standbys)
                yield f"{name} sees that {sorted(confirmed)} are up to date", changed

    def _list_standby_steps(self, state: State, name: str, node: Node) -> Steps:
        """A standby may follow a former leader, because its cache of etcd may be stale, and may clone any primary."""
        for source, primary in zip(NAMES, state.nodes, strict=True):
            if primary.phase != "primary":
                continue
            disk, history = node.disk, primary.disk.history
            is_prefix = disk is not None and can_follow(disk.history, len(disk.commits), history)
            if node.upstream == source:
                if is_prefix and len(disk.commits) <= len(primary.disk.commits) and disk != primary.disk:
                    received = Disk(history, disk.commits + primary.disk.commits[len(disk.commits) :])
                    yield f"{name} receives WAL", state.change_node(name, disk=received)
            elif node.phase != "standby":
                continue
            elif is_prefix or (disk and self._weakening == "unverified_standbys"):
                if source not in node.deposed_names:
                    yield f"{name} follows {source}", state.change_node(name, upstream=source)
            elif not disk or is_superseded(disk.history, history) or self._weakening == "any_clone_replaces":
                changed = state.change_node(name, disk=primary.disk, upstream="")
                if not state.has_lost_data:
                    changed = changed._replace(replaced_disks=_replace_item(state.replaced_disks, name, disk))
                yield f"{name} clones {source}", changed


def _list_old_disks(state: State, name: str) -> list[Disk | None]:
    """Return an empty disk and each earlier content of the node's disk."""
    current_disk = state.get_node(name).disk
    disks: dict[Disk | None, None] = {None: None}
    for history, commits in filter(None, (current_disk, state.replaced_disks[NAMES.index(name)])):
        end_positions = [*(timeline.start_position for timeline in history[1:]), len(commits)]
        for index, (timeline, end_position) in enumerate(zip(history, end_positions, strict=True)):
            for position in range(timeline.start_position, end_position + 1):
                disks[Disk(history[: index + 1], commits[:position])] = None
    return [disk for disk in disks if disk != current_disk]
