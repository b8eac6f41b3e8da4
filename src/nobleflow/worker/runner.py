"""Runs the agent on the event loop, with pauses, until a signal or a permanent rejection."""

import asyncio
import math
import signal
import ssl
import sys
import time
from collections.abc import Awaitable, Callable, Coroutine, Sequence
from functools import partial
from random import Random
from typing import TypeVar

import msgspec

from nobleflow.worker.agent import WorkerAgent
from nobleflow.worker.credentials import CredentialStore
from nobleflow.worker.interface import UNVERIFIED_FINGERPRINT, BackEnd, BackEndUnavailableError, Generator, WorkerError
from nobleflow.worker.pause import PauseRequests
from nobleflow.worker.routers import RouterDirectory
from nobleflow.worker.status import (
    CredentialChanged,
    CredentialRefused,
    Departing,
    Event,
    Paused,
    RenewalFailed,
    Resumed,
    StatusObserver,
    Totals,
    Waiting,
)
from nobleflow.worker.websocket import WebSocketDialer

STATUS_INTERVAL_SECONDS = 10.0
POLL_INTERVAL_SECONDS = 0.1
BACK_END_RETRY_SECONDS = 0.5
CREDENTIAL_RELOAD_SECONDS = 1.0
ERASURE_TIMEOUT_SECONDS = 30.0
CLAIM_TIMEOUT_SECONDS = 4.0
"""How long a departing worker without jobs waits to learn its pay. This covers two attempts of each claim."""

_EXIT_SIGNALS = [signal.SIGINT, signal.SIGTERM]
if sys.platform == "win32":
    _EXIT_SIGNALS.append(signal.SIGBREAK)

Result = TypeVar("Result")


class _RejectedError(WorkerError):
    pass


def find_first_error(error: BaseException) -> BaseException:
    return find_first_error(error.exceptions[0]) if isinstance(error, BaseExceptionGroup) else error


