"""A prompt that crashes or blocks a back end reaches few workers, and one that only takes long is served."""

import pytest

from nobleflow.protocol.worker import Hello, Refused
from nobleflow.router.core.config import CoreConfig
from nobleflow.scheduling.trust.backend_crash_limiter import MAX_HARMED_WORKERS
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.billing_scenarios import OTHER_WALLET_ID
from tests.support.simulation.worker_scenarios import (
    LONG_PROMPT_LENGTH,
    crash_back_end,
    list_quarantined_ids,
    pause_routers,
    replace_long_preparations,
)


def block_back_end(*_):
    pass


def run_stream(cluster, **fields):
    client = cluster.open_stream(answer_length=5, **fields)
    cluster.run_until(lambda: client.is_finished, timeout_seconds=60)
    return client


@pytest.mark.parametrize("harm_back_end", [crash_back_end, block_back_end])
def test_harmful_prompt_reaches_four_workers_and_its_wallet_cannot_repeat_it(harm_back_end):
    cluster = SimulatedCluster().start(20)
    affected_workers = replace_long_preparations(cluster, harm_back_end)

    assert run_stream(cluster, prompt_length=LONG_PROMPT_LENGTH).end == ("invalid_prompt", 0)
    cluster.advance_time(1)
    fields = {"prompt_length": LONG_PROMPT_LENGTH, "answer_length": 5}
    repeats = [cluster.open_stream(router=router, **fields) for router in cluster.routers]

    assert run_stream(cluster).end == ("stop", 5)
    assert not any(client.receipt for client in repeats)
    assert len(affected_workers) == 4 and not list_quarantined_ids(cluster)


def test_stream_whose_slot_was_lent_gets_an_end_after_four_reports_of_harm():
    cluster = SimulatedCluster().start(8)
    client = cluster.open_stream(prompt_length=LONG_PROMPT_LENGTH, answer_length=2000, max_tokens=2000)
    cluster.run_until(lambda: client.token_ids, timeout_seconds=60)
    client.disconnect()
    cluster.advance_time(12)
    cluster.open_stream(answer_length=4000, max_tokens=4000)
    affected_workers = replace_long_preparations(cluster, block_back_end)
    client.connect()

    cluster.run_until(lambda: client.is_finished, timeout_seconds=45)

    assert client.end[0] == "no_replacement" and len(affected_workers) == 4


def test_workers_that_vanish_with_a_prompt_do_not_fail_it():
    cluster = SimulatedCluster().start(20)

    def prepare_long_job(worker, job, prepare_job):
        worker.drop() if len(affected_workers) <= 8 else prepare_job(job)

    affected_workers = replace_long_preparations(cluster, prepare_long_job)

    assert run_stream(cluster, prompt_length=LONG_PROMPT_LENGTH).end == ("stop", 5)


def test_prompt_that_takes_long_to_tokenize_is_served_by_its_first_worker():
    cluster = SimulatedCluster(config=CoreConfig(warm_standbys="never")).start(20)
    affected_workers = replace_long_preparations(
        cluster, lambda worker, job, prepare_job: worker.machine.call_later(3.2, prepare_job, job)
    )

    assert run_stream(cluster, prompt_length=LONG_PROMPT_LENGTH).end == ("stop", 5)
    assert len(affected_workers) == 1 and not list_quarantined_ids(cluster)


