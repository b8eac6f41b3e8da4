"""Garbage collection with short pauses. journal/process-model.md has the measurements.

CPython collects after a number of allocations net of deallocations. Under steady load that count barely moves, so
the youngest generation grows to hold every open stream, and each collection is as slow as a full one.

A full collection stalls every stream for about 0.2 s, and only a cycle that outlives a young collection needs one.
Streams and connections leave no such cycle, so full collections are rare unless there is evidence of garbage.
"""

import asyncio
import gc
import random
import time

from nobleflow.router.process_status import read_resident_bytes

YOUNG_INTERVAL_SECONDS = 0.1
MIN_FULL_INTERVAL_SECONDS = 15.0
MAX_FULL_INTERVAL_SECONDS = 6 * 3600.0
TARGET_GARBAGE_OBJECTS = 20_000
MIN_RESIDENT_LIMIT_BYTES = 512 << 20


class FullCollectionSchedule:
    """One is due when resident memory has doubled, or when TARGET_GARBAGE_OBJECTS are expected at the measured rate."""

    def __init__(self, now: float) -> None:
        self._collected_at = now
        self.record_collection(now, garbage_count=0, resident_bytes=0)

    def is_due(self, now: float, resident_bytes: int) -> bool:
        return now >= self._deadline or resident_bytes > self._resident_limit_bytes

    def record_collection(self, now: float, *, garbage_count: int, resident_bytes: int) -> None:
        interval_seconds = MAX_FULL_INTERVAL_SECONDS
        if garbage_count:
            expected_seconds = (now - self._collected_at) * TARGET_GARBAGE_OBJECTS / garbage_count
            interval_seconds = min(expected_seconds, interval_seconds)
        self._collected_at = now
        # Processes that start together must not pause together, or a segment's followers would both be late.
        self._deadline = now + interval_seconds * random.uniform(0.5, 1)
        self._resident_limit_bytes = max(2 * resident_bytes, MIN_RESIDENT_LIMIT_BYTES)


class GarbageCollector:
    def __init__(self) -> None:
        self.max_pause_seconds = 0.0

    async def run_collections(self) -> None:
        """Replace the automatic collections, until cancelled."""
        gc.disable()
        schedule = FullCollectionSchedule(time.monotonic())
        while True:
            review_time = time.monotonic() + MIN_FULL_INTERVAL_SECONDS * random.uniform(1, 1.5)
            while time.monotonic() < review_time:
                await asyncio.sleep(YOUNG_INTERVAL_SECONDS)
                self._collect_generation(0)
            if schedule.is_due(time.monotonic(), read_resident_bytes()):
                count = self._collect_generation(2)
                schedule.record_collection(time.monotonic(), garbage_count=count, resident_bytes=read_resident_bytes())

    def _collect_generation(self, generation: int) -> int:
        start_time = time.monotonic()
        garbage_count = gc.collect(generation)
        self.max_pause_seconds = max(self.max_pause_seconds, time.monotonic() - start_time)
        return garbage_count
