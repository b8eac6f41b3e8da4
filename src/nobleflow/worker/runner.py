"""Runs one agent on the event loop until a signal or a permanent rejection."""

import asyncio
import signal
import time
from collections.abc import Callable, Sequence
from random import Random

import msgspec

from nobleflow.worker.agent import WorkerAgent
from nobleflow.worker.interface import Dialer, Generator, WorkerError
from nobleflow.worker.status import Departing, Event, StatusObserver

STATUS_INTERVAL_SECONDS = 10.0
POLL_INTERVAL_SECONDS = 0.1


async def serve_jobs(
    generator: Generator,
    dialer: Dialer,
    *,
    router_urls: Sequence[str],
    uses_discovery: bool,
    notice_seconds: float,
    print_event: Callable[[Event], None],
) -> None:
    """Serve until SIGINT or SIGTERM, then give notice and wait at most `notice_seconds`, or for a second signal."""
    loop = asyncio.get_running_loop()
    observer = StatusObserver(print_event)
    agent = WorkerAgent(
        generator,
        router_urls=router_urls,
        uses_discovery=uses_discovery,
        dialer=dialer,
        clock=time,
        timers=loop,
        random=Random(),
        observer=observer,
    )
    departure_deadline = float("inf")

    def handle_signal() -> None:
        nonlocal departure_deadline
        departure_deadline = 0.0 if agent.is_departing else time.monotonic() + notice_seconds
        if not agent.is_departing:
            agent.give_notice()
            if agent.jobs:
                print_event(Departing(len(agent.jobs)))

    def get_totals() -> Event:
        return msgspec.structs.replace(
            observer.totals,
            is_connected=agent.is_connected,
            used_slot_count=agent.used_slot_count,
            slot_count=generator.profile.slot_count,
        )

    for signal_number in (signal.SIGINT, signal.SIGTERM):
        loop.add_signal_handler(signal_number, handle_signal)
    agent.start()
    printed_totals, next_status_time = get_totals(), time.monotonic() + STATUS_INTERVAL_SECONDS
    try:
        while time.monotonic() < departure_deadline and (agent.jobs or not agent.is_departing):
            await asyncio.sleep(POLL_INTERVAL_SECONDS)
            if observer.rejection_message is not None:
                raise WorkerError(observer.rejection_message)
            if time.monotonic() >= next_status_time and (totals := get_totals()) != printed_totals:
                print_event(totals)
                printed_totals, next_status_time = totals, time.monotonic() + STATUS_INTERVAL_SECONDS
    finally:
        agent.close()
    print_event(get_totals())
    # The event loop must still write the close frame.
    await asyncio.sleep(POLL_INTERVAL_SECONDS)