@pytest.mark.parametrize(("report_count", "expected_status"), [(1, 200), (2, 429)])
def test_cancelled_request_counts_against_its_wallet_only_after_two_reports(report_count, expected_status):
    cluster = SimulatedCluster().start(20)

    def prepare_long_job(worker, job, prepare_job):
        crash_back_end(worker, job, None) if len(affected_workers) <= report_count else prepare_job(job)

    affected_workers = replace_long_preparations(cluster, prepare_long_job)
    for _ in range(4 // report_count):
        affected_workers.clear()
        client = cluster.open_stream(prompt_length=LONG_PROMPT_LENGTH, answer_length=5)
        cluster.run_until(lambda: len(affected_workers) > report_count)
        client.cancel()
        cluster.advance_time(2)

    assert run_stream(cluster, prompt_length=LONG_PROMPT_LENGTH).response.status == expected_status


def test_concurrent_harmful_prompts_of_one_wallet_reach_at_most_four_workers():
    cluster = SimulatedCluster().start(20)
    affected_workers = replace_long_preparations(cluster, crash_back_end)
    clients = [cluster.open_stream(prompt_length=LONG_PROMPT_LENGTH, answer_length=5) for _ in range(10)]
    cluster.run_until(lambda: all(client.is_finished for client in clients), timeout_seconds=60)

    assert len(set(affected_workers)) <= MAX_HARMED_WORKERS


def test_harmful_prompts_that_are_cancelled_before_the_crash_reach_at_most_four_workers():
    def crash_after_cancellation(worker, job, _):
        report = Refused(job.receipt, "failed", 0, is_harmful=True)
        worker.machine.call_later(1, lambda: (worker.link.send_frame(report), worker.drop()))

    cluster = SimulatedCluster().start(20)
    affected_workers = replace_long_preparations(cluster, crash_after_cancellation)
    for _ in range(10):
        client = cluster.open_stream(prompt_length=LONG_PROMPT_LENGTH, answer_length=5)
        cluster.advance_time(0.3)
        client.cancel()
        cluster.advance_time(8)

    assert len(set(affected_workers)) <= MAX_HARMED_WORKERS


def test_harmful_prompts_that_hold_every_slot_reach_at_most_four_workers():
    cluster = SimulatedCluster().start(12)
    affected_workers = replace_long_preparations(cluster, crash_back_end)
    clients = [cluster.open_stream(prompt_length=LONG_PROMPT_LENGTH, answer_length=5) for _ in range(60)]

    cluster.run_until(lambda: all(client.is_finished for client in clients), timeout_seconds=60)

    assert len(set(affected_workers)) == MAX_HARMED_WORKERS


def test_long_prompts_that_wait_for_a_permit_leave_a_slot_for_another_wallet():
    cluster = SimulatedCluster().start(20)
    cluster.ledger.create_wallet(OTHER_WALLET_ID, 1000)
    replace_long_preparations(cluster, lambda worker, job, prepare_job: worker.machine.call_later(2, prepare_job, job))
    clients = []
    for _ in range(60):
        clients.append(cluster.open_stream(prompt_length=LONG_PROMPT_LENGTH, answer_length=5))
        cluster.advance_time(0.1)
    assert any(client.error and client.error.code == "overloaded" for client in clients)

    assert run_stream(cluster, wallet_id=OTHER_WALLET_ID).end == ("stop", 5)


def test_valid_long_prompts_are_not_interrupted_while_they_wait_for_each_other():
    cluster = SimulatedCluster(config=CoreConfig(warm_standbys="never")).start(20)
    affected_workers = replace_long_preparations(
        cluster, lambda worker, job, prepare_job: worker.machine.call_later(2, prepare_job, job)
    )
    clients = [cluster.open_stream(prompt_length=LONG_PROMPT_LENGTH, answer_length=5) for _ in range(10)]

    cluster.run_until(lambda: all(client.is_finished for client in clients), timeout_seconds=120)

    assert [client.end for client in clients] == [("stop", 5)] * 10 and len(affected_workers) == 10


@pytest.mark.parametrize("router_index", range(3))
def test_long_prompt_reaches_a_worker_while_any_coordinator_is_cut_off(router_index):
    cluster = SimulatedCluster().start()
    other_router = cluster.routers[router_index - 1]
    cluster.add_worker(router=other_router)
    cluster.advance_time(2)
    affected_workers = replace_long_preparations(cluster, lambda _, job, prepare_job: prepare_job(job))

    cluster.isolate_router(cluster.routers[router_index])
    cluster.open_stream(router=other_router, prompt_length=LONG_PROMPT_LENGTH, answer_length=5)
    cluster.advance_time(0.9)

    assert affected_workers


@pytest.mark.parametrize("pause_seconds", [2, 5])
def test_prompts_that_wait_for_a_permit_survive_a_pause_of_their_router(pause_seconds):
    cluster = SimulatedCluster().start()
    cluster.ledger.create_wallet(OTHER_WALLET_ID, 10**9)
    for index in range(6):  # Fast prefills leave the permit as the only cause of a wait.
        cluster.add_worker(router=cluster.routers[1 + index % 2], prefill_tokens_per_second=200_000)
    cluster.advance_time(2)
    replace_long_preparations(cluster, lambda worker, job, prepare: worker.machine.call_later(0.3, prepare, job))
    router, fields = cluster.routers[0], {"answer_length": 2000, "max_tokens": 2000}
    clients = [cluster.open_stream(router=router, prompt_length=LONG_PROMPT_LENGTH, **fields) for _ in range(16)]
    cluster.advance_time(0.5)
    assert sum(bool(client.receipt) for client in clients) > 4

    for index in range(200):
        request = cluster.build_request(wallet_id=OTHER_WALLET_ID, **fields)
        cluster.schedule_action(index / 30, cluster.send_request, request, cluster.routers[1 + index % 2])
    pause_routers(cluster, [router], pause_seconds)
    cluster.advance_time(18)

    assert not [client.end for client in clients if client.receipt and client.end]


@pytest.mark.parametrize("outcome", ["refusal", "disconnect", "earlier_release"])
def test_cancelled_prompt_releases_its_permit_once_its_worker_can_report_no_harm(outcome):
    def prepare_long_job(worker, job, _):
        if outcome == "refusal":
            worker.machine.call_later(0.4, worker.link.send_frame, Refused(job.receipt, "unknown_job"))
        elif outcome == "disconnect":
            worker.machine.call_later(0.4, worker.drop)

    cluster = SimulatedCluster().start()
    with pytest.MonkeyPatch.context() as patch:
        if outcome == "earlier_release":
            patch.setattr("nobleflow.worker.agent.Hello", lambda *fields, **_: Hello(*fields))
        for _ in range(4):
            cluster.add_worker()
        cluster.advance_time(2)
    affected_workers = replace_long_preparations(cluster, prepare_long_job)
    client = cluster.open_stream(prompt_length=LONG_PROMPT_LENGTH, answer_length=5)
    cluster.run_until(lambda: client.receipt and affected_workers)
    client.cancel()
    cluster.open_stream(prompt_length=LONG_PROMPT_LENGTH, answer_length=5)

    cluster.run_until(lambda: len(affected_workers) > 1, timeout_seconds=1.5)


def test_waiting_prompts_end_within_15_seconds_after_all_workers_pause():
    cluster = SimulatedCluster().start()
    for index in range(6):
        cluster.add_worker(router=cluster.routers[index % 3], prefill_tokens_per_second=200_000)
    cluster.advance_time(2)
    prepared_workers = replace_long_preparations(
        cluster, lambda worker, job, prepare: worker.machine.call_later(0.1, prepare, job)
    )
    fields = {"prompt_length": LONG_PROMPT_LENGTH, "answer_length": 1200, "max_tokens": 1200}
    clients = [cluster.open_stream(router=cluster.routers[0], **fields) for _ in range(16)]
    cluster.advance_time(0.7)
    accepted_clients = [client for client in clients if client.receipt]
    assert 0 < len(prepared_workers) < len(accepted_clients)

    pause_time = cluster.events.now
    for worker in cluster.workers:
        worker.pause()
    cluster.run_until(lambda: all(client.is_finished for client in accepted_clients), timeout_seconds=60)
    assert {client.end[0] for client in accepted_clients} == {"no_replacement"}

    assert cluster.events.now - pause_time <= 15


def test_short_silences_of_a_busy_worker_do_not_add_up_for_a_prompt_that_waits_for_its_slot():
    cluster = SimulatedCluster().start()
    router = cluster.routers[0]
    busy_worker = cluster.add_worker(router=router, slot_count=1)
    cluster.advance_time(2)
    busy_client = cluster.open_stream(router=router, answer_length=2000, max_tokens=2000)
    cluster.advance_time(1)
    lost_worker = cluster.add_worker(router=router, prefill_tokens_per_second=200_000)
    cluster.advance_time(2)
    replace_long_preparations(cluster, lambda *_: None)
    clients = [cluster.open_stream(router=router, prompt_length=LONG_PROMPT_LENGTH, answer_length=5) for _ in range(2)]
    cluster.advance_time(0.4)
    assert all(client.receipt for client in clients)
    lost_worker.drop()

    for _ in range(8):
        busy_worker.pause()
        cluster.advance_time(2.5)
        busy_worker.machine.resume()
        cluster.advance_time(1.5)

    assert not busy_client.is_finished and not all(client.is_finished for client in clients)


@pytest.mark.parametrize(("prompt_count", "tokenizing_seconds"), [(1, 3.2), (10, 2)])
def test_prompt_that_takes_long_to_tokenize_reaches_only_its_worker_and_a_standby(prompt_count, tokenizing_seconds):
    cluster = SimulatedCluster().start(20)
    receipts = []

    def prepare_slowly(worker, job, prepare_job):
        receipts.append(job.receipt)
        worker.machine.call_later(tokenizing_seconds, prepare_job, job)

    replace_long_preparations(cluster, prepare_slowly)
    clients = [cluster.open_stream(prompt_length=LONG_PROMPT_LENGTH, answer_length=5) for _ in range(prompt_count)]
    cluster.run_until(lambda: all(client.is_finished for client in clients), timeout_seconds=120)

    assert [client.end for client in clients] == [("stop", 5)] * prompt_count and not list_quarantined_ids(cluster)
    assert max(map(receipts.count, receipts)) == 2
