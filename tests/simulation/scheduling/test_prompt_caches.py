"""A conversation returns to the worker that has its prompt cache, and no wallet can use another's."""

import msgspec
import pytest

from nobleflow.protocol.generation import ChatMessage, GenerationRequest
from nobleflow.scheduling.slots.prompt_caches import compute_conversation_key
from tests.simulation.cluster.cluster import WALLET_BALANCE, WALLET_ID, SimulatedCluster

OTHER_WALLET_ID = "other"


def create_cluster(worker_count, *, is_balanced=False):
    """Return the cluster, and the worker and the job of each receipt."""
    cluster = SimulatedCluster().start()
    cluster.ledger.create_wallet(OTHER_WALLET_ID, WALLET_BALANCE)
    jobs = {}
    for _ in range(worker_count):
        worker = cluster.add_worker(router=cluster.routers[0], slot_count=4)

        def record_job(job, worker=worker, prepare_job=worker.generator.prepare_job):
            jobs[job.receipt] = worker, job
            prepare_job(job)

        worker.generator.prepare_job = record_job
    if is_balanced:  # Otherwise rebalancing can move a worker to another router between two turns.
        for router in worker_count * cluster.routers[1:]:
            cluster.add_worker(router=router)
    cluster.advance_time(2)
    return cluster, jobs


def run_turn(cluster, jobs, **fields):
    client = cluster.open_stream(router=cluster.routers[0], has_messages=True, answer_length=3, **fields)
    cluster.run_until(lambda: client.end)
    return jobs[client.receipt]


def test_turns_return_to_their_worker_but_another_wallets_equal_prompt_does_not():
    cluster, jobs = create_cluster(12, is_balanced=True)
    worker_pairs = []
    for prompt_length in range(400, 406):
        first, other, second = [
            run_turn(cluster, jobs, wallet_id=wallet_id, prompt_length=prompt_length)[0]
            for wallet_id in (WALLET_ID, OTHER_WALLET_ID, WALLET_ID)
        ]
        assert first is second
        worker_pairs.append((first, other))
    assert any(first is not other for first, other in worker_pairs)


def test_each_wallet_has_a_scope_of_its_own_that_does_not_name_it():
    cluster, jobs = create_cluster(1)
    wallet_ids = (WALLET_ID, OTHER_WALLET_ID) * 2
    turns = [run_turn(cluster, jobs, wallet_id=wallet_id)[1] for wallet_id in wallet_ids]
    assert [job.cache_scope.decode() for job in turns] == [turns[0].receipt, turns[1].receipt] * 2


def test_cached_tokens_do_not_raise_the_measured_prefill_speed():
    cluster, jobs = create_cluster(1)
    worker, _ = run_turn(cluster, jobs, prompt_length=2000)
    [state] = [s.worker for process in cluster.list_processes() for s in process.core._registry.sessions.values()]
    seconds_per_work, prepare_job = state.estimates.seconds_per_work, worker.generator.prepare_job

    def prepare_cached_job(job):
        job.prefill_position = 1500
        prepare_job(job)

    worker.generator.prepare_job = prepare_cached_job
    run_turn(cluster, jobs, prompt_length=2000)
    assert state.estimates.seconds_per_work == pytest.approx(seconds_per_work, rel=0.3)


def test_conversation_key_depends_on_the_messages_up_to_the_first_question():
    def compute_key(*contents):
        messages = [ChatMessage(*pair) for pair in zip(("system", "user", "assistant", "user"), contents, strict=False)]
        return compute_conversation_key(msgspec.msgpack.encode(GenerationRequest(messages=messages)))

    assert compute_key("s", "a") == compute_key("s", "a", "b", "c")
    assert len({compute_key("s", "a"), compute_key("s", "b"), compute_key("t", "a")}) == 3
