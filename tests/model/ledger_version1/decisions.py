"""The product's own decision functions, adapted to the model's values and cached."""

import json
from functools import cache
from types import SimpleNamespace
from typing import Any, NamedTuple
from unittest.mock import patch

from patroni.dcs.etcd3 import base64_decode, base64_encode

from nobleflow.ledger.node.history import History
from nobleflow.ledger.node.recovery import (
    EmptyCopy,
    FormationError,
    NodeStatus,
    ReadableCopy,
)
from nobleflow.ledger.node.version1 import patroni_guards
from nobleflow.ledger.node.version1.etcd import Entry
from nobleflow.ledger.node.version1.formation import find_restart_reason, propose_formation
from nobleflow.ledger.node.version1.patroni_state import ClusterState

NAMES = "abc"


class Disk(NamedTuple):
    history: History
    commits: tuple[int, ...]
    """The WAL. Its length is the position."""


class SyncKey(NamedTuple):
    leader: str
    standbys: frozenset[str] = frozenset()


def _build_cluster_state(sync: SyncKey) -> ClusterState:
    return ClusterState(sync=Entry(json.dumps({"leader": sync.leader, "sync_standby": ",".join(sync.standbys)}), 1))


@cache
def get_candidate_names(sync: SyncKey) -> frozenset[str]:
    return _build_cluster_state(sync).candidate_names


@cache
def exclude_leader(sync: SyncKey) -> SyncKey:
    state = ClusterState(sync=Entry(_build_cluster_state(sync).format_sync_without_leader(), 1))
    [leader] = state.candidate_names - state.standby_names
    return SyncKey(leader, state.standby_names)


@cache
def is_write_allowed(key: str, writer: str, lock_holder: str, sync: SyncKey) -> bool:
    """Send an unconditional write of `key`, "leader" or "sync", through the guard to an etcd with these values."""
    entries = {"leader": lock_holder, "sync": _build_cluster_state(sync).sync.value}

    def call_etcd(_client: object, method: str, fields: dict[str, Any], _retry: object) -> object:
        if method == "/kv/range":
            return {"kvs": [{"value": base64_encode(entries[base64_decode(fields["key"])]), "mod_revision": 1}]}
        return all(
            item["mod_revision"] == 1
            if item["target"] == "MOD"
            else base64_decode(item["value"]) == entries[base64_decode(item["key"])]
            for item in fields["compare"]
        )

    client = SimpleNamespace(_etcd3=SimpleNamespace(leader_path="leader", sync_path="sync", _name=writer))
    request = {"compare": [], "success": [{"request_put": {"key": base64_encode(key)}}]}
    with patch.object(patroni_guards, "_call_rpc", call_etcd), patch.object(patroni_guards, "logger"):
        return bool(patroni_guards.call_guarded_rpc(client, "/kv/txn", request))


@cache
def select_first_primary(disks: tuple[Disk | None, ...]) -> str | None:
    """Return the primary of a new formation, or None if the nodes wait for an operator."""
    copies = (
        ReadableCopy("system", disk.history[-1].number, len(disk.commits), disk.history) if disk else EmptyCopy()
        for disk in disks
    )
    statuses = {name: NodeStatus(attempt_id=name, copy=copy) for name, copy in zip(NAMES, copies, strict=True)}
    try:
        return propose_formation(statuses).primary_name
    except FormationError:
        return None


@cache
def needs_restart(name: str, waiting_names: frozenset[str], sync: SyncKey) -> bool:
    peers = {
        peer: NodeStatus(attempt_id=peer, role="waiting" if peer in waiting_names else "catching_up")
        for peer in NAMES
        if peer != name
    }
    return find_restart_reason(NodeStatus(attempt_id=name), peers, get_candidate_names(sync), 0) is not None
