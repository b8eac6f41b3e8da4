"""What limits a wallet or a worker holds at every process, and survives restarts and partitions."""

from math import inf

import pytest

from nobleflow.cluster.shared_tables import REPAIR_INTERVAL_SECONDS, SharedTables
from nobleflow.protocol.credentials import DEFAULT_MAX_SLOTS
from nobleflow.protocol.worker import MAX_SLOTS
from nobleflow.scheduling.messages import QuarantineWorker
from nobleflow.scheduling.trust.backend_crash_limiter import MAX_HARMED_WORKERS
from nobleflow.streams.admission.unpaid_work import UNPAID_TOKEN_ALLOWANCE
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation import wallet_limits
from tests.support.simulation.worker_scenarios import (
    LONG_PROMPT_LENGTH,
    ServeNoStream,
    count_prompts,
    crash_back_end,
    create_cluster,
    replace_long_preparations,
    restart_routers_in_turn,
    send_prompt_to_colluding_workers,
)

BUFFERED = {"api": "chat", "is_streaming": False, "max_tokens": 4000}


@pytest.fixture(autouse=True)
def disable_rebalancing(monkeypatch):
    monkeypatch.setattr("nobleflow.router.core.router_core.REBALANCE_INTERVAL_SECONDS", inf)


def list_statuses(cluster, routers):
    """Send one short non-streaming request to each of `routers` at once. Each takes 2 s."""
    clients = [cluster.open_stream(router=router, answer_length=240, **BUFFERED) for router in routers]
    cluster.run_until(lambda: all(client.is_finished for client in clients), 30)
    return sorted(client.responses[0].status for client in clients)


def leave_requests(cluster):
    """Each process discards less than the allowance, and all together twice as much."""
    clients = [cluster.open_stream(router=router, answer_length=4000, **BUFFERED) for router in cluster.routers]
    metrics = [process.core.metrics for process in cluster.list_processes()]
    cluster.run_until(lambda: sum(item.delivered_token_count for item in metrics) > 2 * UNPAID_TOKEN_ALLOWANCE, 60)
    assert max(item.delivered_token_count for item in metrics) < UNPAID_TOKEN_ALLOWANCE
    for client in clients:
        client.disconnect()
    cluster.advance_time(4)


@pytest.mark.parametrize("restarts_routers", [False, True])
def test_wallet_that_left_its_answers_gets_one_slot_in_the_whole_cluster(restarts_routers):
    cluster = wallet_limits.create_cluster()
    leave_requests(cluster)
    if restarts_routers:
        restart_routers_in_turn(cluster)

    assert list_statuses(cluster, cluster.routers) == [200, 429, 429]
    assert [list_statuses(cluster, [router]) for router in cluster.routers] == [[200]] * 3


def test_repeat_of_a_limited_wallet_reaches_its_stream_at_another_router_without_a_wait(monkeypatch):
    monkeypatch.setattr("nobleflow.streams.admission.unpaid_work.UNPAID_TOKEN_ALLOWANCE", -1)
    cluster = wallet_limits.create_cluster()
    first = cluster.open_stream(router=cluster.routers[0], answer_length=40, idempotency_key="key", **BUFFERED)
    cluster.run_until(lambda: cluster.workers[0].list_jobs())

    repeat = cluster.send_request(first.request, cluster.routers[1])
    cluster.run_until(lambda: first.is_finished, step_seconds=0.01)
    cluster.advance_time(0.2)
    assert repeat.is_finished and (first.responses[0].status, repeat.responses[0].status) == (200, 200)


def test_charges_at_another_process_end_the_limit():
    cluster = wallet_limits.create_cluster()
    leave_requests(cluster)
    clients = [cluster.open_stream(router=cluster.routers[0], answer_length=800, max_tokens=800) for _ in range(6)]
    cluster.run_until(lambda: all(client.is_finished for client in clients), 60)
    cluster.advance_time(1)

    assert list_statuses(cluster, cluster.routers[1:] * 2) == [200] * 4