class WorkerRunner:
    def __init__(
        self,
        back_end: BackEnd,
        credentials: CredentialStore,
        *,
        ssl_context: ssl.SSLContext,
        router_urls: Sequence[str],
        uses_discovery: bool,
        notice_seconds: float,
        pause_requests: PauseRequests,
        print_event: Callable[[Event], None],
        stop_back_end: Callable[[], Awaitable[None]] | None = None,
    ) -> None:
        """`stop_back_end` frees what `create_generator` has acquired. With it, a pause ends the generator too."""
        self._stop_back_end = stop_back_end
        self._back_end = back_end
        self._credentials = credentials
        self._dialer = WebSocketDialer(credentials.credential, ssl_context)
        self._slot_count = 0
        self._waiting_reason: str | None = None
        self._next_reload_time = 0.0
        self._notice_seconds = notice_seconds
        self._pause_requests = pause_requests
        self._print_event = print_event
        self._observer = StatusObserver(print_event)
        self._create_agent = partial(
            WorkerAgent,
            router_urls=router_urls,
            directory=RouterDirectory(router_urls, uses_discovery=uses_discovery, random=Random()),
            dialer=self._dialer,
            clock=time,
            timers=asyncio.get_running_loop(),
            random=Random(),
            observer=self._observer,
            instance_id=Random().randrange(1, 1 << 31),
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
            try:
                await (self._wait_for_resume() if self._pause_requests.is_paused else self._run_back_end())
            except* BackEndUnavailableError as errors:
                if (reason := str(find_first_error(errors))) != self._waiting_reason:
                    self._print_event(Waiting(reason))
                self._waiting_reason = reason
                await asyncio.sleep(BACK_END_RETRY_SECONDS)

    @property
    def _must_stop_back_end(self) -> bool:
        return self._signal_count > 0 or (self._stop_back_end is not None and self._pause_requests.is_paused)

    async def _run_back_end(self) -> None:
        try:
            if (generator := await self._run_until_stop(self._back_end.create_generator())) is None:
                return
            self._waiting_reason = None
            async with asyncio.TaskGroup() as tasks:
                generator_task = tasks.create_task(self._back_end.run_generator())
                while not self._must_stop_back_end:
                    await (self._wait_for_resume() if self._pause_requests.is_paused else self._run_agent(generator))
                # The generator erases its users' contexts, unless the server ends with it.
                deadline = time.monotonic() + (0 if self._stop_back_end else ERASURE_TIMEOUT_SECONDS)
                while generator.step_end_time and time.monotonic() < deadline and self._signal_count < 2:
                    await asyncio.sleep(POLL_INTERVAL_SECONDS)
                generator_task.cancel()
        finally:
            if self._stop_back_end:
                await self._stop_back_end()

    async def _run_until_stop(self, work: Coroutine[object, object, Result]) -> Result | None:
        async with asyncio.TaskGroup() as tasks:
            task = tasks.create_task(work)
            while not (task.done() or self._must_stop_back_end):
                await asyncio.wait([task], timeout=POLL_INTERVAL_SECONDS)
            return None if task.cancel() else task.result()

    def _count_signal(self, *_: object) -> None:
        self._signal_count += 1

    async def _wait_for_resume(self) -> None:
        self._print_event(Paused())
        while self._pause_requests.is_paused:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            if self._signal_count:
                return
        self._print_event(Resumed())

    async def _run_agent(self, generator: Generator) -> None:
        """To the routers, the agents before and after a pause are like two runs of the command."""
        first_credential = self._dialer.credential = self._credentials.credential
        self._observer.expects_refusal = generator.profile.model_fingerprint == UNVERIFIED_FINGERPRINT
        self._slot_count = generator.profile.slot_count
        agent = self._create_agent(generator)
        agent.start()
        try:
            await self._serve_while(agent, lambda: not (self._signal_count or self._pause_requests.is_paused))
            agent.give_notice()
            if agent.jobs:
                self._print_event(Departing(len(agent.jobs)))
            await self._serve_while(agent, lambda: bool(agent.jobs), self._notice_seconds)
            await self._serve_while(agent, lambda: not agent.jobs and agent.open_claim_count > 0, CLAIM_TIMEOUT_SECONDS)
            pending_job_count = agent.open_claim_count + sum(job.epoch > 0 for job in agent.jobs.values())
        except _RejectedError as error:
            await self._handle_rejection(error, first_credential)
            return
        finally:
            agent.close()
        self._observer.totals.pending_job_count += pending_job_count
        self._print_totals(self._get_totals(agent))
        # The event loop must still write the close frame.
        await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def _handle_rejection(self, error: _RejectedError, first_credential: str) -> None:
        """Raise `error` unless another agent can do better."""
        models, self._observer.served_models, self._observer.rejection_message = self._observer.served_models, [], None
        if models:
            if await self._run_until_stop(self._back_end.adapt_generator(models)) is False:
                raise error
        # After a change of the credential, either may be the refused one. The next agent finds out.
        elif self._dialer.credential == first_credential:
            if not self._credentials.discard_credential(first_credential):
                raise error
            self._print_event(CredentialRefused(str(error)))

    def _update_credential(self, agent: WorkerAgent) -> None:
        credentials = self._credentials
        renewed_credential, self._observer.renewed_credential = self._observer.renewed_credential, None
        credentials.reload_file()
        # The renewal of the previous credential must not overwrite one that the volunteer has just supplied.
        if renewed_credential and credentials.credential == self._dialer.credential:
            try:
                credentials.save_renewal(renewed_credential)
            except (OSError, ValueError) as error:
                self._print_event(RenewalFailed(str(credentials.path), str(error)))
        if credentials.credential != self._dialer.credential:
            self._dialer.credential = credentials.credential
            self._print_event(CredentialChanged(str(credentials.path)))
            agent.reconnect()

    async def _serve_while(
        self, agent: WorkerAgent, condition: Callable[[], bool], timeout_seconds: float = math.inf
    ) -> None:
        deadline = time.monotonic() + timeout_seconds
        while condition() and time.monotonic() < deadline and self._signal_count < 2:
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            if self._observer.duplicate_message is not None:
                raise WorkerError(self._observer.duplicate_message)
            if self._observer.rejection_message is not None:
                raise _RejectedError(self._observer.rejection_message)
            if time.monotonic() >= self._next_reload_time:
                self._next_reload_time = time.monotonic() + CREDENTIAL_RELOAD_SECONDS
                self._update_credential(agent)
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
