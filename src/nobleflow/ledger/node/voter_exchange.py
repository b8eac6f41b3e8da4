"""Applies the election's rule to each change of this node or of a peer, and sends the result to the peers at once."""

import asyncio
import logging
import time

import aiohttp
import msgspec
from msgspec.structs import replace

from nobleflow.ledger.node.config import NodeConfig
from nobleflow.ledger.node.election import Voter, advance_voter
from nobleflow.ledger.node.peers import HEARTBEAT_INTERVAL_SECONDS, Heartbeat, PeerLink
from nobleflow.ledger.node.recovery import NodeStatus
from nobleflow.ledger.node.status import HeartbeatFeed

_SERVER_TIMEOUT_FACTOR = 2

logger = logging.getLogger(__name__)


class VoterExchange:
    """It never waits for the local server, so a node promises a term also while its server is busy."""

    def __init__(
        self, config: NodeConfig, voter: Voter, status: NodeStatus, session: aiohttp.ClientSession, feed: HeartbeatFeed
    ) -> None:
        self.heartbeat = Heartbeat(voter=voter, status=status)
        self.links = {peer.name: PeerLink(peer, session, self._handle_peer_change) for peer in config.peers}
        self.has_changed = asyncio.Event()
        """Set when the state of a peer has changed."""
        self.query_wait_seconds: float | None = None
        """Its owner sets it to 0 during a query that the local server must answer promptly."""
        self._feed = feed

    @property
    def voter(self) -> Voter:
        return self.heartbeat.voter

    @property
    def silence_timeout_seconds(self) -> float:
        return max(link.timeout.seconds for link in self.links.values())

    def list_heartbeats(self) -> list[Heartbeat]:
        """Return those of the peers that respond and have the same members."""
        heartbeats = (link.heartbeat for link in self.links.values() if link.heartbeat)
        return [item for item in heartbeats if item.status.member_names == self.heartbeat.status.member_names]

    def list_peers(self) -> list[Voter]:
        return [heartbeat.voter for heartbeat in self.list_heartbeats()]

    def get_round_trip_seconds(self, first_name: str, second_name: str) -> float | None:
        heartbeats = {item.voter.name: item for item in (self.heartbeat, *self.list_heartbeats())}
        try:
            first, second = heartbeats[first_name], heartbeats[second_name]
            return first.clock_offsets[second.voter.attempt_id] + second.clock_offsets[first.voter.attempt_id]
        except KeyError:
            return None

    def update_voter(self, **fields: object) -> None:
        peers, previous = self.list_peers(), self.voter
        voter = replace(previous, peer_attempt_ids=tuple(peer.attempt_id for peer in peers), **fields)
        self.heartbeat.voter = voter = advance_voter(voter, peers)
        if voter.ballot and voter.ballot != previous.ballot:
            names = [item.name for item in (voter, *peers) if item.attempt_id in voter.ballot.attempt_ids]
            logger.info("ballot joined", extra={"term": voter.term, "voters": sorted(names)})
        if voter != previous:
            self.send_heartbeat()

    async def run(self) -> None:
        async with asyncio.TaskGroup() as group:
            for link in self.links.values():
                group.create_task(link.run())
            while True:
                self.send_heartbeat()
                await asyncio.sleep(HEARTBEAT_INTERVAL_SECONDS)
                if self.query_wait_seconds is not None:
                    self.query_wait_seconds += HEARTBEAT_INTERVAL_SECONDS

    def _handle_peer_change(self) -> None:
        self.update_voter()
        self.has_changed.set()

    def send_heartbeat(self) -> None:
        heartbeat, status = self.heartbeat, self.heartbeat.status
        status.has_silent_peer = len(self.voter.peer_attempt_ids) < len(self.links)
        server_timeout_seconds = _SERVER_TIMEOUT_FACTOR * self.silence_timeout_seconds
        status.has_silent_server = (self.query_wait_seconds or 0.0) > server_timeout_seconds
        heartbeat.send_time = time.monotonic()
        heartbeat.clock_offsets = {
            link.heartbeat.voter.attempt_id: link.clock_offset for link in self.links.values() if link.heartbeat
        }
        self._feed.publish(msgspec.msgpack.encode(heartbeat))
