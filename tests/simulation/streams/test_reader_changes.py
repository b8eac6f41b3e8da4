"""A stream keeps its slot, its caller's identity and a reported close while its readers change."""

from dataclasses import replace

import pytest

from nobleflow.api.sinks import EventStreamSink, RequestSink
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.timeouts import CANCELLATION_DELAY_SECONDS, REATTACHMENT_SECONDS
from nobleflow.streams.segments.table import Segment
from tests.simulation.cluster.requests import StreamRequest
from tests.support.simulation.billing_scenarios import (
    ENDLESS,
    OTHER_WALLET_ID,
    create_cluster,
    create_cluster_with_one_slot,
    start_non_streaming_repeat,
)
from tests.support.simulation.undelivered_answers import get_wallet_amounts

BACKGROUND_CALL = {"api": "responses", "is_sdk": True, "is_background": True, "answer_length": 20}


@pytest.fixture
def _check_every_prompt(monkeypatch):
    monkeypatch.setattr("nobleflow.api.openai.prompt_check._MAX_TEMPLATE_TOKENS", SIMULATED_MODEL.context_tokens)


def set_retry_count(monkeypatch, count):
    encode_creation = StreamRequest.encode_creation
    monkeypatch.setattr(StreamRequest, "encode_creation", lambda request, retry_count: encode_creation(request, count))


def send_competing_requests(cluster, seconds):
    """Return the receipts of those that were accepted."""
    clients = []
    for _ in range(round(seconds / 0.02)):
        clients.append(cluster.open_stream(router=cluster.routers[1], wallet_id=OTHER_WALLET_ID, **ENDLESS))
        cluster.advance_time(0.02)
    return [client.receipt for client in clients if client.receipt]


@pytest.mark.parametrize("resumes", [True, False])
def test_stream_keeps_its_slot_while_its_draining_leader_redirects_the_reader(monkeypatch, resumes):
    monkeypatch.setattr("nobleflow.router.core.drain._MAX_TRANSFERRED_STREAMS", 0)
    cluster = create_cluster_with_one_slot()
    client = cluster.open_stream(router=cluster.routers[0], **ENDLESS)
    cluster.run_until(lambda: client.token_ids)
    client.is_connected = False
    cluster.routers[0].processes[0].core.start_drain()
    cluster.run_until(lambda: not client.response.is_open)

    assert not send_competing_requests(cluster, 1)

    if resumes:
        client.connect(cluster.routers[2])
    assert len(send_competing_requests(cluster, REATTACHMENT_SECONDS)) == (0 if resumes else 1)


@pytest.mark.usefixtures("_check_every_prompt")
@pytest.mark.parametrize("retry_count", [0, 1])
def test_stream_keeps_its_slot_after_the_prompt_check(monkeypatch, retry_count):
    set_retry_count(monkeypatch, retry_count)
    cluster, verify_client = create_cluster_with_one_slot(), EventStreamSink.verify_client

    def verify_distant_client(*arguments):
        cluster.events.schedule(0.2, verify_client, *arguments)

    monkeypatch.setattr(EventStreamSink, "verify_client", verify_distant_client)
    client = cluster.open_stream(router=cluster.routers[1], api="chat", is_sdk=True, **ENDLESS)
    cluster.run_until(cluster.ledger.list_accepted_receipts, step_seconds=0.005)

    assert not send_competing_requests(cluster, 2)
    assert client.token_times


@pytest.mark.parametrize("retry_count", [0, 1])
@pytest.mark.parametrize("key_fields", [{}, {"idempotency_key": "key", "numbers_attempts": True}], ids=str)
@pytest.mark.parametrize("delay_seconds", [0, 0.018])
def test_background_call_that_closes_before_its_receipt_is_released(
    monkeypatch, retry_count, key_fields, delay_seconds
):
    """After delay_seconds=0.018 the leader has verified the caller, and the receipt is in transit to its router."""
    set_retry_count(monkeypatch, retry_count)
    cluster = create_cluster_with_one_slot(round_trip_seconds=0.3)
    client = cluster.open_stream(router=cluster.routers[1], **BACKGROUND_CALL, **key_fields)
    cluster.run_until(cluster.ledger.list_accepted_receipts, step_seconds=0.0005)
    cluster.advance_time(delay_seconds)

    client.disconnect()
    cluster.advance_time((cluster.config.resume_window_seconds if key_fields else REATTACHMENT_SECONDS) + 1)

    assert (client.receipt, get_wallet_amounts(cluster)) == (None, (0, 0))


