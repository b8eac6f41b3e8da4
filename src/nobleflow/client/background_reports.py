"""Repeats close reports in a thread that outlives clients and event loops. See journal/close-report-delivery.md."""

import asyncio
import atexit
import contextlib
import itertools
import os
import threading
import time
from collections.abc import Awaitable, Callable
from functools import cache

from nobleflow.client.loop_thread import LoopThread

REPORT_TIMEOUT_SECONDS = 300.0
"""The routers' default resume window, after which they release the reservation themselves."""
CLOSE_TIMEOUT_SECONDS = 1.0
"""For how long a client's close, and the program's exit, wait for reports."""
_BACKOFF_STEP_SECONDS = 1.0
_MAX_CONCURRENT_REPEATS = 16
"""Each can have a connection to every router, and an outage accumulates thousands of reports."""


class BackgroundReport:
    """Calls `send_round` in the shared thread until it returns True. It must open its own connections."""

    def __init__(self, send_round: Callable[[], Awaitable[bool]], *, failed_round_count: int = 0) -> None:
        self._delay_end = asyncio.Event()
        self._loop = start_shared_thread(os.getpid()).loop
        self._future = asyncio.run_coroutine_threadsafe(self._send_rounds(send_round, failed_round_count), self._loop)
        (reports := get_unfinished_reports(os.getpid())).add(self)
        self._future.add_done_callback(lambda _: reports.discard(self))

    def skip_delay(self) -> None:
        self._loop.call_soon_threadsafe(self._delay_end.set)

    def cancel(self) -> None:
        self._future.cancel()

    async def wait_for_end(self) -> None:
        """It works in any loop, and its cancellation does not affect the report."""
        loop, end = asyncio.get_running_loop(), asyncio.Event()

        def signal_end(_future: object) -> None:
            with contextlib.suppress(RuntimeError):  # `loop` is closed.
                loop.call_soon_threadsafe(end.set)

        self._future.add_done_callback(signal_end)
        await end.wait()

    async def _send_rounds(self, send_round: Callable[[], Awaitable[bool]], failed_round_count: int) -> None:
        deadline = time.monotonic() + REPORT_TIMEOUT_SECONDS
        for round_index in itertools.count(failed_round_count):
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(round_index * _BACKOFF_STEP_SECONDS):
                    await self._delay_end.wait()
            self._delay_end.clear()
            async with get_repeat_semaphore(os.getpid()) if round_index else contextlib.nullcontext():
                if time.monotonic() >= deadline or await send_round():
                    return


@cache
def get_repeat_semaphore(pid: int) -> asyncio.Semaphore:
    return asyncio.Semaphore(_MAX_CONCURRENT_REPEATS)


@cache
def get_unfinished_reports(pid: int) -> set[BackgroundReport]:
    """A forked process does not send its parent's reports."""
    return set()


async def finish_reports(reports: set[BackgroundReport]) -> None:
    """End the backoff of `reports`, and wait for them. Those that take longer continue."""
    for report in reports:
        report.skip_delay()
    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(CLOSE_TIMEOUT_SECONDS):
            for report in reports:
                await report.wait_for_end()


@cache
def start_shared_thread(pid: int) -> LoopThread:
    """All clients and transports of a process share one thread, since frameworks create many and close none."""
    register_exit_handler(pid)
    return LoopThread()


exit_callbacks: list[Callable[[], None]] = []
"""They start or finish the reports of calls that the program has not closed."""


@cache
def register_exit_handler(pid: int) -> None:
    # A child of `multiprocessing` does not run the handlers of `atexit`.
    with contextlib.suppress(RuntimeError):  # The main thread has already ended.
        import concurrent.futures.thread  # noqa: F401  Its exit handler must be registered first.

        getattr(threading, "_register_atexit", atexit.register)(_finish_reports_at_exit, pid)


def finish_process_reports() -> None:
    """Block like `finish_reports`, for all reports of this process."""
    if reports := get_unfinished_reports(pid := os.getpid()).copy():
        start_shared_thread(pid).run_cleanup(finish_reports(reports))


def _finish_reports_at_exit(pid: int) -> None:
    if pid == os.getpid():
        for callback in exit_callbacks:
            callback()
        finish_process_reports()
