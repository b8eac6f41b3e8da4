"""The leader verifies the tokens of a stream that has a grammar, whatever fails."""

import json
from dataclasses import dataclass
from random import Random

import jsonschema
import msgspec
import pytest

from nobleflow.api.openai.reasoning import TokenSplitter
from nobleflow.protocol.generation import GRAMMAR, SIMULATED_MODEL
from nobleflow.protocol.simulated_model import CONTROL_TOKEN_ID, FIRST_BYTE_TOKEN_ID
from nobleflow.protocol.worker import Report
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.behaviors import FinishEarly, Trait
from tests.simulation.cluster.cluster import WALLET_BALANCE, SimulatedCluster
from tests.simulation.cluster.sdk_calls import get_receipt_amounts
from tests.simulation.cluster.workloads import OTHER_WALLET_ID
from tests.support.grammar_processes import InlineChannel
from tests.support.structured_output import PEOPLE, REASONING_FORMATS, TOOL_FORMATS, TOOL_SCHEMAS

LINE_FEED_TOKEN_ID = FIRST_BYTE_TOKEN_ID + ord("\n")


@dataclass
class ReplaceToken(Trait):
    offset: int
    token_id: int

    def filter_sent(self, worker, frame):
        for run in frame.runs if isinstance(frame, Report) else ():
            if 0 <= self.offset - run.offset < len(run.token_ids):
                run.token_ids = list(run.token_ids)
                run.token_ids[self.offset - run.offset] = self.token_id
        return [frame]


class RewriteHistory(Trait):
    """Follow each run with a repeat that has invalid tokens at the same offsets."""

    def filter_sent(self, worker, frame):
        if isinstance(frame, Report):
            frame.runs += [
                msgspec.structs.replace(run, token_ids=[LINE_FEED_TOKEN_ID] * len(run.token_ids)) for run in frame.runs
            ]
        return [frame]


class ExhaustBudget(Trait):
    """Refuse each job after a few tokens, as a correct worker does with a grammar that is too slow."""

    def filter_sent(self, worker, frame):
        if isinstance(frame, Report):
            for job in [job for job in worker.agent.jobs.values() if len(job.token_ids) > 8]:
                worker.machine.call_later(0, worker.agent.handle_job_failed, job, "invalid_request")
        return [frame]


def add_worker(cluster, behavior=(), router_index=0):
    cluster.worker_capabilities = (GRAMMAR,)
    worker = cluster.add_worker(router=cluster.routers[router_index], slot_count=4, decode_tokens_per_second=40)
    worker.restart(behavior)
    cluster.advance_time(1.5)
    return worker


def open_stream(cluster, **fields):
    client = cluster.open_stream(router=cluster.routers[0], answer_length=1, **{"constraint": "people"} | fields)
    cluster.run_until(lambda: client.token_times)
    return client


def finish_stream(cluster, client):
    """Return the causes of its handoffs."""
    cluster.run_until(lambda: client.is_finished)
    summary = cluster.query_stream(client.receipt)
    assert summary.end.reason == "stop"
    jsonschema.validate(json.loads("".join(client.texts)), PEOPLE)
    return [assignment.cause for assignment in summary.assignments[1:]]


def get_leader(cluster):
    return cluster.routers[0].select_process()


def list_verifiers(cluster):
    return [channel for channel in get_leader(cluster).grammar_processes.channels if channel.matcher_ids]


@pytest.mark.parametrize(
    ("trait", "violation"),
    [
        (ReplaceToken(70, LINE_FEED_TOKEN_ID), "grammar_violation"),
        (ReplaceToken(70, CONTROL_TOKEN_ID), "grammar_violation"),
        (ReplaceToken(70, FIRST_BYTE_TOKEN_ID + 0xFF), "grammar_violation"),
        (ReplaceToken(70, 999_999), "grammar_violation"),
        (FinishEarly("stop", 70), "early_stop"),
    ],
    ids=["text", "control", "byte", "unknown", "stop"],
)
def test_invalid_output_replaces_the_worker_and_reaches_no_client(trait, violation):
    cluster = SimulatedCluster().start()
    add_worker(cluster, [trait])
    client = open_stream(cluster)
    honest_worker = add_worker(cluster)
    assert finish_stream(cluster, client) == ["invalid"]
    assert get_leader(cluster).core.metrics.invalid_output_counts == {violation: 1}
    cluster.advance_time(2)
    record = cluster.ledger.get_record(client.receipt)
    assert (record.charged, record.worker_id) == (len(client.texts), honest_worker.worker_id)


