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
    """Create cycles until a collection finds one."""
    references = []
    await wait_until(lambda: references.append(weakref.ref(Cycle())) or not all(item() for item in references))


async def test_old_cycle_is_freed_once_per_doubling_of_memory(
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    resident_bytes = 0
    monkeypatch.setattr(garbage_collection, "INTERVALS_PER_MEMORY_CHECK", 1)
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


def test_young_objects_are_only_sampled_while_no_collection_finds_garbage(monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(garbage_collection, "INTERVALS_AFTER_GARBAGE", 12)
    monkeypatch.setattr(garbage_collection, "YOUNG_INTERVAL_SECONDS", 0)
    coroutine, references = run_collections(), {}
    gc.collect()
    try:
        coroutine.send(None)
        for interval_number in range(1, 41):
            if interval_number in (5, 10, 13, 24, 37, 40):
                references[interval_number] = weakref.ref(Cycle())
            coroutine.send(None)
        assert [number for number, reference in references.items() if reference() is None] == [10, 13, 24, 40]
    finally:
        coroutine.close()
        gc.enable()
