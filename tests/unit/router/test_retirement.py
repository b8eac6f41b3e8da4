"""An extra process passes its tombstones on before it removes its directory."""

from unittest.mock import AsyncMock, Mock

from nobleflow.router import retirement
from nobleflow.router.peer_calls import StoreTombstones
from nobleflow.router.process_status import ProcessStatus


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
