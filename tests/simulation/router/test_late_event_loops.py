"""A process whose passes are long does no work that would make them longer still."""

import pytest

from nobleflow.api.sinks import EventStreamSink
from tests.support.simulation.saturation import STREAM_COUNT, count_requests, start_streams


def run_late_pass(cluster, router):
    router.pause()
    cluster.advance_time(0.15)
    router.processes[0].machine.cpu_seconds += 0.15
    router.resume()
    cluster.advance_time(0.02)


@pytest.mark.parametrize("closed_count", [0, 2])
def test_late_pass_checks_only_the_readers_that_the_kernel_reports_as_closed(monkeypatch, closed_count):
    cluster, router, clients = start_streams()
    checked_sinks = set()
    monkeypatch.setattr(EventStreamSink, "is_connected", lambda sink: checked_sinks.add(sink) or True, raising=False)
    for client in clients[:closed_count]:
        client.response.transport.is_established = lambda: False

    run_late_pass(cluster, router)

    assert len(checked_sinks) == closed_count


@pytest.mark.parametrize("seed", range(3))
def test_requests_to_a_saturated_successor_are_not_repeated_for_ever(monkeypatch, caplog, seed):
    """A lease joins its group only if the answer to a renewal arrives before the next renewal is sent."""
    caplog.set_level("INFO")
    cluster, router, clients = start_streams(seed)
    for survivor, iteration_seconds in zip(cluster.routers[1:], (0.33, 0.29), strict=True):
        cluster.slow_down_router(survivor, iteration_seconds, 20)
        machine = survivor.processes[0].machine
        machine.thread_time = machine.monotonic  # It is busy, and not stopped.
    cluster.advance_time(1)
    router.kill()
    cluster.advance_time(8)
    token_counts = [len(client.token_ids) for client in clients]

    assert count_requests(monkeypatch, cluster, 4) < STREAM_COUNT
    assert all(len(client.token_ids) > count for client, count in zip(clients, token_counts, strict=True))
    assert "segment leadership ended" not in caplog.text
