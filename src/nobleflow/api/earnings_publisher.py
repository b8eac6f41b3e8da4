"""Sends each worker its standing and any renewal of its credential: soon after Hello, a change, and periodically."""

import asyncio
import contextlib
import heapq
from collections.abc import Mapping
from math import inf
from typing import TypeVar, cast

from nobleflow.api.worker_status import build_worker_status, describe_session
from nobleflow.ledger.client import LedgerClient, LedgerError, LedgerUnavailableError
from nobleflow.protocol.credentials import Secrets, WorkerCredential, renew_worker_credential
from nobleflow.protocol.ledger import GetWorkerAccounts
from nobleflow.protocol.worker import Earnings
from nobleflow.scheduling.interface import WorkerConnection
from nobleflow.scheduling.workers.session import WorkerSession

ROUND_INTERVAL_SECONDS = 1.0
MAX_WORKERS_PER_ROUND = 20
"""The ledger's writer does these reads, so a mass reconnection must not send them all at once."""
REFRESH_INTERVAL_SECONDS = 300.0

ConnectionT = TypeVar("ConnectionT", bound=WorkerConnection)


async def publish_earnings(
    ledger: LedgerClient,
    secrets: Secrets,
    connections: Mapping[ConnectionT, WorkerCredential],
    sessions: Mapping[str, WorkerSession],
    router_id: str,
) -> None:
    """Run until cancelled. `secrets`, `connections` and `sessions` change in place."""
    loop = asyncio.get_running_loop()
    due_times: dict[WorkerSession, float] = {}
    sent_limits: dict[WorkerSession, object] = {}
    signing_secret = secrets.signing_secrets[0]
    while True:
        await asyncio.sleep(ROUND_INTERVAL_SECONDS)
        now = loop.time()
        if signing_secret != secrets.signing_secrets[0]:
            signing_secret, due_times = secrets.signing_secrets[0], {}
        due_times = {
            session: due_times.get(session, -inf) if sent_limits.get(session) == _get_limits(session) else -inf
            for session in sessions.values()
        }
        due_sessions = [session for session, due_time in due_times.items() if due_time <= now]
        if not (batch := heapq.nsmallest(MAX_WORKERS_PER_ROUND, due_sessions, key=due_times.__getitem__)):
            continue
        sent_limits = {session: limits for session, limits in sent_limits.items() if not session.is_closed}
        with contextlib.suppress(LedgerError, LedgerUnavailableError):
            result = await ledger.execute(GetWorkerAccounts([session.worker.worker_id for session in batch]))
            for session, account in zip(batch, result.accounts, strict=True):
                if credential := connections.get(cast("ConnectionT", session.connection)):
                    status = build_worker_status(account, describe_session(session, router_id), session.worker.history)
                    renewal = renew_worker_credential(secrets, credential)
                    frame = Earnings(account.earnings, account.paid_out, account.clawed_back, renewal, status)
                    session.connection.send_frame(frame)
                    due_times[session], sent_limits[session] = now + REFRESH_INTERVAL_SECONDS, _get_limits(session)


def _get_limits(session: WorkerSession) -> object:
    return session.worker.slot_count, session.worker.history.quarantine_count
