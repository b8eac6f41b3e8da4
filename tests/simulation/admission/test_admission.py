"""A stream is accepted only with a slot, a refusal costs almost nothing, and no wallet shuts out the others."""

from random import Random
from statistics import mean

import pytest
from msgspec.structs import replace

from nobleflow.protocol.identifiers import build_receipt, build_segment_id
from nobleflow.protocol.ledger import Deposit
from nobleflow.protocol.worker import Hello, JobStatus, Move
from nobleflow.router.core.config import CoreConfig
from nobleflow.scheduling.slots.allocator import UNREAD_JOB_TIMEOUT_SECONDS
from nobleflow.streams.admission.prompt_quota import STREAM_OVERHEAD_BYTES
from tests.simulation.cluster.behaviors import Trait
from tests.simulation.cluster.cluster import WALLET_ID
from tests.support.simulation.billing_scenarios import (
    ENDLESS,
    OTHER_WALLET_ID,
    SLOT_COUNT,
    RequestLoops,
    count_outcomes,
    create_cluster,
    wait_for_answers,
)


def count_stored_bytes(cluster):
    return sum(len(data) for router in cluster.routers for disk in router.disks for data in disk.files.values())


def send_in_sequence(cluster, request_count, **fields):
    clients = []
    for _ in range(request_count):
        clients.append(cluster.open_stream(wallet_id=OTHER_WALLET_ID, **{"answer_length": 1, **fields}))
        cluster.run_until(lambda: clients[-1].is_finished, step_seconds=0.01)
    return clients


@pytest.mark.parametrize(("router_count", "process_count"), [(3, 1), (5, 1), (3, 2)])
def test_burst_beyond_the_fleet_is_refused_and_none_is_interrupted(router_count, process_count):
    cluster = create_cluster(router_count=router_count, process_count=process_count)
    clients = [cluster.open_stream(answer_length=70) for _ in range(100)]

    cluster.run_until(lambda: all(client.is_finished for client in clients), timeout_seconds=60)

    # The last slot is kept for another wallet.
    assert count_outcomes(clients) == {"stop": SLOT_COUNT - 1, "overloaded": 100 - SLOT_COUNT + 1}
    assert max(client.token_times[0] - client.accepted_at for client in clients if client.end) < 1


def test_one_wallet_gets_every_slot_of_a_small_fleet_through_one_router():
    cluster = create_cluster(worker_count=3)
    clients = [cluster.open_stream(router=cluster.routers[0], **ENDLESS) for _ in range(13)]

    assert len(wait_for_answers(cluster, clients)) == 12


def test_request_finds_a_slot_that_gossip_has_not_advertised_yet():
    cluster = create_cluster(worker_count=1, slot_count=1)

    clients = send_in_sequence(cluster, 20, router=cluster.routers[1], answer_length=3)

    assert count_outcomes(clients) == {"stop": 20}


def test_backlog_of_a_ledger_outage_is_not_accepted_beyond_the_fleet():
    cluster = create_cluster(worker_count=3, slot_count=2, router_count=5)
    cluster.ledger.outage_started_at = cluster.events.now
    clients = [cluster.open_stream(answer_length=70, idempotency_key=f"key{index}") for index in range(40)]
    cluster.advance_time(8)

    cluster.ledger.outage_started_at = None
    cluster.run_until(lambda: not cluster.describe_remaining_work(), timeout_seconds=60)

    assert count_outcomes(clients) == {"stop": 6, "overloaded": 34}
    assert len(cluster.checker.check_final_state()) == 6


def test_handoff_takes_the_slot_that_is_held_for_a_request():
    cluster = create_cluster(worker_count=2, slot_count=1)
    running = cluster.open_stream(answer_length=20)
    cluster.run_until(lambda: running.token_ids)
    worker = cluster.get_assigned_worker(running)
    cluster.ledger.outage_started_at = cluster.events.now
    waiting = cluster.open_stream(answer_length=20)
    cluster.advance_time(0.5)

    worker.drop()
    cluster.advance_time(1)
    cluster.ledger.outage_started_at = None
    cluster.run_until(lambda: running.is_finished and not cluster.ledger.count_open_reservations())

    assert (running.end.reason, waiting.error.code) == ("stop", "overloaded")
    assert running.get_longest_stall() < 0.6


