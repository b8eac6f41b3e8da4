"""Whatever the other workers do, a stream advances within a bounded time if a correct worker has a free slot."""

import pytest

from nobleflow.protocol.worker import Assign, Extend, Move, Prepare, Refused
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import (
    ATTRACTIVE_PROFILE,
    fail_jobs,
    fake_steps,
    intercept_frames,
    prefill_slowly,
    refuse_prompts,
)

ANSWER_LENGTH = 20


def reconnect(worker, *, keeps_connection_number=False):
    if keeps_connection_number:
        build_hello = type(worker.agent).build_hello
        worker.agent.build_hello = lambda _: build_hello(worker.agent, 1)
    for process in worker.cluster.list_processes():
        if session := process.core._registry.sessions.get(worker.worker_id):
            session.connection.send_frame(Move(worker.router_urls[0]))


def ignore_prepares(worker):
    intercept_frames(worker, Prepare, lambda _: None)


def refuse_late(worker):
    def send_refusal(frame):
        worker.machine.call_later(0.45, lambda: worker.agent._link.send(Refused(frame.receipt, "full")))

    intercept_frames(worker, Prepare, send_refusal)


def withhold_tokens(worker):
    intercept_frames(worker, (Assign, Extend), lambda _: None)


def withhold_tokens_and_reconnect(worker):
    def repeat_reconnection():
        reconnect(worker, keeps_connection_number=True)
        worker.machine.call_later(1.5, repeat_reconnection)

    withhold_tokens(worker)
    repeat_reconnection()


def create_cluster(faulty_worker_count, inject_fault, **options):
    """The faulty workers look best and are local to the stream's leader."""
    cluster = SimulatedCluster(**options).start()
    for _ in range(faulty_worker_count):
        cluster.add_worker(router=cluster.routers[0], **ATTRACTIVE_PROFILE)
    cluster.advance_time(1)
    for worker in cluster.workers:
        inject_fault(worker)
        fake_steps(worker)
    return cluster


def add_remote_worker(cluster):
    worker = cluster.add_worker(router=cluster.routers[1])
    cluster.advance_time(0.7)
    return worker


def run_stream(cluster, **fields):
    client = cluster.open_stream(router=cluster.routers[0], answer_length=ANSWER_LENGTH, **fields)
    cluster.run_until(lambda: client.is_finished, timeout_seconds=60)
    return client


def list_quarantine_causes(cluster, worker):
    histories = (
        process.core.histories.find_quarantined_workers().get(worker.worker_id) for process in cluster.list_processes()
    )
    return [history and history.quarantine_cause for history in histories]


@pytest.mark.parametrize(
    ("inject_fault", "faulty_worker_count", "max_seconds"),
    [
        (ignore_prepares, 2, 3),
        (ignore_prepares, 100, 6),
        (refuse_late, 100, 6),
        (refuse_prompts, 3, 2),
        (withhold_tokens, 40, 25),
        (withhold_tokens_and_reconnect, 1, 7),
        (withhold_tokens_and_reconnect, 12, 20),
        (prefill_slowly, 12, 30),
    ],
)
def test_stream_reaches_the_only_correct_worker(inject_fault, faulty_worker_count, max_seconds):
    cluster = create_cluster(faulty_worker_count, inject_fault)
    correct_worker = add_remote_worker(cluster)
    started_at = cluster.events.now

    client = run_stream(cluster)

    assert len(client.token_ids) == ANSWER_LENGTH
    assert client.ended_at - started_at < max_seconds
    assert cluster.get_assigned_worker(client) is correct_worker


@pytest.mark.parametrize("inject_fault", [ignore_prepares, refuse_late, withhold_tokens, withhold_tokens_and_reconnect])
def test_stream_without_a_correct_worker_is_interrupted_in_time(inject_fault):
    cluster = create_cluster(1, inject_fault)
    cluster.advance_time(0.5)
    started_at = cluster.events.now

    client = run_stream(cluster)

    assert client.end.reason == "no_replacement"
    assert 10 < client.ended_at - started_at < 15


