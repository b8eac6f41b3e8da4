"""Patroni's keys in etcd. Their format is internal to Patroni, whose version is therefore pinned."""

import json
from dataclasses import dataclass

from nobleflow.ledger.node.recovery import Formation, Role
from nobleflow.ledger.node.version1.etcd import Entry, EtcdClient

SCOPE = "ledger"

_PREFIX = f"/service/{SCOPE}/"
_CONFIG_KEY = f"{_PREFIX}config"
_FAILOVER_KEY = f"{_PREFIX}failover"
_INITIALIZE_KEY = f"{_PREFIX}initialize"
_LEADER_KEY = f"{_PREFIX}leader"
_SYNC_KEY = f"{_PREFIX}sync"
_ABSENT = Entry("", 0)

# An etcd request that is in flight during an election is lost, so it is better to retry than to wait.
_WRITE_TIMEOUT_SECONDS = 0.3


@dataclass(frozen=True)
class ClusterState:
    leader: Entry = _ABSENT
    """The value is the name of the node that holds the leader lock."""
    sync: Entry = _ABSENT
    system_id: str = ""

    @property
    def standby_names(self) -> frozenset[str]:
        """The synchronous standbys. A commit is acknowledged only after all of them have flushed it."""
        return frozenset((self._get_sync_field("sync_standby")).split(",")) - {""}

    @property
    def candidate_names(self) -> frozenset[str]:
        """The nodes that held every acknowledged commit while they ran. Patroni promotes no other node."""
        return (self.standby_names | {self._get_sync_field("leader")}) - {""}

    def get_role(self, name: str) -> Role:
        if name == self.leader.value:
            return "primary"
        return "synchronous_standby" if name in self.standby_names else "catching_up"

    def format_sync_without_leader(self) -> str:
        """Return a value of the sync key that names only the standbys. Patroni ignores one that has no leader."""
        first_name, *other_names = sorted(self.standby_names)
        return json.dumps({"leader": first_name, "sync_standby": ",".join(other_names) or None})

    def _get_sync_field(self, field: str) -> str:
        return str(json.loads(self.sync.value or "{}").get(field) or "")


async def read_cluster_state(etcd: EtcdClient, *, is_linearizable: bool, timeout_seconds: float = 1.0) -> ClusterState:
    entries = await etcd.read_prefix(_PREFIX, is_linearizable=is_linearizable, timeout_seconds=timeout_seconds)
    system_id = entries.get(_INITIALIZE_KEY, _ABSENT).value
    return ClusterState(entries.get(_LEADER_KEY, _ABSENT), entries.get(_SYNC_KEY, _ABSENT), system_id)


async def create_cluster_state(etcd: EtcdClient, formation: Formation, dynamic_configuration: object) -> None:
    """Write the keys of a new etcd cluster, unless another founder has written them."""
    values = {
        _INITIALIZE_KEY: formation.system_id,
        _CONFIG_KEY: json.dumps(dynamic_configuration),
        _SYNC_KEY: json.dumps({"leader": formation.primary_name}),
    }
    await etcd.compare_and_swap({_INITIALIZE_KEY: 0}, values, timeout_seconds=1.0)


async def fence_sync_writes(etcd: EtcdClient, state: ClusterState) -> bool:
    """Rewrite the sync key unchanged, so that a write that a primary based on an earlier observation fails."""
    expected_revisions = {_SYNC_KEY: state.sync.revision}
    return await etcd.compare_and_swap(expected_revisions, {_SYNC_KEY: state.sync.value}, timeout_seconds=1.0)


async def revoke_leader_lock(etcd: EtcdClient, state: ClusterState, *, excludes_leader: bool = False) -> bool:
    """Start a leader race among the synchronous standbys now, instead of when the lock expires after 20 s.

    The failover key names no candidate, which would bypass the sync key. It only makes Patroni skip a status request
    to the old primary that would take 2 s to time out. Rewriting the sync key keeps the old primary from removing
    its standbys; so it cannot commit once one of them has left it.

    A primary that still runs would win the race. `excludes_leader` removes it from the sync key, which prevents that.
    """
    sync_value = state.format_sync_without_leader() if excludes_leader else state.sync.value
    return await etcd.compare_and_swap(
        {_LEADER_KEY: state.leader.revision, _SYNC_KEY: state.sync.revision},
        {_SYNC_KEY: sync_value, _FAILOVER_KEY: json.dumps({"leader": state.leader.value})},
        [_LEADER_KEY],
        timeout_seconds=_WRITE_TIMEOUT_SECONDS,
    )