@pytest.mark.parametrize("tool_format", TOOL_FORMATS, ids=lambda item: item.name)
@pytest.mark.parametrize("reasoning", REASONING_FORMATS, ids=["plain", "optional", "open"])
def test_call_of_each_format_survives_its_worker_and_its_router(tool_format, reasoning):
    model = msgspec.structs.replace(SIMULATED_MODEL, tool_format=tool_format, reasoning=reasoning)
    cluster = SimulatedCluster(config=CoreConfig(models=(model,))).start()
    add_worker(cluster, router_index=1)
    add_worker(cluster, router_index=2)
    client = open_stream(cluster, constraint="tools", has_messages=True, max_tokens=2000)
    cluster.get_assigned_worker(client).drop()
    token_count = len(client.texts)
    cluster.run_until(lambda: len(client.texts) > token_count + 10)
    cluster.lose_router(cluster.routers[0])
    assert not client.is_finished
    cluster.run_until(lambda: client.is_finished)
    summary = cluster.query_stream(client.receipt)
    assert (summary.end.reason, [entry.cause for entry in summary.assignments]) == ("stop", ["first", "lost"])
    texts = (
        "\0" if token_id == CONTROL_TOKEN_ID else text
        for token_id, text in zip(client.token_ids, client.texts, strict=True)
    )
    calls = TokenSplitter(summary.info).build_answer("".join(texts), summary.token_count).calls
    assert calls
    for call in calls:
        jsonschema.validate(json.loads(call.arguments), TOOL_SCHEMAS[call.name])


def test_trigger_token_that_reaches_max_tokens_ends_the_answer_as_length():
    model = msgspec.structs.replace(SIMULATED_MODEL, tool_format=TOOL_FORMATS[2])
    cluster = SimulatedCluster(config=CoreConfig(models=(model,))).start()
    add_worker(cluster)
    add_worker(cluster)
    client = cluster.open_stream(answer_length=1, constraint="tools", has_messages=True, max_tokens=1)
    cluster.run_until(lambda: client.is_finished)
    summary = cluster.query_stream(client.receipt)
    assert (summary.end.reason, list(client.token_ids), len(summary.assignments)) == ("length", [CONTROL_TOKEN_ID], 1)


def test_repeat_with_other_tokens_is_ignored():
    cluster = SimulatedCluster().start()
    add_worker(cluster, [RewriteHistory()])
    assert finish_stream(cluster, open_stream(cluster)) == []


def test_new_leader_verifies_from_the_journaled_tokens():
    cluster = SimulatedCluster().start()
    add_worker(cluster, [ReplaceToken(100, LINE_FEED_TOKEN_ID)], router_index=1)
    client = open_stream(cluster)
    add_worker(cluster, router_index=2)
    cluster.lose_router(cluster.routers[0])
    assert len(client.texts) < 100
    assert finish_stream(cluster, client) == ["invalid"]


def test_tokens_that_await_their_verdict_at_a_handoff_are_not_journaled():
    cluster = SimulatedCluster().start()
    worker = add_worker(cluster)
    client = open_stream(cluster)
    add_worker(cluster)
    (channel,) = list_verifiers(cluster)
    channel.is_paused = True
    cluster.advance_time(0.3)
    worker.drop()
    token_count = len(client.texts)
    cluster.advance_time(1)
    assert len(client.texts) == token_count
    channel.is_paused = False
    channel.answer_requests()
    assert finish_stream(cluster, client) == ["lost"]
    assert cluster.query_stream(client.receipt).assignments[1].start_offset == token_count


@pytest.mark.parametrize("seed", range(3))
def test_stream_continues_without_a_handoff_whenever_its_grammar_process_exits(seed):
    cluster, random = SimulatedCluster(seed=seed).start(), Random(seed)
    add_worker(cluster)
    client = open_stream(cluster)
    for _ in range(8):
        for channel in get_leader(cluster).grammar_processes.channels:
            channel.is_paused = True
            cluster.advance_time(random.uniform(0, 0.1))
            if channel.is_open:
                channel.crash()
        cluster.advance_time(random.uniform(0, 0.6))
    assert finish_stream(cluster, client) == []


