"""A router without a ledger id waits for the routers that may have one."""

import asyncio
from types import SimpleNamespace
from unittest.mock import Mock

import pytest

from nobleflow.ledger.known_ledger import KnownLedger
from nobleflow.protocol.versions import SUPPORTED_VERSIONS, ClusterVersion
from nobleflow.router.admin.process_status import ProcessStatus
from nobleflow.router.runtime import ledger_id
from tests.support.waiting import wait_until


def build_peer(router_id):
    info = SimpleNamespace(
        router_id=router_id, process_id=router_id, peer_address=f"{router_id}:8402", versions=SUPPORTED_VERSIONS
    )
    return SimpleNamespace(is_alive=True, info=info)


@pytest.mark.parametrize("late_id", ["0123456789abcdef", ""], ids=["existing_cluster", "new_cluster"])
async def test_answer_of_another_empty_router_does_not_end_the_wait_for_a_seed(late_id, monkeypatch):
    monkeypatch.setattr(ledger_id, "JOIN_TIMEOUT_SECONDS", 3600)
    known_ledger, peers, calls = KnownLedger(), [build_peer("empty")], []

    async def call_processes(process_ids, request):
        calls.append(request)
        return [Mock(ProcessStatus, ledger_id=late_id if name == "late" else "") for name in process_ids]

    task = asyncio.create_task(
        ledger_id.inherit_ledger_id(
            known_ledger,
            build_peer("own").info,
            SimpleNamespace(list_peers=lambda: peers),
            SimpleNamespace(call_processes=call_processes),
            ClusterVersion(),
            {"empty:8402", "late:8402"},
        )
    )
    await wait_until(lambda: len(calls) > 2 or task.done())
    assert not task.done()

    peers.append(build_peer("late"))
    await task

    assert known_ledger.ledger_id == late_id
