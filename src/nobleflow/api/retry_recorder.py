"""Records keyless SDK retries in the ledger, which refunds the answers that their calls may have lost."""

import asyncio

from nobleflow.ledger.client import LedgerClient, LedgerError, LedgerUnavailableError
from nobleflow.protocol.errors import LEDGER_OVERLOAD_MESSAGE, RequestError
from nobleflow.protocol.ledger import RecordRetry

MAX_PENDING_RETRIES = 4096
"""Bounds the memory of a process during an outage of the ledger."""


class RetryRecorder:
    def __init__(self, ledger: LedgerClient) -> None:
        self._ledger = ledger
        self._tasks: set[asyncio.Task[bool]] = set()

    async def record_retry(self, operation: RecordRetry, timeout_seconds: float) -> None:
        """Return once the refund is committed, so that it precedes the retry's reservation, or raise RequestError.

        This may be the call's last attempt, so `operation` is still sent after the timeout or a cancellation.
        """
        if len(self._tasks) >= MAX_PENDING_RETRIES:
            raise RequestError("overloaded", LEDGER_OVERLOAD_MESSAGE)
        task = asyncio.create_task(self._execute_operation(operation))
        self._tasks.add(task)
        task.add_done_callback(self._tasks.remove)
        await asyncio.wait([task], timeout=timeout_seconds)
        if not (task.done() and task.result()):
            raise RequestError("unavailable", "the ledger does not answer")

    async def _execute_operation(self, operation: RecordRetry) -> bool:
        try:
            await self._ledger.execute(operation, timeout_seconds=None)
        except (LedgerError, LedgerUnavailableError):
            return False
        return True
