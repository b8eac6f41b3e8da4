"""Garbage collection with short pauses. journal/process-model.md has the measurements.

CPython collects after a number of allocations net of deallocations. Under steady load that count barely moves, so
the youngest generation grows to hold every open stream, and each collection is as slow as a full one.
"""

import asyncio
import gc
import random
import time

YOUNG_INTERVAL_SECONDS = 0.1
MIN_FULL_INTERVAL_SECONDS = 15.0
MAX_FULL_INTERVAL_SECONDS = 240.0
MAX_GARBAGE_OBJECTS = 20_000
"""Only cycles that outlive a young collection need a full one. Finding more than this halves the interval."""


class GarbageCollector:
    def __init__(self) -> None:
        self.max_pause_seconds = 0.0

    async def run_collections(self) -> None:
        """Replace the automatic collections, until cancelled."""
        gc.disable()
        full_interval_seconds = MIN_FULL_INTERVAL_SECONDS
        while True:
            # Processes that start together must not pause together, or a segment's followers would both be late.
            deadline = time.monotonic() + full_interval_seconds * random.uniform(0.75, 1)
            while time.monotonic() < deadline:
                await asyncio.sleep(YOUNG_INTERVAL_SECONDS)
                self._collect_generation(0)
            if self._collect_generation(2) > MAX_GARBAGE_OBJECTS:
                full_interval_seconds = max(full_interval_seconds / 2, MIN_FULL_INTERVAL_SECONDS)
            else:
                full_interval_seconds = min(full_interval_seconds * 2, MAX_FULL_INTERVAL_SECONDS)

    def _collect_generation(self, generation: int) -> int:
        start_time = time.monotonic()
        garbage_count = gc.collect(generation)
        self.max_pause_seconds = max(self.max_pause_seconds, time.monotonic() - start_time)
        return garbage_count
