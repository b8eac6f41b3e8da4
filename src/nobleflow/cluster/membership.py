"""Sans-I/O gossip of who is in the cluster, who is alive and how loaded. See journal/gossip-topology.md.

In each round a process sends every heartbeat that it knows to one of its four targets.
"""

from collections.abc import Callable, Iterable, Sequence
from itertools import islice
from math import inf
from random import Random
from typing import Protocol

from nobleflow.cluster.announcements import AnnouncementQueue
from nobleflow.cluster.congestion import CongestionMonitor
from nobleflow.cluster.heartbeat_table import HeartbeatTable
from nobleflow.cluster.interface import ProcessInfo
from nobleflow.cluster.load_balancing import LoadBalancer
from nobleflow.cluster.member_view import Member, MemberView
from nobleflow.cluster.messages import (
    Gossip,
    GossipRequest,
    Heartbeats,
    MemberQuery,
    MemberRecord,
    MemberRecords,
    MembershipMessage,
)
from nobleflow.cluster.slowness import SlownessMonitor
from nobleflow.cluster.topology import Topology
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.identifiers import ProcessId, count_routers

CYCLE_SECONDS = 0.25
"""The time between two messages to the same target."""
FAILURE_TIMEOUT_SECONDS = 1.9
"""About twice the age of the oldest heartbeat among 1,024 processes."""
PROBE_INTERVAL_SECONDS = 0.25
"""How often seeds and dead peers are contacted, which is how a cluster forms and a partition heals."""
PROBES_PER_ADDRESS = 2
"""By the whole cluster, in one interval."""
FORGOTTEN_PROBE_INTERVAL_SECONDS = 5.0
"""How often the whole cluster contacts each router that it forgot without its retirement."""
MAX_FORGOTTEN_ROUTER_COUNT = 256
MIN_SLOW_DISK_SECONDS = 3.0
"""A disk that hangs also looks slow at first, but for less long. It must not lengthen the wait for a commit."""
SLOW_DISK_MEMORY_SECONDS = 9.0
"""A slow disk's syncs vary, and one may look hung. That is when the longer wait is needed."""
QUERY_TIMEOUT_SHARE = 0.6
"""Of the failure timeout. Neighbors are asked for heartbeats that are older, because the gossip's links may be cut."""
RECORDS_PER_MESSAGE = 128
REPLICA_COUNT = 3


class MembershipHost(Protocol):
    """Delivery is best effort."""

    def send_membership_message(self, process_id: ProcessId, message: MembershipMessage) -> None: ...

    def introduce_to(self, address: str) -> None:
        """Deliver `get_own_record()` to `admit_member` of whichever process listens on `address`."""

    def save_members(self, members: list[ProcessInfo]) -> None:
        """Keep `members` for the next boot's `saved_members`."""

    def save_forgotten_addresses(self, addresses: dict[str, str]) -> None:
        """Keep `addresses` for the next boot's `forgotten_addresses`."""


