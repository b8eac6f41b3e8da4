"""What a slow process gives up, so that no other router's stream depends on it. See journal/slow-routers.md."""

from nobleflow.cluster.interface import MembershipView
from nobleflow.cluster.outbox import Outbox
from nobleflow.cluster.reachability import Probe
from nobleflow.protocol.identifiers import get_segment_members
from nobleflow.scheduling.workers.registry import WorkerRegistry
from nobleflow.streams.segments.table import SegmentTable

TAKEOVER_LAG_FACTOR = 3
"""A takeover excuses late timers for this multiple of its predicted duration."""
_MIN_MOVE_COUNT = 4
_MOVE_DIVISOR = 10
"""A tenth of the workers move in each step."""


class Withdrawal:
    def __init__(
        self, table: SegmentTable, registry: WorkerRegistry, membership: MembershipView, outbox: Outbox
    ) -> None:
        self._table = table
        self._registry = registry
        self._membership = membership
        self._outbox = outbox

    def advance(self, now: float) -> None:
        """Call it four times a second while this process is slow."""
        for peer in self._membership.list_neighbors():
            # The replies show whether the links still lose packets after the load has left them.
            self._outbox.send(peer.info.process_id, Probe(is_reply=False))
        if self._membership.slowness.can_shed_load:
            self._registry.shed_workers(max(_MIN_MOVE_COUNT, len(self._registry.sessions) // _MOVE_DIVISOR), now)
            self._transfer_segments()

    def _transfer_segments(self) -> None:
        """Its own segments stay: their readers are here, and a takeover would delay the successor's streams."""
        slow_ids = self._membership.congestion.slow_ids
        for segment in self._table.list_led_segments():
            if get_segment_members(segment.segment_id)[0] != self._outbox.local_id:
                self._table.journal.transfer_leadership(segment.segment_id, slow_ids)
