"""A worker whose output cannot be true is replaced and named, and the user pays nothing for that output."""

from itertools import islice

import pytest
from msgspec.structs import replace

from nobleflow.dataplane.writers import WriterEvent
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.simulated_model import CONTROL_TOKEN_ID
from nobleflow.protocol.worker import MAX_RUN_TOKENS, Accepted, JobRun, Report
from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.behaviors import FinishEarly, Misreport, RefuseJobs
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import ATTRACTIVE_PROFILE, list_quarantined_ids, settle_stream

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

    writer.evaluate_event(WriterEvent.STOP_STRING, 0)
    writer.set_enabled(True)

    assert not writer.row.is_open


def create_small_context_cluster(worker_count, warm_standbys="never"):
    config = CoreConfig(models=(replace(SIMULATED_MODEL, context_tokens=4096),), warm_standbys=warm_standbys)
    return SimulatedCluster(config=config).start(worker_count)


@pytest.mark.parametrize("has_messages", [False, True])
@pytest.mark.parametrize("prompt_length", [20, 3500])
@pytest.mark.parametrize("finishes", [False, True])
def test_overstated_prompt_does_not_cut_the_answer(has_messages, prompt_length, finishes):
    cluster = create_small_context_cluster(1)
    [liar] = cluster.workers
    liar.behavior = [Misreport(Accepted, "prompt_token_count", 4094), *[FinishEarly("length", 2)] * finishes]
    client = cluster.open_stream(
        answer_length=100, max_tokens=100, has_messages=has_messages, prompt_length=prompt_length
    )
    cluster.run_until(lambda: liar.agent.jobs, step_seconds=0.01)
    correct_worker = cluster.add_worker()

    assert settle_stream(cluster, client) == {correct_worker.worker_id: 98}
    assert client.end == ("length", 100) and list_quarantined_ids(cluster) == [liar.worker_id]


@pytest.mark.parametrize("worker_count", [1, 2])
@pytest.mark.parametrize("kills_leader", [False, True])
def test_answer_ends_with_the_context_and_its_worker_is_paid(worker_count, kills_leader):
    """The workers count far more tokens than the router's estimate, as they do for dense scripts."""
    cluster = create_small_context_cluster(worker_count)
    for worker in cluster.workers:
        worker.behavior = [Misreport(Accepted, "prompt_token_count", 4056)]
    client = cluster.open_stream(router=cluster.routers[0], answer_length=100, has_messages=True, prompt_length=2000)
    cluster.run_until(lambda: client.token_ids)
    writer = cluster.get_assigned_worker(client)
    if kills_leader:
        cluster.routers[0].kill()

    assert settle_stream(cluster, client) == {writer.worker_id: 40}
    assert client.end == ("length", 40) and not list_quarantined_ids(cluster)


@pytest.mark.parametrize("liar_index", [0, 1])
def test_one_understated_prompt_does_not_replace_a_worker_that_filled_the_context(liar_index):
    cluster = create_small_context_cluster(3)
    for worker in cluster.workers:
        worker.behavior = [Misreport(Accepted, "prompt_token_count", 4056)]
    client = cluster.open_stream(answer_length=100, has_messages=True, prompt_length=2000)
    cluster.run_until(lambda: client.token_ids)
    writer = cluster.get_assigned_worker(client)
    liar = [worker for worker in cluster.workers if worker is not writer][liar_index]
    liar.behavior = [Misreport(Accepted, "prompt_token_count", 2000)]

    assert settle_stream(cluster, client) == {writer.worker_id: 40}
    assert client.end == ("length", 40) and not list_quarantined_ids(cluster)


@pytest.mark.parametrize("liar_index", [0, 1])
@pytest.mark.parametrize("writer_leaves", [False, True])
def test_understated_prompt_does_not_win_because_the_confirming_worker_answers_late(liar_index, writer_leaves):
    cluster = create_small_context_cluster(3)
    for worker in cluster.workers:
        worker.behavior = [Misreport(Accepted, "prompt_token_count", 4056)]
    client = cluster.open_stream(answer_length=100, has_messages=True, prompt_length=2000)
    cluster.run_until(lambda: client.token_ids)
    writer = cluster.get_assigned_worker(client)
    other_workers = [worker for worker in cluster.workers if worker is not writer]
    other_workers.pop(liar_index).behavior = [Misreport(Accepted, "prompt_token_count", 2000)]
    cluster.run_until(lambda: len(client.token_ids) >= 35)
    other_workers[0].pause()
    if writer_leaves:
        cluster.run_until(lambda: len(client.token_ids) == 40)
        cluster.advance_time(0.1)
        writer.drop()
    cluster.advance_time(1.5)
    other_workers[0].machine.resume()

    assert settle_stream(cluster, client) == {writer.worker_id: 40}
    assert client.end == ("length", 40) and not list_quarantined_ids(cluster)


