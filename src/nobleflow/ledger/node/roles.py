"""What a node does during one term: as the primary, as a standby, or while it clones the primary."""

import asyncio
import logging
import time
from collections.abc import Awaitable
from typing import TypeVar

from nobleflow.ledger.node import lag_detector, stall_detector
from nobleflow.ledger.node.config import NodeConfig
from nobleflow.ledger.node.election import PrimarySample, advance_sample
from nobleflow.ledger.node.lag_detector import LagDetector
from nobleflow.ledger.node.peers import Heartbeat
from nobleflow.ledger.node.postgres_server import PostgresServer
from nobleflow.ledger.node.recovery import ReadableCopy
from nobleflow.ledger.node.stall_detector import StallDetector
from nobleflow.ledger.node.voter_exchange import VoterExchange

HANDOVER_TIMEOUT_SECONDS = 2.0
"""A primary that commits nothing has this long for a clean shutdown, after which it needs no clone."""
MAX_REPLAY_SECONDS = 1.0
"""A handover takes about as long."""
MAX_PROBE_COUNT = 16
"""A standby that reaches the primary's server in this many samples in a row, and replays nothing, is cloned."""

_CONNECTION_ROUND_TRIP_COUNT = 20  # A standby connects twice to change its timeline.

logger = logging.getLogger(__name__)

ResultT = TypeVar("ResultT")


async def _watch_query(exchange: VoterExchange, query: Awaitable[ResultT]) -> ResultT:
    exchange.query_wait_seconds = 0.0
    try:
        return await query
    finally:
        exchange.query_wait_seconds = None


class PrimaryRole:
    def __init__(
        self, config: NodeConfig, exchange: VoterExchange, server: PostgresServer, sample: PrimarySample
    ) -> None:
        self.term = sample.copy.timeline
        self.handover_reason: str | None = None
        self._config = config
        self._exchange = exchange
        self._server = server
        self._sample = sample
        self._lag_detector = LagDetector()
        self._sample_time = self._replay_seconds = 0.0

    @property
    def has_stalled(self) -> bool:
        return any(item.requests_handover and item.voter.term == self.term for item in self._exchange.list_heartbeats())

    @property
    def has_synchronous_standby(self) -> bool:
        return any(item.status.role == "synchronous_standby" for item in self._exchange.list_heartbeats())

    async def run_step(self) -> None:
        exchange, detector = self._exchange, self._lag_detector
        peers = exchange.list_peers()
        is_due = time.monotonic() - self._sample_time >= lag_detector.SAMPLE_INTERVAL_SECONDS
        if not is_due and self._sample.attempt_ids == tuple(peer.attempt_id for peer in peers):
            return
        position, standbys = await _watch_query(exchange, self._server.read_primary_progress(self._sample.copy.history))
        if exchange.voter.term != self.term:
            return
        if is_due:
            self._sample_time = time.monotonic()
            self._record_lag(position, standbys)
            self._record_readiness()
        exchange.heartbeat.streaming_standbys = detector.streaming_standbys
        # Two peers that have both restarted learn the term only from a ballot of all three nodes.
        needs_primary = [peer.term for peer in exchange.list_peers()] == [None, None]
        self._sample = advance_sample(self._sample, position, peers)
        exchange.update_voter(sample=self._sample, needs_primary=needs_primary)

    def _record_lag(self, position: int, standby_positions: dict[str, tuple[int, int]]) -> None:
        exchange, detector = self._exchange, self._lag_detector
        detector.record_positions(position, standby_positions)
        names = [peer.name for peer in self._config.peers]
        own_seconds = [exchange.get_round_trip_seconds(self._config.member.name, name) for name in names]
        detector.record_round_trips(own_seconds, exchange.get_round_trip_seconds(*names))
        if self.has_synchronous_standby:
            self._config.single_copy_file.unlink(missing_ok=True)
        if detector.has_slow_links and (self.has_synchronous_standby or self._can_peers_elect()):
            self.handover_reason = f"its links have round trips of {own_seconds} s"

    def _record_readiness(self) -> None:
        service = self._exchange.heartbeat.status.service
        is_replaying = service and service.is_replaying
        self._replay_seconds = self._replay_seconds + lag_detector.SAMPLE_INTERVAL_SECONDS if is_replaying else 0.0
        if self._replay_seconds >= MAX_REPLAY_SECONDS and any(
            item.status.role == "synchronous_standby" and not item.voter.is_reluctant
            for item in self._exchange.list_heartbeats()
            if item.status.is_service_ready  # A node of release 0.6.0 is not reluctant during its replay.
        ):
            self.handover_reason = "its service is replaying the log, and that of a standby is ready"

    def _can_peers_elect(self) -> bool:
        """Whether they probably can without this term's WAL. If this node is elected again, it does not try twice."""
        min_ranks = [peer.min_rank for peer in self._exchange.list_peers()]
        is_inherited = all(rank is not None and rank <= self._sample.inherited_rank for rank in min_ranks)
        return is_inherited and not self._exchange.voter.is_reluctant


