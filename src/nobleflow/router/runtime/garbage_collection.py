"""Garbage collection with short pauses. journal/memory.md has the measurements.

CPython collects after a number of allocations net of deallocations. Under steady load that count barely moves, so
the youngest generation grows to hold every open stream, and each collection is as slow as a full one.

A full collection stalls every stream for 0.2 s or more, and only a cycle that outlives a young collection needs one.
A test keeps such cycles out, so a full collection is only the last defence against running out of memory.
"""

import asyncio
import gc
import logging

from nobleflow.router.admin.process_status import read_resident_bytes

YOUNG_INTERVAL_SECONDS = 0.1
YOUNG_COLLECTIONS_PER_MEMORY_CHECK = 150
MIN_RESIDENT_LIMIT_BYTES = 1 << 30

logger = logging.getLogger(__name__)


async def run_collections() -> None:
    """Replace the automatic collections, until cancelled."""
    gc.disable()
    resident_limit_bytes = MIN_RESIDENT_LIMIT_BYTES
    while True:
        for _ in range(YOUNG_COLLECTIONS_PER_MEMORY_CHECK):
            await asyncio.sleep(YOUNG_INTERVAL_SECONDS)
            gc.collect(0)
        if (resident_bytes := read_resident_bytes()) > resident_limit_bytes:
            fields = {"resident_bytes": resident_bytes, "garbage_object_count": gc.collect()}
            logger.warning("memory growth caused a full collection", extra=fields)
            resident_limit_bytes = max(2 * read_resident_bytes(), MIN_RESIDENT_LIMIT_BYTES)
