"""Open bugs of slow, isolated or saturated routers. Each test asserts the promised behavior. See journal/bugs."""

import pytest

from nobleflow.client.failover import DEFAULT_HEDGE_AFTER_SECONDS
from nobleflow.connections.causes import CpuUsageBySender
from nobleflow.connections.read_queue import ReadQueue


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="saturation-3: the oldest is first until one has expired")
def test_saturation_3_backlog_serves_a_connection_before_its_client_hedges():
    """100 connections arrive in each second, and 50 are served."""
    queue, cause = ReadQueue(serves_newest_first=False), CpuUsageBySender().acquire_cause("source")
    wait_seconds = []
    for step_index in range(350):
        now = step_index / 50
        queue.take_expired_items(now)
        for connection_index in range(2):
            queue.add_item((now, connection_index), cause, 0, now)
        wait_seconds.append(now - next(queue.take_items())[0])

    assert min(wait_seconds[-50:]) < DEFAULT_HEDGE_AFTER_SECONDS
