"""Streams that a router holds only through a snapshot or a copied archive."""

import pytest

from nobleflow.dataplane.token_store import LogRow
from nobleflow.protocol.credentials import sign_api_key, sign_resume_token, verify_api_key
from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.protocol.ledger import RecordDeletion
from nobleflow.streams.vocabularies import VocabularyCatalog
from tests.simulation.cluster.attrition import add_router_of_another_model
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.requests import SECRETS
from tests.simulation.cluster.responses import NativeResponse
from tests.simulation.stored_streams import query_stream


def count_missing_items(cluster):
    return sum(process.core.journal.get_statistics().missing_item_count for process in cluster.list_processes())


def test_copy_of_an_archive_is_incomplete_until_it_has_its_vocabulary(monkeypatch: pytest.MonkeyPatch):
    cluster = SimulatedCluster().start(1)
    cluster.open_stream(answer_length=20)
    cluster.run_until(lambda: not cluster.describe_remaining_work(), 60)
    old_routers = cluster.routers.copy()
    for _ in old_routers:
        add_router_of_another_model(cluster)

    with monkeypatch.context() as patches:
        patches.setattr(VocabularyCatalog, "receive_message", lambda *_: None)
        cluster.lose_router(old_routers.pop())
        cluster.advance_time(15)
        assert count_missing_items(cluster) > 0
    cluster.run_until(lambda: count_missing_items(cluster) == 0, 2)
    for router in old_routers:
        cluster.lose_router(router)

    [stream] = cluster.checker.check_final_state()
    assert len(stream.texts) == 20


def test_reader_gets_an_archived_answer_from_a_peer_while_its_own_routers_disk_hangs():
    cluster = SimulatedCluster().start(1)
    cluster.open_stream(answer_length=20)
    cluster.run_until(lambda: not cluster.describe_remaining_work(), 60)
    cluster.advance_time(2)
    for router in cluster.routers[:2]:
        router.disks[0].is_hung = True
    [client] = cluster.clients

    reader = Client(cluster, client.request, client.receipt)
    reader.connect(cluster.routers[0])
    cluster.run_until(lambda: reader.is_finished, 1)
    assert reader.texts == client.texts and len(reader.responses) == 1


def describe_streams(segment):
    """Return every field of every stream, except those that only concern this process."""
    local_names = {"listener", "token_log", "handle", "start", "capacity", "first_subscription_index"}
    local_names |= {"first_entry", "first_decoded_offset", "unread_since", "epoch_known_at"}
    return [
        [getattr(stream, name) for name in stream.__slots__ if name not in local_names]
        + [getattr(stream.token_log.row, name) for name in LogRow.dtype.names if name not in local_names]
        + stream.token_log.get_view().token_ids.tolist()
        for stream in segment.streams.values()
    ]


def test_snapshot_restores_every_field_of_streams_in_every_state():
    cluster = SimulatedCluster().start(3)
    leader, follower, _ = cluster.routers
    variants = [{}, {}, {"is_background": True}, {"api": "chat", "is_streaming": False}, {"answer_length": 150}]
    clients = [
        cluster.open_stream(router=leader, **{"answer_length": 900, "max_tokens": 900} | item) for item in variants
    ]
    cluster.advance_time(1)
    cluster.get_assigned_worker(clients[0]).drop()
    cluster.advance_time(1)
    cluster.ledger.outage_started_at = cluster.events.now
    clients[1].disconnect()
    clients[3].disconnect()
    cluster.advance_time(5)
    table = follower.processes[0].core._table
    [segment] = table.segments.values()
    expected = describe_streams(segment)

    table.restore_snapshot(segment.segment_id, table.build_snapshot(segment.segment_id))
    assert describe_streams(segment) == expected and len(expected) == len(variants)


def test_deletion_waits_for_the_settlement_so_the_stream_is_billed_and_then_erased():
    cluster = SimulatedCluster().start(1)
    client = cluster.open_stream(answer_length=20)
    cluster.run_until(lambda: client.token_ids)
    cluster.ledger.outage_started_at = cluster.events.now
    cluster.run_until(lambda: client.is_finished)
    assert query_stream(cluster, cluster.routers[0], client, deletes=True) == "unavailable"
    assert [query_stream(cluster, router, client) for router in cluster.routers] == [None] * 3

    cluster.ledger.outage_started_at = None
    assert query_stream(cluster, cluster.routers[0], client, deletes=True) == "not_found"
    assert [query_stream(cluster, router, client) for router in cluster.routers] == ["not_found"] * 3
    cluster.run_until(lambda: not cluster.describe_remaining_work(), 60)
    cluster.advance_time(3)
    record = cluster.ledger.get_record(client.receipt)
    assert (record.charged, record.paid) == (20, 20)
    assert cluster.workers[0].claim_results[-1][2] in ("paid", "expired")
    assert not any(client.receipt.encode() in data for item in cluster.routers for data in item.disks[0].files.values())


@pytest.mark.parametrize("path_suffix", ["", "/assignments"])
def test_resume_token_does_not_find_a_deleted_stream(path_suffix):
    cluster = SimulatedCluster().start(1)
    client = cluster.open_stream(answer_length=20)
    cluster.run_until(lambda: client.is_finished)
    cluster.advance_time(2)
    request, receipt, processes = client.request, client.receipt, cluster.list_processes()
    cluster.ledger.apply_operation(RecordDeletion(*parse_receipt(receipt)))
    api_key = verify_api_key(SECRETS, sign_api_key(SECRETS, request.wallet_id, request.key_id))
    target = f"/v1/streams/{receipt}{path_suffix}?resume_token={sign_resume_token(SECRETS, api_key, receipt)}"

    data = request.encode_http("GET", target)
    responses = [NativeResponse(process, data, handle_update=lambda _: None) for process in processes]
    cluster.advance_time(2)

    assert [response.status for response in responses] == [404] * 3
