"""The caller of a stream with a long prefill is verified at its first token, by the ACK of its receipt."""

import pytest

from nobleflow.api.http.verification import ClientVerification
from nobleflow.protocol.timeouts import REATTACHMENT_SECONDS
from nobleflow.streams.leader.stream_leader import StreamLeader
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.billing_readers import TOKENS_PER_SECOND, create_cluster

PREFILL_OF_HALF_A_SECOND = {"prompt_length": 1000, "answer_length": 199}


def count_journaled_tokens(cluster):
    [receipt] = cluster.ledger.list_accepted_receipts()
    return cluster.query_stream(receipt).token_count


@pytest.mark.parametrize(("prompt_length", "expected_count"), [(20, 1), (1000, 0)])
def test_only_the_caller_of_a_short_prompt_is_probed(monkeypatch, prompt_length, expected_count):
    verifications, initialize = [], ClientVerification.__init__
    monkeypatch.setattr(
        ClientVerification, "__init__", lambda *items, **options: verifications.append(initialize(*items, **options))
    )
    cluster = create_cluster()

    client = cluster.open_stream(router=cluster.routers[0], prompt_length=prompt_length, answer_length=5)
    cluster.run_until(lambda: client.is_finished)

    assert (client.end, len(verifications)) == (("stop", 5), expected_count)


@pytest.mark.parametrize("api", ["native", "chat", "responses"])
def test_caller_that_has_not_acknowledged_its_receipt_is_not_charged(api):
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], api=api, **PREFILL_OF_HALF_A_SECOND)
    client.disconnect(is_half_open=True)

    cluster.advance_time(10)

    assert count_journaled_tokens(cluster) == 0


def test_acknowledgement_of_the_receipt_alone_suffices_after_the_first_token():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], **PREFILL_OF_HALF_A_SECOND)
    transport = client.response.transport
    transport.count_acknowledged_bytes = lambda: 0
    cluster.advance_time(0.9)
    assert (bool(client.receipt), count_journaled_tokens(cluster)) == (True, 0)

    transport.count_acknowledged_bytes = lambda: 1
    cluster.run_until(lambda: client.is_finished)

    assert (client.end, len(client.responses)) == (("stop", 199), 1)


def test_acknowledgement_of_a_proxy_that_has_passed_on_a_close_is_no_proof():
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], **PREFILL_OF_HALF_A_SECOND)
    cluster.advance_time(0.4)
    assert client.receipt

    client.response.transport.is_established = lambda: False
    cluster.advance_time(0.5)

    assert count_journaled_tokens(cluster) == 0


def test_silent_caller_lends_its_slot_during_a_long_prefill():
    cluster = SimulatedCluster().start()
    cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=100, chunk_tokens=32, slot_count=1)
    cluster.advance_time(1.5)
    silent_client = cluster.open_stream(router=cluster.routers[0], prompt_length=2000, answer_length=5)
    silent_client.response.transport.count_acknowledged_bytes = lambda: 0
    cluster.advance_time(6 + REATTACHMENT_SECONDS)
    assert silent_client.receipt

    client = cluster.open_stream(router=cluster.routers[0], answer_length=5)
    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", 5)


def test_request_of_the_caller_that_its_proof_overtakes_does_not_stop_the_stream(monkeypatch):
    cluster, require_proof = create_cluster(), StreamLeader.require_proof
    client = cluster.open_stream(router=cluster.routers[0], **PREFILL_OF_HALF_A_SECOND)

    def queue_request_before_proof(leader, now):
        if leader._writer.row.awaits_proof:
            [reader] = leader._context.local_readers.values()
            reader.subscribe(now)
        require_proof(leader, now)

    monkeypatch.setattr(StreamLeader, "require_proof", queue_request_before_proof)
    cluster.advance_time(2 + 199 / TOKENS_PER_SECOND)

    assert client.end == ("stop", 199)