def test_only_worker_gets_the_stream_after_it_reconnects_during_prepare():
    cluster = create_cluster(1, lambda _: None)
    [worker] = cluster.workers

    def lose_first_prepare(_):
        del worker.agent.handle_frame
        reconnect(worker)

    intercept_frames(worker, Prepare, lose_first_prepare)

    assert len(run_stream(cluster).token_ids) == ANSWER_LENGTH


def test_only_worker_of_a_pool_is_slow_by_an_absolute_bound():
    cluster = create_cluster(1, lambda worker: setattr(worker.generator, "slowdown_factor", 20))
    correct_worker = add_remote_worker(cluster)

    assert cluster.get_assigned_worker(run_stream(cluster)) is correct_worker


@pytest.mark.parametrize("delay_seconds", [1, 1.7, 2.4])
def test_only_worker_of_a_pool_is_slow_against_its_own_earlier_speed(delay_seconds):
    cluster = SimulatedCluster().start()
    worker = cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=40)
    correct_worker = add_remote_worker(cluster)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=200)
    cluster.advance_time(delay_seconds)

    worker.generator.slowdown_factor = 12

    cluster.run_until(lambda: client.is_finished, timeout_seconds=15)
    assert cluster.get_assigned_worker(client) is correct_worker


def test_quarantine_survives_reconnection_to_another_router():
    cluster = create_cluster(1, ignore_prepares, process_count=2)
    [worker] = cluster.workers
    add_remote_worker(cluster)
    while not all(list_quarantine_causes(cluster, worker)):
        assert len(cluster.clients) < 20
        cluster.open_stream(router=cluster.routers[0], answer_length=1)
        cluster.advance_time(0.3)
    worker.drop()
    worker.router_urls = [cluster.routers[2].url]
    worker.start()
    cluster.advance_time(0.5)

    def count_free_slots():
        loads = [process.core.get_load() for process in cluster.routers[2].processes]
        return sum(pool.free_slot_count for load in loads for pool in load.pools.values())

    assert worker.agent.is_connected and count_free_slots() == 0
    cluster.advance_time(2.5)
    assert count_free_slots() == ATTRACTIVE_PROFILE["slot_count"]


def test_slots_of_quarantined_workers_do_not_enlarge_the_headroom():
    cluster = SimulatedCluster().start()
    for _ in range(3):
        cluster.add_worker(router=cluster.routers[0], **ATTRACTIVE_PROFILE | {"slot_count": 64})
    cluster.advance_time(1)
    for worker in cluster.workers:
        fail_jobs(worker)
    cluster.add_worker(router=cluster.routers[0], slot_count=4, prefill_tokens_per_second=100)
    cluster.advance_time(1)
    first_client = cluster.open_stream(router=cluster.routers[0], answer_length=200, prompt_length=60)
    cluster.run_until(lambda: len(first_client.token_ids) > 80, step_seconds=0.05)
    assert all(any(list_quarantine_causes(cluster, worker)) for worker in cluster.workers[:3])

    assert len(run_stream(cluster).token_ids) == ANSWER_LENGTH


def test_false_refusal_of_a_prompt_is_penalized():
    cluster = create_cluster(1, refuse_prompts)
    correct_worker = add_remote_worker(cluster)

    assert len(run_stream(cluster).token_ids) == ANSWER_LENGTH
    assert list_quarantine_causes(cluster, cluster.workers[0]) == ["false_refusal"] * 3
    assert list_quarantine_causes(cluster, correct_worker) == [None] * 3


