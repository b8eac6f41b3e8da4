"""The faults of one router's machine. All need root."""

import contextlib
import os
import random
import time
from functools import partial

import psutil

from nobleflow.network.forking import fork_child

THROTTLE_PERIOD_SECONDS = 0.004
PAUSE_SECONDS = (0.05, 0.35)
RUN_SECONDS = (0.1, 0.9)
"""With PAUSE_SECONDS, the host takes 29% of the time."""
LOSS_PERCENT = 8


def spin_for(seconds):
    end_time = time.monotonic() + seconds
    while time.monotonic() < end_time:
        pass


def throttle_cpu(available_share):
    while True:
        time.sleep(-time.monotonic() % THROTTLE_PERIOD_SECONDS)
        spin_for((1 - available_share) * THROTTLE_PERIOD_SECONDS)


def stutter_cpu(seed):
    generator = random.Random(seed)
    while True:
        time.sleep(generator.uniform(*RUN_SECONDS))
        spin_for(generator.uniform(*PAUSE_SECONDS))


def list_processes(router):
    parent = psutil.Process(router.pid)
    return [parent, *parent.children(recursive=True)]


@contextlib.contextmanager
def steal_cpu(router, cpu, spin):
    """Pin `router` to `cpu`, and run `spin` there with real-time priority."""
    for process in list_processes(router):
        for thread in process.threads():
            os.sched_setaffinity(thread.id, {cpu})
    child = fork_child(spin)
    try:
        os.sched_setaffinity(child.pid, {cpu})
        os.sched_setscheduler(child.pid, os.SCHED_FIFO, os.sched_param(1))
        yield
    finally:
        child.kill()
        child.join()


def slow_down_router(router, cpu, available_share):
    return steal_cpu(router, cpu, partial(throttle_cpu, available_share))


def stutter_router(router, cpu, seed):
    return steal_cpu(router, cpu, partial(stutter_cpu, seed))


@contextlib.asynccontextmanager
async def drop_packets(cluster, router):
    """Drop packets in both directions, also those of clients, workers and the ledger."""
    rules = "".join(
        f"ip {field} {router.host} numgen random mod 100 < {LOSS_PERCENT} drop; " for field in ("saddr", "daddr")
    )
    table = f"table bridge loss {{ chain forward {{ type filter hook forward priority 0; {rules}}}; }}"
    await cluster._network._switch.run_script(f"nft '{table}'")
    yield
    await cluster._network._switch.run_script("nft delete table bridge loss")
