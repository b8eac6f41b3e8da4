"""Sends each worker its lifetime earnings, and any renewal of its credential: soon after Hello, then periodically."""

import asyncio
import contextlib
import heapq
from collections.abc import Mapping
from math import inf
from typing import TypeVar

from nobleflow.ledger.client import LedgerClient, LedgerError, LedgerUnavailableError
from nobleflow.protocol.credentials import Secrets, WorkerCredential, renew_worker_credential
from nobleflow.protocol.ledger import GetWorkerAccounts
from nobleflow.protocol.worker import Earnings
from nobleflow.scheduling.interface import WorkerConnection

ROUND_INTERVAL_SECONDS = 1.0
MAX_WORKERS_PER_ROUND = 20
"""The ledger's writer does these reads, so a mass reconnection must not send them all at once."""
REFRESH_INTERVAL_SECONDS = 300.0

ConnectionT = TypeVar("ConnectionT", bound=WorkerConnection)


async def publish_earnings(
    ledger: LedgerClient, secrets: Secrets, connections: Mapping[ConnectionT, WorkerCredential]
) -> None:
    """Run until cancelled. `secrets` and `connections` change in place."""
    loop = asyncio.get_running_loop()
    due_times: dict[ConnectionT, float] = {}
    signing_secret = secrets.signing_secrets[0]
    while True:
        await asyncio.sleep(ROUND_INTERVAL_SECONDS)
        now = loop.time()
        if signing_secret != secrets.signing_secrets[0]:
            signing_secret, due_times = secrets.signing_secrets[0], {}
        due_times = {connection: due_times.get(connection, -inf) for connection in connections}
        due_connections = [connection for connection, due_time in due_times.items() if due_time <= now]
        if batch := heapq.nsmallest(MAX_WORKERS_PER_ROUND, due_connections, key=due_times.__getitem__):
            with contextlib.suppress(LedgerError, LedgerUnavailableError):
                credentials = [connections[connection] for connection in batch]
                result = await ledger.execute(GetWorkerAccounts([credential.worker_id for credential in credentials]))
                for connection, credential, account in zip(batch, credentials, result.accounts, strict=True):
                    renewal = renew_worker_credential(secrets, credential)
                    connection.send_frame(Earnings(account.earnings, account.paid_out, account.clawed_back, renewal))
                    due_times[connection] = now + REFRESH_INTERVAL_SECONDS
