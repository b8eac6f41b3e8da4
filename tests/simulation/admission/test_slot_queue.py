"""A request waits briefly for a slot of a full fleet, and holds nothing meanwhile."""

import pytest

from nobleflow.streams.admission.retry_backlog import MAX_RETRY_AFTER_SECONDS, RetryBacklog
from nobleflow.streams.admission.slot_queue import MAX_REQUEST_COUNT, MAX_WAIT_SECONDS
from tests.support.simulation.billing_scenarios import ENDLESS, count_outcomes, create_cluster, wait_for_answers


def fill_fleet(slot_count, wallet_count=0):
    """Return the cluster, the router of its only worker, and the streams that fill that."""
    cluster = create_cluster(worker_count=1, slot_count=slot_count)
    [router] = [router for router in cluster.routers if router.processes[0].core.get_worker_sessions()]
    for index in range(slot_count + wallet_count):
        cluster.ledger.create_wallet(f"wallet{index}", 10**9)
    streams = [cluster.open_stream(router=router, wallet_id=f"wallet{index}", **ENDLESS) for index in range(slot_count)]
    assert len(wait_for_answers(cluster, streams)) == slot_count
    cluster.advance_time(6)
    return cluster, router, streams


def count_waiting_requests(router):
    return router.processes[0].core.stream_service.admission.count_requests_in_precheck()


def free_slot(router, stream):
    router.processes[0].core.cancel_streams(lambda request: request.wallet_id == stream.request.wallet_id)


@pytest.mark.parametrize("is_local", [True, False])
def test_oldest_request_gets_the_slot_that_becomes_free_and_the_next_is_refused_in_time(is_local):
    cluster, worker_router, [stream] = fill_fleet(1)
    router = next(router for router in cluster.routers if (router is worker_router) == is_local)
    first = cluster.open_stream(router=router, **ENDLESS)
    cluster.advance_time(0.3)
    second = cluster.open_stream(router=router, **ENDLESS)
    cluster.advance_time(0.3)

    free_slot(worker_router, stream)
    cluster.advance_time(MAX_WAIT_SECONDS - 0.1)

    assert (first.error, len(first.responses), second.error.code) == (None, 1, "overloaded")
    cluster.run_until(lambda: first.token_ids)


def test_wallets_take_turns_and_the_queue_is_bounded():
    cluster, router, streams = fill_fleet(4, wallet_count=2)
    flood = [cluster.open_stream(router=router, **ENDLESS) for _ in range(2 * MAX_REQUEST_COUNT)]
    cluster.advance_time(0.2)
    others = [cluster.open_stream(router=router, wallet_id=f"wallet{index}", **ENDLESS) for index in (4, 5)]
    cluster.advance_time(0.2)
    assert MAX_REQUEST_COUNT - 2 <= count_waiting_requests(router) <= MAX_REQUEST_COUNT

    for stream in streams[:3]:
        free_slot(router, stream)

    assert wait_for_answers(cluster, others) == others
    assert len(wait_for_answers(cluster, flood)) <= 1


def test_closed_waiting_requests_cost_nothing_and_leave_the_slot_to_the_next():
    cluster, router, [stream] = fill_fleet(1)
    clients = [cluster.open_stream(router=router, idempotency_key=f"key{index}", **ENDLESS) for index in range(10)]
    cluster.advance_time(0.3)
    assert count_waiting_requests(router) >= 9
    assert cluster.ledger.count_open_reservations() == 1

    for client in clients:
        client.disconnect()
    cluster.advance_time(0.2)
    assert count_waiting_requests(router) == 0
    last = cluster.open_stream(router=router, answer_length=3)
    cluster.advance_time(0.2)
    free_slot(router, stream)
    cluster.run_until(lambda: last.is_finished and not cluster.describe_remaining_work())

    assert count_outcomes([last]) == {"stop": 1}
    assert len(cluster.checker.check_final_state()) == 2
    assert not router.processes[0].core.stream_service.admission._waitlist.queues


def test_repeat_of_an_accepted_request_does_not_wait():
    cluster = create_cluster(worker_count=1, slot_count=1)
    first = cluster.open_stream(idempotency_key="key", **ENDLESS)
    cluster.run_until(lambda: first.token_ids)

    repeat = cluster.send_request(first.request)
    cluster.advance_time(MAX_WAIT_SECONDS / 2)

    assert repeat.receipt == first.receipt


def test_retry_after_grows_with_the_backlog():
    cluster, router, _ = fill_fleet(1)
    clients = [cluster.open_stream(router=router, **ENDLESS) for _ in range(40)]

    wait_for_answers(cluster, clients)

    seconds = sorted(int(client.response.headers[b"retry-after"]) for client in clients)
    assert (seconds[0], seconds[-1]) == (1, MAX_RETRY_AFTER_SECONDS)
    assert len(set(seconds)) > 10


def test_retry_after_follows_the_rate_of_slots_and_spares_a_wallet_beside_a_flood():
    backlog = RetryBacklog(0.0)
    for index in range(1, 10):
        backlog.record_slot(index / 10)

    seconds = [backlog.schedule_retry("flood", 1.0) for _ in range(200)]

    assert (seconds[0], seconds[99], seconds[199]) == (1, 5, 10)
    assert backlog.schedule_retry("other", 1.0) == 1
    backlog.remove_due_retries(11.0)
    assert (len(backlog), backlog.schedule_retry("flood", 11.0)) == (0, 1)
