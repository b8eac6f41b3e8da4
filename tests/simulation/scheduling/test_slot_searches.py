"""The work of searches for slots is bounded, and their results are of use."""

from math import inf

import pytest

from nobleflow.scheduling.messages import JobReport, Priority
from nobleflow.scheduling.slots.allocator import SlotAllocator
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.warm_standbys import create_cluster, start_stream


@pytest.fixture(autouse=True)
def keep_workers_at_their_routers(monkeypatch):
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)


@pytest.fixture
def handoff_offers(monkeypatch):
    def grant_and_record(allocator, request, *arguments, **keywords):
        offer = grant_slot(allocator, request, *arguments, **keywords)
        offers.extend([offer] * (request.priority is Priority.HANDOFF))
        return offer

    offers, grant_slot = [], SlotAllocator.grant_slot
    monkeypatch.setattr(SlotAllocator, "grant_slot", grant_and_record)
    return offers


def test_many_waiting_handoffs_share_a_rate_and_take_new_slots_at_once(handoff_offers):
    cluster, profile = SimulatedCluster().start(), {"slot_count": 8, "decode_tokens_per_second": 10}
    router = cluster.routers[0]
    workers = [cluster.add_worker(router=router, **profile) for _ in range(30)]
    cluster.advance_time(1.5)
    clients = [cluster.open_stream(router=router, answer_length=300, max_tokens=300) for _ in range(200)]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    for worker in workers:
        worker.drop()
    cluster.advance_time(1)

    handoff_offers.clear()
    cluster.advance_time(2)
    assert len(clients) < len(handoff_offers) / 2 < 1000

    token_counts = {client: len(client.token_ids) for client in clients}
    for _ in workers:
        cluster.add_worker(router=router, **profile)
    cluster.run_until(lambda: all(len(client.token_ids) > count for client, count in token_counts.items()), 1.5)


def test_worker_that_has_hung_gets_no_handoff_after_its_quarantine():
    cluster = create_cluster(worker_count=1, warm_standbys="never", prefill_tokens_per_second=8000)
    client, hung_worker = start_stream(cluster)
    for _ in range(2):
        cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(1)
    hung_worker.generator.suspend()
    cluster.advance_time(20)
    client.cancel()
    session = cluster.routers[0].processes[0].core.get_worker_sessions()[hung_worker.worker_id]
    session.suspend_offers(
        cluster.routers[0].processes[0].machine.monotonic() + 1
    )  # A new stream would otherwise try it.
    client, worker = start_stream(cluster)
    cluster.run_until(lambda: session.worker.is_usable)

    token_count = len(client.token_ids)
    worker.drop()
    cluster.run_until(lambda: len(client.token_ids) > token_count + 5)

    assert client.receipt not in [job.receipt for job in hung_worker.list_jobs()]


def test_late_report_of_an_earlier_job_does_not_stop_the_next_job_on_its_worker(handoff_offers):
    cluster = create_cluster(worker_count=1, warm_standbys="never")
    client, worker = start_stream(cluster, prompt_length=10)
    successor = cluster.add_worker(router=cluster.routers[1])
    cluster.advance_time(2)
    leader, registry = (router.processes[0] for router in cluster.routers[:2])
    worker.drop()
    cluster.run_until(lambda: leader.core._acquirer.acquisitions, step_seconds=0.0002)
    report = JobReport(
        client.receipt, successor.worker_id, 1, 0, "healthy", True, True, 0, 10, 0.0, 0, False, False, False
    )

    leader.core.receive_messages(registry.info.process_id, [report])

    token_count = len(client.token_ids)
    cluster.run_until(lambda: len(client.token_ids) > token_count + 1, timeout_seconds=0.5)
    assert sum(offer.worker_id is not None for offer in handoff_offers) == 1
