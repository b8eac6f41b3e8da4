"""What a caller pays if a fault crosses its response. See "What no system can avoid" in docs/guarantees.md."""

from dataclasses import replace

import pytest

from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.identifiers import encode_receipt, parse_receipt
from nobleflow.protocol.ledger import Reserve
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster import client_sockets
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.ledger import LedgerLink
from tests.support.simulation.undelivered_answers import create_cluster, get_wallet_amounts

ANSWER_LENGTH = 20


def lose_response(cluster, **fields):
    """Return a client whose network failed as its response was written, and the receipt that it was charged for."""
    client = cluster.open_stream(api="responses", is_streaming=False, answer_length=ANSWER_LENGTH, **fields)
    write = client.response.transport.write

    def disconnect_before_body(data):
        if b'"id"' in bytes(data):
            client.disconnect(is_half_open=True)
        write(data)

    client.response.transport.write = disconnect_before_body
    cluster.run_until(lambda: not client.response.is_open)
    cluster.advance_time(10)
    assert client.receipt is None and get_wallet_amounts(cluster) == (ANSWER_LENGTH, 0)
    [record] = cluster.ledger.state.receipts.values()
    return client, encode_receipt(record.receipt)


@pytest.mark.parametrize("is_background", [False, True])
def test_repeat_with_the_key_gets_a_lost_answer_and_pays_once(is_background):
    cluster = create_cluster()
    client, receipt = lose_response(cluster, is_background=is_background, idempotency_key="key")

    client.connect()
    cluster.run_until(lambda: client.is_finished)
    cluster.advance_time(5)

    assert (client.receipt, client.end) == (receipt, ("stop", ANSWER_LENGTH))
    assert get_wallet_amounts(cluster) == (ANSWER_LENGTH, 0)


@pytest.mark.parametrize("is_background", [False, True])
def test_retry_without_a_key_gets_a_new_answer_and_refunds_the_lost_one(is_background):
    cluster = create_cluster()
    client, receipt = lose_response(cluster, is_background=is_background, is_sdk=True)

    client.connect()
    cluster.run_until(lambda: client.receipt)
    cluster.advance_time(10)

    assert client.receipt != receipt and cluster.ledger.get_record(client.receipt).charged == ANSWER_LENGTH
    assert get_wallet_amounts(cluster) == (ANSWER_LENGTH, 0)


def test_reported_close_refunds_a_lost_non_streaming_answer():
    cluster = create_cluster()
    client, _ = lose_response(cluster, idempotency_key="key", numbers_attempts=True)

    client.report_close(ends_call=True)
    cluster.advance_time(5)

    assert get_wallet_amounts(cluster) == (0, 0)


def test_reset_that_crosses_the_receipt_keeps_the_reservation_for_the_resume_window_and_is_free(monkeypatch):
    monkeypatch.setattr(client_sockets, "UPSTREAM_DELAY_SECONDS", 0.08)
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=5, idempotency_key="key")
    transport = client.response.transport
    cluster.run_until(lambda: get_wallet_amounts(cluster) == (0, 200), step_seconds=0.0005)

    transport.is_established = lambda: True  # The reset is in flight.
    client.disconnect(is_half_open=True)
    transport._send_upstream(transport.close, ConnectionResetError())

    cluster.advance_time(CoreConfig().resume_window_seconds - 1)
    assert client.receipt is None and get_wallet_amounts(cluster) == (0, 200)
    cluster.advance_time(3)
    assert get_wallet_amounts(cluster) == (0, 0)
    assert [record.end_reason for record in cluster.ledger.state.receipts.values()] == ["abandoned"]


def test_repeat_waits_for_the_end_of_a_partition_that_follows_its_reservation_and_pays_once(monkeypatch):
    """The routers that hold the first attempt's segment lose the ledger and the other four routers."""
    cluster = SimulatedCluster(router_count=7).start()
    cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(1.5)
    deliver_operation, isolated_routers, delayed_operations = LedgerLink._deliver_operation, [], []

    def partition_after_reservation(link, operation, callback):
        if isinstance(operation, Reserve) and not isolated_routers:
            cluster.ledger.apply_operation(operation)
            journal = cluster.routers[0].processes[0].core.journal
            member_ids = journal.get_configuration(parse_receipt(operation.receipt).segment_id).member_ids
            isolated_routers.extend(cluster.network.processes[member_id].router for member_id in member_ids)
            for router in isolated_routers:
                cluster.isolate_router(router, set(cluster.routers) - set(isolated_routers))
        if any(link._machine is router.processes[0].machine for router in isolated_routers):
            delayed_operations.append((link, operation, callback))
        else:
            deliver_operation(link, operation, callback)

    monkeypatch.setattr(LedgerLink, "_deliver_operation", partition_after_reservation)
    first_attempt = cluster.open_stream(router=cluster.routers[0], answer_length=5, idempotency_key="key")
    cluster.run_until(lambda: isolated_routers, step_seconds=0.005)
    first_attempt.disconnect()
    router = next(router for router in cluster.routers if router not in isolated_routers)
    cluster.add_worker(router=router)
    cluster.advance_time(5)
    other_client = cluster.send_request(replace(first_attempt.request, idempotency_key="other"), router)
    cluster.run_until(lambda: other_client.end)

    repeat = cluster.send_request(first_attempt.request, router)
    cluster.advance_time(20)
    assert not repeat.is_finished and repeat.receipt is None
    assert {(item.status, item.error.code) for item in repeat.responses if item.error} == {(503, "unavailable")}
    assert get_wallet_amounts(cluster) == (5, 200)

    monkeypatch.undo()
    cluster.network.blocked_links.clear()
    for arguments in delayed_operations:
        deliver_operation(*arguments)
    cluster.run_until(lambda: repeat.is_finished and not cluster.ledger.count_open_reservations())
    assert repeat.end == ("stop", 5)
    assert get_wallet_amounts(cluster) == (10, 0)


def test_background_caller_has_its_receipt_before_a_worker_checks_its_long_prompt():
    cluster = SimulatedCluster().start()
    cluster.add_worker(round_trip_seconds=0.4, prefill_tokens_per_second=20_000)
    cluster.advance_time(3)
    prompt_length = SIMULATED_MODEL.context_tokens // 4
    client = cluster.open_stream(api="responses", is_background=True, answer_length=20, prompt_length=prompt_length)
    cluster.run_until(lambda: cluster.workers[0].list_jobs(), step_seconds=0.005)
    client.disconnect(is_half_open=True)
    cluster.run_until(lambda: not cluster.ledger.count_open_reservations(), 60)

    assert client.receipt is not None
    assert get_wallet_amounts(cluster)[0] == 20