def test_background_retry_that_closes_between_two_readers_is_released(monkeypatch):
    set_retry_count(monkeypatch, 1)
    cluster, detach_reader = create_cluster_with_one_slot(round_trip_seconds=0.3), RequestSink._complete_for_successor

    def detach_and_reset(sink, receipt):
        detach_reader(sink, receipt)
        sink._request.connection.reset()
        client.disconnect()

    monkeypatch.setattr(RequestSink, "_complete_for_successor", detach_and_reset)
    client = cluster.open_stream(router=cluster.routers[1], **BACKGROUND_CALL, is_streaming=False)
    cluster.run_until(cluster.ledger.list_accepted_receipts, step_seconds=0.005)
    cluster.advance_time(REATTACHMENT_SECONDS + 1)

    assert (client.receipt, get_wallet_amounts(cluster)) == (None, (0, 0))


@pytest.mark.usefixtures("_check_every_prompt")
@pytest.mark.parametrize("has_receipt", [False, True])
def test_prompt_is_archived_only_if_its_caller_has_the_receipt(monkeypatch, has_receipt):
    archives, archive_stream = [], Segment.archive_stream

    def record_archive(segment, stream_index, data, **options):
        archives.append(data)
        archive_stream(segment, stream_index, data, **options)

    monkeypatch.setattr(Segment, "archive_stream", record_archive)
    cluster = create_cluster_with_one_slot(round_trip_seconds=0.3)
    client = cluster.open_stream(router=cluster.routers[1], api="responses", answer_length=200)
    cluster.advance_time(2 if has_receipt else 0.15)

    client.disconnect()
    cluster.advance_time(REATTACHMENT_SECONDS + 2)

    assert [b"wordword" in data for data in archives] == 3 * [has_receipt]


@pytest.mark.parametrize("delay_seconds", [0.2, CANCELLATION_DELAY_SECONDS - 0.3])
def test_delayed_request_of_a_departed_reader_does_not_revoke_a_close(delay_seconds):
    cluster = create_cluster_with_one_slot()
    client = cluster.open_stream(router=cluster.routers[0], api="chat", **ENDLESS)
    cluster.advance_time(1)
    leader, relay = cluster.list_processes()[:2]
    [reader] = leader.core._reader_registry.readers.values()
    request = reader._build_request()
    client.disconnect()
    cluster.advance_time(delay_seconds)

    leader.core.receive_messages(relay.info.process_id, [request])
    cluster.advance_time(CANCELLATION_DELAY_SECONDS + 2.5)

    end = cluster.query_stream(client.receipt).end
    assert end and end.reason == "cancelled"


@pytest.mark.parametrize("router_index", [0, 1])
@pytest.mark.parametrize("is_busy_worker_replaced", [True, False])
def test_resumed_stream_waits_only_for_a_worker_that_may_serve_it(router_index, is_busy_worker_replaced):
    cluster = create_cluster(0)
    router = cluster.routers[router_index]
    replaced_worker = cluster.add_worker(router=router, slot_count=2)
    cluster.advance_time(2)
    client = cluster.open_stream(router=cluster.routers[0], **ENDLESS)
    cluster.advance_time(1)
    second_worker = cluster.add_worker(router=router, slot_count=1)
    replaced_worker.drop()
    cluster.advance_time(3)
    client.disconnect()
    cluster.advance_time(1)
    second_worker.drop()
    if is_busy_worker_replaced:
        replaced_worker.start()
    else:
        cluster.add_worker(router=router, slot_count=1)
    cluster.advance_time(2)
    other_client = cluster.open_stream(wallet_id=OTHER_WALLET_ID, **ENDLESS)
    cluster.run_until(lambda: other_client.token_ids)

    client.connect()
    cluster.advance_time(15)

    assert not other_client.is_finished
    assert client.end == (("no_replacement", len(client.token_ids)) if is_busy_worker_replaced else None)