@pytest.mark.parametrize("restarts_routers", [False, True])
def test_worker_that_serves_no_stream_gets_its_starting_allowance_of_prompts_once(restarts_routers):
    cluster = create_cluster(15, standby_slot_count=MAX_SLOTS)
    collector = cluster.workers[0]
    for router in cluster.routers:
        collector.router_urls = [router.url]
        collector.restart([ServeNoStream()])
        count_prompts(cluster, 15, 0.8, router=router, answer_length=10, prompt_length=3000)
        if restarts_routers and router is cluster.routers[0]:
            restart_routers_in_turn(cluster)

    assert len(collector.list_jobs()) == DEFAULT_MAX_SLOTS / 2


def test_quarantine_survives_restarts_and_ends_on_time():
    cluster = SimulatedCluster().start(1)
    [worker], ends_at = cluster.workers, cluster.events.now + 60
    [process] = cluster.routers[0].processes
    process.core.histories.publish_quarantine(
        QuarantineWorker(worker.worker_id, 6, 6, 60, "failed"), process.machine.monotonic()
    )
    cluster.advance_time(1)
    restart_routers_in_turn(cluster)

    client = cluster.open_stream(answer_length=5)
    cluster.run_until(lambda: client.responses[0].status)
    assert client.responses[0].status == 429
    client.disconnect()
    cluster.advance_time(ends_at + 2 - cluster.events.now)
    client = cluster.open_stream(answer_length=5)
    cluster.run_until(lambda: client.is_finished)
    assert client.responses[0].status == 200


def test_limit_of_a_harmful_wallet_survives_restarts_and_ends_on_time(monkeypatch):
    monkeypatch.setattr("nobleflow.scheduling.trust.backend_crash_limiter.HARM_MEMORY_SECONDS", 80)
    cluster = SimulatedCluster().start(8)
    affected_workers = replace_long_preparations(cluster, crash_back_end)
    client = cluster.open_stream(prompt_length=LONG_PROMPT_LENGTH, answer_length=5)
    cluster.run_until(lambda: client.is_finished, 60)
    ends_at = cluster.events.now + 80
    restart_routers_in_turn(cluster)

    repeats = [
        cluster.open_stream(router=router, prompt_length=LONG_PROMPT_LENGTH, answer_length=5)
        for router in cluster.routers
    ]
    cluster.advance_time(3)
    assert [repeat.responses[0].status for repeat in repeats] == [429] * 3
    assert len(affected_workers) == MAX_HARMED_WORKERS
    for repeat in repeats:
        repeat.disconnect()
    cluster.advance_time(ends_at + 1 - cluster.events.now)
    client = cluster.open_stream(prompt_length=LONG_PROMPT_LENGTH, answer_length=5)
    cluster.run_until(lambda: client.responses[0].status)
    assert client.responses[0].status == 200


def test_new_workers_cannot_fail_a_prompt_beside_a_proven_one():
    client = send_prompt_to_colluding_workers(are_proven=False)

    assert client.end == ("stop", 5)


def test_entry_reaches_a_large_cluster_and_then_causes_only_the_periodic_messages(monkeypatch):
    def count_message(tables, message, now):
        receivers.append(tables)
        receive_entries(tables, message, now)

    receivers, receive_entries = [], SharedTables.receive_entries
    monkeypatch.setattr(SharedTables, "receive_entries", count_message)
    cluster = SimulatedCluster(router_count=10).start()
    processes = cluster.list_processes()
    processes[0].core.histories.get_history("laptop").record_job(is_standby=True)
    cluster.advance_time(1)
    assert [process.core.histories.get_history("laptop").granted_standby_count for process in processes] == [1] * 10

    receivers.clear()
    cluster.advance_time(REPAIR_INTERVAL_SECONDS)
    assert 0 < len(receivers) <= len(processes)
