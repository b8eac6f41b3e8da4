import asyncio

from nobleflow.network import tasks
from nobleflow.network.tasks import run_background_tasks


async def test_failed_task_is_logged_and_started_again_and_a_defect_is_reported(monkeypatch, caplog) -> None:
    monkeypatch.setattr(tasks, "MIN_RETRY_DELAY_SECONDS", 0)
    defect = KeyError("defect")
    errors, defects, has_recovered = [OSError("full"), defect], [], asyncio.Event()

    async def fail_twice() -> None:
        if errors:
            raise errors.pop(0)
        has_recovered.set()

    with run_background_tasks([fail_twice], defects.append):
        await has_recovered.wait()
    assert defects == [defect]
    assert caplog.messages == ["background task failed"] * 2
