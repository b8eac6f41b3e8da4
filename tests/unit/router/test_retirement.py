"""An extra process passes its tombstones on before it removes its directory, and returns if it is needed."""

import asyncio
from unittest.mock import AsyncMock, Mock

from nobleflow.protocol.identifiers import build_process_id
from nobleflow.router.admin.peer_calls import StoreTombstones
from nobleflow.router.admin.process_status import ProcessStatus
from nobleflow.router.runtime import retirement
from tests.support.waiting import wait_until


async def test_retirement_waits_until_a_remaining_process_stores_the_tombstones(monkeypatch):
    monkeypatch.setattr(retirement, "CHECK_INTERVAL_SECONDS", 0)
    journal = Mock(list_open_segments=list, list_closed_segments=list)
    peers = [Mock(info=Mock(router_id="router-1", process_id=index, is_retiring=index > 0)) for index in range(2)]
    failing, healthy = (Mock(ProcessStatus, load=Mock(accepts_segments=value)) for value in (False, True))
    answers = [[None], [failing]] * retirement.QUIET_CHECK_COUNT + [[healthy]] * retirement.QUIET_CHECK_COUNT
    caller = Mock(call_processes=AsyncMock(side_effect=answers))

    await retirement.wait_for_retirement(journal, Mock(list_peers=lambda: peers), caller)

    assert caller.call_processes.call_count == len(answers)
    caller.call_processes.assert_called_with([0], StoreTombstones(journal.get_tombstones()))


async def test_retirement_does_not_wait_for_a_retired_router(monkeypatch):
    monkeypatch.setattr(retirement, "CHECK_INTERVAL_SECONDS", 0)
    journal = Mock(list_open_segments=list, list_closed_segments=list)
    remaining = Mock(info=Mock(router_id="router-1", process_id=0, is_retiring=False))
    retired = Mock(info=Mock(router_id="router-2"), is_alive=False, is_retired=True)
    list_peers = Mock(side_effect=[[remaining, retired]] * 2 * retirement.QUIET_CHECK_COUNT)
    caller = Mock(call_processes=AsyncMock(return_value=[Mock(ProcessStatus, load=Mock(accepts_segments=True))]))

    await retirement.wait_for_retirement(journal, Mock(list_peers=list_peers), caller)

    assert caller.call_processes.call_count == retirement.QUIET_CHECK_COUNT


async def test_forgotten_process_is_restored_for_a_segment_that_waits_for_it(monkeypatch, tmp_path):
    monkeypatch.setattr(retirement, "_RESTORATION_INTERVAL_SECONDS", 0.001)
    first_id, subscribers = build_process_id("router-1", 0), {}
    journal = Mock(list_open_segments=lambda: [b""], get_leader=lambda _: None, find_members=lambda _: [first_id + 3])
    membership = Mock(
        list_peers=list,
        get_peer={first_id: Mock(is_alive=True)}.get,
        subscribe_to_topic=subscribers.__setitem__,
        announce_to_peers=lambda topic, payload: subscribers[topic](payload),
    )
    config = Mock(data_dir=str(tmp_path), router_id="router-1", processes=1)
    tasks = [
        asyncio.create_task(retirement.restore_lost_processes(config, membership)),
        asyncio.create_task(retirement.announce_missing_members(journal, membership)),
    ]
    try:
        await wait_until((tmp_path / "process-3").exists)
    finally:
        for task in tasks:
            task.cancel()