def test_held_slot_does_not_make_its_idle_worker_a_suspect():
    cluster = create_cluster(worker_count=1, slot_count=1)
    cluster.ledger.outage_started_at = cluster.events.now
    client = cluster.open_stream(router=cluster.routers[1], answer_length=3)
    cluster.advance_time(3)

    cluster.ledger.outage_started_at = None
    cluster.run_until(lambda: client.is_finished)

    assert (client.end, len(client.responses)) == (("stop", 3), 1)


@pytest.mark.parametrize("answer_length", [10, 10_000])
@pytest.mark.parametrize("floods_one_router", [False, True])
def test_flooding_wallet_does_not_shut_out_another(answer_length, floods_one_router):
    cluster = create_cluster()
    router = cluster.routers[0] if floods_one_router else None
    flood = RequestLoops(cluster, 60, router=router, answer_length=answer_length, max_tokens=answer_length)
    cluster.advance_time(1)
    assert flood.count_open_streams() == SLOT_COUNT - 1

    assert count_outcomes(send_in_sequence(cluster, 30)) == {"stop": 30}


@pytest.mark.parametrize("router_index", range(3))
@pytest.mark.parametrize("change", ["join", "move"])
def test_slot_for_a_new_wallet_survives_changes_of_the_pools(change, router_index):
    cluster = create_cluster()
    flood = RequestLoops(cluster, 60, pause_seconds=0.1, **ENDLESS)
    cluster.advance_time(1)
    router = cluster.routers[router_index]
    if change == "join":
        cluster.add_worker(router=router, slot_count=1, decode_tokens_per_second=5)
    else:
        sessions = [
            session for process in cluster.list_processes() for session in process.core._registry.sessions.values()
        ]
        [session] = [session for session in sessions if session.worker.free_slot_count]
        session.connection.send_frame(Move(router.url))
    cluster.advance_time(4)

    assert flood.count_open_streams() == SLOT_COUNT - (change == "move")
    assert count_outcomes(send_in_sequence(cluster, 3)) == {"stop": 3}


def run_wallet_against_flood(seed):
    """Return the mean of the wallet's open streams, and its outcomes."""
    cluster = create_cluster(seed=seed)
    RequestLoops(cluster, 50, answer_length=8)
    cluster.advance_time(1)
    other = RequestLoops(cluster, 10, wallet_id=OTHER_WALLET_ID, answer_length=8)
    open_counts = []
    for _ in range(120):
        cluster.advance_time(0.1)
        open_counts.append(other.count_open_streams())
    cluster.advance_time(1.5)
    return mean(open_counts), count_outcomes(other.clients)


def test_wallet_below_its_share_keeps_many_streams_against_a_flood():
    """A single run's mean is 8.47 with a deviation of 0.1, and any change to the product draws it anew."""
    open_counts, outcomes = zip(*map(run_wallet_against_flood, range(6)), strict=True)

    # The loops pause between requests, and their first requests wait for the flood's streams to end.
    assert mean(open_counts) >= 8.33
    assert mean(counts["stop"] for counts in outcomes) >= 42
    assert not any(counts["overloaded"] for counts in outcomes)


@pytest.mark.parametrize("seed", range(3))
def test_wallets_that_flood_different_routers_at_different_rates_get_similar_shares(seed):
    """The wallet whose requests reach the pools first fills the empty fleet. Every later slot is contended."""
    cluster = create_cluster(seed=seed)
    fast = RequestLoops(cluster, 40, 0.1, router=cluster.routers[0], answer_length=10)
    slow = RequestLoops(cluster, 25, 0.5, router=cluster.routers[1], wallet_id=OTHER_WALLET_ID, answer_length=10)

    def compute_share_ratio(excluded_receipts=()):
        fast_count, slow_count = (
            count_outcomes(client for client in loops.clients if client.receipt not in excluded_receipts)["stop"]
            for loops in (fast, slow)
        )
        return slow_count / fast_count

    cluster.advance_time(1)
    initial_receipts = {client.receipt for client in fast.clients + slow.clients if client.receipt}
    assert len(initial_receipts) <= SLOT_COUNT

    cluster.advance_time(11)
    assert 0.67 < compute_share_ratio(initial_receipts) < 1.5

    cluster.advance_time(12)
    assert 0.75 < compute_share_ratio() < 1.33


