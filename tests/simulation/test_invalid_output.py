"""A worker whose output cannot be true is replaced and named, and the user pays nothing for that output."""

import pytest

from nobleflow.dataplane.writers import WriterEvent
from nobleflow.protocol.simulated_model import CONTROL_TOKEN_ID
from nobleflow.protocol.worker import MAX_RUN_TOKENS, Accepted, JobRun, Report
from tests.simulation.cluster.behaviors import FinishEarly, Misreport
from tests.simulation.cluster.cluster import SimulatedCluster

ANSWER_LENGTH = 30
MAX_TOKENS = 2000


@pytest.mark.parametrize(
    ("violation", "token_ids", "finish_reason"),
    [
        ("unknown_token", [999_999] * MAX_TOKENS, "length"),
        ("empty_tokens", [CONTROL_TOKEN_ID] * MAX_TOKENS, "length"),
        ("impossible_speed", [7] * MAX_TOKENS, "length"),
        ("false_length", [7], "length"),
        ("empty_answer", [], "stop"),
    ],
)
def test_lying_worker_is_replaced_and_earns_nothing(monkeypatch, caplog, violation, token_ids, finish_reason):
    cluster = SimulatedCluster().start(1)
    [liar] = cluster.workers

    def send_whole_answer(job):
        offsets = range(0, len(token_ids) or 1, MAX_RUN_TOKENS)
        runs = [JobRun(job.handle, job.epoch, offset, token_ids[offset:][:MAX_RUN_TOKENS]) for offset in offsets]
        runs[-1].finish_reason = finish_reason
        liar.agent._link.send(Report(runs, 0, 0.0))

    monkeypatch.setattr(liar.generator, "update_job", send_whole_answer)
    client = cluster.open_stream(answer_length=ANSWER_LENGTH, max_tokens=MAX_TOKENS)
    cluster.advance_time(1)
    cluster.add_worker()
    cluster.run_until(lambda: client.is_finished and cluster.ledger.get_record(client.receipt).state == "settled")

    record = cluster.ledger.get_record(client.receipt)
    assert (client.end.reason, len(client.token_ids), record.charged) == ("stop", ANSWER_LENGTH, ANSWER_LENGTH)
    assert record.worker_id != liar.worker_id
    logged = [(entry.worker_id, entry.reason) for entry in caplog.records if entry.msg == "invalid worker output"]
    assert logged == [(liar.worker_id, violation)]


def test_worker_that_stops_despite_ignore_eos_is_replaced():
    cluster = SimulatedCluster().start(1)
    [liar] = cluster.workers
    liar.behavior = [FinishEarly("stop", 3)]
    client = cluster.open_stream(answer_length=5, max_tokens=20, ignores_eos=True)
    cluster.advance_time(1)
    cluster.add_worker()

    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("length", 20)


def test_worker_is_not_heard_after_its_violation_although_its_reader_returns():
    cluster = SimulatedCluster().start(1)
    [liar] = cluster.workers
    client = cluster.open_stream(answer_length=200)
    cluster.run_until(lambda: client.token_ids)
    liar.behavior = [FinishEarly("length", 0)]
    cluster.advance_time(0.2)
    liar.behavior, token_count = [], len(client.token_ids)
    client.disconnect()
    cluster.advance_time(0.2)
    client.connect()

    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("no_replacement", token_count)


def test_worker_that_reports_more_prompt_tokens_than_the_request_has_bytes_is_not_heard():
    cluster = SimulatedCluster().start(1)
    cluster.workers[0].behavior = [Misreport(Accepted, "prompt_token_count", 5000)]
    client = cluster.open_stream(answer_length=5)

    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("no_replacement", 0)


def test_fenced_writer_stays_closed_when_it_is_enabled_again():
    cluster = SimulatedCluster().start(1)
    client = cluster.open_stream(router=cluster.routers[0], answer_length=200)
    cluster.run_until(lambda: client.token_ids)
    writer = cluster.routers[0].processes[0].core._streams[client.receipt]._writer
    assert writer.row.is_open

    writer.judge_event(WriterEvent.STOP_STRING, 0)
    writer.set_enabled(True, 0.0)

    assert not writer.row.is_open
