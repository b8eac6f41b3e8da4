"""An answer ends at the right token whoever leads its stream, and the end does not wait for the ledger."""

import pytest

from nobleflow.protocol.simulated_model import FIRST_BYTE_TOKEN_ID
from nobleflow.worker import simulated
from tests.simulation.cluster.cluster import SimulatedCluster

ANSWER = b"x aaaaab yz and more text"
STOP = ("aaab",)
STOP_TOKEN_COUNT = ANSWER.index(b"b") + 1


@pytest.fixture(autouse=True)
def spell_answer(monkeypatch):
    """Every worker writes ANSWER, one byte per token."""

    def generate_tokens(request, prefix_token_ids, nonce, token_count):
        return [FIRST_BYTE_TOKEN_ID + byte for byte in ANSWER[len(prefix_token_ids) :][:token_count]]

    monkeypatch.setattr(simulated, "generate_tokens", generate_tokens)


def create_cluster(decode_tokens_per_second):
    cluster = SimulatedCluster().start()
    cluster.add_worker(router=cluster.routers[1], decode_tokens_per_second=decode_tokens_per_second)
    cluster.advance_time(1.5)
    return cluster


@pytest.mark.parametrize("token_count", range(4, STOP_TOKEN_COUNT))
def test_stop_string_that_spans_a_takeover_ends_the_answer(token_count):
    cluster = create_cluster(10)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=len(ANSWER), stop=STOP)
    cluster.run_until(lambda: len(client.token_ids) == token_count, step_seconds=0.01)
    cluster.routers[0].kill()

    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("stop", STOP_TOKEN_COUNT)


@pytest.mark.parametrize(
    ("fields", "expected_end", "expected_text"),
    [({"stop": STOP}, ("stop", STOP_TOKEN_COUNT), "x aa"), ({"max_tokens": 3}, ("length", 3), "x a")],
)
def test_new_leader_ends_a_complete_answer_without_its_worker(fields, expected_end, expected_text):
    cluster = create_cluster(20)
    fields = {"api": "chat", "is_streaming": False, "idempotency_key": "key", "answer_length": len(ANSWER), **fields}
    client = cluster.open_stream(router=cluster.routers[0], **fields)
    # While its reader's buffer is full, the tokens of a whole answer are journaled but its END is not.
    client.response.set_paused(True)
    cluster.advance_time(1)
    assert not client.is_finished
    cluster.workers[0].drop()
    cluster.routers[0].kill()

    cluster.run_until(lambda: client.is_finished, timeout_seconds=3)

    assert (client.end, client.response.texts) == (expected_end, [expected_text])


def test_end_marker_arrives_with_the_last_token_during_a_ledger_outage():
    cluster = create_cluster(20)
    client = cluster.open_stream(answer_length=10)
    cluster.run_until(lambda: client.token_ids)
    cluster.ledger.outage_started_at = cluster.events.now

    cluster.run_until(lambda: client.is_finished, timeout_seconds=2)

    assert client.ended_at - client.token_times[-1] < 0.02


def test_answer_that_ends_at_a_stop_string_counts_as_completed_for_its_worker():
    cluster = SimulatedCluster().start(1)
    client = cluster.open_stream(answer_length=190, stop=("e",))

    cluster.run_until(lambda: client.is_finished)
    cluster.advance_time(1)

    assert client.end[0] == "stop" and client.end[1] < 100
    sessions = [
        session for process in cluster.list_processes() for session in process.core.get_worker_sessions().values()
    ]
    assert [session.worker.history.completed_job_count for session in sessions] == [1]
