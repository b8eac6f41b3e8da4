"""Tells a partition from an election, by probing the members of streams whose leader does not answer.

Gossip needs seconds to notice a silent process, and still hears one that cannot hear this one. A probe is a round trip.
Safety never depends on the result. See journal/router-stalls.md.
"""

from collections.abc import Callable, Sequence
from math import inf
from zlib import crc32

from nobleflow.cluster.interface import MembershipView, Peer, ProcessInfo
from nobleflow.cluster.outbox import Outbox, RelayMessage
from nobleflow.protocol.identifiers import ProcessId, get_router_key, is_same_router

PROBE_INTERVAL_SECONDS = 0.1
PROBE_TIMEOUT_SECONDS = 0.3
_WATCH_SECONDS = 1.5
"""Longer than the interval at which a search asks again."""
_MAX_SAMPLED_ROUTERS = 16


class Probe(RelayMessage, tag="c_probe"):
    is_reply: bool


class Reachability:
    def __init__(
        self, outbox: Outbox, membership: MembershipView, list_failing_ids: Callable[[], list[ProcessId]]
    ) -> None:
        """Failing peers are probed too, so the result is known when a local leader steps down."""
        self._outbox = outbox
        self._membership = membership
        self._list_failing_ids = list_failing_ids
        self._watched_until: dict[ProcessId, float] = {}
        self._requested_ids: set[ProcessId] = set()
        """Those that a search has needed since the last round. One that has answered is probed only then."""
        self._unanswered_since: dict[ProcessId, float] = {}
        self._sampled_peers: list[ProcessInfo] = []
        """One process of each of the next routers that were alive when a partition was first suspected."""
        self._answered_ids: set[ProcessId] = set()
        """Those that have replied since then."""
        self._failing_ids: set[ProcessId] = set()
        self.cut_link_ids: list[ProcessId] = []
        """The processes that answer no probe, although gossip shows that they ran long after it was sent."""
        self._read_at = self._next_probe_at = self._sampling_until = -inf

    def watch_members(self, receipt: str) -> None:
        """Probe the stream's members for a while. The methods below do that too."""
        self._probe_members(self._outbox.find_members(receipt))

    def is_cut_off(self, receipt: str) -> bool:
        """Return whether most of the stream's members are out of reach."""
        member_ids = self._outbox.find_members(receipt)
        return 2 * len(self._probe_members(member_ids)) > len(member_ids)

    def has_unreachable_member(self, receipt: str) -> bool:
        return bool(self._probe_members(self._outbox.find_members(receipt)))

    def list_reachable_peers(self, process_ids: Sequence[ProcessId]) -> list[ProcessId]:
        """Return those of `process_ids` that are on other routers, and are not known to be silent."""
        silent_ids = self._probe_members(process_ids)
        return [key for key in process_ids if key not in silent_ids and not is_same_router(key, self._outbox.local_id)]

    def list_healthy_ids(self, process_ids: Sequence[ProcessId]) -> list[ProcessId]:
        """Return those of `process_ids` that are not known to be dead, failing or silent. It starts no probe."""
        return [
            key
            for key in process_ids
            if ((peer := self._membership.get_peer(key)) is None or peer.is_alive)
            and not (key in self._failing_ids or self._is_unreachable(key, is_suspect=False))
        ]

    def list_serving_routers(self, receipt: str) -> list[ProcessInfo]:
        """Return processes of other routers that are on the same side of any partition as the stream's quorum.

        Clients try them in this order. It differs between streams, because all those of a segment leave together.
        """
        member_ids = self._outbox.find_members(receipt)
        unreachable_ids = self._probe_members(member_ids)
        is_cut_off = 2 * len(unreachable_ids) > len(member_ids)
        peers = (
            self._membership.get_peer(member_id)
            for member_id in member_ids
            if (member_id in unreachable_ids) == is_cut_off and not is_same_router(member_id, self._outbox.local_id)
        )
        members = [peer.info for peer in peers if peer is not None and (is_cut_off or peer.is_alive)]
        checksum = crc32(receipt.encode())
        first_choices = members
        if is_cut_off:
            self._extend_sampling()
            first_choices = [
                info
                for info in self._sampled_peers
                if self._is_unreachable(info.process_id, is_suspect=info.process_id not in self._answered_ids)
            ] or members
        if not first_choices:
            return []
        first = first_choices[checksum % len(first_choices)]
        return [first, *(info for info in members if info.router_id != first.router_id)]

    def is_on_same_side(self, worker_url: str | None) -> bool:
        """Return whether that router has replied since a partition was suspected."""
        return worker_url in {info.worker_url for info in self._sampled_peers if info.process_id in self._answered_ids}

    def list_remote_peers(self) -> list[Peer]:
        """Return the live processes of other routers."""
        peers = (peer for peer in self._membership.list_peers() if peer.is_alive)
        return [peer for peer in peers if not is_same_router(peer.info.process_id, self._outbox.local_id)]

    def list_silent_routers(self) -> list[ProcessInfo]:
        """Return one process of each router that has no live one, and is not retired."""
        peers = self._membership.list_peers()
        silent_peers = {get_router_key(peer.info.process_id): peer for peer in peers if not peer.is_alive}
        if silent_peers:
            for process_id in (self._outbox.local_id, *(peer.info.process_id for peer in peers if peer.is_alive)):
                silent_peers.pop(get_router_key(process_id), None)
        return [peer.info for peer in silent_peers.values() if not peer.is_retired]

    def is_in_minority(self) -> bool:
        """Return whether at least half of the routers are silent."""
        alive_count = 1 + len({peer.info.router_id for peer in self.list_remote_peers()})
        return len(self.list_silent_routers()) >= alive_count

    def receive_probe(self, sender_id: ProcessId, probe: Probe) -> None:
        if probe.is_reply:
            self._unanswered_since.pop(sender_id, None)
            self._answered_ids.add(sender_id)
        else:
            self._outbox.send(sender_id, Probe(is_reply=True))

    def check_timeouts(self, read_at: float, now: float) -> None:
        """Every reply that arrived before `read_at` has been received."""
        self._read_at = read_at
        if now < self._next_probe_at:
            return
        self._next_probe_at = now + PROBE_INTERVAL_SECONDS * self._outbox.timeout_factor
        self._watched_until = {key: time for key, time in self._watched_until.items() if time > now}
        failing_peers = [peer for peer in map(self._membership.get_peer, self._list_failing_ids()) if peer]
        self._failing_ids = {peer.info.process_id for peer in failing_peers}
        if len({peer.info.router_id for peer in failing_peers if peer.is_alive}) > 1:
            self._extend_sampling()
        elif now > self._sampling_until:
            self._sampled_peers = []
        probed_peers = (*(peer.info for peer in failing_peers), *self._sampled_peers)
        watched_ids = [
            key for key in self._watched_until if key in self._requested_ids or key in self._unanswered_since
        ]
        self._requested_ids.clear()
        probed_ids = (*watched_ids, *(info.process_id for info in probed_peers))
        self._unanswered_since = {key: self._unanswered_since.get(key, now) for key in probed_ids}
        self.cut_link_ids = list(filter(self._has_cut_link, self._unanswered_since))
        # A failed dial would keep a dead peer failing for ever. Gossip notices its return.
        dead_ids = {peer.info.process_id for peer in failing_peers if not peer.is_alive} - self._watched_until.keys()
        for process_id in self._unanswered_since:
            if process_id not in dead_ids:
                self._outbox.send(process_id, Probe(is_reply=False))

    def _has_cut_link(self, process_id: ProcessId) -> bool:
        """Each failed redial marks the peer dead until its next heartbeat, so only a reply ends a known cut."""
        peer = self._membership.get_peer(process_id)
        timeout_seconds = PROBE_TIMEOUT_SECONDS * self._outbox.get_timeout_factor([process_id])
        deadline = self._unanswered_since[process_id] + timeout_seconds
        is_known_cut = process_id in self.cut_link_ids
        return peer is not None and (peer.is_alive or is_known_cut) and peer.heartbeat_time > deadline

    def _extend_sampling(self) -> None:
        """Probe other routers for a while, to learn which ones are beyond the partition."""
        self._sampling_until = self._read_at + _WATCH_SECONDS
        if not self._sampled_peers:
            infos = {peer.info.router_id: peer.info for peer in self.list_remote_peers()}
            self._sampled_peers = list(infos.values())[:_MAX_SAMPLED_ROUTERS]
            self._answered_ids.clear()

    def _is_unreachable(self, process_id: ProcessId, *, is_suspect: bool) -> bool:
        """One missed probe suffices for a process that has been silent before."""
        timeout_seconds = PROBE_INTERVAL_SECONDS if is_suspect else PROBE_TIMEOUT_SECONDS
        silence_seconds = self._read_at - self._unanswered_since.get(process_id, inf)
        return silence_seconds > timeout_seconds * self._outbox.get_timeout_factor([process_id])

    def _probe_members(self, member_ids: Sequence[ProcessId]) -> list[ProcessId]:
        """Keep probing them, and return those that are known not to reply."""
        remote_ids = [member_id for member_id in member_ids if member_id != self._outbox.local_id]
        self._requested_ids.update(remote_ids)
        for member_id in remote_ids:
            is_new = member_id not in self._watched_until and member_id not in self.cut_link_ids
            if is_new and (peer := self._membership.get_peer(member_id)) and not peer.is_alive:
                # Gossip's verdict stands for a short silence, which decides nothing while peers are slow.
                self._unanswered_since[member_id] = self._read_at - 2 * PROBE_TIMEOUT_SECONDS
            self._watched_until[member_id] = self._read_at + _WATCH_SECONDS * self._outbox.timeout_factor
        return [key for key in remote_ids if self._is_unreachable(key, is_suspect=key in self._failing_ids)]
