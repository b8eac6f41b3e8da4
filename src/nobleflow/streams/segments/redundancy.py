"""Gives a segment three live copies again after one of its processes has failed. See journal/member-replacement.md."""

import logging
from collections.abc import Sequence
from math import inf

from nobleflow.cluster.interface import MembershipView, Peer, ProcessInfo
from nobleflow.cluster.topology import list_nearest_peers
from nobleflow.journal.consensus.voter_configuration import REPLICA_COUNT
from nobleflow.journal.interface import Member
from nobleflow.journal.journal import Journal
from nobleflow.protocol.identifiers import ProcessId, SegmentId, count_routers, is_same_router
from nobleflow.streams.segments.followers import select_replacement

REVIEW_INTERVAL_SECONDS = 0.25
REPLACE_AFTER_SECONDS = 5.0
"""Longer than a routine restart."""
VACATE_AFTER_SECONDS = 30.0
"""Without a replacement. A removed member cannot help until it is added again, so a short partition removes none."""
ARBITRATE_AFTER_SECONDS = 1.0
"""How long one of two voters is without a leader before it adds a member alone. An election takes less."""
CANDIDATE_AFTER_SECONDS = 2.0
"""The processes of a router start together, and the one that still has the segment's log should be added."""

logger = logging.getLogger(__name__)


def has_been_absent(peer: Peer, now: float, min_seconds: float) -> bool:
    return not peer.is_alive and now - peer.heartbeat_time >= min_seconds


