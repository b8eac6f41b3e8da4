"""Runs inside each router process, as its `sitecustomize`, so that the measured commit needs no change."""

import asyncio
import ctypes
import gc
import json
import os
import sys
import time
from collections import Counter
from itertools import groupby
from pathlib import Path
from types import FunctionType

START_SECONDS, END_SECONDS = 32, 54
"""After the process's start."""


def read_counters(metrics):
    return Counter(seconds=time.thread_time(), requests=metrics.accepted_stream_count)


async def record_stacks(metrics, directory):
    sampler = ctypes.PyDLL(str(directory / "sampler.so"))
    await asyncio.sleep(START_SECONDS)
    start_counters, descriptor = read_counters(metrics), sampler.start_sampling()
    await asyncio.sleep(END_SECONDS - START_SECONDS)
    os.close(descriptor)
    counters = read_counters(metrics) - start_counters
    if not os.fork():  # The router must not stall.
        path = directory / str(os.getpid())
        path.write_text(json.dumps({"counters": counters, "stacks": count_stacks(sampler)}))
        path.rename(path.with_suffix(".json"))
        os._exit(0)


def count_stacks(sampler):
    """Return the number of samples by their function names, outermost first and joined with semicolons."""
    gc.unfreeze()
    names = {id(item.__code__): item.__code__.co_qualname for item in gc.get_objects() if type(item) is FunctionType}
    words = (ctypes.c_long * ctypes.c_long.in_dll(sampler, "word_count").value).in_dll(sampler, "words")
    samples = (addresses for is_end, addresses in groupby(reversed(words), (-1).__eq__) if not is_end)
    stacks = Counter(";".join(filter(None, map(names.get, addresses))) for addresses in samples)
    stacks[""] += words[:].count(-1) - stacks.total()
    return stacks


def patch_core():
    from nobleflow.router.core.router_core import RouterCore

    def initialize_and_record(core, initialize=RouterCore.__init__, **options):
        initialize(core, **options)
        core.recording_task = asyncio.create_task(record_stacks(core.metrics, Path(__file__).parent))

    RouterCore.__init__ = initialize_and_record


if __name__ == "sitecustomize" and "router" in sys.orig_argv:
    os.register_at_fork(after_in_child=patch_core)