def test_invalid_prompt_of_a_resumed_stream_ends_although_the_only_worker_is_busy():
    cluster = create_cluster(0)
    cluster.add_worker(router=cluster.routers[1], slot_count=4, round_trip_seconds=0.3)
    cluster.advance_time(2)
    other_client = cluster.open_stream(wallet_id=OTHER_WALLET_ID, **ENDLESS)
    cluster.run_until(lambda: other_client.token_ids)
    client = cluster.open_stream(answer_length=5, has_messages=True, prompt_length=SIMULATED_MODEL.context_tokens + 10)
    cluster.run_until(lambda: client.receipt, step_seconds=0.005)
    client.disconnect()
    cluster.advance_time(2)

    client.connect()
    cluster.advance_time(15)

    assert (client.end, other_client.end) == (("invalid_prompt", 0), None)


@pytest.mark.parametrize("router_index", [0, 2])
@pytest.mark.parametrize("is_half_open", [False, True])
@pytest.mark.parametrize("changes_leader", [False, True])
@pytest.mark.parametrize("outcome", ["stays", "closes", "streams_again", "loses_worker"])
def test_non_streaming_repeat_pays_only_for_a_delivered_answer(router_index, is_half_open, changes_leader, outcome):
    cluster, first, repeat = start_non_streaming_repeat(router_index, is_half_open=is_half_open)

    if outcome in ("closes", "streams_again"):
        repeat.disconnect()
    if changes_leader:
        cluster.routers[0].kill()
    if outcome == "streams_again":
        first.connect(cluster.routers[1])
    elif outcome == "loses_worker":
        cluster.workers[0].drop()
    cluster.run_until(lambda: not cluster.ledger.count_open_reservations(), timeout_seconds=400, step_seconds=1)
    cluster.advance_time(1)

    is_delivered = outcome in ("stays", "streams_again")
    assert get_wallet_amounts(cluster) == (400 * is_delivered, 0)
    assert (("stop", 400) in (first.end, repeat.end)) == is_delivered


def test_non_streaming_repeat_obeys_the_limit_on_unpaid_work(monkeypatch):
    monkeypatch.setattr("nobleflow.streams.admission.unpaid_work.UNPAID_TOKEN_ALLOWANCE", -1)
    cluster, first, _ = start_non_streaming_repeat(0, is_half_open=False)
    cluster.add_worker(prefill_tokens_per_second=20)
    cluster.advance_time(2)
    second = cluster.send_request(replace(first.request, idempotency_key="other"), cluster.routers[0])
    cluster.run_until(lambda: second.receipt, step_seconds=0.005)
    second.disconnect()

    repeat = cluster.send_request(replace(second.request, is_streaming=False))
    cluster.advance_time(1)

    assert repeat.error and repeat.error.code == "overloaded"


def test_resumed_stream_ends_if_its_only_other_worker_is_quarantined():
    cluster = create_cluster(0)
    router = cluster.routers[0]
    replaced_worker = cluster.add_worker(router=router, slot_count=2)
    cluster.advance_time(2)
    client = cluster.open_stream(router=router, **ENDLESS)
    cluster.advance_time(1)
    second_worker = cluster.add_worker(router=router, slot_count=1)
    replaced_worker.drop()
    cluster.advance_time(3)
    client.disconnect()
    cluster.advance_time(1)
    second_worker.drop()
    replaced_worker.start()
    cluster.advance_time(2)
    other_client = cluster.open_stream(wallet_id=OTHER_WALLET_ID, **ENDLESS)
    cluster.run_until(lambda: other_client.token_ids)
    quarantined_id = cluster.add_worker(router=router).worker_id
    cluster.advance_time(2)
    core = router.processes[0].core
    core.get_worker_sessions()[quarantined_id].suspend_offers(core._clock.monotonic() + 60)

    client.connect()
    cluster.advance_time(15)
    assert not other_client.is_finished and cluster.get_assigned_worker(client) is second_worker

    assert client.end == ("no_replacement", len(client.token_ids))
