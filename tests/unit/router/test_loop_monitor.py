"""Each stall runs in a process of its own, because the monitor takes over signals."""

import json
import subprocess
import sys

import pytest

from nobleflow.router.runtime import loop_monitor

PROGRAM = """
import asyncio, gc, os, subprocess, sys, time
from nobleflow.network.event_loop import run_event_loop
from nobleflow.network.logs import configure_logging
from nobleflow.router.runtime.loop_monitor import LoopMonitor

def repeat_call(function):
    deadline = time.thread_time() + 0.5
    while time.thread_time() < deadline:
        function()

def cause_code():
    repeat_call(lambda: sum(range(100_000)))

def cause_garbage_collection():
    repeat_call(gc.collect)

def cause_blocking_call():
    time.sleep(1)

def cause_stop_signal():
    os.system(f"kill -STOP {os.getpid()}; sleep 1; kill -CONT {os.getpid()}")

def cause_cpu_contention():
    os.sched_setaffinity(0, [min(os.sched_getaffinity(0))])
    with subprocess.Popen(["sh", "-c", "while :; do :; done"]) as competitor:
        cause_code()
        competitor.kill()

async def run_stall():
    with LoopMonitor().watch_loop():
        await asyncio.sleep(0.2)
        globals()[f"cause_{sys.argv[1]}"]()
        await asyncio.sleep(0.2)

configure_logging()
run_event_loop(run_stall())
"""
HOST_CAUSES = {"cpu_contention", "hypervisor"}


@pytest.mark.parametrize("cause", ["code", "garbage_collection", "blocking_call", "stop_signal", "cpu_contention"])
def test_stall_is_logged_with_its_cause_and_stack(cause):
    result = subprocess.run([sys.executable, "-c", PROGRAM, cause], capture_output=True, text=True, check=True)

    stall = max(map(json.loads, result.stderr.splitlines()), key=lambda line: line["seconds"])
    assert stall["message"] == "event loop stalled"
    assert stall["seconds_by_cause"][cause] > 0.25
    assert stall["cause"] in {cause, *HOST_CAUSES} or cause in HOST_CAUSES
    assert any(frame.startswith(f"__main__.cause_{cause}:") for frame in stall["stack"])


async def test_stop_is_not_attributed_to_the_stolen_time_of_other_processes(monkeypatch) -> None:
    monitor = loop_monitor.LoopMonitor()
    monkeypatch.setattr(monitor, "_measure_steal", lambda: 4.0)
    monitor._was_stopped = True
    monitor._log_stall(loop_monitor._Clocks(6.0, 0.0, 0.0, 0.0))
    assert monitor.stall_seconds_by_cause["stop_signal"] > 5
