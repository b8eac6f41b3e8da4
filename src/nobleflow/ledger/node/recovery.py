"""The rules by which a starting node enters the cluster. They do no I/O.

A disk can come back empty or older than what it acknowledged, and nothing on it can prove otherwise. So a node
discards its etcd data at every start, and waits with etcd and PostgreSQL stopped until one of two things is possible:

* It joins. The other two form an etcd quorum, and no longer count this node as a holder of all commits.
* All three are waiting. They form a new etcd cluster, in which only the most advanced database may be promoted.

Every acknowledged commit is on two disks, so both are safe while at most one disk has lost data.
"""

from collections.abc import Mapping
from typing import Literal

from msgspec import Struct

Role = Literal["waiting", "catching_up", "synchronous_standby", "primary"]

QUORUM_TIMEOUT_SECONDS = 10.0


class EmptyCopy(Struct, frozen=True, tag="empty"):
    """The node has no database."""


class UnreadableCopy(Struct, frozen=True, tag="unreadable"):
    """PostgreSQL could not replay the database. It may hold acknowledged commits."""

    max_timeline: int = 2**32
    """It holds none of a later timeline."""


class ReadableCopy(Struct, frozen=True, tag="readable"):
    system_id: str
    timeline: int
    wal_position: int


DatabaseCopy = EmptyCopy | UnreadableCopy | ReadableCopy


class Formation(Struct, frozen=True):
    """The founding of one etcd cluster."""

    attempt_ids: list[str]
    primary_name: str
    system_id: str


class NodeStatus(Struct, kw_only=True):
    attempt_id: str
    """Random, and new each time the node starts to wait."""
    member_names: tuple[str, ...] = ()
    role: Role = "waiting"
    copy: DatabaseCopy | None = None
    """Measured during this attempt while all three were waiting."""
    formation: Formation | None = None
    """Set if the node is a founder of its etcd cluster."""
    waiting_reason: str | None = None
    has_primary_contact: bool = False
    pending_rotation_count: int = 0
    """The changes of the cluster secrets that the servers have not loaded yet."""


class FormationError(Exception):
    """The databases cannot form a cluster without an operator's decision."""


def select_initializer(copies: Mapping[str, DatabaseCopy]) -> str | None:
    """Return the name of the node that creates the database, if no node has one."""
    return min(copies) if all(isinstance(copy, EmptyCopy) for copy in copies.values()) else None


def propose_formation(statuses: Mapping[str, NodeStatus]) -> Formation:
    """Given all three nodes, waiting and with measured copies, return the same formation on each of them."""
    copies = {name: statuses[name].copy for name in sorted(statuses)}
    readable = {name: copy for name, copy in copies.items() if isinstance(copy, ReadableCopy)}
    if len({copy.system_id for copy in readable.values()}) > 1:
        raise FormationError(f"the nodes hold databases of different clusters: {copies}")
    # A primary was a synchronous standby of its predecessor, so a later timeline holds every acknowledged commit of
    # an earlier one, even if the earlier one is longer.
    timeline = max((copy.timeline for copy in readable.values()), default=0)
    may_lack_commits = any(type(copy) is UnreadableCopy and copy.max_timeline >= timeline for copy in copies.values())
    if len(readable) < (2 if may_lack_commits else 1):
        raise FormationError(f"too few databases are readable to find the newest: {copies}")
    primary_name = max(readable, key=lambda name: (readable[name].timeline, readable[name].wal_position))
    return Formation([statuses[name].attempt_id for name in copies], primary_name, readable[primary_name].system_id)


def find_formation(attempt_id: str, peers: Mapping[str, NodeStatus]) -> Formation | None:
    """Return the formation in which a peer has already included the attempt `attempt_id`."""
    formations = (status.formation for status in peers.values() if status.formation)
    return next((formation for formation in formations if attempt_id in formation.attempt_ids), None)


def find_restart_reason(
    own: NodeStatus, peers: Mapping[str, NodeStatus], candidate_names: frozenset[str], seconds_without_quorum: float
) -> str | None:
    """Return why a running node must start to wait again, which is always safe, or None if it need not.

    `peers` holds both other nodes. `candidate_names` are the nodes that Patroni may promote; empty if unknown.
    """
    founder_ids = own.formation.attempt_ids if own.formation else []
    restarted = {name for name, peer in peers.items() if peer.role == "waiting" and peer.attempt_id not in founder_ids}
    if len(restarted) == len(peers):
        return "both peers have restarted"
    if candidate_names and candidate_names <= restarted:
        return "every node that may be promoted has restarted"
    if seconds_without_quorum > QUORUM_TIMEOUT_SECONDS:
        return "etcd has no quorum although both peers respond"
    return None


def is_fully_replicated(statuses: Mapping[str, NodeStatus]) -> bool:
    """Return whether any one node may fail now."""
    return sorted(status.role for status in statuses.values()) == ["primary", *["synchronous_standby"] * 2]
