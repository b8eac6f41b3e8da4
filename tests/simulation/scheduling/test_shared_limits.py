"""What limits a wallet or a worker holds at every process, and survives restarts and partitions."""

from math import inf

import pytest

from nobleflow.cluster.shared_tables import REPAIR_INTERVAL_SECONDS, SharedTables
from nobleflow.protocol.credentials import DEFAULT_MAX_SLOTS
from nobleflow.protocol.worker import MAX_SLOTS
from nobleflow.scheduling.messages import QuarantineWorker
from nobleflow.scheduling.trust.backend_crash_limiter import MAX_HARMED_WORKERS
from nobleflow.streams.admission.unpaid_work import UNPAID_TOKEN_ALLOWANCE
from nobleflow.streams.billing.caller_states import SlotState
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


def test_counts_of_a_worker_that_has_earned_its_standbys_do_not_flood_the_cluster(monkeypatch):
    def count_message(tables, message, now):
        receivers.append(tables)
        receive_entries(tables, message, now)

    receivers, receive_entries = [], SharedTables.receive_entries
    monkeypatch.setattr(SharedTables, "receive_entries", count_message)
    cluster = SimulatedCluster(router_count=10).start()
    histories = [process.core.histories.get_history("laptop") for process in cluster.list_processes()]
    histories[0].record_job(is_standby=True)
    cluster.advance_time(1)
    assert all(history.uses_starting_allowance for history in histories)
    histories[0].record_completed_job(0.0, is_empty=False)
    cluster.advance_time(1)
    assert not any(history.uses_starting_allowance for history in histories)

    receivers.clear()
    histories[0].record_completed_job(0.0, is_empty=False)
    cluster.advance_time(REPAIR_INTERVAL_SECONDS)
    assert 0 < len(receivers) <= len(histories)


def close_keyed_request(cluster, router, key):
    client = cluster.open_stream(router=router, answer_length=600, idempotency_key=key, **BUFFERED)
    cluster.advance_time(1)
    assert not client.is_finished
    client.disconnect()
    cluster.advance_time(1)
    return client


def test_closed_request_that_awaits_its_repeat_blocks_no_other_of_a_limited_wallet(monkeypatch):
    monkeypatch.setattr("nobleflow.streams.admission.unpaid_work.UNPAID_TOKEN_ALLOWANCE", -inf)
    cluster = wallet_limits.create_cluster()
    close_keyed_request(cluster, cluster.routers[0], "key")

    assert [list_statuses(cluster, [router]) for router in cluster.routers] == [[200]] * 3


@pytest.mark.parametrize("router_indexes", [(0, 0, 0), (0, 1, 2)])
def test_repeats_of_a_limited_wallets_closed_requests_continue_one_at_a_time(router_indexes, monkeypatch):
    monkeypatch.setattr("nobleflow.streams.admission.unpaid_work.UNPAID_TOKEN_ALLOWANCE", -inf)
    cluster = wallet_limits.create_cluster()
    clients = [close_keyed_request(cluster, cluster.routers[i], f"key-{n}") for n, i in enumerate(router_indexes)]
    leaders = [leader for item in cluster.list_processes() for leader in item.core._table.context.streams.values()]
    repeats = [cluster.send_request(client.request, cluster.routers[1]) for client in clients]
    billed_counts = set()

    def have_repeats_finished():
        running_leaders = [leader for leader in leaders if not leader.state.end]
        billed_counts.add(sum(leader._caller.slot_state is SlotState.BILLED for leader in running_leaders))
        return all(repeat.is_finished for repeat in repeats)

    cluster.run_until(have_repeats_finished, 30, step_seconds=0.002)
    assert len(leaders) == 3 and max(billed_counts) == 1
    assert [repeat.responses[0].status for repeat in repeats] == [200] * 3
    cluster.run_until(lambda: not cluster.ledger.count_open_reservations())
    assert [leader.state.token_count for leader in leaders] == [600] * 3
    assert len(cluster.ledger.state.receipts) == 3
