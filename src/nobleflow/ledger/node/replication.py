"""Makes the local server follow the election: detaches it, promotes it, attaches it, or replaces it with a clone."""

import asyncio
import contextlib
import errno
import logging
import os
import shutil
import time

import aiohttp
from msgspec.structs import replace

from nobleflow.ledger.node.certificates import TlsFiles
from nobleflow.ledger.node.clone import ReplacementError, replace_database
from nobleflow.ledger.node.config import MEMBER_COUNT, Member, NodeConfig
from nobleflow.ledger.node.damaged_pages import demote_damaged_primary
from nobleflow.ledger.node.database import LocalDatabase
from nobleflow.ledger.node.election import (
    PrimarySample,
    Voter,
    can_follow_primary,
    find_obstacle,
    find_primary,
    has_conflict,
    has_won,
    is_admitted,
)
from nobleflow.ledger.node.history import read_history
from nobleflow.ledger.node.launcher import Launcher, ServerError
from nobleflow.ledger.node.postgres_server import PostgresServer
from nobleflow.ledger.node.recovery import (
    LOWEST_RANK,
    DatabaseCopy,
    EmptyCopy,
    NodeStatus,
    ReadableCopy,
    UnreadableCopy,
    select_initializer,
)
from nobleflow.ledger.node.roles import CloneRole, PrimaryRole, StandbyRole
from nobleflow.ledger.node.stall_detector import StallDetector
from nobleflow.ledger.node.status import HeartbeatFeed
from nobleflow.ledger.node.voter_exchange import VoterExchange
from nobleflow.ledger.node.wal_archive import remove_archived_segments

BALLOT_TIMEOUT_SECONDS = 3.0
"""It doubles with each ballot that expires, so that slow disks still complete one."""

_STEP_INTERVAL_SECONDS = 0.26
_UNHEALTHY_STEP_INTERVAL_SECONDS = 0.05
_RETRY_SECONDS = 1.0
_MIN_BALLOT_INTERVAL_SECONDS = 0.25

logger = logging.getLogger(__name__)