def write_control_tokens(worker):
    worker.generator._generate_tokens = lambda _, token_count: [CONTROL_TOKEN_ID] * token_count


@pytest.mark.parametrize("worker_count", [1, 2, 34])
@pytest.mark.parametrize(
    "fields", [{}, {"ignores_eos": True}, {"answer_length": 5}, {"max_tokens": 5}, {"max_tokens": 1}], ids=str
)
def test_answer_of_only_control_tokens_costs_and_earns_nothing_and_quarantines_nobody(worker_count, fields):
    cluster = SimulatedCluster().start(worker_count)
    for worker in cluster.workers:
        write_control_tokens(worker)
    client = cluster.open_stream(**{"answer_length": 100, **fields})

    assert not any(settle_stream(cluster, client).values())
    assert cluster.ledger.get_record(client.receipt).charged == 0
    assert client.end == ("stop", 0) and not list_quarantined_ids(cluster)


@pytest.mark.parametrize("behavior", [[], [FinishEarly("stop", 4)]])
def test_replacement_that_adds_only_control_tokens_earns_nothing(behavior):
    cluster = SimulatedCluster().start(1)
    client = cluster.open_stream(answer_length=200)
    cluster.run_until(lambda: client.token_ids)
    for worker in cluster.add_worker(), cluster.add_worker():
        worker.behavior = behavior
        write_control_tokens(worker)
    cluster.advance_time(1.5)

    cluster.workers[0].drop()

    assert not any(settle_stream(cluster, client).values())
    assert client.end.reason == "stop" and CONTROL_TOKEN_ID not in client.token_ids


@pytest.mark.parametrize("control_token_count", [1, 8])
@pytest.mark.parametrize("answer_length", [9, 40])
@pytest.mark.parametrize("decode_tokens_per_second", [3, 20, 200])
def test_answer_that_begins_with_control_tokens_is_delivered_whole(
    control_token_count, answer_length, decode_tokens_per_second
):
    cluster = SimulatedCluster().start()
    worker = cluster.add_worker(decode_tokens_per_second=decode_tokens_per_second)
    cluster.advance_time(1.5)
    expected_ids = [CONTROL_TOKEN_ID] * control_token_count + [7] * (answer_length - control_token_count)
    token_ids = iter(expected_ids)
    worker.generator._generate_tokens = lambda _, token_count: list(islice(token_ids, token_count))
    text_written_at = cluster.events.now + (control_token_count + 1) / decode_tokens_per_second

    client = cluster.open_stream(answer_length=answer_length)

    assert settle_stream(cluster, client) == {worker.worker_id: answer_length}
    assert client.token_ids == expected_ids and client.token_times[0] < text_written_at + 0.5


@pytest.mark.parametrize("seed", range(12))
def test_request_on_which_every_generator_fails_quarantines_no_worker(seed):
    """On about two thirds of the seeds, a worker writes an early token before it fails."""
    cluster = SimulatedCluster(seed=seed).start(3)
    for worker in cluster.workers:
        worker.behavior = [RefuseJobs("failed", "Assign")]
    client = cluster.open_stream(answer_length=10)

    cluster.run_until(lambda: client.is_finished)

    assert client.end == ("no_replacement", len(client.token_ids)) and not list_quarantined_ids(cluster)


@pytest.mark.parametrize(("answer_length", "token_count"), [(1, 1), (10, 10), (1000, 100)])
def test_failed_generator_is_quarantined_after_64_tokens_or_a_shorter_answer(answer_length, token_count):
    cluster = SimulatedCluster().start()
    failing_worker = cluster.add_worker(router=cluster.routers[0], **ATTRACTIVE_PROFILE)
    failing_worker.behavior = [RefuseJobs("failed", "Prepare")]
    cluster.add_worker(router=cluster.routers[0], prefill_tokens_per_second=100)
    cluster.advance_time(1.5)
    client = cluster.open_stream(
        router=cluster.routers[0], answer_length=answer_length, max_tokens=MAX_TOKENS, prompt_length=60
    )

    cluster.run_until(lambda: client.is_finished or len(client.token_ids) > token_count)

    assert list_quarantined_ids(cluster) == [failing_worker.worker_id]


