"""A router that does not answer one peer's call is retired only once its relayed heartbeats have ended too."""

from types import SimpleNamespace
from unittest.mock import AsyncMock, Mock

import pytest

from nobleflow.protocol.errors import RequestError
from nobleflow.router.admin import routes


@pytest.mark.parametrize(("last_heartbeat_time", "is_retired"), [(-10, True), (0, True), (60, False)])
async def test_silent_router_is_retired_only_without_heartbeats(last_heartbeat_time, is_retired, monkeypatch):
    async def advance_time(seconds):
        clock.now += seconds
        peer.heartbeat_time = min(clock.now, last_heartbeat_time)

    clock = SimpleNamespace(now=0.0, monotonic=lambda: clock.now)
    monkeypatch.setattr(routes, "time", clock)
    monkeypatch.setattr(routes, "asyncio", SimpleNamespace(sleep=advance_time))
    monkeypatch.setattr(routes, "authorize_admin", Mock())
    peer = Mock(info=Mock(process_id=2 << 8, router_id="target"), is_alive=False)
    peer.heartbeat_time = min(clock.now, last_heartbeat_time)
    membership = Mock(list_peers=lambda: [peer])
    caller = Mock(call_processes=AsyncMock(side_effect=lambda process_ids, _: [None] * len(process_ids)))
    api = routes.AdminApi(Mock(), membership, caller, Mock(), list, Mock())
    api._build_cluster_status = AsyncMock(return_value=Mock(find_minority_reason=lambda _: None))
    request = Mock(path_parameters={"router_id": "target"}, head=Mock(query={}))

    if is_retired:
        await api._retire_router(request)
    else:
        with pytest.raises(RequestError, match="is running"):
            await api._retire_router(request)

    assert membership.retire_router.called is is_retired
