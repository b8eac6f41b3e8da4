"""A ledger node restarts its servers by cancelling their tasks, so none of those may outlive a cancellation."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from nobleflow.ledger.node.recovery import NodeStatus
from nobleflow.ledger.node.service_process import ServiceProcess
from nobleflow.ledger.service.activity import ServiceActivity


@pytest.mark.parametrize("iteration_count", range(5))
async def test_cancellation_that_coincides_with_a_report_ends_the_reader(iteration_count):
    reports, service = asyncio.StreamReader(), SimpleNamespace(_status=NodeStatus(attempt_id="first"))
    task = asyncio.create_task(ServiceProcess._read_reports(service, reports))
    await asyncio.sleep(0)
    reports.feed_data(msgspec.json.encode(ServiceActivity()) + b"\n")
    for _ in range(iteration_count):
        await asyncio.sleep(0)

    task.cancel()
    reports.feed_eof()
    await asyncio.wait([task])

    assert task.cancelled()