@pytest.mark.parametrize(("worker_count", "max_seconds"), [(1, 11), (2, 1), (30, 0.5)])
def test_prompt_that_every_worker_refuses_fails_with_its_token_count(worker_count, max_seconds):
    cluster = create_cluster(worker_count, lambda worker: refuse_prompts(worker, 200_000))
    started_at = cluster.events.now

    client = run_stream(cluster)

    end = cluster.query_stream(client.receipt).end
    assert (end.reason, end.token_count, end.prompt_token_count) == ("invalid_prompt", 0, 200_000)
    assert client.ended_at - started_at < max_seconds
    assert not any(process.core.histories.find_quarantined_workers() for process in cluster.list_processes())


def test_one_refusal_does_not_fail_a_prompt_while_another_worker_is_busy():
    cluster = create_cluster(1, refuse_prompts)
    cluster.add_worker(router=cluster.routers[1], slot_count=1)
    cluster.advance_time(1)
    cluster.open_stream(router=cluster.routers[1], answer_length=1000, max_tokens=1000)
    cluster.advance_time(1)

    assert run_stream(cluster).end.reason == "no_replacement"


@pytest.mark.parametrize("worker_count", [1, 3])
def test_empty_answer_is_confirmed_without_a_penalty(worker_count):
    cluster = SimulatedCluster().start(worker_count)
    client = cluster.open_stream(answer_length=0)
    cluster.run_until(lambda: client.is_finished)

    assert (client.end.reason, client.token_ids) == ("stop", [])
    assert not any(process.core.histories.find_quarantined_workers() for process in cluster.list_processes())


def test_long_prompts_go_to_idle_workers_of_other_routers():
    cluster = SimulatedCluster().start()
    for router_index in (0, 0, 0, 1, 1, 1, 2, 2):
        cluster.add_worker(router=cluster.routers[router_index], slot_count=4)
    cluster.advance_time(1)
    local_workers = cluster.workers[:3]
    while not all(worker.agent.jobs for worker in local_workers):
        assert len(cluster.clients) < 12
        cluster.open_stream(router=cluster.routers[0], answer_length=500, max_tokens=500)
        cluster.advance_time(0.1)

    clients = [
        cluster.open_stream(router=cluster.routers[0], answer_length=1, max_tokens=1, prompt_length=131_000)
        for _ in range(3)
    ]
    cluster.advance_time(2)

    workers = {cluster.get_assigned_worker(client) for client in clients}
    assert len(workers) == 3 and workers.isdisjoint(local_workers)


def test_worker_that_overruns_a_moderate_prediction_gets_a_competitor():
    """It predicts 8 s for the overstated prompt and the other worker 5 s, so that one starts at 8 + 2 x 5 s."""
    cluster = SimulatedCluster().start()
    worker = cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=700)
    cluster.advance_time(1)
    prefill_slowly(worker)
    fake_steps(worker)
    add_remote_worker(cluster)
    started_at = cluster.events.now

    client = run_stream(cluster)

    assert len(client.token_ids) == ANSWER_LENGTH and client.ended_at - started_at < 21


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("correct_router_index", [1, 2], ids=["shared_pool", "own_pool"])
def test_competitor_starts_on_one_slot_beside_many_slow_slots(correct_router_index, seed):
    """The slow workers outweigh the correct one in the choice of a pool, and cost less in the choice of a worker."""
    cluster = SimulatedCluster(seed=seed).start()
    cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=20)
    cluster.advance_time(1)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=ANSWER_LENGTH, prompt_length=1000)
    started_at = cluster.events.now
    cluster.advance_time(1)
    for _ in range(3):
        cluster.add_worker(router=cluster.routers[1], slot_count=64, prefill_tokens_per_second=20)
    correct_worker = cluster.add_worker(router=cluster.routers[correct_router_index], slot_count=1)

    cluster.run_until(lambda: correct_worker.agent.jobs, timeout_seconds=60, step_seconds=0.1)

    assert cluster.events.now - started_at < 10
    cluster.run_until(lambda: client.is_finished, timeout_seconds=60)
    assert len(client.token_ids) == ANSWER_LENGTH
    assert cluster.get_assigned_worker(client) is correct_worker
