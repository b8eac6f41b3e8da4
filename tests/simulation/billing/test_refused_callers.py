"""A keyless caller that got an error instead of its receipt keeps no reservation and pays nothing."""

from dataclasses import replace

import pytest

from nobleflow.ledger.wallets.refund_rows import format_budget_subject
from nobleflow.protocol.ledger import Reserve, WithdrawReservation
from nobleflow.streams.leader.stream_leader import StreamLeader
from nobleflow.streams.records import Accept, Acknowledge, End
from nobleflow.streams.segments.table import Segment
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.cluster import WALLET_ID
from tests.simulation.cluster.ledger import LedgerLink
from tests.simulation.cluster.sdk_calls import (
    SDK_CALL,
    create_cluster,
    get_net_charge,
    send_attempt,
    wait_for_settlements,
)

ANSWER_LENGTH = 20


def lose_acknowledgement(cluster, monkeypatch, record_type, partition_seconds, **fields):
    """The first router stops hearing the others as it proposes such a record. Return the client, which gets 503."""
    append_record, leader_id = Segment.append_record, cluster.routers[0].router_id

    def cut_links_before_record(segment, record, size_bytes=0):
        if type(record) is record_type:
            monkeypatch.setattr(Segment, "append_record", append_record)
            cluster.network.blocked_links.extend((router.router_id, leader_id) for router in cluster.routers[1:])
            cluster.events.schedule(partition_seconds, cluster.network.blocked_links.clear)
        append_record(segment, record, size_bytes)

    monkeypatch.setattr(Segment, "append_record", cut_links_before_record)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=ANSWER_LENGTH, **fields)
    response = client.response
    cluster.run_until(lambda: response.error)
    client.disconnect()
    assert (response.status, client.receipt) == (503, None)
    cluster.run_until(lambda: not cluster.network.blocked_links, 60)
    return client


@pytest.mark.parametrize("partition_seconds", [3, 20])
@pytest.mark.parametrize("api", ["native", "chat"])
def test_reservation_is_released_after_the_partition(monkeypatch, api, partition_seconds):
    cluster = create_cluster()
    lose_acknowledgement(cluster, monkeypatch, Accept, partition_seconds, api=api)

    cluster.advance_time(6)

    assert [record.end_reason for record in cluster.ledger.state.receipts.values()] == ["cancelled"]
    assert get_net_charge(cluster) == 0


@pytest.mark.parametrize(
    ("record_type", "fields"), [(End, {"api": "chat"}), (Acknowledge, {"api": "responses", "is_background": True})]
)
def test_charged_answer_is_refunded_without_a_retry_and_without_the_budget(monkeypatch, record_type, fields):
    cluster = create_cluster()
    cluster.ledger.state.fences[format_budget_subject(WALLET_ID)] = 10**12
    lose_acknowledgement(cluster, monkeypatch, record_type, 12, is_streaming=False, **fields)

    cluster.advance_time(20)

    assert [record.charged for record in cluster.ledger.state.receipts.values()] == [ANSWER_LENGTH]
    assert get_net_charge(cluster) == 0


def test_caller_with_a_key_can_still_fetch_its_answer_and_pays_once(monkeypatch):
    cluster = create_cluster()
    client = lose_acknowledgement(cluster, monkeypatch, End, 12, api="chat", is_streaming=False, idempotency_key="key")

    client.connect()
    cluster.advance_time(20)

    assert client.end == ("stop", ANSWER_LENGTH)
    assert get_net_charge(cluster) == ANSWER_LENGTH


@pytest.mark.parametrize("has_router_failure", [False, True])
def test_retry_is_refunded_beyond_the_budget_only_if_a_router_failed_after_the_end(monkeypatch, has_router_failure):
    cluster = create_cluster()
    cluster.ledger.state.fences[format_budget_subject(WALLET_ID)] = 10**12
    handle_record = StreamLeader.handle_committed_record

    def kill_router_at_end(leader, record):
        if type(record) is End:
            monkeypatch.undo()
            cluster.routers[0].kill()
        else:
            handle_record(leader, record)

    if has_router_failure:
        monkeypatch.setattr(StreamLeader, "handle_committed_record", kill_router_at_end)
    call = cluster.open_stream(router=cluster.routers[0], answer_length=ANSWER_LENGTH, **SDK_CALL)
    wait_for_settlements(cluster, call)
    if not has_router_failure:
        wait_for_settlements(cluster, send_attempt(cluster, call.request, 1))

    assert [record.charged for record in cluster.ledger.state.receipts.values() if record.charged] == [
        ANSWER_LENGTH
    ] * 2
    assert get_net_charge(cluster) == (1 if has_router_failure else 2) * ANSWER_LENGTH


def test_report_of_a_request_whose_reservation_is_being_withdrawn_gets_204(monkeypatch):
    cluster, deliver_operation = create_cluster(), LedgerLink._deliver_operation

    def delay_withdrawal(link, operation, callback):
        if isinstance(operation, WithdrawReservation):
            cluster.events.schedule(0.5, deliver_operation, link, operation, callback)
        elif isinstance(operation, Reserve):
            cluster.ledger.apply_operation(operation)
            cluster.events.schedule(5, deliver_operation, link, operation, callback)
        else:
            deliver_operation(link, operation, callback)

    monkeypatch.setattr(LedgerLink, "_deliver_operation", delay_withdrawal)
    client = cluster.open_stream(
        router=cluster.routers[0], answer_length=5, idempotency_key="key", numbers_attempts=True
    )
    response = client.response
    cluster.run_until(lambda: response.error, step_seconds=0.005)
    client.disconnect()

    report = client.report_close(ends_call=True, router=cluster.routers[1])
    cluster.run_until(lambda: report.status)

    assert (response.status, report.status) == (503, 204)


def test_client_that_delays_its_proof_until_the_timeout_gets_a_refund_only_within_the_budget():
    """Its own worker tells it the receipt, and a second reader keeps the background stream running."""
    cluster = create_cluster()
    cluster.ledger.state.fences[format_budget_subject(WALLET_ID)] = 10**12
    fields = {"api": "responses", "is_streaming": False, "is_background": True, "answer_length": ANSWER_LENGTH}
    client = cluster.open_stream(router=cluster.routers[0], **fields)
    response = client.response
    response.transport.count_acknowledged_bytes = lambda: 0
    cluster.advance_time(3.3)
    [receipt] = cluster.ledger.list_accepted_receipts()
    second_reader = Client(cluster, replace(client.request, is_streaming=True), receipt)
    second_reader.connect(cluster.routers[0])
    second_reader.response.transport.count_acknowledged_bytes = lambda: 0
    cluster.advance_time(0.2)
    for router in cluster.routers[1:]:
        router.disks[0].is_hung = True
        cluster.events.schedule(1, router.disks[0].resume_writes)
    del response.transport.count_acknowledged_bytes
    cluster.run_until(lambda: response.error)
    client.disconnect()

    cluster.advance_time(20)

    assert response.status == 503
    assert get_net_charge(cluster) == ANSWER_LENGTH