class Replication:
    def __init__(
        self,
        config: NodeConfig,
        tls: TlsFiles,
        status: NodeStatus,
        launcher: Launcher,
        session: aiohttp.ClientSession,
        feed: HeartbeatFeed,
        *,
        has_own_commits: bool = False,
    ) -> None:
        """`has_own_commits` says that the database is known to hold all that this node has ever acknowledged."""
        self._config = config
        self._tls = tls
        self._status = status
        self._session = session
        self._database = LocalDatabase(config, tls, launcher)
        self._server = PostgresServer(config, tls, launcher, self._database)
        voter = Voter(name=config.member.name, attempt_id=status.attempt_id)
        if has_own_commits:
            voter = replace(voter, term=read_history(config.postgres_directory)[-1].number, min_rank=LOWEST_RANK)
        self._exchange = VoterExchange(config, voter, status, session, feed)
        self._role: PrimaryRole | StandbyRole | CloneRole | None = None
        self._steps: asyncio.Task[None] | None = None
        self._removal: asyncio.Task[None] | None = None
        """Of the database that the last clone has replaced."""
        self._stall_detector = StallDetector()
        self._has_served = has_own_commits
        self._has_cloned = False
        self._retry_time = 0.0
        self._ballot_timeout_seconds = BALLOT_TIMEOUT_SECONDS
        self._last_ballot_term, self._last_ballot_time = 0, 0.0

    async def run(self) -> None:
        """Run until cancelled, which kills the server. Raise ServerError if the node must start again."""
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._exchange.run())
                arguments = self._config, self._tls, self._status, self._session
                group.create_task(demote_damaged_primary(*arguments, self._request_handover))
                self._steps = group.create_task(self._run_steps())
        finally:
            await self._cancel_clone()
            await self._server.kill()

    async def stop(self) -> None:
        """Shut the server down cleanly. The heartbeats continue, so the standbys wait for a primary's last WAL."""
        if self._steps:
            self._steps.cancel()
            await asyncio.wait([self._steps])
        self._exchange.update_voter(needs_primary=False, copy=None)
        if isinstance(self._role, PrimaryRole):
            await self._server.write_checkpoint()
            await self._stop_primary()
        await self._server.stop()

    async def _stop_primary(self) -> None:
        self._exchange.heartbeat.is_stopping = True
        self._exchange.send_heartbeat()
        await self._server.stop()
        self._exchange.heartbeat.is_stopping = False
        self._exchange.update_voter(sample=None, is_reluctant=True)

    async def _request_handover(self) -> None:
        if isinstance(self._role, PrimaryRole):
            self._role.handover_reason = "its database has a damaged page"

    async def _run_steps(self) -> None:
        self._report_waiting("the database is being replayed")
        await self._load_database()
        while True:
            self._exchange.has_changed.clear()
            self._server.check_running()
            role = self._role
            await self._run_step()
            if self._role is role:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(self._get_step_interval()):
                        await self._exchange.has_changed.wait()

    def _get_step_interval(self) -> float:
        serving_count = sum(not heartbeat.is_stopping for heartbeat in self._exchange.list_heartbeats())
        is_healthy = self._status.role in ("primary", "synchronous_standby") and serving_count == MEMBER_COUNT - 1
        return _STEP_INTERVAL_SECONDS if is_healthy else _UNHEALTHY_STEP_INTERVAL_SECONDS

    async def _run_step(self) -> None:
        role, own, peers = self._role, self._exchange.voter, self._exchange.list_peers()
        if role and role.term != own.term:
            await self._leave_role()
        elif isinstance(role, PrimaryRole):
            await self._run_primary_step(role)
        elif isinstance(role, StandbyRole):
            await self._run_standby_step(role)
        elif isinstance(role, CloneRole):
            await self._run_clone_step(role)
        elif has_won(own, peers):
            await self._promote_server()
        elif (primary := find_primary(own, peers)) and primary.sample:
            await self._follow_primary(primary.name, primary.sample)
        else:
            await self._wait_for_election()
        if self._role and self._role.term != self._exchange.voter.term:
            self._exchange.has_changed.set()

    async def _load_database(self) -> None:
        """Start the stopped server detached, if the database is readable."""
        copy = await self._database.measure()
        if isinstance(copy, ReadableCopy):
            copy = await self._server.start()
        elif self._has_served:
            raise ServerError(f"the database has become unusable: {copy=}")  # `min_rank` no longer covers its commits.
        logger.info("database measured", extra={"copy": copy})
        self._retry_time = time.monotonic() + _RETRY_SECONDS * isinstance(copy, UnreadableCopy)
        self._publish_copy(copy)

    def _publish_copy(self, copy: DatabaseCopy) -> None:
        if isinstance(copy, ReadableCopy):
            copy = replace(copy, may_start_alone=self._config.single_copy_file.exists())
        self._exchange.update_voter(copy=copy)

    def _begin_change(self) -> None:
        """Call it without an `await` after the decision to change the WAL, so that no vote reports the old one."""
        self._exchange.update_voter(copy=None, needs_primary=False)

    async def _leave_role(self) -> None:
        role, heartbeat = self._role, self._exchange.heartbeat
        heartbeat.requests_handover, heartbeat.has_final_wal, heartbeat.streaming_standbys = False, False, {}
        self._status.has_stalled_primary = self._status.is_slow_standby = False
        self._report_waiting(None)
        if isinstance(role, CloneRole):
            await self._cancel_clone()
            self._role = None
            return
        self._role = None
        self._begin_change()
        if isinstance(role, PrimaryRole):
            await self._stop_primary()
            self._publish_copy(await self._server.start())
        elif copy := await self._server.detach():
            self._publish_copy(copy)
        else:
            await self._load_database()

    async def _promote_server(self) -> None:
        own = self._exchange.voter
        assert own.ballot and isinstance(own.copy, ReadableCopy), own
        is_restore = len(own.ballot.attempt_ids) == MEMBER_COUNT and self._config.single_copy_file.exists()
        self._begin_change()
        self._has_served = True
        copy = await self._server.promote(own.ballot.term, is_restore=is_restore)
        logger.warning("server promoted", extra={"term": copy.timeline, "wal_position": copy.wal_position})
        self._enter_role(PrimaryRole(self._config, self._exchange, self._server, PrimarySample(copy, own.copy.rank)))
        self._exchange.update_voter(min_rank=LOWEST_RANK)

    async def _run_primary_step(self, role: PrimaryRole) -> None:
        await role.run_step()
        if role.term != self._exchange.voter.term:
            return
        self._status.role, self._status.waiting_reason = "primary", None
        if role.has_stalled or role.handover_reason:
            reason = role.handover_reason or "it commits nothing for its clients"
            logger.warning("primary hands over", extra={"reason": reason})
            if not role.has_synchronous_standby:
                self._exchange.update_voter(sample=None)  # No standby would get its last WAL in time.
            elif not role.has_stalled:
                await self._server.write_checkpoint()
            await self._leave_role()

    async def _follow_primary(self, name: str, sample: PrimarySample) -> None:
        exchange, directory, primary = self._exchange, self._config.postgres_directory, sample.copy
        exchange.update_voter(needs_primary=False)
        own = exchange.voter
        assert own.copy, own
        if own.term != primary.timeline:
            return
        if not isinstance(own.copy, EmptyCopy) and (reason := self._database.find_refusal_reason()):
            self._report_waiting(reason)
            await self._measure_again()
        elif isinstance(own.copy, ReadableCopy) and own.copy.system_id != primary.system_id:
            system_id = own.copy.system_id
            self._report_waiting(
                f"{directory=!s} has {system_id=}, but the ledger has {primary.system_id!r}; move it away"
            )
        elif has_conflict(own.copy, primary):
            self._report_waiting(
                f"the histories of {directory=!s} and the primary conflict, as after a restore; "
                "move the database that is not of the current ledger away"
            )
        elif not is_admitted(own, sample):
            self._report_waiting("the primary has not seen this node yet")
        elif can_follow_primary(own.copy, primary):
            await self._attach_server(name, primary)
        elif isinstance(own.copy, UnreadableCopy) and self._has_cloned:
            self._report_waiting(f"the database is unreadable: {own.copy.reason}")  # So another clone would not help.
            await self._measure_again()
        elif time.monotonic() >= self._retry_time:
            reasons = {EmptyCopy: "the node has no database", UnreadableCopy: "the database is unreadable"}
            self._start_clone(name, primary, reasons.get(type(own.copy), "the standby has diverged"))

    async def _attach_server(self, name: str, primary: ReadableCopy) -> None:
        own_copy = self._exchange.voter.copy
        assert isinstance(own_copy, ReadableCopy), own_copy
        self._begin_change()
        self._has_served = True
        self._config.single_copy_file.unlink(missing_ok=True)
        self._enter_role(StandbyRole(self._exchange, self._server, self._stall_detector, name, primary.timeline))
        member = self._exchange.links[name].member
        logger.info("following the primary", extra={"primary": member.service_address, "term": primary.timeline})
        await self._server.attach(member, primary.history, own_copy)

    async def _run_standby_step(self, role: StandbyRole) -> None:
        await role.run_step()
        is_reluctant = self._status.has_damaged_page or not self._status.is_service_ready
        self._exchange.update_voter(needs_primary=role.needs_primary, is_reluctant=is_reluctant)
        if role.needs_restart or role.needs_clone:
            await self._leave_role()
            own, peers = self._exchange.voter, self._exchange.list_peers()
            if role.needs_clone and own.term == role.term and (primary := find_primary(own, peers)) and primary.sample:
                self._start_clone(primary.name, primary.sample.copy, "the standby cannot catch up")

    def _enter_role(self, role: PrimaryRole | StandbyRole | CloneRole) -> None:
        self._role, self._ballot_timeout_seconds = role, BALLOT_TIMEOUT_SECONDS
        self._report_waiting(None)

    def _start_clone(self, name: str, primary: ReadableCopy, reason: str) -> None:
        self._config.single_copy_file.unlink(missing_ok=True)
        clone = asyncio.create_task(self._stage_clone(self._exchange.links[name].member))
        clone.add_done_callback(lambda _: self._exchange.has_changed.set())
        self._enter_role(CloneRole(clone, primary))
        self._report_waiting(f"{reason}; cloning it again" if self._exchange.voter.copy != EmptyCopy() else reason)

    async def _stage_clone(self, primary: Member) -> None:
        if self._removal:
            await asyncio.shield(self._removal)  # Both use the staging directory.
        await self._database.stage_clone(primary)

    async def _run_clone_step(self, role: CloneRole) -> None:
        own, staging_directory = self._exchange.voter, self._config.staging_directory
        if not role.clone.done():
            heartbeats = self._exchange.list_heartbeats()
            is_primary_serving = find_primary(own, self._exchange.list_peers()) and not any(
                item.voter.sample and item.status.has_silent_server for item in heartbeats
            )
            self._exchange.update_voter(needs_primary=not is_primary_serving)
            return
        self._role = None
        try:
            role.clone.result()
            if read_history(staging_directory) != role.primary_copy.history:
                raise ReplacementError("its source has been promoted again")
        except (ServerError, ReplacementError) as error:
            self._report_waiting(f"the clone failed: {str(error)[-300:]}")
            if os.strerror(errno.ENOSPC) in str(error):
                await remove_archived_segments(self._config, self._database)
            self._retry_time = time.monotonic() + _RETRY_SECONDS
            return
        self._begin_change()
        await self._server.stop()
        try:
            is_unreadable = isinstance(own.copy, UnreadableCopy)
            replace_database(self._config.postgres_directory, staging_directory, is_unreadable=is_unreadable)
        except ReplacementError as error:
            raise ServerError(str(error)) from error
        self._has_cloned = True
        await self._load_database()
        # The primary may have no other standby, so its commits must not wait for this.
        self._removal = asyncio.create_task(
            asyncio.to_thread(lambda: shutil.rmtree(staging_directory, ignore_errors=True))
        )

    async def _cancel_clone(self) -> None:
        if isinstance(self._role, CloneRole):
            self._role.clone.cancel()
            await asyncio.gather(self._role.clone, return_exceptions=True)

    async def _wait_for_election(self) -> None:
        exchange = self._exchange
        own, peers = exchange.voter, exchange.list_peers()
        assert own.copy, own
        if own.last_ballot_term != self._last_ballot_term:
            self._last_ballot_term, self._last_ballot_time = own.last_ballot_term, time.monotonic()
        ballot_seconds = time.monotonic() - self._last_ballot_time
        if own.ballot and ballot_seconds > self._ballot_timeout_seconds:
            logger.warning("ballot expired", extra={"term": own.term, "seconds": self._ballot_timeout_seconds})
            self._ballot_timeout_seconds *= 2
            exchange.update_voter(ballot=None, vote=None)
        if own.ballot or ballot_seconds < _MIN_BALLOT_INTERVAL_SECONDS:
            return
        copies = {voter.name: voter.copy for voter in (own, *peers) if voter.copy}
        if len(copies) == MEMBER_COUNT and (initializer := select_initializer(copies)):
            self._report_waiting("all nodes are empty; a database is being created")
            if initializer == own.name:
                logger.warning("all three nodes are empty; creating a new ledger")
                self._begin_change()
                await self._database.initialize()
                await self._load_database()
                return
        else:
            self._report_waiting(self._find_waiting_reason(own, peers))
        self._publish_copy(own.copy)  # An operator may have accepted it as the only copy.
        exchange.update_voter(needs_primary=True)
        await self._measure_again()

    async def _measure_again(self) -> None:
        if isinstance(self._exchange.voter.copy, UnreadableCopy) and time.monotonic() >= self._retry_time:
            await self._load_database()

    def _find_waiting_reason(self, own: Voter, peers: list[Voter]) -> str:
        for link in self._exchange.links.values():
            if link.heartbeat and (members := link.heartbeat.status.member_names) != self._status.member_names:
                return f"a peer has {members=}, but this node has members={self._status.member_names}"
        if missing := [link.member.service_address for link in self._exchange.links.values() if not link.heartbeat]:
            return f"no response from {missing}, which may hold the newest commits"
        return find_obstacle(sorted([own, *peers], key=lambda voter: voter.name)) or "a primary is being elected"

    def _report_waiting(self, reason: str | None) -> None:
        self._status.role = "waiting" if self._exchange.voter.min_rank is None else "catching_up"
        if reason and reason != self._status.waiting_reason:
            logger.info("waiting", extra={"reason": reason})
        self._status.waiting_reason = reason
