"""Empties a process in steps that are far enough apart for no stream to wait for two of them in a row."""

from itertools import islice

from nobleflow.cluster.interface import Peer
from nobleflow.cluster.reachability import Reachability
from nobleflow.journal.voter_configuration import REPLICA_COUNT
from nobleflow.scheduling.workers.registry import WorkerRegistry
from nobleflow.streams.reader import Reader
from nobleflow.streams.reader_registry import ReaderRegistry
from nobleflow.streams.segments import SegmentTable

_TRANSFER_AFTER_SECONDS = 0.3
"""Requests that were already admitted get their receipts first."""
_MAX_TRANSFERRED_STREAMS = 100
_TRANSFER_DEADLINE_SECONDS = 15.0
"""A takeover stalls streams in proportion to their number, so a full segment first lets some of them end."""
_MOVE_AFTER_SECONDS = 1.0
_MOVES_PER_TICK = 5
"""Of workers, and of readers. The other routers have their own load, and a reader costs them a handshake."""
_READER_MOVE_SECONDS = 1.5
"""How long a reader is served after the request to move. A client that ignores the request is then sent away."""
_FAILURE_DETECTION_SECONDS = 1.5
"""A member that fell silent just before the drain has been noticed by then, at any election_timeout_seconds."""
_SETTLING_SECONDS = 0.3
"""A follower learns of a member's failure only with its leader's next heartbeat."""
_PEER_RESTART_SECONDS = 10.0
"""The longest wait for another router's graceful restart, which cannot be told from a shutdown."""


class Drain:
    def __init__(
        self,
        table: SegmentTable,
        registry: WorkerRegistry,
        reader_registry: ReaderRegistry,
        reachability: Reachability,
        now: float,
    ) -> None:
        self._table = table
        self._registry = registry
        self._reader_registry = reader_registry
        self._reachability = reachability
        self._started_at = now
        self._needed_until = now + _FAILURE_DETECTION_SECONDS
        self._is_needed = True
        self._may_await_restart = True
        self._early_readers: set[Reader] = set()
        """Those that were here when the moves began. Later ones are not awaited, because they may never stop coming."""
        self._redirect_times: dict[Reader, float] = {}

    def is_complete(self) -> bool:
        """Readers that cannot resume elsewhere remain. The process relays their streams until they end."""
        if not self._has_remaining_router():
            return not self._awaits_other_restart()  # All routers stop together, so none can take anything over.
        has_resumable_reader = not self._early_readers.isdisjoint(self._list_resumable_readers())
        is_needed = self._is_needed or self._table.list_led_segments()
        return not (is_needed or self._registry.has_movable_workers() or has_resumable_reader)

    def advance(self, now: float) -> None:
        if self._is_needed_by_segment():
            self._needed_until = max(self._needed_until, now + _SETTLING_SECONDS)
        self._is_needed = now < self._needed_until
        elapsed_seconds = now - self._started_at
        self._may_await_restart = elapsed_seconds < _PEER_RESTART_SECONDS
        if elapsed_seconds > _TRANSFER_AFTER_SECONDS and self._has_remaining_router():
            # If no other router takes new streams until this one is back, the drain must be short.
            has_serving_peer = any(peer.load.is_serving for peer in self._reachability.list_remote_peers())
            is_urgent = not has_serving_peer or elapsed_seconds > _TRANSFER_DEADLINE_SECONDS
            for segment in self._table.list_led_segments():
                if is_urgent or len(segment.streams) <= _MAX_TRANSFERRED_STREAMS:
                    self._table.journal.transfer_leadership(segment.segment_id)
        if elapsed_seconds > _MOVE_AFTER_SECONDS:
            self._registry.move_workers(_MOVES_PER_TICK, now)
            self._move_readers(now)
        else:
            self._early_readers = set(self._list_resumable_readers())

    def _is_needed_by_segment(self) -> bool:
        """Return whether a segment can still elect a leader or replace a member, which it could not after this exit."""
        journal, peers = self._table.journal, self._reachability.list_remote_peers()
        if self._awaits_other_restart():
            return True
        if journal.list_election_peers().intersection(peer.info.process_id for peer in peers):
            return True
        healthy_router_ids = {peer.info.router_id for peer in peers if peer.load.accepts_segments}
        return journal.is_repairing() and len(healthy_router_ids) + journal.is_storage_healthy() >= REPLICA_COUNT

    def _awaits_other_restart(self) -> bool:
        """With a third member absent, the other one must be back, or the two must have removed the third."""
        draining_ids = {peer.info.process_id for peer in self._reachability.list_remote_peers() if _is_draining(peer)}
        return self._may_await_restart and self._table.journal.would_restart_lose_quorum(draining_ids)

    def _has_remaining_router(self) -> bool:
        return not all(map(_is_draining, self._reachability.list_remote_peers()))

    def _list_resumable_readers(self) -> list[Reader]:
        return [reader for reader in self._reader_registry.readers.values() if reader.sink.is_resumable]

    def _move_readers(self, now: float) -> None:
        times = self._redirect_times
        for reader in self._list_resumable_readers():
            if not (reader.is_started and reader in self._early_readers) or now > times.get(reader, now):
                reader.redirect_client("this router is draining; resume on another")
        for reader in islice((item for item in self._list_resumable_readers() if item not in times), _MOVES_PER_TICK):
            times[reader] = now + _READER_MOVE_SECONDS
            self._reader_registry.request_move(reader)


def _is_draining(peer: Peer) -> bool:
    """A peer whose disk is unhealthy accepts no segments either, but it still advertises its pools."""
    return not (peer.load.accepts_segments or peer.load.pools)
