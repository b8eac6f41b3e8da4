"""What one process knows of the others. membership.py keeps it up to date."""

import logging
from collections.abc import Sequence

from nobleflow.cluster.heartbeat_table import HeartbeatTable
from nobleflow.cluster.interface import ProcessInfo, ProcessLoad
from nobleflow.cluster.pool_load import PoolLoad
from nobleflow.cluster.topology import Topology, build_topology
from nobleflow.protocol.identifiers import MAX_PROCESSES_PER_ROUTER, ProcessId

_EMPTY_LOAD = ProcessLoad()
_MAX_LOGGED_ROUTERS = 16
_MAX_SUPERSEDED_BOOT_COUNT = 4

logger = logging.getLogger(__name__)


class Member:
    """Implements Peer."""

    __slots__ = ("_load", "_load_version", "_table", "info", "is_alive", "superseded_boot_ids")

    def __init__(self, info: ProcessInfo, table: HeartbeatTable) -> None:
        self.info = info
        self.is_alive = False
        self.superseded_boot_ids: tuple[int, ...] = ()
        """The latest boots that one at another address has replaced. They keep the id only while no other claims it."""
        self._table = table
        self._load = _EMPTY_LOAD
        self._load_version = 0

    @property
    def load(self) -> ProcessLoad:
        # Most loads are forwarded and replaced without being read, so they are built on demand.
        version = self._table.get_version(self.info.process_id)
        if version > self._load_version:
            self._load, self._load_version = self._table.build_load(self.info.process_id), version
        return self._load

    def yields_to(self, info: ProcessInfo) -> bool:
        """Return whether `info` is another boot, which replaces the known one."""
        is_superseded = self.info.boot_id in self.superseded_boot_ids and info.boot_id not in self.superseded_boot_ids
        return info.boot_id != self.info.boot_id and (is_superseded or not self.is_alive)

    def replace_boot(self, info: ProcessInfo) -> None:
        has_moved = info.boot_id != self.info.boot_id and info.peer_address != self.info.peer_address
        if has_moved and info.boot_id not in self.superseded_boot_ids and self._table.get_version(info.process_id):
            self.superseded_boot_ids = (*self.superseded_boot_ids, self.info.boot_id)[-_MAX_SUPERSEDED_BOOT_COUNT:]
        self.info = info

    @property
    def is_retired(self) -> bool:
        return not self.is_alive and self.info.process_id in self._table.list_retired_ids()

    @property
    def heartbeat_time(self) -> float:
        return self._table.get_heartbeat_time(self.info.process_id)


class MemberView:
    """The queries of MembershipView. Whatever takes a loop over all members is computed once for each change."""

    def __init__(self, info: ProcessInfo, table: HeartbeatTable) -> None:
        self._info = info
        self._table = table
        self._own_load = _EMPTY_LOAD
        self._members: dict[ProcessId, Member] = {}
        self._router_ids = {_get_router_hash(info): info.router_id}
        self._topology: Topology[Member] | None = None
        self._serving_peers: dict[str | None, tuple[list[ProcessId], list[Member]]] = {}
        self._preferred_peers: dict[str | None, list[Member]] = {}
        self._slow_ids: set[ProcessId] = set()
        self._neighbors: list[Member] = []

    def list_peers(self) -> Sequence[Member]:
        return self._get_topology().peers

    def list_neighbors(self) -> Sequence[Member]:
        if (neighbors := self._get_topology().neighbors) != self._neighbors:
            self._neighbors = neighbors
        return self._neighbors

    def list_serving_peers(self, model: str | None = None) -> Sequence[Member]:
        process_ids, cached = self._table.list_serving_ids(model), self._serving_peers.get(model)
        if cached is None or cached[0] != process_ids:
            cached = self._serving_peers[model] = process_ids, [self._members[key] for key in process_ids]
        return cached[1]

    def list_preferred_peers(self, model: str | None = None) -> Sequence[Member]:
        peers = self.list_serving_peers(model)
        if not self._slow_ids:
            return peers
        preferred_peers = [peer for peer in peers if peer.info.process_id not in self._slow_ids]
        if preferred_peers != self._preferred_peers.get(model):
            self._preferred_peers[model] = preferred_peers
        return self._preferred_peers.get(model) or peers

    def list_peers_with_slots(self, model: str) -> Sequence[Member]:
        return [self._members[process_id] for process_id in self._table.list_ids_with_slots(model)]

    def sum_peer_loads(self, model: str) -> PoolLoad:
        return self._table.sum_pool_loads(model)

    def get_peer(self, process_id: ProcessId) -> Member | None:
        return self._members.get(process_id)

    def publish_load(self, load: ProcessLoad) -> None:
        self._own_load = load

    def publish_secrets_digest(self, digest: int) -> None:
        self._table.own_secrets_digest = digest

    def get_secrets_digest(self, process_id: ProcessId) -> int:
        """Return 0 if that member, or one that has forwarded its heartbeat, is of an earlier release."""
        return self._table.get_secrets_digest(process_id)

    def _get_topology(self) -> Topology[Member]:
        if self._topology is None:
            self._topology = build_topology(self._info, self._members)
        return self._topology

    def _find_conflict(self, info: ProcessInfo) -> str | None:
        router_id = self._router_ids.get(_get_router_hash(info), info.router_id)
        if router_id != info.router_id:
            return f"router_id={info.router_id!r} has the same CRC-32 as {router_id!r}; choose another id"
        member = self._members.get(info.process_id)
        is_in_use = member and member.info.peer_address != info.peer_address and not member.yields_to(info)
        known = member.info if member and is_in_use else self._info
        if known.process_id == info.process_id and known.boot_id != info.boot_id:
            return f"router_id={info.router_id!r} is in use by the live router at {known.peer_address}"
        return None

    def _add_boots(self, infos: list[ProcessInfo], heartbeat_time: float) -> None:
        self._table.add_boots(infos, heartbeat_time)
        for info in infos:
            self._members.setdefault(info.process_id, Member(info, self._table)).replace_boot(info)
            self._router_ids[_get_router_hash(info)] = info.router_id
        self._set_alive([info.process_id for info in infos], False)
        self._serving_peers.clear()
        self._topology = None

    def _remove_members(self, process_ids: list[ProcessId]) -> None:
        _log_members("peers forgotten", [self._members.pop(process_id) for process_id in process_ids])
        self._table.remove_processes(process_ids)
        infos = (self._info, *(member.info for member in self._members.values()))
        self._router_ids = {_get_router_hash(info): info.router_id for info in infos}
        self._topology = None

    def _set_alive(self, process_ids: list[ProcessId], is_alive: bool) -> None:
        if members := [member for key in process_ids if (member := self._members[key]).is_alive != is_alive]:
            for member in members:
                member.is_alive = is_alive
            self._table.set_alive(process_ids, is_alive)
            self._topology = None
            _log_members("peers are alive" if is_alive else "peers are dead", members)


def _get_router_hash(info: ProcessInfo) -> int:
    return info.process_id // MAX_PROCESSES_PER_ROUTER


def _log_members(message: str, members: list[Member]) -> None:
    router_ids = sorted({member.info.router_id for member in members})
    logger.info(message, extra={"process_count": len(members), "peer_router_ids": router_ids[:_MAX_LOGGED_ROUTERS]})