def test_grammar_that_crashes_its_process_is_isolated_and_then_ends_only_its_own_stream():
    cluster = SimulatedCluster().start()
    cluster.ledger.create_wallet(OTHER_WALLET_ID, WALLET_BALANCE)
    add_worker(cluster)
    hostile_client, client = open_stream(cluster, wallet_id=OTHER_WALLET_ID), open_stream(cluster)
    (shared_channel,) = list_verifiers(cluster)
    shared_channel.crash(shared_channel.matcher_ids[0])
    cluster.advance_time(0.5)
    channels = {channel.is_shared: channel for channel in list_verifiers(cluster)}
    assert [len(channels[is_shared].matcher_ids) for is_shared in (False, True)] == [1, 1]
    channels[False].crash(*channels[False].matcher_ids)
    cluster.advance_time(0.5)
    assert not hostile_client.end, "the first exit of an isolated process may have another cause"
    (isolated_channel,) = (channel for channel in list_verifiers(cluster) if not channel.is_shared)
    isolated_channel.crash(*isolated_channel.matcher_ids)
    assert finish_stream(cluster, client) == []
    assert hostile_client.end.reason == "invalid_prompt"
    assert get_receipt_amounts(cluster, hostile_client.receipt) == (len(hostile_client.texts),) * 2


def test_grammar_that_exhausts_its_workers_reaches_four_and_gets_none_quarantined(caplog):
    caplog.set_level("INFO")
    cluster = SimulatedCluster().start()
    workers = [add_worker(cluster, [ExhaustBudget()]) for _ in range(6)]
    client = open_stream(cluster)
    cluster.run_until(lambda: client.is_finished)
    assert "quarantine" not in caplog.text
    assert client.end.reason == "invalid_prompt"
    assert sum(bool(worker.list_jobs()) for worker in workers) == 4


@pytest.mark.parametrize("worker_count", [1, 2])
def test_grammar_that_exhausts_a_small_fleet_is_refunded(worker_count):
    cluster = SimulatedCluster().start()
    for _ in range(worker_count):
        add_worker(cluster, [ExhaustBudget()])
    client = open_stream(cluster)
    cluster.run_until(lambda: client.is_finished)
    cluster.advance_time(2)
    assert client.end.reason == "invalid_prompt"
    assert get_receipt_amounts(cluster, client.receipt) == (len(client.texts),) * 2


def test_crash_of_the_only_back_end_is_not_blamed_on_the_grammar():
    cluster = SimulatedCluster().start()
    worker = add_worker(cluster)
    client = open_stream(cluster)
    worker.agent.handle_harmful_job(worker.agent.jobs[client.receipt])
    cluster.advance_time(0.1)
    worker.pause()
    cluster.run_until(lambda: client.is_finished)
    assert client.end.reason == "no_replacement"


def test_matchers_are_reopened_a_few_at_a_time_and_no_worker_is_blamed(monkeypatch):
    monkeypatch.setattr("nobleflow.streams.leader.grammars.MIN_OPENING_BYTES", 1)
    monkeypatch.setattr("nobleflow.streams.leader.grammars._OPENING_SECONDS", 0)
    cluster = SimulatedCluster().start()
    add_worker(cluster)
    clients = [open_stream(cluster) for _ in range(3)]
    add_worker(cluster)
    with monkeypatch.context() as patch:
        patch.setattr(InlineChannel, "answer_requests", lambda _: None)
        list_verifiers(cluster)[0].crash()
        cluster.advance_time(12)
    channel = get_leader(cluster).grammar_processes.channels[-1]
    assert sum(len(request.opened) for request in channel.requests) == 1
    channel.answer_requests()
    assert [finish_stream(cluster, client) for client in clients] == [[], [], []]


def test_wallet_gets_another_isolated_process_when_one_is_full(monkeypatch):
    monkeypatch.setattr("nobleflow.streams.leader.grammars.MAX_ISOLATED_BYTES", 1)
    cluster = SimulatedCluster().start()
    add_worker(cluster)
    clients = [open_stream(cluster) for _ in range(2)]
    (channel,) = list_verifiers(cluster)
    channel.crash(channel.matcher_ids[0])
    cluster.advance_time(0.5)
    assert [(item.is_shared, len(item.matcher_ids)) for item in list_verifiers(cluster)] == [(False, 1)] * 2
    assert [finish_stream(cluster, client) for client in clients] == [[], []]
