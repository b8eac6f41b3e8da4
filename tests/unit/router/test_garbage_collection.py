import asyncio
import gc
import weakref

import pytest

from nobleflow.router import garbage_collection
from nobleflow.router.garbage_collection import GarbageCollector
from tests.support import wait_until


class Cycle:
    def __init__(self) -> None:
        self.reference = self


@pytest.mark.parametrize("full_interval_seconds", [0.1, 1000])
async def test_young_cycle_is_freed_soon_and_an_old_one_by_a_full_collection(
    monkeypatch: pytest.MonkeyPatch, full_interval_seconds: float
) -> None:
    monkeypatch.setattr(garbage_collection, "MIN_FULL_INTERVAL_SECONDS", full_interval_seconds)
    monkeypatch.setattr(garbage_collection, "MAX_FULL_INTERVAL_SECONDS", full_interval_seconds)
    task = asyncio.create_task(GarbageCollector().run_collections())
    try:
        await wait_until(lambda: not gc.isenabled())
        old_cycle = Cycle()
        old_reference = weakref.ref(old_cycle)
        await wait_for_young_collection()
        del old_cycle
        await wait_for_young_collection()
        await wait_until(lambda: (old_reference() is None) == (full_interval_seconds < 1))
    finally:
        task.cancel()
        gc.enable()


async def wait_for_young_collection() -> None:
    reference = weakref.ref(Cycle())
    await wait_until(lambda: reference() is None)
