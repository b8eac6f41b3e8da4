"""Open bugs of slow, isolated or saturated routers. Each test asserts the promised behavior. See journal/bugs."""

import pytest

from nobleflow.client.failover import DEFAULT_HEDGE_AFTER_SECONDS
from tests.support.simulation.saturation import STREAM_COUNT, count_requests, start_streams
from tests.unit.connections.support import measure_last_waits


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="saturation-3: resumes wait for their handshakes in turn")
def test_saturation_3_backlog_after_a_crash_serves_a_connection_before_its_client_hedges():
    assert min(measure_last_waits(has_resumes=True)) < DEFAULT_HEDGE_AFTER_SECONDS


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="saturation-6: renewals outrun a backlog on their link")
def test_saturation_6_requests_are_not_repeated_while_their_answers_wait_in_a_link(monkeypatch):
    cluster, router, _ = start_streams()
    router.kill()
    cluster.delay_links(cluster.routers[1], 0.3, 20)
    cluster.advance_time(8)

    assert count_requests(monkeypatch, cluster, 4) < STREAM_COUNT