class Membership(MemberView):
    def __init__(
        self,
        *,
        info: ProcessInfo,
        seeds: Sequence[str],
        saved_members: Iterable[ProcessInfo],
        retention_seconds: float,
        clock: Clock,
        random: Random,
        host: MembershipHost,
        forgotten_addresses: dict[str, str] | None = None,
    ) -> None:
        # Versions rise slower than milliseconds, so a new boot starts above the last one unless its clock is behind.
        super().__init__(info, HeartbeatTable(info, version=int(clock.time() * 1000)))
        self._seeds = [address for address in seeds if address != info.peer_address]
        self._retention_seconds = max(retention_seconds, FAILURE_TIMEOUT_SECONDS)
        self._clock = clock
        self._random = random
        self._host = host
        self._announcements = AnnouncementQueue(random)
        self.announce_to_peers = self._announcements.announce_to_peers
        self.subscribe_to_topic = self._announcements.subscribe_to_topic
        self._get_digest: Callable[[], int] = lambda: 0
        self._handle_digest_mismatch: Callable[[ProcessId], None] = lambda _: None
        self._next_round_time = self._next_probe_time = now = clock.monotonic()
        self._saved_members = [member for member in saved_members if member.process_id != info.process_id]
        self._add_boots(self._saved_members, now - FAILURE_TIMEOUT_SECONDS)
        self._reviewed_topology: Topology[Member] | None = None
        self._retired_ids: list[ProcessId] = []
        self._probed_addresses: list[str] = []
        self._saved_addresses = forgotten_addresses or {}
        self._forgotten_addresses = dict(self._saved_addresses)
        """By router id. They may be on the other side of a long partition."""
        self._slow_disk_since, self._slow_commits_until = inf, -inf
        self.congestion = CongestionMonitor(info.process_id)
        self.balancer = LoadBalancer(info, self, random)
        self.slowness = SlownessMonitor(info, self)
        self._introducer_ids: dict[ProcessId, None] = {}
        self._round_count = 0
        self._probe_count = random.randrange(1 << 16)

    def watch_digest(self, get_digest: Callable[[], int], handle_mismatch: Callable[[ProcessId], None]) -> None:
        """Send `get_digest()` in every round, and pass each sender of another digest to `handle_mismatch`.

        Unlike an announcement, a mismatch repeats until it is repaired, so it outlasts a restart or a partition.
        """
        self._get_digest, self._handle_digest_mismatch = get_digest, handle_mismatch

    def retire_router(self, router_id: str) -> None:
        process_ids = [key for key, member in self._members.items() if member.info.router_id == router_id]
        self._set_alive(process_ids, False)
        for process_id in process_ids:
            self._table.retire_process(process_id, self._clock.monotonic() - 2 * FAILURE_TIMEOUT_SECONDS)
        if self._forgotten_addresses.pop(router_id, None):
            self._save_members()

    def list_forgotten_routers(self) -> list[str]:
        """Return the routers that have been silent for `retention_seconds`, and that no operator has retired."""
        return list(self._forgotten_addresses)

    def take_introducer_ids(self) -> list[ProcessId]:
        process_ids, self._introducer_ids = list(self._introducer_ids), {}
        return process_ids

    def get_own_record(self) -> MemberRecord:
        return MemberRecord(self._info, self._build_heartbeats([self._info.process_id]))

    def admit_member(self, record: MemberRecord, *, is_introduction: bool = False) -> str | None:
        """Learn of a process that opened a link. Return the reason if it must be refused."""
        info = record.info
        if info == self._info:
            # A seed is another spelling of this process's own address.
            return None
        if conflict := self._find_conflict(info):
            return conflict
        known = self._members.get(info.process_id)
        is_joining = known is None or not known.is_alive or known.info.boot_id != info.boot_id
        if known is not None and known.yields_to(info):
            # The link proves that this boot runs. If its version is behind the dead boot's, the answer raises it.
            self._add_boots([info], self._clock.monotonic() - FAILURE_TIMEOUT_SECONDS)
        self._merge_records([info], record.heartbeat)
        if is_introduction and not is_joining:
            self._introducer_ids[info.process_id] = None
        if is_joining or is_introduction:
            self._host.send_membership_message(info.process_id, Gossip(self._build_heartbeats()))
        return None

    def receive_message(self, sender: ProcessId, message: MembershipMessage) -> None:
        if isinstance(message, Gossip):
            self.congestion.outage_detector.record_frame(sender, self._clock.monotonic())
            if unknown_ids := self._merge_heartbeats(message.heartbeats):
                self._host.send_membership_message(sender, MemberQuery(unknown_ids))
            if (member := self._members.get(sender)) and not member.is_alive:
                # Its clock may be behind the version of its previous boot, which it must learn to exceed.
                self._host.send_membership_message(sender, MemberRecords([], self._build_heartbeats([sender])))
            self._announcements.receive_announcements(message.announcements)
            if message.digest not in (None, self._get_digest()):
                self._handle_digest_mismatch(sender)
        elif isinstance(message, GossipRequest):
            self._host.send_membership_message(sender, Gossip(self._build_heartbeats()))
        elif isinstance(message, MemberQuery):
            self._send_records(sender, message.process_ids)
        else:
            self._merge_records(message.infos, message.heartbeats)

    def handle_link_reset(self, process_id: ProcessId) -> None:
        """Treat the process as dead until its next heartbeat."""
        if (member := self._members.get(process_id)) and member.is_alive:
            self._table.record_reset(process_id, self._clock.monotonic())
            self._set_alive([process_id], False)

    def check_timeouts(self) -> None:
        now = self._clock.monotonic()
        timeout_seconds = self.congestion.timeout_factor * FAILURE_TIMEOUT_SECONDS
        silent_ids = self._table.list_silent_ids(since=now - timeout_seconds)
        self._set_alive([key for key in silent_ids if self._has_timed_out(key, now)], False)
        if now >= self._next_probe_time:
            self._next_probe_time = now + PROBE_INTERVAL_SECONDS
            self._review_loads(now)
            self._check_members(now)
            self._probe_addresses()
            self._probe_forgotten_address()
        topology = self._get_topology()
        while now >= self._next_round_time and topology.gossip_indexes:
            # A tick that is longer than a round sends two.
            round_seconds = CYCLE_SECONDS / len(topology.gossip_indexes)
            self._next_round_time = max(now - round_seconds / 2, self._next_round_time + round_seconds)
            gossip = Gossip(self._build_heartbeats(), self._announcements.take_round(), self._get_digest())
            self._host.send_membership_message(self._select_target(topology, now), gossip)
            self._query_late_heartbeats(now - QUERY_TIMEOUT_SHARE * timeout_seconds)

    def _review_loads(self, now: float) -> None:
        congestion, load = self.congestion, self._own_load
        congestion.outage_detector.stream_count = load.stream_count
        congestion.slow_ids = self._slow_ids = set(self._table.list_slow_ids())
        is_disk_tolerated = load.has_slow_disk and load.accepts_segments
        if is_disk_tolerated or self._table.has_tolerated_slow_disk():
            self._slow_disk_since = min(self._slow_disk_since, now)
            has_long_syncs = is_disk_tolerated and load.has_long_syncs
            has_long_syncs |= self._table.has_tolerated_slow_disk(needs_long_syncs=True)
            if has_long_syncs or now - self._slow_disk_since >= MIN_SLOW_DISK_SECONDS:
                self._slow_commits_until = now + SLOW_DISK_MEMORY_SECONDS
        elif now > self._slow_commits_until:
            self._slow_disk_since = inf
        congestion.expects_slow_commits = now < self._slow_commits_until
        self.slowness.review_scores(load.stream_count, now)

    def _has_timed_out(self, process_id: ProcessId, now: float) -> bool:
        timeout_seconds = self.congestion.get_timeout_factor([process_id]) * FAILURE_TIMEOUT_SECONDS
        return self._table.get_heartbeat_time(process_id) < now - timeout_seconds

    def _query_late_heartbeats(self, since: float) -> None:
        is_late = any(self._members[key].is_alive for key in self._table.list_silent_ids(since))
        if is_late and (neighbors := self.list_neighbors()):
            neighbor_id = neighbors[self._round_count % len(neighbors)].info.process_id
            self._host.send_membership_message(neighbor_id, GossipRequest())

    def _select_target(self, topology: Topology[Member], now: float) -> ProcessId:
        """Skip peers that may have failed, or a process whose targets fail together would be taken for dead too."""
        self._round_count += 1
        index = topology.gossip_indexes[self._round_count % len(topology.gossip_indexes)]
        for peer in islice(topology.alive_peers, index, None):
            if now - self._table.get_heartbeat_time(peer.info.process_id) < FAILURE_TIMEOUT_SECONDS / 2:
                return peer.info.process_id
        return topology.alive_peers[index].info.process_id

    def _build_heartbeats(self, process_ids: list[ProcessId] | None = None) -> Heartbeats:
        now = self._clock.monotonic()
        self._table.renew_own_heartbeat(self.balancer.complete_load(self._own_load), now)
        return self._table.build_heartbeats(now, process_ids)

    def _check_members(self, now: float) -> None:
        if (expired_ids := self._table.list_silent_ids(since=now - self._retention_seconds)) and self._can_forget():
            self._forget_members(expired_ids)
        topology, retired_ids = self._get_topology(), self._table.list_retired_ids()
        if topology is self._reviewed_topology and retired_ids == self._retired_ids:
            return
        self._reviewed_topology, self._retired_ids = topology, retired_ids
        for member in topology.peers:
            self._forgotten_addresses.pop(member.info.router_id, None)
        alive_addresses = {member.info.peer_address for member in topology.alive_peers}
        addresses = [address for address in self._seeds if address not in alive_addresses]
        addresses += [member.info.peer_address for member in topology.peers if not member.is_alive]
        self._probed_addresses = list(dict.fromkeys(addresses))
        self._save_members()

    def _forget_members(self, process_ids: list[ProcessId]) -> None:
        for process_id in process_ids:
            if not (member := self._members[process_id]).is_retired:
                self._forgotten_addresses.setdefault(member.info.router_id, member.info.peer_address)
        self._forgotten_addresses = dict(list(self._forgotten_addresses.items())[-MAX_FORGOTTEN_ROUTER_COUNT:])
        self._remove_members(process_ids)

    def _probe_forgotten_address(self) -> None:
        addresses, process_count = list(self._forgotten_addresses.values()), 1 + len(self._get_topology().alive_peers)
        probe_count = len(addresses) * PROBE_INTERVAL_SECONDS / FORGOTTEN_PROBE_INTERVAL_SECONDS
        if addresses and self._random.random() * process_count < probe_count:
            self._host.introduce_to(self._random.choice(addresses))

    def _save_members(self) -> None:
        if self._forgotten_addresses != self._saved_addresses:
            self._saved_addresses = dict(self._forgotten_addresses)
            self._host.save_forgotten_addresses(self._saved_addresses)
        members = [member.info for member in self._members.values() if not member.is_retired]
        if count_routers(info.process_id for info in (self._info, *members)) < REPLICA_COUNT:
            members = [member.info for member in self._members.values()]
        if members != self._saved_members:
            self._saved_members = members
            self._host.save_members(members)

    def _can_forget(self) -> bool:
        """A dead router stays known while it is needed as the third member of new segments."""
        alive_ids = (key for key, member in self._members.items() if member.is_alive)
        return count_routers([self._info.process_id, *alive_ids]) >= REPLICA_COUNT

    def _probe_addresses(self) -> None:
        addresses, alive_count = self._probed_addresses, len(self._get_topology().alive_peers)
        if not alive_count:
            # An isolated process has no other source of news, so it tries several addresses at once.
            for address in self._random.sample(addresses, min(len(addresses), 2 * REPLICA_COUNT)):
                self._host.introduce_to(address)
        elif addresses and self._random.random() * (1 + alive_count) < PROBES_PER_ADDRESS * len(addresses):
            self._probe_count += 1
            self._host.introduce_to(addresses[self._probe_count % len(addresses)])

    def _merge_heartbeats(self, heartbeats: Heartbeats) -> list[ProcessId]:
        """Apply the heartbeats of known boots, and return the process ids of the others."""
        revived_ids, boots = self._table.merge_heartbeats(heartbeats, self._clock.monotonic(), FAILURE_TIMEOUT_SECONDS)
        self._set_alive(revived_ids, True)
        unknown_ids = []
        for process_id, version, age_seconds in boots:
            if process_id == self._info.process_id:
                self._table.raise_own_version(version)
            elif age_seconds <= self._retention_seconds or not self._can_forget():
                unknown_ids.append(process_id)
        return unknown_ids

    def _merge_records(self, infos: list[ProcessInfo], heartbeats: Heartbeats) -> None:
        corrected_ids = [info.process_id for info in infos if self._corrects_saved_member(info)]
        unknown_ids = {*corrected_ids, *self._merge_heartbeats(heartbeats)}
        if infos := [info for info in infos if info.process_id in unknown_ids and not self._find_conflict(info)]:
            self._add_boots(infos, self._clock.monotonic() - FAILURE_TIMEOUT_SECONDS)
            self._merge_heartbeats(heartbeats)

    def _corrects_saved_member(self, info: ProcessInfo) -> bool:
        """The file of members may be damaged in any field, so an equal boot id proves nothing."""
        member = self._members.get(info.process_id)
        return member is not None and member.info != info and not self._table.get_version(info.process_id)

    def _send_records(self, receiver: ProcessId, process_ids: list[ProcessId]) -> None:
        infos = [self._members[key].info for key in process_ids if key in self._members]
        if self._info.process_id in process_ids:
            infos.append(self._info)
        for start in range(0, len(infos), RECORDS_PER_MESSAGE):
            page = infos[start : start + RECORDS_PER_MESSAGE]
            heartbeats = self._build_heartbeats([info.process_id for info in page])
            self._host.send_membership_message(receiver, MemberRecords(page, heartbeats))
