"""Each read of a settled stream asks the ledger whether it was deleted, and no other request does."""

import json
from functools import partial

import h11
import pytest

from nobleflow.ledger.rules import apply_operation
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.protocol.ledger import FindDeletions, RecordDeletion
from nobleflow.streams.readers.deletion_lookups import MAX_PENDING_LOOKUPS
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.ledger import LedgerLink, SimulatedLedger
from tests.simulation.cluster.responses import Response
from tests.simulation.stored_streams import query_stream, store_two_streams


class StatusResponse(Response):
    """Ignores the body."""

    def _receive_http_event(self, event):
        self.status = getattr(event, "status_code", self.status)
        self.is_complete = isinstance(event, h11.EndOfMessage)


def send_request(cluster, router, data):
    response = StatusResponse(router.processes[0], data, handle_update=lambda _: None)
    cluster.run_until(lambda: response.status)
    response.close()
    return response.status


def encode_turn(request, **fields):
    body = {"model": SIMULATED_MODEL.name, "input": "next", "seed": 3, "max_output_tokens": 20} | fields
    return request.encode_http("POST", "/v1/responses", body=json.dumps(body).encode())


def build_reference(receipt):
    return {"type": "item_reference", "id": receipt.replace("nf_", "msg_")}


READ_ENCODERS = {
    "native": lambda request, receipt: request.encode_http("GET", f"/v1/streams/{receipt}"),
    "assignments": lambda request, receipt: request.encode_http("GET", f"/v1/streams/{receipt}/assignments"),
    "native cancel": lambda request, receipt: request.encode_cancellation(receipt),
    "chat": lambda request, receipt: request.encode_http("GET", f"/v1/chat/completions/{receipt}?stream=true"),
    "response": lambda request, receipt: request.encode_http("GET", f"/v1/responses/{receipt}"),
    "response events": lambda request, receipt: request.encode_read(receipt, -1),
    "response cancel": lambda request, receipt: request.encode_http("POST", f"/v1/responses/{receipt}/cancel"),
    "repeat": lambda request, receipt: request.encode_creation(0),
    "item reference": lambda request, receipt: encode_turn(request, input=[build_reference(receipt)]),
    "previous response": lambda request, receipt: encode_turn(request, previous_response_id=receipt),
}


@pytest.fixture
def lookups(monkeypatch):
    """The `FindDeletions` operations that the ledger has applied."""
    operations, apply_operation = [], SimulatedLedger.apply_operation

    def record_operation(ledger, operation):
        if isinstance(operation, FindDeletions):
            operations.append(operation)
        return apply_operation(ledger, operation)

    monkeypatch.setattr(SimulatedLedger, "apply_operation", record_operation)
    return operations


def store_responses(response_count=1):
    cluster = SimulatedCluster().start(worker_count=2)
    clients = []
    for index in range(response_count):
        clients.append(cluster.open_stream(api="responses", answer_length=5, idempotency_key=f"key-{index}"))
        cluster.run_until(lambda: clients[-1].is_finished)
    cluster.advance_time(2)
    return cluster, *clients


@pytest.mark.parametrize("route", READ_ENCODERS)
def test_no_route_serves_a_response_whose_deletion_only_the_ledger_has(route, lookups):
    cluster, client = store_responses()
    data = READ_ENCODERS[route](client.request, client.receipt)
    assert send_request(cluster, cluster.routers[0], data) == 200
    assert lookups == [FindDeletions([client.receipt])]

    cluster.ledger.apply_operation(RecordDeletion(*parse_receipt(client.receipt)))

    expected_status = 400 if route == "previous response" else 404
    assert [send_request(cluster, router, data) for router in cluster.routers] == [expected_status] * 3


@pytest.mark.parametrize("route", ["native", "chat", "response", "response events", "response cancel"])
def test_read_of_a_settled_stream_gets_503_within_4_seconds_without_the_ledger(route):
    cluster, client = store_responses()
    data = READ_ENCODERS[route](client.request, client.receipt)
    cluster.ledger.outage_started_at = started_at = cluster.events.now

    assert send_request(cluster, cluster.routers[0], data) == 503
    assert cluster.events.now < started_at + 4

    cluster.events.schedule(2.5, setattr, cluster.ledger, "outage_started_at", None)
    assert send_request(cluster, cluster.routers[0], data) == 200


def test_deletion_that_release_0_4_0_recorded_under_the_whole_receipt_holds():
    cluster, deleted, kept = store_two_streams()
    cluster.ledger.state.fences[f"deletion:{deleted.receipt}"] = 1

    assert [query_stream(cluster, cluster.routers[0], client) for client in (deleted, kept)] == ["not_found", None]


def test_all_references_of_a_request_share_one_lookup(lookups):
    cluster, previous, *clients = store_responses(6)
    items = [build_reference(client.receipt) for client in clients * 3]
    data = encode_turn(previous.request, input=items, previous_response_id=previous.receipt)

    assert send_request(cluster, cluster.routers[0], data) == 200
    assert lookups == [FindDeletions(sorted(client.receipt for client in (previous, *clients)))]


