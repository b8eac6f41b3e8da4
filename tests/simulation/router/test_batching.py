"""With default settings, an idle process sends each token at once, and a busy one trades latency for fewer frames."""

from collections import Counter
from itertools import pairwise
from math import remainder
from statistics import mean, median

import pytest

from nobleflow.protocol.generation import GRAMMAR
from nobleflow.protocol.identifiers import parse_receipt
from nobleflow.router.core import load as core_load
from nobleflow.router.core import router_core as core
from nobleflow.router.core.config import CoreConfig
from nobleflow.router.core.ticks import NoRuns
from nobleflow.scheduling.policy.losses import LossMonitor
from nobleflow.streams.segments import allocator as segment_allocator
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.events import START_MONOTONIC_TIME
from tests.simulation.cluster.routers import GRAMMAR_PROCESS_SECONDS
from tests.simulation.cluster.timing_checks import COMMIT_SECONDS, MAX_ADDED_SECONDS, check_latency, list_emissions
from tests.simulation.cluster.workers import MAX_JITTER_SECONDS

ROUND_TRIP_SECONDS = 0.02
ANSWER_TOKENS = 70
MEASURED_SECONDS = 0.5
TICK_SECONDS = CoreConfig().max_flush_interval_seconds


def count_work(router, clients):
    return Counter(
        writes=router.write_count,
        tokens=sum(len(client.token_ids) for client in clients),
        events=sum(len(client.response.arrivals) for client in clients),
    )