def test_prefill_counts_toward_the_share():
    cluster = create_cluster()
    prompts = [cluster.open_stream(answer_length=1, max_tokens=1, prompt_length=30_000) for _ in range(12)]
    wait_for_answers(cluster, prompts)
    cluster.advance_time(1)

    assert sum(not worker.agent.jobs for worker in cluster.workers) >= 1
    clients = send_in_sequence(cluster, 6)

    assert count_outcomes(clients) == {"stop": 6}
    assert max(client.ended_at - client.responses[0].opened_at for client in clients) < 1


def test_empty_wallet_holds_no_slot_and_stores_no_prompt():
    cluster = create_cluster(worker_count=1, slot_count=1)
    cluster.ledger.create_wallet("empty", 0)
    stored_bytes = count_stored_bytes(cluster)
    first = cluster.open_stream(wallet_id="empty", api="chat", answer_length=1, prompt_length=100_000)
    cluster.advance_time(0.5)
    assert first.error.code == "insufficient_balance"
    assert count_stored_bytes(cluster) - stored_bytes <= 1024 + 1024  # The refusal, and its segment's first records.

    flood = RequestLoops(cluster, 30, 0.05, wallet_id="empty", answer_length=1)
    cluster.advance_time(0.5)
    row_count = len(cluster.ledger.state.receipts)
    clients = send_in_sequence(cluster, 20)

    assert count_outcomes(clients) == {"stop": 20}
    assert count_outcomes(flood.clients)["insufficient_balance"] > 1000
    assert len(cluster.ledger.state.receipts) == row_count + 20


def test_requests_of_an_empty_wallet_do_not_count_toward_the_cpu_limit():
    cluster = create_cluster()
    cluster.ledger.create_wallet("empty", 0)
    fields = {"router": cluster.routers[0], "answer_length": 1}
    core = cluster.routers[0].processes[0].core
    for _ in range(50):
        core._shedder.record_timer_lag(0.2)
    core.report_cpu_utilization(1.0)
    assert core._shedder.stream_limit < 100

    flood = [cluster.open_stream(wallet_id="empty", **fields) for _ in range(100)]
    client = cluster.open_stream(**fields)
    wait_for_answers(cluster, [*flood, client])

    assert client.error is None
    assert count_outcomes(flood) == {"insufficient_balance": 100}


def test_key_lookups_of_an_empty_wallet_do_not_count_toward_the_cpu_limit():
    cluster = create_cluster()
    cluster.ledger.create_wallet("empty", 0)
    fields = {"router": cluster.routers[0], "wallet_id": "empty", "answer_length": 1}
    flood = [cluster.open_stream(idempotency_key=f"key-{index}", **fields) for index in range(100)]

    reader_counts = []
    while not all(client.is_finished for client in flood):
        cluster.advance_time(0.0005)
        reader_counts.append(cluster.routers[0].processes[0].core._count_load_readers())

    assert max(reader_counts) < 10
    assert count_outcomes(flood) == {"insufficient_balance": 100}


def test_requests_that_queue_behind_key_lookups_do_not_count_toward_the_cpu_limit():
    cluster = create_cluster()
    cluster.ledger.create_wallet("empty", 0)
    core = cluster.routers[0].processes[0].core
    fields = {"router": cluster.routers[0], "wallet_id": "empty", "answer_length": 1}
    flood = [cluster.open_stream(idempotency_key=f"key-{index}", **fields) for index in range(100)]
    cluster.run_until(lambda: core._ledger.get_free_window() <= 0, step_seconds=0.0001)
    flood += [cluster.open_stream(idempotency_key=f"later-{index}", **fields) for index in range(50)]

    reader_counts, queue_lengths = [], []
    while not all(client.is_finished for client in flood):
        cluster.advance_time(0.0001)
        reader_counts.append(core._count_load_readers())
        queue_lengths.append(len(core._admission._queue))

    assert max(queue_lengths) >= 10 > max(reader_counts)


