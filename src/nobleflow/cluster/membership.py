"""Sans-I/O gossip of who is in the cluster, who is alive and how loaded. See journal/gossip-topology.md.

The N live processes form a ring in the order of their ids. In each round a process sends every heartbeat that it
knows to one of its four neighbors, which are 1, N^(1/4), N^(2/4) and N^(3/4) positions ahead.
"""

import logging
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field
from random import Random
from typing import Protocol

import msgspec

from nobleflow.cluster.interface import ProcessInfo, ProcessLoad
from nobleflow.cluster.messages import Gossip, Heartbeat, MemberQuery, MemberRecord, MemberRecords, MembershipMessage
from nobleflow.cluster.pool_load import PoolLoad
from nobleflow.cluster.topology import build_ring, select_neighbors
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.identifiers import ProcessId, is_same_router

NEIGHBOR_COUNT = 4
MIN_CYCLE_SECONDS = 0.25
"""The shortest time between two messages to the same neighbor."""
SECONDS_PER_HEARTBEAT = 0.0003
HEARTBEATS_PER_MESSAGE_COST = 100
"""A message costs as much CPU as this many heartbeats. Rounds slow down so that the cost per second is constant."""
MIN_FAILURE_TIMEOUT_SECONDS = 2.0
FAILURE_TIMEOUT_CYCLES = 8
PROBE_INTERVAL_SECONDS = 0.25
"""How often one seed or dead peer is contacted, which is how a cluster forms and a partition heals."""
REPLICA_COUNT = 3

_encode_load = msgspec.msgpack.Encoder().encode
_decode_load = msgspec.msgpack.Decoder(ProcessLoad).decode
_EMPTY_LOAD = _encode_load(ProcessLoad())
_RETIRED_LOAD = b""
_RETIREMENT_VERSION_STEP = 1000
"""Exceeds the number of last heartbeats that only other processes have seen."""

logger = logging.getLogger(__name__)


class MembershipHost(Protocol):
    """Delivery is best effort."""

    def send_membership_message(self, process_id: ProcessId, message: MembershipMessage) -> None: ...

    def introduce_to(self, address: str) -> None:
        """Deliver `get_own_record()` to `admit_member` of whichever process listens on `address`."""

    def save_members(self, members: list[ProcessInfo]) -> None:
        """Keep `members` for the next boot's `saved_members`."""


@dataclass(slots=True)
class Member:
    info: ProcessInfo
    version: int
    heartbeat_time: float
    """When the heartbeat of `version` was produced, on this process's monotonic clock."""
    encoded_load: bytes = _EMPTY_LOAD
    is_alive: bool = False
    _decoded_load: ProcessLoad = field(default_factory=ProcessLoad)
    _decoded_from: bytes = _EMPTY_LOAD

    @property
    def load(self) -> ProcessLoad:
        # Most loads are forwarded and replaced without being read, so they are decoded on demand.
        if self._decoded_from is not self.encoded_load:
            self._decoded_from = self.encoded_load
            self._decoded_load = _decode_load(self.encoded_load or _EMPTY_LOAD)
        return self._decoded_load

    @property
    def is_retired(self) -> bool:
        return self.encoded_load == _RETIRED_LOAD

    def build_heartbeat(self, now: float) -> Heartbeat:
        return self.info.process_id, self.version, self.info.boot_id, now - self.heartbeat_time, self.encoded_load


