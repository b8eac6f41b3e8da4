"""A worker is judged by what it did at the present offset and in its whole epoch, whoever leads the stream."""

from math import inf

import pytest
from msgspec.structs import replace

from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.simulated_model import CONTROL_TOKEN_ID
from nobleflow.protocol.timeouts import REATTACHMENT_SECONDS
from nobleflow.protocol.worker import MAX_RUN_TOKENS, JobRun, Notice, Report
from nobleflow.router.core.config import CoreConfig
from nobleflow.worker import simulated
from tests.simulation.cluster.behaviors import FinishEarly, RefuseJobs
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import (
    ATTRACTIVE_PROFILE,
    list_quarantined_ids,
    send_claim,
    settle_stream,
)


@pytest.fixture(autouse=True)
def disable_rebalancing(monkeypatch):
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)


def create_cluster_with_empty_answers(empty_answer_count):
    """The workers that answer with no token are tried before the last worker."""
    cluster = SimulatedCluster().start()
    for _ in range(empty_answer_count):
        cluster.add_worker(router=cluster.routers[0], **ATTRACTIVE_PROFILE).behavior = [FinishEarly("stop", 0)]
    cluster.add_worker(router=cluster.routers[1])
    cluster.advance_time(1.5)
    return cluster


@pytest.mark.parametrize("empty_answer_count", [1, 2, 3])
@pytest.mark.parametrize("has_replacement", [False, True])
def test_earlier_empty_answers_do_not_end_an_answer_whose_worker_is_lost(empty_answer_count, has_replacement):
    cluster = create_cluster_with_empty_answers(empty_answer_count)
    lost_worker = cluster.workers[-1]
    client = cluster.open_stream(router=cluster.routers[0], answer_length=100)
    cluster.run_until(lambda: len(client.token_ids) >= 20)
    assert len(cluster.query_stream(client.receipt).assignments) == empty_answer_count + 1

    lost_worker.drop()
    cluster.advance_time(3)
    if has_replacement:
        cluster.add_worker()

    assert not settle_stream(cluster, client).get(lost_worker.worker_id)
    assert client.end == (("stop", 100) if has_replacement else ("no_replacement", len(client.token_ids)))


def complete_answer_on_every_worker(cluster):
    def are_all_proven():
        sessions = [s for process in cluster.list_processes() for s in process.core.get_worker_sessions().values()]
        return all(session.worker.history.is_proven for session in sessions)

    for _ in range(40):
        if not are_all_proven():
            for _ in range(60):
                cluster.open_stream(answer_length=5, max_tokens=10)
            cluster.advance_time(2)
    assert are_all_proven()


@pytest.mark.parametrize(("are_proven", "max_worker_count"), [(True, 8), (False, 32)])
def test_empty_answer_reaches_a_bounded_number_of_workers(are_proven, max_worker_count):
    cluster = SimulatedCluster().start(60)
    if are_proven:
        complete_answer_on_every_worker(cluster)
    client = cluster.open_stream(answer_length=0)

    settle_stream(cluster, client)

    assert client.end == ("stop", 0)
    receipt_sets = [{job.receipt for job in worker.list_jobs()} for worker in cluster.workers]
    assert 4 <= sum(client.receipt in receipts for receipts in receipt_sets) <= max_worker_count


@pytest.mark.parametrize("defective_count", [3, 12, 40])
def test_workers_whose_answers_are_always_empty_empty_none_and_are_quarantined(defective_count):
    cluster = create_cluster_with_empty_answers(defective_count)
    if defective_count > 32:
        settle_stream(cluster, cluster.open_stream(router=cluster.routers[1], answer_length=5))
    for wallet_id in ("first", "second", "third"):
        cluster.ledger.create_wallet(wallet_id, 1000)
        client = cluster.open_stream(router=cluster.routers[0], wallet_id=wallet_id, answer_length=5)
        settle_stream(cluster, client)
        assert client.end == ("stop", 5)

    assert list_quarantined_ids(cluster)


def test_workers_that_agree_on_an_empty_answer_are_not_quarantined():
    cluster = create_cluster_with_empty_answers(2)
    for wallet_id in ("first", "second"):
        cluster.ledger.create_wallet(wallet_id, 1000)
        client = cluster.open_stream(router=cluster.routers[0], wallet_id=wallet_id, answer_length=30)
        settle_stream(cluster, client)
        assert len(cluster.query_stream(client.receipt).assignments) == 3

    assert not list_quarantined_ids(cluster)


