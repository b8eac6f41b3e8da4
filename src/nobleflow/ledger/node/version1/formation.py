"""The rules by which a starting node enters the cluster at version 1. They do no I/O.

A disk can come back empty or older than what it acknowledged, and nothing on it can prove otherwise. So a node
discards its etcd data at every start, and waits with etcd and PostgreSQL stopped until one of two things is possible:

* It joins. The other two form an etcd quorum, and no longer count this node as a holder of all commits.
* All three are waiting. They form a new etcd cluster, in which only a database that holds all that the other two
  have acknowledged may be promoted. If none is known to, they wait for an operator.
"""

from collections.abc import Mapping

from nobleflow.ledger.node.recovery import Formation, NodeStatus, ReadableCopy, select_among_all_copies

ELECTION_VERSION = 2
"""From this cluster version on, the nodes elect their primary without Patroni."""
QUORUM_TIMEOUT_SECONDS = 10.0
CONFLICT_TAG = "has_history_conflict"
"""Patroni reports this tag while the local database may hold acknowledged commits that the primary lacks."""


def propose_formation(statuses: Mapping[str, NodeStatus]) -> Formation:
    """Given all three nodes, waiting and with measured copies, return the same formation on each of them."""
    copies = {name: statuses[name].copy for name in sorted(statuses)}
    primary_name = select_among_all_copies(copies)
    copy = copies[primary_name]
    assert isinstance(copy, ReadableCopy), copy
    return Formation([statuses[name].attempt_id for name in copies], primary_name, copy.system_id)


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


def may_stop_postgres(own: NodeStatus, peers: Mapping[str, NodeStatus]) -> bool:
    """Decide for a node that has left Patroni by stopping its etcd. Any order is safe, but this one needs no clone.

    The primary stops once etcd has no quorum that could promote a standby. The standbys stop when they have its WAL.
    """
    if own.role == "primary":
        return any(peer.has_left_patroni for peer in peers.values())
    return not any(peer.role == "primary" and peer.is_patroni_running for peer in peers.values())