class Membership:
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
    ) -> None:
        self._seeds = [address for address in seeds if address != info.peer_address]
        self._retention_seconds = retention_seconds
        self._clock = clock
        self._random = random
        self._host = host
        now = clock.monotonic()
        # Versions rise slower than milliseconds, so a new boot starts above the last one unless its clock is behind.
        self._own = Member(info, version=int(clock.time() * 1000), heartbeat_time=now)
        self._members = {
            member.process_id: Member(member, version=0, heartbeat_time=now - MIN_FAILURE_TIMEOUT_SECONDS)
            for member in saved_members
            if member.process_id != info.process_id
        }
        self._peers = list(self._members.values())
        self._neighbors: list[Member] = []
        self._neighbor_ids: list[ProcessId] = []
        self._is_ring_stale = False
        self._saved_members = [member.info for member in self._peers]
        self._round_count = 0
        self._round_seconds = MIN_CYCLE_SECONDS
        self._failure_timeout_seconds = MIN_FAILURE_TIMEOUT_SECONDS
        self._next_round_time = now
        self._next_probe_time = now
        self._probe_count = random.randrange(1 << 16)

    def list_peers(self) -> Sequence[Member]:
        return self._peers

    def list_neighbors(self) -> Sequence[Member]:
        if self._is_ring_stale:
            self._select_neighbors()
        return self._neighbors

    def list_peers_with_slots(self, model: str) -> Sequence[Member]:
        loads = ((peer, peer.load.pools.get(model)) for peer in self._peers if peer.is_alive)
        return [peer for peer, load in loads if load and (load.free_slot_count or load.preemptible_slot_count)]

    def sum_peer_loads(self, model: str) -> PoolLoad:
        loads = (peer.load.pools.get(model) for peer in self._peers if peer.is_alive)
        rows = (msgspec.structs.astuple(load) for load in (PoolLoad(0, 0, 0), *loads) if load)
        return PoolLoad(*map(sum, zip(*rows, strict=True)))

    def get_peer(self, process_id: ProcessId) -> Member | None:
        return self._members.get(process_id)

    def publish_load(self, load: ProcessLoad) -> None:
        self._own.encoded_load = _encode_load(load)

    def retire_router(self, router_id: str) -> None:
        """Issue a last heartbeat for each of its processes. Should one return, its own heartbeats replace that."""
        for member in self._peers:
            if member.info.router_id == router_id:
                self._set_alive(member, False)
                member.version += _RETIREMENT_VERSION_STEP
                member.encoded_load = _RETIRED_LOAD
                silent_time = self._clock.monotonic() - 2 * self._failure_timeout_seconds
                member.heartbeat_time = min(member.heartbeat_time, silent_time)

    def get_own_record(self) -> MemberRecord:
        now = self._clock.monotonic()
        self._renew_heartbeat(now)
        return MemberRecord(self._own.info, self._own.build_heartbeat(now))

    def admit_member(self, record: MemberRecord) -> str | None:
        """Learn of a process that opened a link. Return the reason if it must be refused."""
        info = record.info
        if info == self._own.info:
            # A seed is another spelling of this process's own address.
            return None
        if conflict := self._find_conflict(info):
            return conflict
        known = self._members.get(info.process_id)
        is_joining = known is None or not known.is_alive or known.info.boot_id != info.boot_id
        self._merge_record(record)
        if is_joining:
            # This also shows a process whose clock is behind the version of its previous boot.
            self._send_records(info.process_id, [self._own.info.process_id, *self._members])
        return None

    def receive_message(self, sender: ProcessId, message: MembershipMessage) -> None:
        if isinstance(message, Gossip):
            if unknown_ids := self._merge_heartbeats(message.heartbeats):
                self._host.send_membership_message(sender, MemberQuery(unknown_ids))
        elif isinstance(message, MemberQuery):
            self._send_records(sender, message.process_ids)
        else:
            for record in message.records:
                if record.info.process_id == self._own.info.process_id:
                    self._merge_heartbeats([record.heartbeat])
                elif self._find_conflict(record.info) is None:
                    self._merge_record(record)

    def handle_link_reset(self, process_id: ProcessId) -> None:
        """Treat the process as dead until its next heartbeat."""
        if member := self._members.get(process_id):
            self._set_alive(member, False)

    def check_timeouts(self) -> None:
        now = self._clock.monotonic()
        if now >= self._next_probe_time:
            self._next_probe_time = now + PROBE_INTERVAL_SECONDS
            self._expire_members(now)
            self._probe_next_address()
            self._save_members()
        if self._is_ring_stale:
            self._select_neighbors()
        if now >= self._next_round_time and self._neighbor_ids:
            self._next_round_time = max(now, self._next_round_time + self._round_seconds)
            self._round_count += 1
            self._renew_heartbeat(now)
            gossip = Gossip([member.build_heartbeat(now) for member in (self._own, *self._peers)])
            self._host.send_membership_message(self._neighbor_ids[self._round_count % len(self._neighbor_ids)], gossip)

    def _save_members(self) -> None:
        kept = [member.info for member in self._peers if not member.is_retired]
        has_enough_routers = len({info.router_id for info in (self._own.info, *kept)}) >= REPLICA_COUNT
        members = kept if has_enough_routers else [member.info for member in self._peers]
        if members != self._saved_members:
            self._saved_members = members
            self._host.save_members(members)

    def _renew_heartbeat(self, now: float) -> None:
        self._own.version += 1
        self._own.heartbeat_time = now

    def _select_neighbors(self) -> None:
        self._is_ring_stale = False
        own_id = self._own.info.process_id
        order = build_ring(member.info for member in (self._own, *self._peers))
        index = order.index(own_id)
        successors = [self._members[process_id] for process_id in order[index + 1 :] + order[:index]]
        neighbors = select_neighbors([peer for peer in successors if peer.is_alive and not peer.info.is_retiring])
        if neighbors != self._neighbors:
            self._neighbors = neighbors
        alive_ids = [member.info.process_id for member in self._peers if member.is_alive]
        ring = sorted(alive_ids, key=lambda process_id: (process_id < own_id, process_id))
        distances = {round(len(ring) ** (index / NEIGHBOR_COUNT)) for index in range(NEIGHBOR_COUNT)} if ring else ()
        self._neighbor_ids = [ring[distance - 1] for distance in sorted(distances)]
        neighbor_count = max(len(self._neighbor_ids), 1)
        message_cost_seconds = (HEARTBEATS_PER_MESSAGE_COST + len(self._peers)) * SECONDS_PER_HEARTBEAT
        self._round_seconds = max(message_cost_seconds, MIN_CYCLE_SECONDS / neighbor_count)
        cycle_seconds = self._round_seconds * neighbor_count
        self._failure_timeout_seconds = max(MIN_FAILURE_TIMEOUT_SECONDS, FAILURE_TIMEOUT_CYCLES * cycle_seconds)

    def _probe_next_address(self) -> None:
        alive_addresses = {member.info.peer_address for member in self._peers if member.is_alive}
        addresses = [address for address in self._seeds if address not in alive_addresses]
        addresses += [member.info.peer_address for member in self._peers if not member.is_alive]
        addresses = list(dict.fromkeys(addresses))
        if not self._neighbor_ids:
            # An isolated process has no other source of news, so it tries several addresses at once.
            addresses = self._random.sample(addresses, min(len(addresses), 2 * REPLICA_COUNT))
        elif addresses:
            self._probe_count += 1
            addresses = [addresses[self._probe_count % len(addresses)]]
        for address in addresses:
            self._host.introduce_to(address)

    def _expire_members(self, now: float) -> None:
        silent_members = [peer for peer in self._peers if now - peer.heartbeat_time > self._failure_timeout_seconds]
        for member in silent_members:
            self._set_alive(member, False)
            if self._is_forgettable(now - member.heartbeat_time):
                logger.info("peer forgotten", extra={"peer_address": member.info.peer_address})
                del self._members[member.info.process_id]
                self._handle_members_changed()

    def _is_forgettable(self, age_seconds: float) -> bool:
        """A dead router stays known while it is needed as the third member of new segments."""
        if age_seconds <= self._retention_seconds:
            return False
        router_ids = {self._own.info.router_id, *(member.info.router_id for member in self._peers if member.is_alive)}
        return len(router_ids) >= REPLICA_COUNT

    def _merge_heartbeats(self, heartbeats: list[Heartbeat]) -> list[ProcessId]:
        """Apply the heartbeats of known boots, and return the process ids of the others."""
        now = self._clock.monotonic()
        own = self._own
        unknown_ids = []
        for process_id, version, boot_id, age_seconds, encoded_load in heartbeats:
            member = self._members.get(process_id)
            if member is None:
                if process_id == own.info.process_id:
                    own.version = max(own.version, version)
                elif not self._is_forgettable(age_seconds):
                    unknown_ids.append(process_id)
            elif version > member.version:
                if boot_id != member.info.boot_id:
                    unknown_ids.append(process_id)
                    continue
                member.version = version
                member.heartbeat_time = now - age_seconds
                if encoded_load != member.encoded_load:
                    member.encoded_load = encoded_load
                if not member.is_alive and age_seconds < self._failure_timeout_seconds:
                    self._set_alive(member, True)
        return unknown_ids

    def _merge_record(self, record: MemberRecord) -> None:
        process_id, version, _, age_seconds, _ = record.heartbeat
        member = self._members.get(process_id)
        if member is None:
            if self._is_forgettable(age_seconds):
                return
            self._members[process_id] = Member(record.info, 0, self._clock.monotonic() - age_seconds)
            self._handle_members_changed()
        elif member.info != record.info and (version > member.version or member.version == 0):
            self._set_alive(member, False)
            member.info = record.info
            self._handle_members_changed()
        self._merge_heartbeats([record.heartbeat])

    def _find_conflict(self, info: ProcessInfo) -> str | None:
        own = self._own.info
        for member in (self._own, *self._peers):
            known = member.info
            if not is_same_router(known.process_id, info.process_id):
                continue
            if known.router_id != info.router_id:
                return f"router_id={info.router_id!r} has the same CRC-32 as {known.router_id!r}; choose another id"
            is_in_use = known is own or (member.is_alive and known.peer_address != info.peer_address)
            if known.process_id == info.process_id and known.boot_id != info.boot_id and is_in_use:
                return f"router_id={info.router_id!r} is in use by the live router at {known.peer_address}"
        return None

    def _send_records(self, receiver: ProcessId, process_ids: list[ProcessId]) -> None:
        now = self._clock.monotonic()
        self._renew_heartbeat(now)
        members = self._members | {self._own.info.process_id: self._own}
        records = [
            MemberRecord(member.info, member.build_heartbeat(now))
            for process_id in process_ids
            if (member := members.get(process_id))
        ]
        self._host.send_membership_message(receiver, MemberRecords(records))

    def _set_alive(self, member: Member, is_alive: bool) -> None:
        if member.is_alive != is_alive:
            member.is_alive = is_alive
            self._is_ring_stale = True
            fields = {"peer_router_id": member.info.router_id, "peer_address": member.info.peer_address}
            logger.info("peer is alive" if is_alive else "peer is dead", extra=fields)

    def _handle_members_changed(self) -> None:
        self._peers = list(self._members.values())
        self._is_ring_stale = True