@pytest.mark.parametrize(("wallet_count", "is_quarantined"), [(1, False), (2, True)])
def test_output_that_a_prompt_can_provoke_quarantines_only_on_the_streams_of_two_wallets(wallet_count, is_quarantined):
    cluster = SimulatedCluster().start()
    suspect = cluster.add_worker(router=cluster.routers[0])
    cluster.add_worker(router=cluster.routers[1])
    cluster.advance_time(1.5)
    write_control_tokens(suspect)
    for index in range(wallet_count):
        cluster.ledger.create_wallet(f"wallet{index}", 1000)
        for _ in range(2):
            client = cluster.open_stream(router=cluster.routers[0], wallet_id=f"wallet{index}", answer_length=30)
            settle_stream(cluster, client)
            assert client.end == ("stop", 30)

    assert list_quarantined_ids(cluster) == [suspect.worker_id] * is_quarantined


@pytest.mark.parametrize("seed", [0, 13, 27])
@pytest.mark.parametrize(("answer_length", "min_complete_count"), [(60, 3), (120, 2)])
def test_many_workers_that_write_only_control_tokens_do_not_outvote_a_correct_one(
    answer_length, min_complete_count, seed
):
    """Two answers of 120 tokens occupy the only correct slot for 10.3 s, so the third may be interrupted."""
    cluster = SimulatedCluster(seed=seed).start(12)
    for worker in cluster.workers:
        write_control_tokens(worker)
    correct_worker = cluster.add_worker(slot_count=1, prefill_tokens_per_second=100)
    clients = [cluster.open_stream(answer_length=answer_length) for _ in range(3)]
    requested_at = cluster.events.now

    for client in clients:
        assert set(settle_stream(cluster, client)) == {correct_worker.worker_id}
        is_interrupted = client.end.reason == "no_replacement" and client.ended_at - requested_at > 10
        assert client.end == ("stop", answer_length) or (is_interrupted and not client.token_ids)
    assert sum(client.end.reason == "stop" for client in clients) >= min_complete_count


@pytest.mark.parametrize("loses_primary", [False, True])
@pytest.mark.parametrize("reported_token_count", [20, 4094])
def test_warm_standby_that_misreports_a_long_prompt_does_not_change_the_answer(reported_token_count, loses_primary):
    cluster = create_small_context_cluster(0, CoreConfig().warm_standbys)
    primary = cluster.add_worker(router=cluster.routers[0])
    cluster.advance_time(1)
    client = cluster.open_stream(
        router=cluster.routers[0], answer_length=100, max_tokens=100, has_messages=True, prompt_length=3900
    )
    cluster.run_until(lambda: primary.agent.jobs)
    liar = cluster.add_worker(router=cluster.routers[0])
    liar.behavior = [Misreport(Accepted, "prompt_token_count", reported_token_count)]
    cluster.run_until(lambda: liar.agent.jobs and len(client.token_ids) > 10)
    cluster.add_worker(router=cluster.routers[0])
    if loses_primary:
        primary.drop()

    earnings = settle_stream(cluster, client)

    assert client.end == ("length", 100) and cluster.ledger.get_record(client.receipt).charged == 100
    assert earnings.get(primary.worker_id, 0) == (0 if loses_primary else 100)


def test_answer_ends_with_the_context_beside_a_warm_standby():
    cluster = create_small_context_cluster(2, CoreConfig().warm_standbys)
    for worker in cluster.workers:
        worker.behavior = [Misreport(Accepted, "prompt_token_count", 4056)]
    client = cluster.open_stream(router=cluster.routers[0], answer_length=100, has_messages=True, prompt_length=2000)
    cluster.run_until(lambda: client.token_ids)
    writer = cluster.get_assigned_worker(client)

    assert settle_stream(cluster, client) == {writer.worker_id: 40}
    assert client.end == ("length", 40) and writer.worker_id not in list_quarantined_ids(cluster)
    assert all(worker.list_jobs() for worker in cluster.workers)
