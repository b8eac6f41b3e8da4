import asyncio
import gc
import weakref

import pytest

from nobleflow.router import garbage_collection
from nobleflow.router.garbage_collection import (
    MAX_FULL_INTERVAL_SECONDS,
    MIN_RESIDENT_LIMIT_BYTES,
    TARGET_GARBAGE_OBJECTS,
    FullCollectionSchedule,
    GarbageCollector,
)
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


def test_process_without_garbage_collects_only_at_the_longest_interval() -> None:
    schedule = FullCollectionSchedule(now=0)

    assert not schedule.is_due(0.49 * MAX_FULL_INTERVAL_SECONDS, MIN_RESIDENT_LIMIT_BYTES)
    assert schedule.is_due(MAX_FULL_INTERVAL_SECONDS, 0)


def test_memory_growth_causes_one_collection_per_doubling() -> None:
    schedule, resident_bytes = FullCollectionSchedule(now=0), MIN_RESIDENT_LIMIT_BYTES + 1
    assert schedule.is_due(1, resident_bytes)

    schedule.record_collection(1, garbage_count=0, resident_bytes=resident_bytes)

    assert not schedule.is_due(1000, 2 * resident_bytes)
    assert schedule.is_due(1000, 2 * resident_bytes + 1)


def test_found_garbage_sets_the_interval_from_its_rate() -> None:
    schedule = FullCollectionSchedule(now=0)

    schedule.record_collection(1000, garbage_count=10 * TARGET_GARBAGE_OBJECTS, resident_bytes=0)

    assert not schedule.is_due(1049, 0)
    assert schedule.is_due(1100, 0)
