"""Records in the ledger which process serves each worker, and so finds two workers that share a credential.

A worker that moves has two connections for a while, but never returns to the earlier one. So only activity here, then
there, then here again proves a duplicate. See journal/shared-credentials.md.
"""

import asyncio
import contextlib
import time
from collections.abc import Mapping
from math import inf

from nobleflow.api.context import ApiContext
from nobleflow.api.ledger_calls import call_ledger
from nobleflow.api.worker_status import build_worker_status, describe_session
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.ledger import NO_PROCESS, ClaimWorker, FindWorker, GetWorkerAccounts
from nobleflow.protocol.standing import WorkerStatus
from nobleflow.router.admin.peer_calls import InspectWorker, PeerCaller, WorkerActivity
from nobleflow.scheduling.trust.history import HistoryTable
from nobleflow.scheduling.workers.session import WorkerSession

ROUND_INTERVAL_SECONDS = 0.5
MAX_CLAIMS_PER_ROUND = 20
"""A mass reconnection must not delay the ledger's reservations."""
CLAIM_INTERVAL_SECONDS = 300.0
"""A repeat finds the duplicate that a partition or a restore of the ledger has hidden."""


class WorkerDirectory:
    def __init__(
        self,
        context: ApiContext,
        caller: PeerCaller,
        sessions: Mapping[str, WorkerSession],
        histories: HistoryTable,
    ) -> None:
        """`sessions` changes in place."""
        self._context = context
        self._caller = caller
        self._sessions = sessions
        self._histories = histories
        self._due_times: dict[WorkerSession, float] = {}

    def describe_activity(self, worker_id: str) -> WorkerActivity:
        if (session := self._sessions.get(worker_id)) is None:
            return WorkerActivity()
        connection = describe_session(session, self._context.process.router_id)
        return WorkerActivity(connection, time.monotonic(), session.get_active_time())

    async def load_standing(self, worker_id: str) -> WorkerStatus:
        """Raise RequestError."""
        enrollment, accounts = await asyncio.gather(
            call_ledger(self._context, FindWorker(worker_id)),
            call_ledger(self._context, GetWorkerAccounts([worker_id])),
        )
        connection = self.describe_activity(worker_id).connection
        connection = connection or (await self._inspect_worker(enrollment.process_id, worker_id)).connection
        return build_worker_status(accounts.accounts[0], connection, self._histories.find_history(worker_id))

    async def claim_workers(self) -> None:
        """Run until cancelled."""
        async with asyncio.TaskGroup() as tasks:
            while True:
                await asyncio.sleep(ROUND_INTERVAL_SECONDS)
                if not self._context.cluster_version.allows_type(ClaimWorker):
                    continue
                now = time.monotonic()
                due_times = self._due_times = {
                    session: self._due_times.get(session, session.worker.connected_at)
                    for session in self._sessions.values()
                }
                due_sessions = [session for session, due_time in due_times.items() if due_time <= now]
                for session in sorted(due_sessions, key=due_times.__getitem__)[:MAX_CLAIMS_PER_ROUND]:
                    due_times[session] = inf
                    tasks.create_task(self._renew_claim(session))

    async def _renew_claim(self, session: WorkerSession) -> None:
        delay_seconds = 0.0
        with contextlib.suppress(RequestError):
            if await self._claim_worker(session):
                delay_seconds = CLAIM_INTERVAL_SECONDS
            elif not session.is_closed:
                session.reject_duplicate(time.monotonic())
        self._due_times[session] = time.monotonic() + delay_seconds

    async def _claim_worker(self, session: WorkerSession) -> bool:
        """Return False if `session` has closed or is a duplicate."""
        own_id, worker_id, holder_id = self._context.process.process_id, session.worker.worker_id, NO_PROCESS
        while not session.is_closed:
            result = await call_ledger(self._context, ClaimWorker(worker_id, own_id, holder_id))
            if result.process_id is None or result.process_id == own_id:
                return True
            if await self._is_active_at(holder_id := result.process_id, session):
                await _wait_for_activity(session)
                break
        return False

    async def _is_active_at(self, process_id: ProcessId, session: WorkerSession) -> bool:
        """Return whether the worker's id is in use at that process, after it was in use on `session`."""
        worker_id, first_answered_at = session.worker.worker_id, inf
        await _wait_for_activity(session)
        while not session.is_closed and (activity := await self._inspect_worker(process_id, worker_id)).connection:
            if activity.active_at > first_answered_at:
                return True
            first_answered_at = min(first_answered_at, activity.answered_at)
            await asyncio.sleep(ROUND_INTERVAL_SECONDS)
        return False

    async def _inspect_worker(self, process_id: ProcessId | None, worker_id: str) -> WorkerActivity:
        """Raise RequestError if a live process does not answer."""
        peer = None if process_id is None else self._context.membership.get_peer(process_id)
        if peer is None or not peer.is_alive:
            return WorkerActivity()
        (answer,) = await self._caller.call_processes([peer.info.process_id], InspectWorker(worker_id))
        if not isinstance(answer, WorkerActivity):
            raise RequestError("unavailable", f"router_id={peer.info.router_id!r}, the worker's last, did not answer")
        return answer


async def _wait_for_activity(session: WorkerSession) -> None:
    """Return when the worker has used the connection after this call, or the session has closed."""
    started_at = time.monotonic()
    while not session.is_closed and session.get_active_time() <= started_at:
        await asyncio.sleep(ROUND_INTERVAL_SECONDS)
