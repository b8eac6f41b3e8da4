"""Runs the agent on the event loop, with pauses, until a signal or a permanent rejection."""

import asyncio
import math
import signal
import sys
import time
from collections.abc import Callable, Sequence
from functools import partial
from random import Random

import msgspec

from nobleflow.worker.agent import WorkerAgent
from nobleflow.worker.interface import Dialer, Generator, WorkerError
from nobleflow.worker.pause import PauseRequests
from nobleflow.worker.status import Departing, Event, Paused, Resumed, StatusObserver, Totals

STATUS_INTERVAL_SECONDS = 10.0
POLL_INTERVAL_SECONDS = 0.1
CLAIM_TIMEOUT_SECONDS = 4.0
"""How long a departing worker without jobs waits to learn its pay. This covers two attempts of each claim."""

_EXIT_SIGNALS = [signal.SIGINT, signal.SIGTERM]
if sys.platform == "win32":
    _EXIT_SIGNALS.append(signal.SIGBREAK)


class WorkerRunner:
    def __init__(
        self,
        generator: Generator,
        dialer: Dialer,
        *,
        router_urls: Sequence[str],
        uses_discovery: bool,
        notice_seconds: float,
        pause_requests: PauseRequests,
        print_event: Callable[[Event], None],
    ) -> None:
        self._slot_count = generator.profile.slot_count
        self._notice_seconds = notice_seconds
        self._pause_requests = pause_requests
        self._print_event = print_event
        self._observer = StatusObserver(print_event)
        self._create_agent = partial(
            WorkerAgent,
            generator,
            router_urls=router_urls,
            uses_discovery=uses_discovery,
            dialer=dialer,
            clock=time,
            timers=asyncio.get_running_loop(),
            random=Random(),
            observer=self._observer,
        )
        self._signal_count = 0
        self._printed_totals: Totals | None = None
        self._next_status_time = time.monotonic() + STATUS_INTERVAL_SECONDS

    async def run(self) -> None:
        """Serve until an exit signal. A signal or a pause gives notice, and a second signal exits at once."""
        for signal_number in _EXIT_SIGNALS:
            # The Windows event loop has no add_signal_handler.
            signal.signal(signal_number, self._count_signal)
        while not self._signal_count:
            await (self._wait_for_resume() if self._pause_requests.is_paused else self._run_agent())

    def _count_signal(self, *_: object) -> None:
        self._signal_count += 1

    async def _wait_for_resume(self) -> None:
        self._print_event(Paused())
        while self._pause_requests.is_paused:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            if self._signal_count:
                return
        self._print_event(Resumed())

    async def _run_agent(self) -> None:
        """To the routers, the agents before and after a pause are like two runs of the command."""
        agent = self._create_agent()
        agent.start()
        try:
            await self._serve_while(agent, lambda: not (self._signal_count or self._pause_requests.is_paused))
            agent.give_notice()
            if agent.jobs:
                self._print_event(Departing(len(agent.jobs)))
            await self._serve_while(agent, lambda: bool(agent.jobs), self._notice_seconds)
            await self._serve_while(agent, lambda: not agent.jobs and agent.open_claim_count > 0, CLAIM_TIMEOUT_SECONDS)
            pending_job_count = agent.open_claim_count + sum(job.epoch > 0 for job in agent.jobs.values())
        finally:
            agent.close()
        self._observer.totals.pending_job_count += pending_job_count
        self._print_totals(self._get_totals(agent))
        # The event loop must still write the close frame.
        await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _serve_while(
        self, agent: WorkerAgent, condition: Callable[[], bool], timeout_seconds: float = math.inf
    ) -> None:
        deadline = time.monotonic() + timeout_seconds
        while condition() and time.monotonic() < deadline and self._signal_count < 2:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            if self._observer.rejection_message is not None:
                raise WorkerError(self._observer.rejection_message)
            if (
                time.monotonic() >= self._next_status_time
                and (totals := self._get_totals(agent)) != self._printed_totals
            ):
                self._print_totals(totals)

    def _get_totals(self, agent: WorkerAgent) -> Totals:
        return msgspec.structs.replace(
            self._observer.totals,
            is_connected=agent.is_connected,
            used_slot_count=agent.used_slot_count,
            slot_count=self._slot_count,
            pending_job_count=self._observer.totals.pending_job_count + agent.open_claim_count,
        )

    def _print_totals(self, totals: Totals) -> None:
        self._print_event(totals)
        self._printed_totals, self._next_status_time = totals, time.monotonic() + STATUS_INTERVAL_SECONDS