@pytest.mark.parametrize("answer_length", [1, 30])
def test_prompts_that_rarely_give_text_quarantine_no_worker(answer_length):
    """Each stream's text comes from another worker, whose earlier answers were empty."""
    cluster = SimulatedCluster().start(12)
    for index, writer in enumerate(cluster.workers[:6]):
        for worker in cluster.workers:
            worker.behavior = [] if worker is writer else [FinishEarly("stop", 0)]
        cluster.ledger.create_wallet(f"wallet-{index}", 1000)
        client = cluster.open_stream(
            router=cluster.routers[0], wallet_id=f"wallet-{index}", answer_length=answer_length
        )
        settle_stream(cluster, client)
        assert client.end == ("stop", answer_length)

    assert not list_quarantined_ids(cluster)


@pytest.mark.parametrize("kills_leader", [False, True])
@pytest.mark.parametrize(
    ("control_offsets", "is_valid"),
    [(range(120, 136), True), ([*range(70, 88), *range(120, 136)], False)],
    ids=["within_limit", "beyond_limit"],
)
def test_limit_on_control_tokens_covers_the_whole_epoch(monkeypatch, kills_leader, control_offsets, is_valid):
    answer = [CONTROL_TOKEN_ID if offset in control_offsets else 7 for offset in range(180)]
    monkeypatch.setattr(simulated, "generate_tokens", lambda _, prefix, nonce, count: answer[len(prefix) :][:count])
    cluster = create_cluster_with_empty_answers(0)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=len(answer))
    cluster.run_until(lambda: len(client.token_ids) >= 110)
    if kills_leader:
        cluster.routers[0].kill()

    settle_stream(cluster, client)

    assert (client.token_ids == answer) == is_valid


@pytest.mark.parametrize(
    ("control_offsets", "loss_offset"), [(range(120, 136), 100), ([*range(2, 10), *range(17, 22)], 11)]
)
def test_successor_has_its_own_and_the_unused_allowance_of_control_tokens(monkeypatch, control_offsets, loss_offset):
    answer = [CONTROL_TOKEN_ID if offset in control_offsets else 7 for offset in range(180)]
    monkeypatch.setattr(simulated, "generate_tokens", lambda _, prefix, nonce, count: answer[len(prefix) :][:count])
    cluster = create_cluster_with_empty_answers(0)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=len(answer))
    cluster.run_until(lambda: len(client.token_ids) >= loss_offset, step_seconds=0.01)

    cluster.workers[0].drop()
    cluster.add_worker()
    settle_stream(cluster, client)

    assert client.token_ids == answer


@pytest.mark.parametrize("clock_offset_seconds", [-86_400, 0])
def test_speed_limit_applies_after_a_takeover(clock_offset_seconds):
    cluster = create_cluster_with_empty_answers(0)
    cluster.routers[0].processes[0].machine.unix_offset_seconds += clock_offset_seconds
    [worker] = cluster.workers
    client = cluster.open_stream(router=cluster.routers[0], answer_length=30_000, max_tokens=30_000)
    cluster.run_until(lambda: client.token_ids)
    cluster.routers[0].kill()
    cluster.advance_time(2)

    job = worker.agent.jobs[client.receipt]
    for offset in range(0, 30_000, MAX_RUN_TOKENS):
        token_ids = [7] * min(MAX_RUN_TOKENS, 30_000 - offset)
        worker.link.send_frame(Report([JobRun(job.handle, job.epoch, offset, token_ids)], 0, 0.0))

    assert not any(settle_stream(cluster, client).values())
    assert len(client.token_ids) < 6 * SIMULATED_MODEL.max_tokens_per_second


@pytest.mark.parametrize("clock_offset_seconds", [-86_400, 0, 86_400])
def test_backlog_within_the_speed_limit_is_accepted_after_a_takeover(clock_offset_seconds):
    config = CoreConfig(models=(replace(SIMULATED_MODEL, max_tokens_per_second=210),))
    cluster = SimulatedCluster(config=config).start()
    worker = cluster.add_worker(router=cluster.routers[1], decode_tokens_per_second=200)
    cluster.advance_time(1.5)
    cluster.routers[0].processes[0].machine.unix_offset_seconds += clock_offset_seconds
    client = cluster.open_stream(router=cluster.routers[0], answer_length=2500, max_tokens=3000)
    cluster.run_until(lambda: client.token_ids)
    client.disconnect()
    cluster.advance_time(7)
    cluster.routers[0].kill()

    client.connect(cluster.routers[1])

    assert settle_stream(cluster, client) == {worker.worker_id: 2500}


def restart_all_routers(cluster, outage_seconds):
    for router in cluster.routers:
        router.kill()
    cluster.advance_time(outage_seconds)
    for router in cluster.routers:
        router.start()


