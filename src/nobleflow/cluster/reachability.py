"""Tells a partition from an election, by probing the members of streams whose leader does not answer.

Gossip needs seconds to notice a silent process, and still hears one that cannot hear this one. A probe is a round trip.
Safety never depends on the result. See journal/router-stalls.md.
"""

from collections.abc import Callable, Sequence
from math import inf
from zlib import crc32

from nobleflow.cluster.interface import MembershipView, Peer, ProcessInfo
from nobleflow.cluster.outbox import Outbox, RelayMessage
from nobleflow.protocol.identifiers import ProcessId, is_same_router

PROBE_INTERVAL_SECONDS = 0.1
PROBE_TIMEOUT_SECONDS = 0.3
_WATCH_SECONDS = 1.5
"""Longer than the interval at which a search asks again."""


class Probe(RelayMessage, tag="c_probe"):
    is_reply: bool


class Reachability:
    def __init__(self, outbox: Outbox, membership: MembershipView, is_failing: Callable[[ProcessId], bool]) -> None:
        """Peers for which `is_failing` holds are probed too, so the result is known when a local leader steps down."""
        self._outbox = outbox
        self._membership = membership
        self._is_failing = is_failing
        self._watched_until: dict[ProcessId, float] = {}
        self._unanswered_since: dict[ProcessId, float] = {}
        self._read_at = self._next_probe_at = -inf

    def watch_members(self, receipt: str) -> None:
        """Probe the stream's members for a while. The methods below do that too."""
        self._probe_members(self._outbox.find_members(receipt))

    def is_cut_off(self, receipt: str) -> bool:
        """Return whether most of the stream's members are out of reach."""
        member_ids = self._outbox.find_members(receipt)
        return 2 * len(self._probe_members(member_ids)) > len(member_ids)

    def has_unreachable_member(self, receipt: str) -> bool:
        return bool(self._probe_members(self._outbox.find_members(receipt)))

    def list_serving_members(self, receipt: str) -> list[ProcessInfo]:
        """Return the stream's members on other routers that are on the same side of any partition as its quorum."""
        member_ids = self._outbox.find_members(receipt)
        unreachable_ids = self._probe_members(member_ids)
        is_cut_off = 2 * len(unreachable_ids) > len(member_ids)
        peers = (
            self._membership.get_peer(member_id)
            for member_id in member_ids
            if (member_id in unreachable_ids) == is_cut_off and not is_same_router(member_id, self._outbox.local_id)
        )
        members = [peer.info for peer in peers if peer is not None and (is_cut_off or peer.is_alive)]
        # Clients try them in this order, and all streams of a segment leave together.
        return members[:: -1 if crc32(receipt.encode()) % 2 else 1]

    def list_remote_peers(self) -> list[Peer]:
        """Return the live processes of other routers."""
        peers = (peer for peer in self._membership.list_peers() if peer.is_alive)
        return [peer for peer in peers if not is_same_router(peer.info.process_id, self._outbox.local_id)]

    def receive_probe(self, sender_id: ProcessId, probe: Probe) -> None:
        if probe.is_reply:
            self._unanswered_since.pop(sender_id, None)
        else:
            self._outbox.send(sender_id, Probe(is_reply=True))

    def check_timeouts(self, read_at: float, now: float) -> None:
        """Every reply that arrived before `read_at` has been received."""
        self._read_at = read_at
        if now < self._next_probe_at:
            return
        self._next_probe_at = now + PROBE_INTERVAL_SECONDS
        self._watched_until = {key: time for key, time in self._watched_until.items() if time > now}
        failing_ids = filter(self._is_failing, (peer.info.process_id for peer in self._membership.list_peers()))
        probed_ids = (*self._watched_until, *failing_ids)
        self._unanswered_since = {key: self._unanswered_since.get(key, now) for key in probed_ids}
        for process_id in self._unanswered_since:
            self._outbox.send(process_id, Probe(is_reply=False))

    def _probe_members(self, member_ids: Sequence[ProcessId]) -> list[ProcessId]:
        """Keep probing them, and return those that are known not to reply."""
        remote_ids = [member_id for member_id in member_ids if member_id != self._outbox.local_id]
        self._watched_until.update(dict.fromkeys(remote_ids, self._read_at + _WATCH_SECONDS))
        expired_before = self._read_at - PROBE_TIMEOUT_SECONDS
        return [member_id for member_id in remote_ids if self._unanswered_since.get(member_id, inf) < expired_before]
