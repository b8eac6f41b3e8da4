"""The frames for which no stream waits share the write of a later one."""

from nobleflow.protocol.worker import ClaimResult, Ping, Prepare, Stop
from nobleflow.scheduling.workers.session import WorkerSession
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.workers import WorkerLink


def create_recorded_cluster(monkeypatch):
    """Return a cluster with one worker, and a list that gets the time and the type of each frame for that worker."""
    frames, send_to_agent = [], WorkerLink.send_to_agent

    def record_frame(link, frame):
        frames.append((cluster.events.now, type(frame)))
        send_to_agent(link, frame)

    monkeypatch.setattr(WorkerLink, "send_to_agent", record_frame)
    cluster = SimulatedCluster().start()
    cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(1.5)
    return cluster, frames


def test_stop_of_a_finished_job_and_its_payment_wait_for_a_ping(monkeypatch):
    cluster, frames = create_recorded_cluster(monkeypatch)

    cluster.open_stream(router=cluster.routers[0], answer_length=5)
    cluster.advance_time(4)

    ping_times = {time for time, frame_type in frames if frame_type is Ping}
    deferred_frames = [(time in ping_times, kind) for time, kind in frames if kind in (Stop, ClaimResult)]
    assert deferred_frames == [(True, Stop), (True, ClaimResult)]


def test_stop_of_an_unfinished_job_does_not_wait(monkeypatch):
    cluster, frames = create_recorded_cluster(monkeypatch)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=150)
    cluster.run_until(lambda: client.token_ids)
    frames.clear()
    cluster.run_until(lambda: frames, step_seconds=0.01)

    client.cancel()
    cluster.advance_time(0.2)

    assert [frame_type for _, frame_type in frames] == [Ping, Stop]


def test_deferred_stop_precedes_the_next_prepare(monkeypatch):
    cluster, frames = create_recorded_cluster(monkeypatch)
    first_client = cluster.open_stream(router=cluster.routers[0], answer_length=5)
    cluster.run_until(lambda: first_client.token_ids, step_seconds=0.01)
    monkeypatch.setattr(WorkerSession, "send_ping", lambda *_: None)
    cluster.run_until(lambda: first_client.is_finished, step_seconds=0.01)

    cluster.open_stream(router=cluster.routers[0], answer_length=5)
    cluster.advance_time(0.1)

    assert [frame_type for _, frame_type in frames if frame_type in (Prepare, Stop)] == [Prepare, Stop, Prepare]