@pytest.mark.parametrize(("slot_count", "delay_seconds"), [(2, 0), (1, 0.05)])
def test_many_empty_wallets_that_start_together_do_not_shut_out_another(slot_count, delay_seconds):
    cluster = create_cluster(worker_count=3, slot_count=slot_count)
    for index in range(140):
        cluster.ledger.create_wallet(f"empty{index}", 2)
        RequestLoops(cluster, 1, 0.1, wallet_id=f"empty{index}", answer_length=1)
    cluster.advance_time(delay_seconds)

    clients = send_in_sequence(cluster, 3)

    assert count_outcomes(clients) == {"stop": 3}
    assert len(cluster.ledger.state.receipts) == len(clients) + len(cluster.routers)


def test_jobs_that_workers_invent_do_not_count_as_load():
    cluster = create_cluster(worker_count=1, slot_count=4)
    segment_id = build_segment_id((1 << 8, 2 << 8, 3 << 8), 0, Random(0))
    jobs = [JobStatus(build_receipt(segment_id, index, WALLET_ID), index, 1, 0, 5, False) for index in range(256)]

    class InventJobs(Trait):
        def filter_sent(self, worker, frame):
            return [replace(frame, jobs=jobs) if isinstance(frame, Hello) else frame]

        def filter_received(self, worker, frame):
            return [] if isinstance(frame, Move) else [frame]

    cluster.add_worker(router=cluster.routers[0], slot_count=1).restart([InventJobs()])
    cluster.advance_time(2)

    assert count_outcomes(send_in_sequence(cluster, 5)) == {"stop": 5}


def test_deposit_takes_effect_at_once_after_a_refusal():
    cluster = create_cluster(worker_count=3)
    cluster.ledger.create_wallet("empty", 0)
    fields = {"router": cluster.routers[0], "wallet_id": "empty", "answer_length": 1, "max_tokens": 5}
    assert not wait_for_answers(cluster, [cluster.open_stream(**fields)])

    cluster.ledger.apply_operation(Deposit("empty", "payment", 50))

    assert len(wait_for_answers(cluster, [cluster.open_stream(**fields) for _ in range(10)])) == 10


def test_repeated_request_needs_neither_credits_nor_a_slot():
    cluster = create_cluster(worker_count=1, slot_count=2)
    cluster.ledger.create_wallet("small", 200)
    router = cluster.routers[0]
    first = cluster.open_stream(router=router, wallet_id="small", answer_length=50, idempotency_key="key")
    wait_for_answers(cluster, [first])
    assert not wait_for_answers(cluster, [cluster.open_stream(router=router, wallet_id="small", answer_length=1)])
    wait_for_answers(cluster, [cluster.open_stream(**ENDLESS)])

    repeats = wait_for_answers(cluster, [cluster.send_request(first.request, router) for router in cluster.routers])

    assert [client.receipt for client in repeats] == [first.receipt] * 3


def fill_with_unread_streams(cluster, stream_count, wallet_id=WALLET_ID):
    clients = [cluster.open_stream(wallet_id=wallet_id, **ENDLESS) for _ in range(stream_count)]
    cluster.run_until(lambda: all(client.token_ids for client in clients), step_seconds=0.01)
    for client in clients:
        client.disconnect()
    cluster.advance_time(0.02)
    return clients


def test_streams_without_a_reader_make_no_request_wait():
    cluster = create_cluster()
    fill_with_unread_streams(cluster, SLOT_COUNT - 1)

    clients = [cluster.open_stream(wallet_id=OTHER_WALLET_ID, answer_length=3) for _ in range(SLOT_COUNT - 1)]
    cluster.advance_time(0.1)

    assert all(client.receipt for client in clients)
    cluster.run_until(lambda: all(client.token_ids for client in clients), timeout_seconds=1.5)


