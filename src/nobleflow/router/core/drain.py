"""Empties a process in steps that are far enough apart for no stream to wait for two of them in a row."""

from itertools import islice
from math import ceil, inf

from nobleflow.cluster.interface import MembershipView
from nobleflow.cluster.reachability import Reachability
from nobleflow.journal.consensus.arbitration import Arbitration
from nobleflow.journal.consensus.voter_configuration import REPLICA_COUNT
from nobleflow.protocol.identifiers import ProcessId, SegmentId
from nobleflow.protocol.timeouts import MAX_WAIT_STEP_SECONDS
from nobleflow.scheduling.workers.registry import WorkerRegistry
from nobleflow.streams.readers.reader import Reader
from nobleflow.streams.readers.registry import ReaderRegistry
from nobleflow.streams.segments.redundancy import RedundancyController, has_unhealthy_disk
from nobleflow.streams.segments.table import SegmentTable

_TRANSFER_AFTER_SECONDS = 0.3
"""Requests that were already admitted get their receipts first."""
_MAX_TRANSFERRED_STREAMS = 100
_TRANSFER_DEADLINE_SECONDS = 15.0
"""A takeover stalls streams in proportion to their number, so a full segment first lets some of them end."""
_SLOW_SUCCESSOR_AFTER_SECONDS = _TRANSFER_DEADLINE_SECONDS + 2
_MOVE_AFTER_SECONDS = 1.0
_MOVES_PER_TICK = 5
"""Of workers, and of readers. The other routers have their own load, and a reader costs them a handshake."""
_MAX_MOVE_SECONDS = 12.0
"""More are moved in each tick if the moves would otherwise take longer."""
_READER_MOVE_SECONDS = 1.5
"""How long a reader is served after the request to move. A client that ignores the request is then sent away."""
_FAILURE_DETECTION_SECONDS = 1.5
"""A member that fell silent just before the drain has been noticed by then, at any election_timeout_seconds."""
_SETTLING_SECONDS = 0.3
"""A follower learns of a member's failure only with its leader's next heartbeat."""
_PEER_RESTART_SECONDS = 10.0
"""The longest wait for another router's graceful restart, unless a member has failed and the ledger cannot help."""
_SEAL_SECONDS = 1.0
"""In a shutdown of the cluster, the longest wait of a leader for a follower's resignation and for the ledger."""


