"""Releases the reservation of a stream that nobody can resume: it has no receipt, and its key was generated."""

import asyncio
import contextlib
from functools import partial

import aiohttp

from nobleflow.client.attempts import EventAttempt, Request, fetch_document
from nobleflow.client.errors import NobleflowError
from nobleflow.client.failover import RouterPool

_HEDGE_AFTER_SECONDS = 0.25
_REPORT_TIMEOUT_SECONDS = 10.0
_EXIT_TIMEOUT_SECONDS = 1.0


class CloseReports:
    def __init__(self, session: aiohttp.ClientSession, pool: RouterPool) -> None:
        self._fetch_document = partial(fetch_document, session, pool)
        self.attempts_by_key: dict[str, list[EventAttempt]] = {}
        """For the generated idempotency keys that were sent, and got neither a receipt nor a final refusal."""
        self._tasks: set[asyncio.Task[None]] = set()

    def start_report(self, key: str) -> None:
        """A report costs a lookup in the ledger, whose overload may be what has rejected all attempts."""
        if not all(attempt.is_rejected for attempt in self.attempts_by_key.pop(key, ())):
            task = asyncio.create_task(self._send_report(key))
            self._tasks.add(task)
            task.add_done_callback(self._tasks.discard)

    async def finish_reports(self) -> None:
        for key in list(self.attempts_by_key):
            self.start_report(key)
        if self._tasks:
            with contextlib.suppress(TimeoutError):
                await asyncio.wait_for(asyncio.gather(*self._tasks, return_exceptions=True), _EXIT_TIMEOUT_SECONDS)

    async def _send_report(self, key: str) -> None:
        request = Request("POST", "/v1/streams/close", headers={"Idempotency-Key": key, "Nobleflow-Attempt": "0"})
        with contextlib.suppress(NobleflowError, TimeoutError):
            async with asyncio.timeout(_REPORT_TIMEOUT_SECONDS):
                await self._fetch_document(request, _HEDGE_AFTER_SECONDS)
