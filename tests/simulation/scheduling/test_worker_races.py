"""A correct worker's frames that cross a router's commands, or that arrive together."""

import pytest

from nobleflow.protocol.worker import Accepted, Extend, JobRun, Refused, Report
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.behaviors import POISON_TOKEN_ID, Trait
from tests.simulation.cluster.cluster import SimulatedCluster


def start_stream(answer_length, config=None):
    """Return a cluster whose first router holds the stream's leader, worker and reader."""
    cluster = SimulatedCluster(config=config).start()
    worker = cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=answer_length)
    cluster.run_until(lambda: client.token_ids)
    return cluster, client, worker


@pytest.mark.parametrize("answer_length", range(6, 11))
def test_worker_that_closes_right_after_its_last_token_is_paid(answer_length):
    cluster, client, worker = start_stream(answer_length)
    cluster.min_flush_seconds = 0.05
    cluster.run_until(lambda: worker.agent.jobs[client.receipt].finish_reason, step_seconds=0.001)
    worker.drop()

    cluster.run_until(lambda: not cluster.ledger.count_open_reservations())

    assert cluster.ledger.state.earnings == {worker.worker_id: answer_length}


def test_replaced_worker_is_stopped_as_its_successor_is_assigned():
    cluster, client, worker = start_stream(200)
    successor = cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(0.5)
    worker.agent.give_notice()
    cluster.run_until(lambda: any(job.epoch for job in successor.agent.jobs.values()), step_seconds=0.005)

    cluster.advance_time(0.02)

    assert client.receipt not in worker.agent.jobs


class RefuseEarlierPrepare(Trait):
    """What the router sees if it has sent Prepare, Stop and Prepare, and only the first was refused."""

    def filter_sent(self, worker, frame):
        return [Refused(frame.receipt, "full"), frame] if isinstance(frame, Accepted) else [frame]


def test_job_that_is_accepted_after_a_refusal_is_not_left_on_the_worker():
    cluster = SimulatedCluster().start(1)
    [worker] = cluster.workers
    worker.behavior = [RefuseEarlierPrepare()]
    client = cluster.open_stream(answer_length=10)
    cluster.run_until(lambda: worker.agent.jobs, step_seconds=0.005)
    cluster.advance_time(0.1)
    client.cancel()

    cluster.advance_time(1)

    assert client.end.reason == "cancelled" and not worker.agent.jobs


@pytest.mark.parametrize("outage_seconds", [0.3, 0.5, 0.7])
@pytest.mark.parametrize("delay_seconds", [0.05, 0.15, 0.3])
def test_early_tokens_do_not_outlive_the_prefix_that_they_continue(outage_seconds, delay_seconds):
    config = CoreConfig(warm_standbys="always", warm_standby_seconds=0.003)
    cluster, client, worker = start_stream(100, config)
    standby = cluster.add_worker(router=cluster.routers[0], round_trip_seconds=0.25, decode_tokens_per_second=40)
    cluster.run_until(lambda: standby.agent.jobs)
    cluster.advance_time(0.5)
    worker.outage_until = cluster.events.now + outage_seconds
    cluster.advance_time(outage_seconds + delay_seconds)
    worker.drop()

    cluster.run_until(lambda: not cluster.ledger.count_open_reservations())

    assert client.end == ("stop", 100)
    cluster.checker.check_final_state()


class SendOutdatedEarlyToken(Trait):
    """What the router sees if an early token of a shorter prefix was in flight as it sent Extend."""

    def filter_received(self, worker, frame):
        if isinstance(frame, Extend) and frame.decodes:
            offset, handle = frame.prefix_offset + len(frame.prefix_token_ids), worker.agent.jobs[frame.receipt].handle
            worker.link.send_frame(Report([JobRun(handle, 0, offset, [POISON_TOKEN_ID], None, offset - 1)], 0, 0.0))
        return [frame]


def test_early_token_of_another_prefix_is_discarded_although_its_offset_fits():
    cluster, client, worker = start_stream(40)
    cluster.add_worker(router=cluster.routers[0]).behavior = [SendOutdatedEarlyToken()]
    cluster.advance_time(0.5)
    worker.drop(is_silent=True)

    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 40) and POISON_TOKEN_ID not in client.token_ids