class Drain:
    def __init__(
        self,
        table: SegmentTable,
        arbitration: Arbitration,
        redundancy: RedundancyController,
        registry: WorkerRegistry,
        reader_registry: ReaderRegistry,
        reachability: Reachability,
        membership: MembershipView,
        now: float,
    ) -> None:
        self._table = table
        self._arbitration = arbitration
        self._redundancy = redundancy
        self._registry = registry
        self._reader_registry = reader_registry
        self._reachability = reachability
        self._membership = membership
        self._started_at = now
        self._elapsed_seconds = 0.0
        self._needed_until = now + _FAILURE_DETECTION_SECONDS
        self._is_needed = True
        self._resignation_deferred_until = now
        self._is_resignation_deferred = False
        self._seal_deadline_seconds = inf
        self._early_readers: set[Reader] = set()
        """Those that were here when the moves began. Later ones are not awaited, because they may never stop coming."""
        self._redirect_times: dict[Reader, float] = {}
        self._early_worker_count = 0
        self._overlapping_ids: set[ProcessId] = set()
        """The peers that were alive and draining during this drain, and have not restarted since."""

    def is_complete(self) -> bool:
        """Readers that cannot resume elsewhere remain. The process relays their streams until they end."""
        if not all(map(self._arbitration.can_seal, self._list_stranded_segments())) or self._awaits_other_restart():
            return False
        if not self._has_remaining_router():
            # All routers stop together, so none can take anything over.
            return self._elapsed_seconds > _FAILURE_DETECTION_SECONDS or not self._table.journal.list_open_segments()
        has_resumable_reader = not self._early_readers.isdisjoint(self._list_resumable_readers())
        is_needed = self._is_needed or self._table.list_led_segments() or self._redundancy.has_last_archive()
        return not (is_needed or self._registry.has_movable_workers() or has_resumable_reader)

    def resign(self) -> bool:
        """Resign once the drain is complete. Return whether the leaders have confirmed that."""
        if not self.is_complete() or self._is_resignation_deferred:
            return False
        awaits_seal = self._seal_generations()
        self._table.journal.resign(keeps_leadership=awaits_seal)
        return not (awaits_seal or self._table.journal.has_unconfirmed_resignation())

    def _seal_generations(self) -> bool:
        """Let any two members continue the segments that this process still leads. Return whether to wait for that."""
        self._seal_deadline_seconds = min(self._seal_deadline_seconds, self._elapsed_seconds + _SEAL_SECONDS)
        has_unsealed_segment = bool(self._arbitration.seal_generations())
        is_awaited = self._elapsed_seconds < self._seal_deadline_seconds or bool(self._list_stranded_segments())
        return has_unsealed_segment and is_awaited

    def advance(self, now: float) -> None:
        for peer in self._reachability.list_remote_peers():
            if peer.load.is_draining:
                self._overlapping_ids.add(peer.info.process_id)
            else:
                self._overlapping_ids.discard(peer.info.process_id)
        if self._is_needed_by_segment():
            self._needed_until = max(self._needed_until, now + _SETTLING_SECONDS)
        self._is_needed = now < self._needed_until
        if self._must_defer_resignation():
            self._resignation_deferred_until = now + _SETTLING_SECONDS
        self._is_resignation_deferred = now < self._resignation_deferred_until
        elapsed_seconds = now - self._started_at
        move_share = min(elapsed_seconds - self._elapsed_seconds, MAX_WAIT_STEP_SECONDS) / _MAX_MOVE_SECONDS
        self._elapsed_seconds = elapsed_seconds
        if elapsed_seconds > _TRANSFER_AFTER_SECONDS and self._has_remaining_router():
            # If no other router takes new streams until this one is back, the drain must be short.
            is_needed_back = not self._can_peer_open_segment()
            is_urgent = is_needed_back or elapsed_seconds > _TRANSFER_DEADLINE_SECONDS
            excluded_ids = self._list_draining_peers()  # They would transfer the leadership back.
            if not is_needed_back and elapsed_seconds <= _SLOW_SUCCESSOR_AFTER_SECONDS:
                excluded_ids.update(self._membership.congestion.slow_ids)
            for segment in self._table.list_led_segments():
                if is_urgent or len(segment.streams) <= _MAX_TRANSFERRED_STREAMS:
                    self._table.journal.transfer_leadership(segment.segment_id, excluded_ids)
        if elapsed_seconds > _MOVE_AFTER_SECONDS:
            self._registry.move_workers(max(_MOVES_PER_TICK, ceil(move_share * self._early_worker_count)), now)
            self._move_readers(max(_MOVES_PER_TICK, ceil(move_share * len(self._early_readers))), now)
        else:
            self._early_worker_count = len(self._registry.sessions)
            self._early_readers = set(self._list_resumable_readers())

    def _can_peer_open_segment(self) -> bool:
        peers = self._reachability.list_remote_peers()
        healthy_router_ids = {peer.info.router_id for peer in peers if peer.load.accepts_segments}
        return len(healthy_router_ids) > 1 and any(peer.load.is_serving for peer in peers)

    def _is_needed_by_segment(self) -> bool:
        """Return whether a segment can still elect a leader or replace a member, which it could not after this exit."""
        journal, peers = self._table.journal, self._reachability.list_remote_peers()
        if self._awaits_other_restart():
            return True
        if journal.list_election_peers().intersection(peer.info.process_id for peer in peers):
            return True
        return journal.is_repairing() and self._can_replace_member()

    def _can_replace_member(self) -> bool:
        peers = self._reachability.list_remote_peers()
        healthy_router_ids = {peer.info.router_id for peer in peers if peer.load.accepts_segments}
        healthy_router_ids -= {peer.info.router_id for peer in peers if has_unhealthy_disk(peer)}
        return len(healthy_router_ids) + self._table.journal.is_storage_healthy() >= REPLICA_COUNT

    def _must_defer_resignation(self) -> bool:
        """A leader needs one follower to replace the other, so draining followers resign in order of process id.

        The leader replaces the first without waiting for its exit, which long answers can delay.
        """
        return self._can_replace_member() and self._table.journal.has_preceding_follower(self._list_draining_peers())

    def _list_stranded_segments(self) -> list[SegmentId]:
        """Return those that an exit would leave waiting for an absent member, since no leader holds the resignation.

        A member that is still recovering and has no leader may be stranded already, so it waits only for a while.
        """
        includes_recovering = self._elapsed_seconds < _PEER_RESTART_SECONDS
        peer_groups = self._table.journal.list_peers_needed_after_restart(includes_recovering=includes_recovering)
        return [segment_id for segment_id, peer_ids in peer_groups.items() if self._requires_resignation(peer_ids)]

    def _requires_resignation(self, peer_ids: list[ProcessId]) -> bool:
        """Return False only if all `peer_ids` keep running, or all stop gracefully, as in a shutdown of the cluster."""
        peers = [self._membership.get_peer(peer_id) for peer_id in peer_ids]
        are_all_running = all(peer and peer.is_alive and not peer.load.is_draining for peer in peers)
        return not (are_all_running or all(peer and peer.load.is_draining for peer in peers))

    def _awaits_other_restart(self) -> bool:
        """With a third member absent, the other one must be back, or the two must have removed the third."""
        if self._elapsed_seconds >= _PEER_RESTART_SECONDS:
            return False
        return self._table.journal.would_restart_lose_quorum(self._list_draining_peers(), self._overlapping_ids)

    def _list_draining_peers(self) -> set[ProcessId]:
        return {peer.info.process_id for peer in self._reachability.list_remote_peers() if peer.load.is_draining}

    def _has_remaining_router(self) -> bool:
        return not all(
            peer.load.is_draining or peer.info.is_retiring for peer in self._reachability.list_remote_peers()
        )

    def _list_resumable_readers(self) -> list[Reader]:
        return [reader for reader in self._reader_registry.readers.values() if reader.sink.is_resumable]

    def _move_readers(self, max_count: int, now: float) -> None:
        times = self._redirect_times
        for reader in self._list_resumable_readers():
            if not (reader.is_started and reader in self._early_readers) or now > times.get(reader, now):
                reader.redirect_client("this router is draining; resume on another")
        for reader in islice((item for item in self._list_resumable_readers() if item not in times), max_count):
            times[reader] = now + _READER_MOVE_SECONDS
            self._reader_registry.request_move(reader)