def test_speed_limit_applies_after_a_restart_of_all_routers():
    cluster = SimulatedCluster().start(1)
    [worker], started_at = cluster.workers, cluster.events.now
    client = cluster.open_stream(answer_length=30_000, max_tokens=30_000)
    cluster.run_until(lambda: client.token_ids)
    restart_all_routers(cluster, outage_seconds=0)
    cluster.run_until(lambda: len(client.token_ids) > 60)

    job = worker.agent.jobs[client.receipt]
    for offset in range(0, 30_000, MAX_RUN_TOKENS):
        token_ids = [7] * min(MAX_RUN_TOKENS, 30_000 - offset)
        worker.link.send_frame(Report([JobRun(job.handle, job.epoch, offset, token_ids)], 0, 0.0))
    cluster.advance_time(2)

    allowed_seconds = cluster.events.now - started_at + REATTACHMENT_SECONDS
    assert len(client.token_ids) < allowed_seconds * SIMULATED_MODEL.max_tokens_per_second


@pytest.mark.parametrize(("tokens_per_second", "answer_length"), [(20, 500), (20, 900), (200, 2500), (200, 8000)])
def test_backlog_of_a_correct_worker_is_delivered_and_paid_after_a_long_outage(
    monkeypatch, tokens_per_second, answer_length
):
    monkeypatch.setattr("nobleflow.worker.link.MAX_BACKOFF_SECONDS", 1)  # It must reconnect within 3 s.
    config = CoreConfig(models=(replace(SIMULATED_MODEL, max_tokens_per_second=1.05 * tokens_per_second),))
    cluster = SimulatedCluster(config=config).start()
    worker = cluster.add_worker(decode_tokens_per_second=tokens_per_second)
    cluster.advance_time(1.5)
    client = cluster.open_stream(answer_length=answer_length, max_tokens=10_000)
    cluster.run_until(lambda: client.token_ids)
    cluster.add_worker()

    restart_all_routers(cluster, outage_seconds=30)
    cluster.run_until(lambda: client.is_finished, timeout_seconds=10 + answer_length / tokens_per_second)

    assert settle_stream(cluster, client) == {worker.worker_id: answer_length}
    assert client.end == ("stop", answer_length) and not list_quarantined_ids(cluster)


def test_warm_standby_confirms_a_full_context(monkeypatch):
    monkeypatch.setattr("nobleflow.api.validation._BYTES_PER_TOKEN_ESTIMATE", 6)
    config = CoreConfig(models=(replace(SIMULATED_MODEL, context_tokens=4096),), warm_standbys="always")
    cluster = SimulatedCluster(config=config).start()
    for _ in range(2):
        cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=199, has_messages=True, prompt_length=3946)
    cluster.run_until(lambda: client.token_ids and all(worker.agent.jobs for worker in cluster.workers))
    author = cluster.get_assigned_worker(client)

    assert settle_stream(cluster, client) == {author.worker_id: 150}
    assert client.end == ("length", 150) and not list_quarantined_ids(cluster)


class RefuseFirstJobs(RefuseJobs):
    job_count = 0

    def filter_received(self, worker, frame):
        self.job_count += type(frame).__name__ == self.frame_name
        return super().filter_received(worker, frame) if self.job_count <= 2 else [frame]


def start_preempted_stream(**profile):
    cluster = SimulatedCluster().start()
    worker = cluster.add_worker(router=cluster.routers[1], **profile)
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=400, max_tokens=500)
    cluster.run_until(lambda: len(client.token_ids) >= 20)
    client.disconnect()
    cluster.run_until(lambda: not worker.agent.jobs)
    return cluster, client, worker


def test_preempted_worker_is_no_candidate_once_another_has_continued():
    """Two refusals make the leader ask both other workers at once. The successor gives notice during its prefill."""
    cluster, client, first_worker = start_preempted_stream(round_trip_seconds=0.15, prefill_tokens_per_second=15)
    shared_behavior = [RefuseFirstJobs("full", "Prepare")]
    for _ in range(3):
        cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=100).behavior = shared_behavior
    cluster.advance_time(1.5)

    client.connect(cluster.routers[0])
    cluster.run_until(lambda: cluster.get_assigned_worker(client) is not first_worker, step_seconds=0.005)
    successor = cluster.get_assigned_worker(client)
    successor.link.send_frame(Notice())
    for worker in cluster.workers[1:]:
        if worker is not successor:
            worker.drop()

    assert set(settle_stream(cluster, client)) == {successor.worker_id}
    assert [job.epoch for job in first_worker.list_jobs()] == [1, 0]


def test_earlier_epoch_of_a_worker_that_is_chosen_again_is_not_fenced():
    cluster, client, worker = start_preempted_stream()
    client.connect(cluster.routers[0])
    cluster.run_until(lambda: len(client.token_ids) > 100)

    assert send_claim(worker, client.receipt) == {("pending", 0)}
    assert settle_stream(cluster, client) == {worker.worker_id: 400}
    cluster.advance_time(1)
    assert send_claim(worker, client.receipt) == {("paid", 400)}