@pytest.mark.parametrize("router_index", [0, 1])
def test_stream_without_a_reader_leaves_its_worker_and_can_return_to_it(router_index):
    cluster = create_cluster(worker_count=1, slot_count=1)
    [worker] = cluster.workers
    client = cluster.open_stream(router=cluster.routers[router_index], answer_length=80)
    cluster.run_until(lambda: client.token_ids)
    client.disconnect()

    cluster.advance_time(UNREAD_JOB_TIMEOUT_SECONDS - 1)
    assert worker.agent.jobs
    cluster.advance_time(2)
    assert not worker.agent.jobs

    client.connect()
    cluster.run_until(lambda: client.is_finished)
    assert client.end == ("stop", 80)
    assert [entry.cause for entry in cluster.query_stream(client.receipt).assignments] == ["first", "preempted"]


def test_reader_that_returns_soon_keeps_its_worker_while_other_slots_are_free():
    cluster = create_cluster(worker_count=3, slot_count=1)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=80)
    cluster.run_until(lambda: client.token_ids)
    client.disconnect()
    cluster.advance_time(1)

    send_in_sequence(cluster, 1, router=cluster.routers[0])
    client.connect()
    cluster.run_until(lambda: client.is_finished)

    assert len(cluster.query_stream(client.receipt).assignments) == 1


def test_returning_reader_waits_for_the_slot_that_was_lent_and_is_not_interrupted():
    cluster = create_cluster(worker_count=1, slot_count=1)
    [returning] = fill_with_unread_streams(cluster, 1)
    [borrower] = wait_for_answers(cluster, [cluster.open_stream(wallet_id=OTHER_WALLET_ID, answer_length=100)])

    returning.connect()
    cluster.run_until(lambda: borrower.is_finished)
    token_count = len(returning.token_ids)
    cluster.advance_time(1)

    assert borrower.end == ("stop", 100)
    assert returning.end is None and len(returning.token_ids) > token_count


def test_wallet_cannot_exceed_its_share_by_leaving_and_returning():
    cluster = create_cluster()
    returning = fill_with_unread_streams(cluster, 20)
    assert len(wait_for_answers(cluster, [cluster.open_stream(**ENDLESS) for _ in range(40)])) == SLOT_COUNT - 1
    for client in returning:
        client.connect()
    cluster.advance_time(1)

    assert count_outcomes(send_in_sequence(cluster, 10)) == {"stop": 10}


def test_takeover_does_not_lend_the_slots_of_readers_that_are_reconnecting():
    cluster = create_cluster(worker_count=0)
    cluster.add_worker(router=cluster.routers[1], slot_count=2, decode_tokens_per_second=5)
    cluster.advance_time(2)
    clients = [cluster.open_stream(router=cluster.routers[0], answer_length=25) for _ in range(2)]
    cluster.run_until(lambda: all(client.token_ids for client in clients))
    flood = RequestLoops(cluster, 5, 0.05, router=cluster.routers[1], wallet_id=OTHER_WALLET_ID, **ENDLESS)

    cluster.routers[0].kill(is_power_loss=True)
    cluster.advance_time(2.5)

    assert flood.count_open_streams() == 0


def test_quota_of_unread_streams_is_free_again_after_the_resume_window():
    config = CoreConfig(max_wallet_prompt_bytes=3 * STREAM_OVERHEAD_BYTES, resume_window_seconds=10)
    cluster = create_cluster(config=config)

    def open_unread_stream():
        client = cluster.open_stream(router=cluster.routers[0], **ENDLESS)
        wait_for_answers(cluster, [client])
        client.disconnect()
        cluster.advance_time(0.5)
        return client.error and client.error.code

    for _ in range(2):
        assert [open_unread_stream() for _ in range(4)] == [None, None, None, "overloaded"]
        cluster.advance_time(12)