class RedundancyController:
    def __init__(self, journal: Journal, info: ProcessInfo, membership: MembershipView) -> None:
        self._journal = journal
        self._info = info
        self._membership = membership
        self._reviewed_at = 0.0
        self._running_time = inf
        self._waited_seconds = 0.0
        """It leaves out this process's stalls and runs slower in a congestion, because neither is a peer's failure."""
        self._health: dict[ProcessId, tuple[bool, float]] = {}
        """Whether each peer is failing, and since when that has been so."""
        self._peers: Sequence[Peer] = ()
        self._failing_ids: set[ProcessId] = set()
        self._zones: set[str] = set()
        self._router_ids: set[str] = set()
        """Both are those of the peers that are not failing."""
        self._health_changed_at = 0.0
        self._redundant_ids: set[SegmentId] = set()
        """The closed segments that need no review until a peer's health changes."""
        self._confirmed_holders: dict[SegmentId, set[ProcessId]] = {}
        self._unconfirmed_ids: set[SegmentId] = set()
        """During a drain: who has reported each closed segment's archive, and those that no staying router has."""
        self._stall_times: dict[SegmentId, float] = {}
        """Since when each segment of two voters has waited for the other one."""

    def check_segments(self, now: float, running_time: float, *, is_draining: bool) -> None:
        if now - self._reviewed_at < REVIEW_INTERVAL_SECONDS:
            return
        previous_seconds, self._reviewed_at = self._waited_seconds, now
        self._waited_seconds += max(running_time - self._running_time, 0) / self._membership.congestion.timeout_factor
        self._running_time = running_time
        self._update_health()
        stall_times, self._stall_times = self._stall_times, {}
        for segment_id in self._journal.list_open_segments():
            if retained_ids := self._journal.list_retainable_voters(segment_id):
                self._check_open_segment(segment_id, retained_ids, is_draining)
            elif (other_id := self._journal.arbitration.find_other_voter(segment_id)) is not None:
                self._check_two_voters(segment_id, other_id, stall_times.get(segment_id, self._waited_seconds))
        if previous_seconds <= self._health_changed_at + REPLACE_AFTER_SECONDS:
            self._redundant_ids.clear()
        closed_ids = set(self._journal.list_closed_segments())
        if is_draining:
            self._hand_over_archives(closed_ids)
        self._redundant_ids &= closed_ids
        for segment_id in sorted(closed_ids - self._redundant_ids):
            self._check_closed_segment(segment_id)

    def has_last_archive(self) -> bool:
        """Return whether a draining process must stay until another router has fetched one of its closed segments."""
        return bool(self._unconfirmed_ids)

    def _update_health(self) -> None:
        peers, failing_ids = self._membership.list_peers(), set(self._journal.list_failing_peers())
        # A follower learns of its leader's disk only from gossip. The wait must not start again when it takes over.
        member_ids = {key for item in self._journal.list_open_segments() for key in self._journal.find_members(item)}
        members = filter(None, map(self._membership.get_peer, member_ids))
        failing_ids.update(peer.info.process_id for peer in members if has_unhealthy_disk(peer))
        if peers is self._peers and failing_ids == self._failing_ids:
            return
        self._peers, self._failing_ids, self._health_changed_at = peers, failing_ids, self._waited_seconds
        health = {}
        for peer in peers:
            process_id = peer.info.process_id
            is_failing = not peer.is_alive or process_id in failing_ids
            was_failing, since = self._health.get(process_id, (None, 0.0))
            health[process_id] = is_failing, since if is_failing == was_failing else self._waited_seconds
        self._health = health
        infos = [peer.info for peer in peers if not (health[peer.info.process_id][0] or peer.info.is_retiring)]
        self._zones, self._router_ids = {info.zone for info in infos}, {info.router_id for info in infos}

    def _has_failed(self, process_id: ProcessId, min_seconds: float) -> bool:
        is_failing, since = self._health.get(process_id, (process_id != self._info.process_id, 0.0))
        return is_failing and self._waited_seconds - since >= min_seconds

    def _check_open_segment(self, segment_id: SegmentId, retained_ids: list[ProcessId], is_draining: bool) -> None:
        if self._journal.count_serving_members(segment_id) == REPLICA_COUNT:
            if not self._replace_draining_follower(segment_id, retained_ids):
                self._separate_zones(segment_id, retained_ids)
            return
        if (retained_voter := self._membership.get_peer(retained_ids[0])) is None:
            return
        kept_ids = self._info.process_id, retained_voter.info.process_id
        removed_id = next((key for key in self._journal.find_members(segment_id) if key not in kept_ids), None)
        leaving_count = is_draining + retained_voter.load.is_draining
        # A slow voter asks for votes without a cut link, and every commit waits for it until there is a third member.
        is_urgent = leaving_count or retained_voter.load.is_slow
        if not is_urgent and self._journal.has_cut_link(segment_id):
            self._journal.transfer_leadership(segment_id)
            return
        # With the third member down, the segment would wait for the restart of a second one.
        if removed_id is not None and not self._has_failed(removed_id, 0 if is_urgent else REPLACE_AFTER_SECONDS):
            return
        added = self._select_holder(segment_id, [self._info, retained_voter.info], self._info.process_id)
        # If one voter leaves, the other holds its resignation and can use the third. If both do, the third is no help.
        vacate_after_seconds = (VACATE_AFTER_SECONDS, inf, 0)[leaving_count]
        if added or (removed_id is not None and self._can_remove(removed_id, retained_voter, vacate_after_seconds)):
            self._change_members(segment_id, retained_voter.info.process_id, added)

    def _check_two_voters(self, segment_id: SegmentId, other_id: ProcessId, stalled_at: float) -> None:
        has_leader = self._journal.get_leader(segment_id) is not None or self._journal.can_commit(segment_id)
        if has_leader and not self._has_failed(other_id, REPLACE_AFTER_SECONDS):
            return
        self._stall_times[segment_id] = stalled_at
        if self._waited_seconds - stalled_at < ARBITRATE_AFTER_SECONDS:
            return
        added = self._select_holder(segment_id, self._list_holder_infos([other_id]), self._info.process_id)
        if added and not is_same_router(added.process_id, other_id):
            self._journal.arbitration.add_member(segment_id, Member(added.process_id, added.boot_id))

    def _can_remove(self, process_id: ProcessId, retained_voter: Peer, min_seconds: float) -> bool:
        """The gossip's heartbeat time also covers an absence that began before this boot."""
        peer = self._membership.get_peer(process_id)
        if peer is not None and peer.is_alive and self._has_failed(retained_voter.info.process_id, 0):
            return False  # Both have unhealthy disks, and either may stop writing first.
        is_absent = peer is not None and has_been_absent(peer, self._reviewed_at, min_seconds)
        return is_absent or self._has_failed(process_id, min_seconds)

    def _replace_draining_follower(self, segment_id: SegmentId, retained_ids: list[ProcessId]) -> bool:
        """Return whether both followers drain. If so, replace the one with the lower id, for which the other waits."""
        member_ids = self._journal.find_members(segment_id)
        peers = (self._membership.get_peer(key) for key in member_ids if key != self._info.process_id)
        draining_ids = [peer.info.process_id for peer in peers if peer and peer.load.is_draining]
        if len(draining_ids) < REPLICA_COUNT - 1:
            return False
        retained_id = max(draining_ids)
        added = self._select_holder(segment_id, self._list_holder_infos([retained_id]), self._info.process_id)
        if added and retained_id in retained_ids:
            self._change_members(segment_id, retained_id, added)
        return True

    def _separate_zones(self, segment_id: SegmentId, retained_ids: list[ProcessId]) -> None:
        """Replace a healthy follower if that adds a zone, as after the zone's return."""
        members = self._list_holder_infos(self._journal.find_members(segment_id))
        if not self._lacks_zone(members):
            return
        zones = {info.zone for info in members}
        for retained in members:
            if retained.process_id in retained_ids and {self._info.zone, retained.zone} == zones:
                added = self._select_holder(segment_id, members, self._info.process_id)
                if added and added.zone not in zones:
                    self._change_members(segment_id, retained.process_id, added)
                return

    def _change_members(self, segment_id: SegmentId, retained_id: ProcessId, added: ProcessInfo | None) -> None:
        removed_ids = set(self._journal.find_members(segment_id)) - {self._info.process_id, retained_id}
        fields = {"removed_id": min(removed_ids, default=None), "added_id": added and added.process_id}
        logger.info("segment changes its members", extra={"segment_id": segment_id.hex(), **fields})
        member = Member(added.process_id, added.boot_id) if added else None
        self._journal.propose_configuration(segment_id, retained_id, member)

    def _check_closed_segment(self, segment_id: SegmentId) -> None:
        """Every holder decides alone. They select the same process, and an extra copy would be harmless."""
        holder_ids = [
            key for key in self._journal.find_members(segment_id) if not self._has_failed(key, REPLACE_AFTER_SECONDS)
        ]
        holders, router_count = self._list_holder_infos(holder_ids), count_routers(holder_ids)
        lacks_router = router_count < REPLICA_COUNT and not self._router_ids <= {info.router_id for info in holders}
        if not (lacks_router or self._lacks_zone(holders)):
            self._redundant_ids.add(segment_id)
            return
        added = self._select_holder(segment_id, holders, holder_ids[0])
        is_useful = added is not None and (lacks_router or all(added.zone != info.zone for info in holders))
        if added and is_useful and self._journal.get_phase(segment_id) == "closed":
            self._journal.add_holder(segment_id, added.process_id)

    def _hand_over_archives(self, closed_ids: set[SegmentId]) -> None:
        """Ask the holders that stay whether they have each closed segment, and add one if none can store it."""
        peers = [peer for peer in self._membership.list_peers() if peer.is_alive and not peer.load.is_draining]
        staying_ids = {peer.info.process_id for peer in peers}
        healthy_ids = {peer.info.process_id for peer in peers if peer.load.accepts_segments}
        has_receiver = any(not is_same_router(key, self._info.process_id) for key in healthy_ids)
        self._confirmed_holders = {key: self._confirmed_holders.get(key, set()) & staying_ids for key in closed_ids}
        self._unconfirmed_ids = set()
        for segment_id in sorted(key for key, holder_ids in self._confirmed_holders.items() if not holder_ids):
            confirmed_ids = self._journal.request_archive_holders(segment_id)
            self._confirmed_holders[segment_id] = confirmed_ids & staying_ids
            if self._confirmed_holders[segment_id] or self._info.process_id not in confirmed_ids:
                continue
            holder_ids = self._journal.list_holders(segment_id)
            has_staying_holder = not healthy_ids.isdisjoint(holder_ids)
            if has_staying_holder or has_receiver:  # A router that has just started is no candidate yet.
                self._unconfirmed_ids.add(segment_id)
            if not has_staying_holder and (added := self._select_holder(segment_id, [self._info], holder_ids[0])):
                self._journal.add_holder(segment_id, added.process_id)

    def _list_holder_infos(self, process_ids: Sequence[ProcessId]) -> list[ProcessInfo]:
        return [self._info, *(peer.info for peer in map(self._membership.get_peer, process_ids) if peer)]

    def _lacks_zone(self, holders: Sequence[ProcessInfo]) -> bool:
        zones = {info.zone for info in holders}
        return len(zones) < REPLICA_COUNT and not self._zones <= zones

    def _select_holder(
        self, segment_id: SegmentId, holders: Sequence[ProcessInfo], origin_id: ProcessId
    ) -> ProcessInfo | None:
        """Stay near `origin_id` on the ring, where frames go anyway, and where a lookup asks first."""
        former_ids = self._journal.list_holders(segment_id)
        # A router's processes share its disk, and an idle one has not noticed its failure.
        unhealthy_router_ids = {peer.info.router_id for peer in self._peers if has_unhealthy_disk(peer)}

        def is_candidate(peer: Peer) -> bool:
            is_failing, since = self._health[peer.info.process_id]
            is_stable = peer.info.process_id in former_ids or self._waited_seconds - since >= CANDIDATE_AFTER_SECONDS
            has_healthy_disk = peer.load.accepts_segments and peer.info.router_id not in unhealthy_router_ids
            return not is_failing and is_stable and has_healthy_disk

        candidates = [peer.info for peer in list_nearest_peers(self._peers, [origin_id]) if is_candidate(peer)]
        candidates.sort(key=lambda info: info.process_id in self._membership.congestion.slow_ids)
        return select_replacement(segment_id, holders, candidates, former_ids)


def has_unhealthy_disk(peer: Peer) -> bool:
    return peer.is_alive and not (peer.load.accepts_segments or peer.load.is_draining or peer.info.is_retiring)
