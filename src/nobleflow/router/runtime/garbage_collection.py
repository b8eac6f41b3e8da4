"""Garbage collection with short pauses. journal/memory.md has the measurements.

CPython collects after a number of allocations net of deallocations. Under steady load that count barely moves, so
the youngest generation grows to hold every open stream, and each collection is as slow as a full one.

A full collection stalls every stream for 0.2 s or more, and only a cycle that outlives a young collection needs one.
A test keeps such cycles out, so a full collection is only the last defence against running out of memory.

The same test keeps young cycles out, so a young collection rarely finds anything. While none does, only a sample of
the young objects is searched.
"""

import asyncio
import gc
import logging
from itertools import count

from nobleflow.router.admin.process_status import read_resident_bytes

YOUNG_INTERVAL_SECONDS = 0.1
INTERVALS_PER_MEMORY_CHECK = 150
INTERVALS_PER_SAMPLE = 10
INTERVALS_AFTER_GARBAGE = 100
"""Every interval has a young collection until this many have found nothing."""
MIN_RESIDENT_LIMIT_BYTES = 1 << 30

logger = logging.getLogger(__name__)


async def run_collections() -> None:
    """Replace the automatic collections, until cancelled."""
    gc.disable()
    resident_limit_bytes, sampling_start_index = MIN_RESIDENT_LIMIT_BYTES, 0
    for index in count(1):
        await asyncio.sleep(YOUNG_INTERVAL_SECONDS)
        if index >= sampling_start_index and index % INTERVALS_PER_SAMPLE:
            _promote_young_objects()
        elif gc.collect(0):
            sampling_start_index = index + INTERVALS_AFTER_GARBAGE
        if index % INTERVALS_PER_MEMORY_CHECK == 0 and (resident_bytes := read_resident_bytes()) > resident_limit_bytes:
            fields = {"resident_bytes": resident_bytes, "garbage_object_count": gc.collect()}
            logger.warning("memory growth caused a full collection", extra=fields)
            resident_limit_bytes = max(2 * read_resident_bytes(), MIN_RESIDENT_LIMIT_BYTES)


def _promote_young_objects() -> None:
    """Move them to the oldest generation without visiting their references."""
    gc.freeze()
    gc.unfreeze()
