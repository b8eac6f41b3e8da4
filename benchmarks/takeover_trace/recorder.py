"""Runs as `sitecustomize` in the benchmark and in each router process, so the measured commit needs no change."""

import asyncio
import os
import pickle
import signal
import sys
import time
from pathlib import Path

DIRECTORY = Path(__file__).parent
KILL_FILE_NAME = "killed-at"
RECORDED_SECONDS = 2.0


def record_kill_time(process_group_id, signal_number, kill=os.killpg):
    killed_at = time.monotonic()
    if signal_number == signal.SIGKILL and not (DIRECTORY / KILL_FILE_NAME).exists():
        (DIRECTORY / KILL_FILE_NAME).write_text(repr(killed_at))
    kill(process_group_id, signal_number)


def record_calls(events, owner, name):
    """Before each call of that method, append the time, `name`, a reader's receipt and the first two arguments."""
    method = getattr(owner, name)

    def record_call(instance, *arguments, **keywords):
        values = [getattr(instance, "_receipt", None), *arguments[:2]]
        events.append((time.monotonic(), name, values))
        return method(instance, *arguments, **keywords)

    setattr(owner, name, record_call)


def save_events(process_id, events):
    if not os.fork():  # The router must not stall.
        path = DIRECTORY / str(process_id)
        path.write_bytes(pickle.dumps((process_id, events)))
        path.rename(path.with_suffix(".pickle"))
        os._exit(0)


def patch_core():
    from nobleflow.router.core.router_core import RouterCore
    from nobleflow.scheduling.workers.registry import WorkerRegistry
    from nobleflow.streams.readers.reader import Reader
    from nobleflow.streams.segments.table import SegmentTable
    from nobleflow.streams.service import StreamService

    def start_recording(core, peer_id, handle_link_reset=RouterCore.handle_link_reset):
        if not hasattr(core, "recorded_events") and (DIRECTORY / KILL_FILE_NAME).exists():
            events = core.recorded_events = []
            record_calls(events, RouterCore, "_dispatch_messages")
            record_calls(events, SegmentTable, "start_leading")
            record_calls(events, StreamService, "read_stream")
            record_calls(events, WorkerRegistry, "open_session")
            record_calls(events, Reader, "_finish_deletion_check")
            asyncio.get_running_loop().call_later(RECORDED_SECONDS, save_events, core._info.process_id, events)
        handle_link_reset(core, peer_id)

    RouterCore.handle_link_reset = start_recording


if __name__ == "sitecustomize" and "router" in sys.orig_argv:
    os.register_at_fork(after_in_child=patch_core)
elif __name__ == "sitecustomize" and "bench" in sys.orig_argv:
    os.killpg = record_kill_time
