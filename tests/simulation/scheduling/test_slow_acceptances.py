"""A worker that takes seconds to accept is a replacement, if no other is quicker."""

import pytest

from tests.simulation.cluster.cluster import SimulatedCluster


def test_worker_that_accepts_within_10_seconds_gets_the_stream():
    cluster = SimulatedCluster().start(1)
    cluster.advance_time(2)
    cluster.workers[0].round_trip_seconds = 3.6
    client = cluster.open_stream(answer_length=5)
    cluster.run_until(lambda: client.is_finished, 60)

    assert client.end == ("stop", 5)


def delay_preparations(worker, delay_seconds):
    """The worker answers pings at once, and `Prepare` and the job's later frames only after `delay_seconds`."""
    handle_frame = worker.agent.handle_frame

    def delay_frame(frame):
        if hasattr(frame, "receipt"):
            worker.machine.call_later(delay_seconds, handle_frame, frame)
        else:
            handle_frame(frame)

    worker.agent.handle_frame = delay_frame


@pytest.mark.parametrize("worker_count", [1, 20])
def test_stream_starts_although_every_worker_is_slow_to_accept(worker_count):
    cluster = SimulatedCluster().start(worker_count)
    cluster.advance_time(2)
    for worker in cluster.workers:
        delay_preparations(worker, 3.6)
    client = cluster.open_stream(answer_length=5)
    cluster.run_until(lambda: client.is_finished, 60)

    assert client.end == ("stop", 5)
