"""Releases the reservation of a stream that nobody can resume: it has no receipt, and its key was generated."""

import os
import ssl
import threading
import time
import weakref
from dataclasses import dataclass, field
from functools import partial

import aiohttp

from nobleflow.client.attempts import EventAttempt, Request, create_session, fetch_document
from nobleflow.client.background_reports import (
    REPORT_TIMEOUT_SECONDS,
    BackgroundReport,
    exit_callbacks,
    finish_process_reports,
    finish_reports,
    register_exit_handler,
)
from nobleflow.client.errors import ApiError, ClusterUnreachableError
from nobleflow.client.failover import RouterPool

_HEDGE_AFTER_SECONDS = 0.25

_instances: weakref.WeakSet["CloseReports"] = weakref.WeakSet()


@dataclass
class _UnansweredRequest:
    attempts: list[EventAttempt] = field(default_factory=list)
    reading_thread_id: int | None = None


class CloseReports:
    def __init__(self, pool: RouterPool, ssl_context: ssl.SSLContext | None) -> None:
        self._pool = pool
        self._ssl_context = ssl_context
        self._pid = os.getpid()
        self._requests: dict[str, _UnansweredRequest] = {}
        """By the generated idempotency keys that were sent, and got no receipt."""
        self._reports: weakref.WeakSet[BackgroundReport] = weakref.WeakSet()
        _instances.add(self)
        register_exit_handler(self._pid)

    def record_attempt(self, key: str, attempt: EventAttempt, reading_thread_id: int | None) -> None:
        request = self._requests.setdefault(key, _UnansweredRequest())
        request.attempts.append(attempt)
        request.reading_thread_id = reading_thread_id

    def record_receipt(self, key: str) -> None:
        self._requests.pop(key, None)

    def start_report(self, key: str) -> bool:
        """Return whether it is needed. It is a lookup in the ledger, whose overload may have refused the attempts."""
        request = self._requests.pop(key, None)
        if request and self._pid == os.getpid() and not all(attempt.is_rejected for attempt in request.attempts):
            self._reports.add(BackgroundReport(partial(self._send_report, key)))
            return True
        return False

    async def finish_reports(self) -> None:
        for key in list(self._requests):
            self.start_report(key)
        await finish_reports(set(self._reports))

    def list_main_thread_keys(self) -> list[str]:
        """A thread that outlives the main one may still read its stream."""
        main_thread_id = threading.main_thread().ident
        return [key for key, request in self._requests.copy().items() if request.reading_thread_id == main_thread_id]

    async def _send_report(self, key: str) -> bool:
        """Try each router once. Return whether one has given a final answer."""
        urls = [self._pool.preferred_url, *self._pool.urls]
        pool = RouterPool(urls, _HEDGE_AFTER_SECONDS, self._pool.idle_timeout_seconds, retry_timeout_seconds=0)
        try:
            async with create_session(self._pool.api_key, self._ssl_context) as session:
                await post_report(session, pool, key)
        except ApiError as error:
            return error.status not in (408, 429)
        except ClusterUnreachableError:
            return False
        return True


async def post_report(session: aiohttp.ClientSession, pool: RouterPool, key: str) -> None:
    request = Request("POST", "/v1/streams/close", headers={"Idempotency-Key": key, "Nobleflow-Attempt": "0"})
    await fetch_document(session, pool, request, _HEDGE_AFTER_SECONDS)


def _start_reports_at_exit() -> None:
    """The main thread may have handed a stream to another, and must not join one that waits for its end."""
    if not _list_other_threads():
        _start_main_thread_reports()
    elif any(close_reports.list_main_thread_keys() for close_reports in list(_instances)):
        threading.Thread(target=_report_after_other_threads, name="nobleflow-exit", daemon=False).start()


def _report_after_other_threads() -> None:
    deadline = time.monotonic() + REPORT_TIMEOUT_SECONDS
    while threads := _list_other_threads():
        if time.monotonic() >= deadline:
            return
        threads[0].join(deadline - time.monotonic())
    _start_main_thread_reports()
    finish_process_reports()


def _start_main_thread_reports() -> None:
    for close_reports in list(_instances):
        for key in close_reports.list_main_thread_keys():
            close_reports.start_report(key)


def _list_other_threads() -> list[threading.Thread]:
    """Return those for which the program's exit waits."""
    threads = set(threading.enumerate()) - {threading.main_thread(), threading.current_thread()}
    return [thread for thread in threads if thread.is_alive() and not thread.daemon]


exit_callbacks.append(_start_reports_at_exit)
