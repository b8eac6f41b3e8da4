import asyncio
import gc
import weakref

import pytest

from nobleflow.router.runtime import garbage_collection
from nobleflow.router.runtime.garbage_collection import MIN_RESIDENT_LIMIT_BYTES, run_collections
from tests.support.waiting import wait_until


class Cycle:
    def __init__(self) -> None:
        self.reference = self


async def wait_for_young_collection() -> None:
    reference = weakref.ref(Cycle())
    await wait_until(lambda: reference() is None)


async def test_young_cycle_is_freed_soon_and_an_old_one_once_per_doubling_of_memory(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    resident_bytes = 0
    monkeypatch.setattr(garbage_collection, "YOUNG_COLLECTIONS_PER_MEMORY_CHECK", 1)
    monkeypatch.setattr(garbage_collection, "read_resident_bytes", lambda: resident_bytes)
    task = asyncio.create_task(run_collections())
    try:
        await wait_until(lambda: not gc.isenabled())
        for limit_ratio, is_freed in [(1, False), (1.1, True), (2.1, False), (2.3, True)]:
            old_cycle = Cycle()
            old_reference = weakref.ref(old_cycle)
            await wait_for_young_collection()
            del old_cycle
            resident_bytes = limit_ratio * MIN_RESIDENT_LIMIT_BYTES
            await wait_for_young_collection()
            assert (old_reference() is None) == is_freed
    finally:
        task.cancel()
        gc.enable()