class StandbyRole:
    def __init__(
        self, exchange: VoterExchange, server: PostgresServer, detector: StallDetector, primary_name: str, term: int
    ) -> None:
        self.term = term
        self.needs_primary = False
        self.needs_restart = False
        self.needs_clone = False
        """The primary no longer has the WAL that this standby needs, or the standby cannot replay it."""
        self._exchange = exchange
        self._server = server
        self._stall_detector = detector
        self._link = exchange.links[primary_name]
        self._target_position: int | None = None
        self._replay_position = 0
        self._idle_seconds = 0.0
        self._probe: asyncio.Task[bool] | None = None
        self._probe_count = 0
        self._sample_time = time.monotonic()
        self._sampled_heartbeat: Heartbeat | None = None
        self._handover_time: float | None = None
        detector.reset_samples()

    async def run_step(self) -> None:
        exchange, status = self._exchange, self._exchange.heartbeat.status
        is_due = time.monotonic() - self._sample_time >= stall_detector.SAMPLE_INTERVAL_SECONDS
        primary = self._get_primary()
        if primary and not primary.is_stopping and not is_due and status.role == "synchronous_standby":
            self.needs_primary = self._has_handover_expired()
            return
        progress = await _watch_query(exchange, self._server.read_standby_progress())
        self.needs_restart, age_seconds = progress.is_paused, progress.message_age_seconds
        if not (primary := self._get_primary()) or not primary.voter.sample:
            # WAL that still arrives shows that only the primary's supervisor is late.
            has_resigned = self._link.heartbeat is not None and not self._link.heartbeat.voter.sample
            self.needs_primary = (
                has_resigned or age_seconds is None or abs(age_seconds) > self._link.timeout.seconds - 0.1
            )
            if self.needs_primary:
                status.role = "catching_up"
            return
        if primary.is_stopping:
            exchange.heartbeat.has_final_wal |= status.role == "synchronous_standby" and age_seconds is None
            is_complete = any(item.has_final_wal for item in (exchange.heartbeat, *exchange.list_heartbeats()))
            self.needs_primary = is_complete or self._has_handover_expired()
            return
        self.needs_primary = self._has_handover_expired()
        primary_position = primary.voter.sample.copy.wal_position
        if age_seconds is None or self._target_position is None:
            self._target_position = primary_position
        is_slow = primary.streaming_standbys.get(exchange.voter.name)
        has_caught_up = age_seconds is not None and progress.replay_position >= self._target_position
        status.role = "synchronous_standby" if has_caught_up and is_slow is not None else "catching_up"
        status.is_slow_standby = bool(is_slow)
        if is_due:
            self._sample_time = time.monotonic()
            self._record_progress(progress.replay_position, primary_position, is_streaming=age_seconds is not None)
            self._record_commits(primary)

    def _get_primary(self) -> Heartbeat | None:
        primary = self._link.heartbeat
        is_serving = primary and primary.voter.sample and not primary.status.has_silent_server
        return primary if primary and is_serving and primary.voter.term == self.term else None

    def _record_progress(self, replay_position: int, primary_position: int, *, is_streaming: bool) -> None:
        if replay_position != self._replay_position or replay_position >= primary_position:
            self._replay_position, self._idle_seconds, self._probe_count = replay_position, 0.0, 0
            return
        self._idle_seconds += stall_detector.SAMPLE_INTERVAL_SECONDS
        if not is_streaming and (self._probe is None or self._probe.done()):
            self._probe_count = self._probe_count + 1 if self._probe and self._probe.result() else 0
            self.needs_clone = self._probe_count >= MAX_PROBE_COUNT
            self._probe = asyncio.create_task(self._server.can_reach_server(self._link.member))

    def _is_catching_up(self) -> bool:
        """Whether commits may be waiting only for this node's progress or for its connection."""
        if self._exchange.heartbeat.status.role == "synchronous_standby":
            return False
        round_trip_seconds = self._exchange.get_round_trip_seconds(self._exchange.voter.name, self._link.member.name)
        return self._idle_seconds <= _CONNECTION_ROUND_TRIP_COUNT * max(0.0, round_trip_seconds or 0.0)

    def _record_commits(self, primary: Heartbeat) -> None:
        detector, heartbeat = self._stall_detector, self._exchange.heartbeat
        if self._is_catching_up():
            detector.reset_samples()
        elif primary is not self._sampled_heartbeat:
            detector.record_sample(heartbeat.status.service, primary.status)
        self._sampled_heartbeat = primary
        heartbeat.status.has_stalled_primary = detector.is_stalled
        if detector.needs_failover and not heartbeat.requests_handover:
            fields = {"primary": self._link.member.service_address, "reason": "it commits nothing for its clients"}
            logger.warning("handover requested", extra=fields)
            heartbeat.requests_handover = True

    def _has_handover_expired(self) -> bool:
        heartbeats = (self._exchange.heartbeat, *self._exchange.list_heartbeats())
        if not any(item.requests_handover and item.voter.term == self.term for item in heartbeats):
            self._handover_time = None
        elif self._handover_time is None:
            self._handover_time = time.monotonic()
            self._stall_detector.record_failover()
        return self._handover_time is not None and time.monotonic() > self._handover_time + HANDOVER_TIMEOUT_SECONDS


class CloneRole:
    """The server stays detached, so the node can vote with its old copy until a complete clone replaces it."""

    def __init__(self, clone: "asyncio.Task[None]", primary_copy: ReadableCopy) -> None:
        self.term = primary_copy.timeline
        self.clone = clone
        self.primary_copy = primary_copy