def run_streams(stream_count):
    """Return the latencies of all tokens, the tokens in each event, and one router's disk writes per second."""
    cluster = SimulatedCluster().start()
    cluster.checker.disk_search_interval = 16
    router = cluster.routers[0]
    for _ in range(stream_count // 4 + 6):
        cluster.add_worker(slot_count=5, decode_tokens_per_second=70, round_trip_seconds=ROUND_TRIP_SECONDS)
    cluster.advance_time(2)
    clients = [
        cluster.open_stream(router=cluster.routers[index % 3], answer_length=ANSWER_TOKENS)
        for index in range(stream_count)
    ]
    # A process reviews its load four times a second, and tells its workers with the next ping.
    cluster.advance_time(0.8)
    earlier_counts = count_work(router, clients)
    cluster.advance_time(MEASURED_SECONDS)
    counts = count_work(router, clients) - earlier_counts
    cluster.run_until(lambda: not cluster.describe_remaining_work())
    latencies, checked_count = [], 0
    for stream in cluster.checker.check_final_state():
        checked_count += check_latency(cluster, stream, MAX_ADDED_SECONDS)
        emissions = list_emissions(cluster, stream)
        latencies += [time - emissions[count - 1].time for time, count in stream.clients[0].response.arrivals]
    assert checked_count > stream_count * ANSWER_TOKENS / 2
    return latencies, counts["tokens"] / counts["events"], counts["writes"] / MEASURED_SECONDS


def test_idle_process_sends_each_token_at_once():
    latencies, tokens_per_event, _ = run_streams(4)

    assert median(latencies) < ROUND_TRIP_SECONDS / 2 + 0.015
    assert tokens_per_event < 1.1


def test_busy_process_batches_frames_and_disk_writes():
    _, tokens_per_event, writes_per_second = run_streams(210)

    assert tokens_per_event > 2
    assert 0 < writes_per_second < 120


@pytest.fixture
def busy_cluster(monkeypatch):
    """Every process ticks, and the wall clocks differ by thirds of a tick."""
    monkeypatch.setattr(core_load, "_IDLE_STREAM_COUNT", -1)
    monkeypatch.setattr(core_load, "_BUSY_STREAM_COUNT", 0)
    cluster = SimulatedCluster()
    cluster.worker_capabilities = (GRAMMAR,)
    for index, router in enumerate(cluster.routers):
        router.unix_offset_seconds = index * TICK_SECONDS / 3
        router.start()
        cluster.advance_time(TICK_SECONDS / 3)
    cluster.run_until(cluster.is_ready)
    report_utilization(cluster, 0.0)
    cluster.add_worker(router=cluster.routers[0], decode_tokens_per_second=70, round_trip_seconds=ROUND_TRIP_SECONDS)
    cluster.advance_time(2)
    return cluster


def measure_latency(cluster, router, **fields):
    """Return the median wait of an event's oldest token, without the worker's network delay."""
    client = cluster.open_stream(router=router, answer_length=ANSWER_TOKENS, **fields)
    cluster.run_until(lambda: client.is_finished and not cluster.workers[0].agent.jobs)
    emit_times = [time - START_MONOTONIC_TIME for time in cluster.workers[0].simulated_jobs[-1].emit_times]
    latencies = (time - emit_times[count] for (_, count), (time, _) in pairwise(client.response.arrivals))
    return median(latencies) - ROUND_TRIP_SECONDS / 2


@pytest.mark.parametrize("router_index", [0, 1, 2])
def test_token_waits_for_one_tick_whether_or_not_it_is_relayed(busy_cluster, router_index):
    assert TICK_SECONDS / 2 < measure_latency(busy_cluster, busy_cluster.routers[router_index]) < TICK_SECONDS + 0.005


@pytest.mark.parametrize("router_index", [0, 1])
def test_token_is_verified_within_its_tick(busy_cluster, router_index):
    latency = measure_latency(busy_cluster, busy_cluster.routers[router_index], constraint="people")
    assert TICK_SECONDS / 2 < latency < TICK_SECONDS + 0.005 + GRAMMAR_PROCESS_SECONDS


def test_prefill_starts_without_a_tick_between_the_reservation_and_the_worker(busy_cluster):
    router = busy_cluster.routers[0]
    busy_cluster.open_stream(router=router, answer_length=ANSWER_TOKENS)
    busy_cluster.run_until(lambda: router.processes[0].core.get_load().stream_count, step_seconds=0.001)
    busy_cluster.advance_time(ROUND_TRIP_SECONDS)

    assert busy_cluster.workers[0].agent.jobs


def test_busy_process_reviews_its_streams_four_times_a_second(busy_cluster, monkeypatch):
    review_times = []
    monkeypatch.setattr(core, "compute_batching_share", lambda _: review_times.append(busy_cluster.events.now) or 1.0)

    busy_cluster.advance_time(10)

    assert round(len(review_times) / len(busy_cluster.routers) / 10) == 4


@pytest.mark.parametrize(("busy_stream_count", "expected_segment_count"), [(4, 1), (100, 2)])
def test_busy_leader_keeps_its_segment_open_twice_as_long(monkeypatch, busy_stream_count, expected_segment_count):
    monkeypatch.setattr(segment_allocator, "BUSY_STREAM_COUNT", busy_stream_count)
    cluster = SimulatedCluster(router_count=5, config=CoreConfig(segment_duration_seconds=2)).start()
    for _ in range(8):
        cluster.add_worker(slot_count=5)
    cluster.advance_time(2)

    def open_streams():
        clients = [cluster.open_stream(router=cluster.routers[0], answer_length=900, max_tokens=900) for _ in range(4)]
        cluster.advance_time(3)
        return {parse_receipt(client.receipt).segment_id for client in clients}

    assert len(open_streams() | open_streams()) == expected_segment_count


def test_follower_applies_entries_between_ticks_and_not_before_its_log_write(busy_cluster, monkeypatch):
    client = busy_cluster.open_stream(router=busy_cluster.routers[0], answer_length=500, max_tokens=500)
    busy_cluster.run_until(lambda: client.token_ids)
    journal = busy_cluster.routers[1].processes[0].core.journal
    replica = journal._replicas[parse_receipt(client.receipt).segment_id]

    def receive_without_applying(*arguments, receive_message=journal.receive_message):
        applied_index = replica.applied_index
        receive_message(*arguments)
        assert replica.applied_index == applied_index

    monkeypatch.setattr(journal, "receive_message", receive_without_applying)
    busy_cluster.run_until(lambda: replica.applied_index > 50)
    assert not client.is_finished


def test_proposal_between_ticks_leaves_a_new_streams_records_to_the_tick(busy_cluster, monkeypatch):
    router = busy_cluster.routers[0]
    ticks, journal, phases = router.processes[0].core._ticks, router.processes[0].core.journal, []

    def record_phase(*arguments, propose_entry=journal.propose_entry):
        phases.append(remainder(ticks.get_tick_time(), TICK_SECONDS))
        propose_entry(*arguments)

    monkeypatch.setattr(journal, "propose_entry", record_phase)
    client = busy_cluster.open_stream(router=router, answer_length=ANSWER_TOKENS)
    while not client.receipt:
        ticks.request_proposal()
        busy_cluster.advance_time(0.005)

    assert len(phases) >= 2 and max(map(abs, phases)) < 0.005


def report_utilization(cluster, utilization):
    for _ in range(16):
        cluster.routers[0].processes[0].core.report_cpu_utilization(utilization)
    cluster.advance_time(1)


def test_workers_hold_tokens_only_while_the_cpu_is_nearly_full(busy_cluster):
    for utilization, is_hold_expected in [(0.6, False), (0.92, True), (0.6, False)]:
        report_utilization(busy_cluster, utilization)

        assert (measure_latency(busy_cluster, busy_cluster.routers[0]) > 1.6 * TICK_SECONDS) == is_hold_expected


@pytest.fixture
def loaded_cluster(busy_cluster, monkeypatch):
    monkeypatch.setattr(core_load, "_LOADED_STREAM_COUNT", 0)
    busy_cluster.advance_time(1)
    return busy_cluster


@pytest.mark.parametrize("router_index", [0, 1])
def test_loaded_process_reads_a_decoding_worker_in_every_second_tick(loaded_cluster, router_index):
    latency_seconds = measure_latency(loaded_cluster, loaded_cluster.routers[router_index])

    assert 1.5 * TICK_SECONDS < latency_seconds < 2 * TICK_SECONDS + COMMIT_SECONDS + MAX_JITTER_SECONDS


def start_steady_stream(cluster, router):
    client = cluster.open_stream(router=router, answer_length=900, max_tokens=900)
    cluster.run_until(lambda: len(client.token_ids) > 20)
    return client


def test_runs_that_are_relayed_in_every_second_tick_cause_no_further_frame(loaded_cluster):
    start_steady_stream(loaded_cluster, loaded_cluster.routers[1])
    leader, frame_counts = loaded_cluster.routers[1].processes[0], loaded_cluster.network.frame_counts
    frame_counts.clear()
    proposals = []

    def record_proposal(is_between_ticks, propose_entries=leader.core._ticks._propose_entries):
        proposals.append(is_between_ticks)
        propose_entries(is_between_ticks)

    leader.core._ticks._propose_entries = record_proposal
    loaded_cluster.advance_time(20 * TICK_SECONDS)

    assert proposals == [False] * 20
    assert frame_counts[NoRuns] == 0


def test_urgent_connection_causes_no_entry_between_ticks_for_its_steady_streams(busy_cluster):
    router = busy_cluster.routers[0]
    start_steady_stream(busy_cluster, router)
    busy_cluster.workers[0].link.is_urgent = True
    write_count = router.write_count

    busy_cluster.advance_time(20 * TICK_SECONDS)

    assert router.write_count - write_count < 25


def count_reports(cluster, monkeypatch):
    """Return the number of reports for each token of one answer."""
    reporter, send_times = cluster.workers[0].agent._reporter, []

    def record_and_send(*arguments, send_frame=reporter._send_frame):
        send_times.append(cluster.events.now)
        send_frame(*arguments)

    with monkeypatch.context() as patches:
        patches.setattr(reporter, "_send_frame", record_and_send)
        latency_seconds = measure_latency(cluster, cluster.routers[0])
    assert latency_seconds < 2 * TICK_SECONDS + COMMIT_SECONDS + MAX_JITTER_SECONDS
    return len(send_times) / ANSWER_TOKENS


def test_worker_sends_in_phase_unless_the_fleet_loses_workers_and_the_cpu_is_free(loaded_cluster, monkeypatch):
    loaded_cluster.advance_time(15)
    assert count_reports(loaded_cluster, monkeypatch) < 0.6

    monkeypatch.setattr(LossMonitor, "update_alarm", lambda *_: True)
    loaded_cluster.advance_time(1)
    assert count_reports(loaded_cluster, monkeypatch) > 1

    report_utilization(loaded_cluster, 0.8)
    assert count_reports(loaded_cluster, monkeypatch) < 0.6


def test_first_token_of_a_loaded_process_waits_for_one_tick(loaded_cluster):
    worker, latencies = loaded_cluster.workers[0], []
    for index in range(16):
        loaded_cluster.advance_time(index * TICK_SECONDS / 3)
        client = loaded_cluster.open_stream(router=loaded_cluster.routers[0], answer_length=9)
        loaded_cluster.run_until(lambda client=client: client.is_finished and not worker.agent.jobs)
        emitted_at = worker.simulated_jobs[-1].emit_times[0] - START_MONOTONIC_TIME
        latencies.append(next(time for time, count in client.response.arrivals if count) - emitted_at)

    assert max(latencies) - ROUND_TRIP_SECONDS / 2 < TICK_SECONDS + 0.015


@pytest.mark.parametrize("router_index", [0, 1])
def test_tick_grows_by_half_before_workers_hold_tokens_whatever_the_peers_ticks(busy_cluster, router_index):
    for utilization, tick_share in [(0.8, 1), (0.852, 1.5), (0.7, 1.5), (0.6, 1)]:
        report_utilization(busy_cluster, utilization)

        latency_seconds = mean(measure_latency(busy_cluster, busy_cluster.routers[router_index]) for _ in range(3))

        assert -0.015 < latency_seconds - tick_share * TICK_SECONDS < 0.005


@pytest.mark.parametrize("router_index", [0, 1])
def test_parts_of_a_long_resume_do_not_wait_for_a_tick_each(busy_cluster, router_index):
    token_count = 4000
    client = busy_cluster.open_stream(router=busy_cluster.routers[0], answer_length=token_count, max_tokens=token_count)
    busy_cluster.run_until(lambda: client.is_finished, timeout_seconds=120)
    started_at = busy_cluster.events.now

    reader = Client(busy_cluster, client.request, client.receipt)
    reader.connect(busy_cluster.routers[router_index])
    busy_cluster.run_until(lambda: reader.is_finished, step_seconds=0.01)

    assert reader.token_ids == client.token_ids and len(reader.token_ids) == token_count
    assert busy_cluster.events.now - started_at < 3 * TICK_SECONDS
