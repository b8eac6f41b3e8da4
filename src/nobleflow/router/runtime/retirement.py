"""A process beyond `processes`, which runs only because its directory still holds segments."""

import asyncio

from nobleflow.cluster.interface import MembershipView, ProcessLoad
from nobleflow.journal.consensus.voter_configuration import REPLICA_COUNT
from nobleflow.journal.journal import Journal
from nobleflow.protocol.identifiers import MAX_PROCESSES_PER_ROUTER, ProcessId, build_process_id, is_same_router
from nobleflow.router.admin.peer_calls import PeerCaller, StoreTombstones
from nobleflow.router.admin.process_status import ProcessStatus
from nobleflow.router.config import RouterConfig
from nobleflow.router.runtime.data_directory import DataDirectory

CHECK_INTERVAL_SECONDS = 0.5
_RESTORATION_INTERVAL_SECONDS = 2.0
_MISSING_MEMBER_TOPIC = "missing_member"
QUIET_CHECK_COUNT = 10
"""Spans two rounds of the markers with which peers tell an old or empty disk its segments."""


class RetiringMembership:
    """Implements MembershipView. It advertises only its drain, so peers send no new segments, workers or clients."""

    def __init__(self, membership: MembershipView) -> None:
        self.list_peers = membership.list_peers
        self.list_neighbors = membership.list_neighbors
        self.list_peers_with_slots = membership.list_peers_with_slots
        self.sum_peer_loads = membership.sum_peer_loads
        self.list_serving_peers = membership.list_serving_peers
        self.list_preferred_peers = membership.list_preferred_peers
        self.announce_to_peers = membership.announce_to_peers
        self.subscribe_to_topic = membership.subscribe_to_topic
        self.congestion = membership.congestion
        self.balancer = membership.balancer
        self.slowness = membership.slowness
        self.get_peer = membership.get_peer
        self.take_introducer_ids = membership.take_introducer_ids
        self._membership = membership

    def publish_load(self, load: ProcessLoad) -> None:
        self._membership.publish_load(ProcessLoad(is_draining=load.is_draining))


async def announce_missing_members(journal: Journal, membership: MembershipView) -> None:
    """Tell a running router about its processes that gossip has forgotten, and that a segment here waits for."""
    while True:
        await asyncio.sleep(_RESTORATION_INTERVAL_SECONDS)
        leaderless_ids = (key for key in journal.list_open_segments() if journal.get_leader(key) is None)
        for process_id in {member_id for key in leaderless_ids for member_id in journal.find_members(key)}:
            first_process = membership.get_peer(process_id - process_id % MAX_PROCESSES_PER_ROUTER)
            if first_process and first_process.is_alive and membership.get_peer(process_id) is None:
                membership.announce_to_peers(_MISSING_MEMBER_TOPIC, process_id.to_bytes(8))


async def restore_lost_processes(config: RouterConfig, membership: MembershipView) -> None:
    """Have the supervisor start each surplus process that peers remember or need and this disk lacks, once.

    After a crash of their other members, its segments need its vote, even from an empty disk.
    """
    directory = DataDirectory(config.data_dir, config.router_id)
    started_indexes = set(directory.list_process_indexes(config.processes))
    first_id = build_process_id(config.router_id, 0)
    announced_ids: set[ProcessId] = set()
    membership.subscribe_to_topic(_MISSING_MEMBER_TOPIC, lambda payload: announced_ids.add(int.from_bytes(payload)))
    while True:
        await asyncio.sleep(_RESTORATION_INTERVAL_SECONDS)
        known_ids = (*announced_ids, *(peer.info.process_id for peer in membership.list_peers()))
        own_ids = [process_id for process_id in known_ids if is_same_router(process_id, first_id)]
        announced_ids.clear()
        for process_index in {process_id % MAX_PROCESSES_PER_ROUTER for process_id in own_ids} - started_indexes:
            started_indexes.add(process_index)
            await asyncio.to_thread(directory.get_process_directory(process_index).mkdir, exist_ok=True)


async def wait_for_retirement(journal: Journal, membership: MembershipView, caller: PeerCaller) -> None:
    """Return once no segment needs this process.

    While a router is down and not retired, the process stays: that router may return with a segment that needs it.
    """
    quiet_count = 0
    while quiet_count < QUIET_CHECK_COUNT:
        await asyncio.sleep(CHECK_INTERVAL_SECONDS)
        peers = [peer for peer in membership.list_peers() if peer.is_alive or not peer.is_retired]
        alive_router_ids = {peer.info.router_id for peer in peers if peer.is_alive}
        are_all_routers_alive = alive_router_ids == {peer.info.router_id for peer in peers}
        has_segments = journal.list_open_segments() or journal.list_closed_segments()
        is_quiet = (
            are_all_routers_alive and not has_segments and await _transfer_tombstones(journal, membership, caller)
        )
        quiet_count = quiet_count + 1 if is_quiet else 0


async def _transfer_tombstones(journal: Journal, membership: MembershipView, caller: PeerCaller) -> bool:
    """Return whether remaining processes of three routers, or of all if there are fewer, can store the tombstones."""
    infos = (peer.info for peer in membership.list_peers() if peer.is_alive and not peer.info.is_retiring)
    process_ids = list({info.router_id: info.process_id for info in infos}.values())[:REPLICA_COUNT]
    answers = await caller.call_processes(process_ids, StoreTombstones(journal.get_tombstones()))
    return bool(answers) and all(isinstance(item, ProcessStatus) and item.load.accepts_segments for item in answers)
