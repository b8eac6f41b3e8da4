"""A worker that overstates a prompt must not cut the answer short while the only other worker can refute it."""

import pytest
from msgspec.structs import replace

from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.worker import Accepted, Extend, Prepare
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.behaviors import IgnoreFrames, Misreport, Trait
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import list_quarantined_ids, settle_stream


class IgnoreExtensions(IgnoreFrames):
    """It sends no early tokens, which no worker has to."""

    def __init__(self):
        super().__init__(Extend.__name__)
        self.prepare_count = 0

    def filter_received(self, worker, frame):
        self.prepare_count += isinstance(frame, Prepare)
        return super().filter_received(worker, frame)


class DelayAcceptances(Trait):
    def __init__(self, delay_seconds):
        self._delay_seconds = delay_seconds

    def filter_sent(self, worker, frame):
        if not isinstance(frame, Accepted):
            return [frame]
        worker.cluster.events.schedule(self._delay_seconds, worker.link.send_frame, frame)
        return []


def verify_refutation(trait, **profile):
    config = CoreConfig(models=(replace(SIMULATED_MODEL, context_tokens=4096),))
    cluster = SimulatedCluster(config=config).start()
    liar = cluster.add_worker(router=cluster.routers[0], **profile)
    correct_worker = cluster.add_worker(router=cluster.routers[1], **profile)
    cluster.advance_time(2)
    liar.behavior, correct_worker.behavior = [Misreport(Accepted, "prompt_token_count", 4094)], [trait]

    client = cluster.open_stream(
        router=cluster.routers[0], answer_length=100, max_tokens=100, has_messages=True, prompt_length=1200
    )

    assert settle_stream(cluster, client) == {correct_worker.worker_id: 98}
    assert client.end == ("length", 100) and list_quarantined_ids(cluster) == [liar.worker_id]


def test_refuting_worker_keeps_its_job_while_the_leader_waits_for_a_second_count():
    verify_refutation(trait := IgnoreExtensions(), prefill_tokens_per_second=100_000)
    assert trait.prepare_count == 1


@pytest.mark.parametrize("delay_seconds", [1, 2])
def test_refuting_worker_may_answer_late(delay_seconds):
    verify_refutation(DelayAcceptances(delay_seconds))