@pytest.mark.parametrize("idempotency_key", [None, "key"])
@pytest.mark.parametrize("api", ["native", "chat", "responses"])
@pytest.mark.parametrize("fields", [{}, {"is_streaming": False}, {"prompt_length": 3000}], ids=str)
def test_request_that_creates_and_reads_its_stream_makes_no_lookup(api, fields, idempotency_key, lookups):
    cluster = SimulatedCluster().start(worker_count=1)
    client = cluster.open_stream(api=api, answer_length=3, idempotency_key=idempotency_key, **fields)
    cluster.run_until(lambda: client.is_finished, 60)

    assert client.end.reason == "stop" and lookups == []


@pytest.mark.parametrize("earlier_read_count", [1, MAX_PENDING_LOOKUPS, 50])
def test_read_does_not_join_a_lookup_that_began_before_it_arrived(earlier_read_count, monkeypatch):
    cluster, client, _ = store_two_streams()
    replies, outcomes, service = [], [], cluster.routers[0].processes[0].core.stream_service

    def delay_reply(link, operation, callback):
        replies.append(partial(callback, cluster.ledger.apply_operation(operation)))

    monkeypatch.setattr(LedgerLink, "find_deletions", delay_reply)
    for _ in range(earlier_read_count):
        service.query_stream(client.receipt, client.request.wallet_id, lambda *_: None)
    cluster.advance_time(0.5)
    cluster.ledger.apply_operation(RecordDeletion(*parse_receipt(client.receipt)))
    service.query_stream(client.receipt, client.request.wallet_id, lambda outcome, _: outcomes.append(outcome))
    cluster.advance_time(0.5)
    for deliver_reply in replies:
        deliver_reply()

    assert [outcome.code for outcome in outcomes] == ["not_found"]
    assert len(replies) == min(earlier_read_count, MAX_PENDING_LOOKUPS) + 1


@pytest.mark.parametrize("has_ended", [False, True], ids=["open", "ended"])
@pytest.mark.parametrize("is_leader_lost", [False, True], ids=["same leader", "new leader"])
def test_stream_that_has_not_settled_resumes_on_every_router_without_the_ledger(has_ended, is_leader_lost):
    cluster = SimulatedCluster(router_count=4).start(worker_count=1)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=20 if has_ended else 900, max_tokens=900)
    cluster.run_until(lambda: client.token_ids)
    cluster.ledger.outage_started_at = cluster.events.now
    cluster.advance_time(3)
    assert client.is_finished == has_ended
    if is_leader_lost:
        cluster.lose_router(cluster.routers[0])
        cluster.advance_time(3)

    for router in cluster.routers:
        reader = Client(cluster, client.request, client.receipt)
        reader.connect(router)
        cluster.run_until(lambda reader=reader: len(reader.token_ids) >= 20, 1)
        assert reader.token_ids[:20] == client.token_ids[:20] and len(reader.responses) == 1
        assert query_stream(cluster, router, client) is None


@pytest.mark.parametrize("route", ["native", "response"])
@pytest.mark.parametrize("stale_state", ["leader of the open stream", "leader of the ended stream", "follower"])
def test_member_that_was_paused_before_the_settlement_does_not_serve_the_deleted_stream(stale_state, route):
    cluster = SimulatedCluster().start(worker_count=1)
    client = cluster.open_stream(router=cluster.routers[0], api="responses", answer_length=40)
    cluster.run_until(lambda: client.token_times)
    cluster.ledger.outage_started_at = cluster.events.now
    if stale_state != "leader of the open stream":
        cluster.advance_time(3)
    stale, deleting = cluster.routers[stale_state == "follower"], cluster.routers[2]
    cluster.isolate_router(stale)
    stale.pause()
    cluster.ledger.outage_started_at = None
    cluster.advance_time(15)
    assert client.is_finished and query_stream(cluster, deleting, client, deletes=True) == "not_found"

    response = StatusResponse(
        stale.processes[0], READ_ENCODERS[route](client.request, client.receipt), handle_update=lambda _: None
    )
    stale.resume()
    cluster.run_until(lambda: response.status)

    assert response.status in (404, 503)


def test_forced_leader_that_missed_the_settlement_does_not_rule_out_a_deletion():
    cluster = SimulatedCluster().start()
    *lost_routers, survivor = cluster.routers
    cluster.add_worker(router=lost_routers[0])
    cluster.advance_time(1.5)
    client = cluster.open_stream(router=lost_routers[0], api="responses", answer_length=60)
    cluster.run_until(lambda: len(client.response.texts) > 10)
    cluster.isolate_router(survivor)
    cluster.run_until(lambda: cluster.ledger.get_record(client.receipt).state == "settled")
    cluster.ledger.apply_operation(RecordDeletion(*parse_receipt(client.receipt)))
    for router in lost_routers:
        cluster.lose_router(router)
    # The survivor's settlement conflicts with the real one, which is no defect here.
    cluster.ledger.apply_operation = partial(apply_operation, cluster.ledger.state)
    core, outcomes = survivor.processes[0].core, []

    core.force_close_segment(parse_receipt(client.receipt).segment_id)
    for _ in range(50):
        core.stream_service.query_stream(
            client.receipt, client.request.wallet_id, lambda outcome, _: outcomes.append(outcome)
        )
        cluster.advance_time(0.002)
    cluster.run_until(lambda: len(outcomes) == 50)

    assert {getattr(outcome, "code", "served") for outcome in outcomes} == {"not_found"}
