"""Each figure of the report, on a history whose right answers are known."""

import json
import math
from random import Random
from types import SimpleNamespace

import numpy as np
import pytest

from nobleflow.bench.checker import CheckResult
from nobleflow.bench.history import (
    ArrivalTimes,
    AssignRecord,
    CacheUse,
    EndMarker,
    FaultRecord,
    HistoryWriter,
    IncidentRecord,
    JobRecord,
    LoadSample,
    RequestRecord,
    ResponseRecord,
    RunRecord,
    ServerSample,
    WorkerRecord,
    WorkerSession,
    write_run_record,
)
from nobleflow.bench.report.attribution import select_stall_faults
from nobleflow.bench.report.figures import Percentiles, build_report, compute_percentiles
from nobleflow.bench.report.files import pool_stalls, write_report_files
from nobleflow.bench.report.measurements import load_measurements
from nobleflow.bench.report.summary import format_summary
from nobleflow.localcluster.incidents import LoopStall
from nobleflow.protocol.identifiers import build_process_id, build_receipt, build_segment_id

ROUTER_IDS = ["r0", "r1", "r2"]


class HistoryBuilder:
    """A run of 100 s with a warm-up of 10 s. Every answer has 4 tokens and lasts 4 s."""

    def __init__(self, directory):
        self.directory = directory
        self.writer = HistoryWriter(directory, "test")
        self._request_count = 0
        run = RunRecord(
            workload_name="test",
            seed=1,
            scale=1,
            duration_seconds=100,
            warmup_seconds=10,
            idle_timeout_seconds=5,
            router_ids=ROUTER_IDS,
            ledger_ids=["l0"],
        )
        write_run_record(directory, run)

    def add_fault(self, name, kind, target_id, started_at):
        self.writer.write_global_record(FaultRecord(name, kind, "", [target_id], started_at, started_at + 5))

    def add_request(self, time, response, **fields):
        self._request_count += 1
        request = RequestRecord(
            request_index=self._request_count,
            wallet_id="wallet",
            behaviour=fields.pop("behaviour", "normal"),
            scheduled_at=time,
            rtt_seconds=0.2,
            prompt_digest=0,
            prompt_token_count=100,
            max_tokens=4,
            responses=[response],
            **fields,
        )
        self.writer.write_stream_record(request)

    def add_stream(self, time, *, stall=0.1, event="done", leader_id="r0", router_id="r0", **fields):
        member_ids = tuple(build_process_id(member_id, 0) for member_id in (leader_id, "x", "y"))
        receipt = build_receipt(build_segment_id(member_ids, 0, Random(1)), self._request_count, "wallet")
        response = ResponseRecord(
            router_id=router_id,
            method="create",
            sent_at=time,
            status=200,
            receipt=receipt,
            accepted_at=time,
            first_token_at=time + 1,
            end=EndMarker(event, "stop" if event == "done" else "no_replacement", 4, time + 4),
            outcome="ended",
            closed_at=time + 4,
        )
        self.add_request(time, response, stall_seconds=stall, stall_ended_at=time + 3, **fields)
        return receipt

    def add_job(self, receipt, worker_id, time, *, epoch=1, start_offset=0, **fields):
        job = JobRecord(
            receipt=receipt,
            worker_id=worker_id,
            prepared_at=time,
            accepted_at=time,
            prompt_digest=0,
            max_tokens=4,
            assigns=[AssignRecord(time, epoch, start_offset)] if epoch else [],
            prefix=bytes(2 * start_offset),
            **{"stopped_at": time + 2, **fields},
        )
        self.writer.write_stream_record(job)

    def build_report(self, *fault_names):
        self.writer.close()
        self.measurements = load_measurements(self.directory)
        return build_report(self.measurements, parameters={}, fault_names=list(fault_names), check_result=CheckResult())


@pytest.fixture
def history(tmp_path):
    return HistoryBuilder(tmp_path)


def encode_times(offsets, times):
    return ArrivalTimes(np.array(offsets, "<u4").tobytes(), np.array(times, "<f8").tobytes())


def test_percentiles_are_nearest_ranks():
    assert compute_percentiles(range(100, 0, -1)) == Percentiles(100, 50, 99, 100)
    assert compute_percentiles([1, math.inf]) == Percentiles(2, 1, math.inf, math.inf)
    assert compute_percentiles([]) == Percentiles(0)


def test_stall_counts_for_a_fault_only_while_its_worker_served_the_stream(history):
    history.add_fault("storm", "worker_drop", "dropped", 21)
    history.add_job(history.add_stream(20, stall=2.0), "dropped", 20)
    history.add_job(history.add_stream(20, stall=0.3), "dropped", 20, finished_at=20.5)
    history.add_job(history.add_stream(20, stall=0.2), "dropped", 20, epoch=0)
    history.add_job(history.add_stream(30, stall=0.1), "dropped", 30)
    history.add_stream(5, stall=9.0)
    history.add_stream(20, stall=9.0, behaviour="slow")
    report = history.build_report("storm", "unused")
    assert report.stall_seconds == {
        "unaffected": Percentiles(3, 0.2, 0.3, 0.3),
        "storm": Percentiles(1, 2.0, 2.0, 2.0),
        "unused": Percentiles(0),
    }
    assert (report.accepted_streams, report.measured_streams) == (6, 5)
    assert report.time_to_first_token_seconds.max == pytest.approx(1.1)


def test_router_fault_affects_streams_through_leader_reader_or_worker(history):
    history.add_fault("crash", "router_kill", "r1", 21)
    worker = WorkerRecord(worker_id="w", class_name="c", slot_count=1, rtt_seconds=0, sessions=[WorkerSession("r1", 0)])
    history.writer.write_global_record(worker)
    replaced_receipt = history.add_stream(20, leader_id="r1")
    history.add_job(replaced_receipt, "a", 20)
    history.add_job(replaced_receipt, "b", 22, epoch=2)
    history.add_stream(20, router_id="r1")
    history.add_job(history.add_stream(20), "w", 20)
    history.add_stream(20)
    history.add_stream(40, leader_id="r1")
    report = history.build_report("crash")
    assert (report.stall_seconds["crash"].count, report.stall_seconds["unaffected"].count) == (3, 2)
    assert report.node_faults["crash"].kept_worker_ratio == 0.5
    assert report.node_faults["crash"].longest_admission_gap_seconds == 20


def test_handoff_is_false_unless_the_worker_was_dropped(history):
    history.add_fault("storm", "worker_drop", "dropped", 21)
    history.add_fault("wifi", "worker_outage", "offline", 21)
    for worker_id in ("dropped", "offline", "healthy", None):
        receipt = history.add_stream(20)
        if worker_id:
            history.add_job(receipt, worker_id, 20)
        history.add_job(receipt, "last", 22, epoch=2)
    report = history.build_report("storm", "wifi")
    assert report.handoffs_by_fault == {"storm": 1, "wifi": 1, "none": 1}
    assert report.false_handoffs_per_1000_streams == 500


def test_latency_and_worker_time_follow_each_tokens_author(history):
    receipt = history.add_stream(20, arrival_times=encode_times(range(4), [21.01, 21.52, 23.03, 23.54]))
    first_times, second_times = encode_times(range(3), [21, 21.5, 22]), encode_times([2, 3], [23, 23.5])
    work = {"prefill_seconds": 1.0, "decode_seconds": 1.5}
    history.add_job(receipt, "a", 20, emit_times=first_times, generated_token_count=3, **work)
    history.add_job(receipt, "b", 22, epoch=2, start_offset=2, emit_times=second_times, generated_token_count=2, **work)
    history.add_job(receipt, "standby", 22, epoch=0, prefill_seconds=0.25)
    report = history.build_report()
    latency = report.added_latency_seconds
    assert (latency.count, latency.p50, latency.max) == pytest.approx((4, 0.02, 0.04))
    assert report.discarded_worker_time_ratio == pytest.approx((0.5 + 1.0 + 0.25) / (1.0 + 1.0 + 1.5))


def test_duration_covers_whole_answers_and_a_standby_counts_as_a_second_worker(history):
    receipt = history.add_stream(20)
    history.add_job(receipt, "a", 20)
    history.add_job(receipt, "standby", 21, epoch=0)
    receipt = history.add_stream(20, behaviour="slow")
    history.add_job(receipt, "a", 20, epoch=0)
    history.add_job(receipt, "a", 21)
    history.add_stream(20, event="interrupted")
    history.add_stream(20)
    report = history.build_report()
    assert report.second_worker_prompt_ratio == 0.25
    assert history.measurements.samples.counts["completed_streams"] == 2
    assert report.mean_stream_duration_seconds == pytest.approx(4.1)


def test_later_turn_hits_only_with_tokens_beyond_its_system_prompt(history):
    for turn_index, cached_count in [(0, 30), (1, 0), (1, 30), (2, 90)]:
        receipt = history.add_stream(20, turn_index=turn_index, system_token_count=30)
        work = {"prefill_seconds": 1.0, "copy_seconds": 0.25, "decode_seconds": 4.0}
        history.add_job(receipt, "a", 20, cache_use=CacheUse(b"scope", cached_count), **work)
        history.add_job(receipt, "b", 22, epoch=2, start_offset=2, cache_use=CacheUse(b"scope", 100))
    history.add_stream(5, turn_index=1)
    report = history.build_report()
    assert (report.later_turn_cache_hit_ratio, report.cached_prompt_token_ratio) == (1 / 3, 150 / 400)
    assert (report.prefill_worker_time_ratio, report.copy_worker_time_ratio) == (0.2, 0.05)
    assert (report.later_turn_time_to_first_token_seconds.count, report.time_to_first_token_seconds.count) == (3, 4)


def test_stream_is_relayed_if_its_first_worker_was_on_another_router(history):
    sessions = [WorkerSession("r0", 0, 25), WorkerSession("r1", 25)]
    worker = WorkerRecord(worker_id="w", class_name="c", slot_count=1, rtt_seconds=0, sessions=sessions)
    history.writer.write_global_record(worker)
    for time, router_id in [(20, "r0"), (30, "r1"), (40, "r1"), (50, "r0")]:
        history.add_job(history.add_stream(time, router_id=router_id), "w", time)
    assert history.build_report().relayed_stream_ratio == 0.25


def test_priority_streams_have_their_own_stalls_in_reports_and_pools(history, tmp_path):
    history.add_fault("storm", "worker_drop", "dropped", 21)
    history.add_job(history.add_stream(20, stall=2.0), "dropped", 20)
    history.add_job(history.add_stream(20, stall=0.5, is_priority=True), "dropped", 20)
    report = history.build_report("storm")
    assert report.stall_seconds["storm"] == Percentiles(1, 2.0, 2.0, 2.0)
    assert report.priority_stall_seconds == {"unaffected": Percentiles(0), "storm": Percentiles(1, 0.5, 0.5, 0.5)}
    write_report_files(report, history.measurements, tmp_path / "report.json")
    assert pool_stalls([tmp_path]) == report.stall_seconds
    assert pool_stalls([tmp_path], "priority_stall_seconds") == report.priority_stall_seconds


def test_only_overload_counts_as_overload_rejection(history):
    for time, status, code in [(5, 429, "overloaded"), (20, 429, "overloaded"), (20, 402, "insufficient_balance")]:
        history.add_request(
            time, ResponseRecord(router_id="r0", method="create", sent_at=time, status=status, error_code=code)
        )
    history.add_stream(20)
    history.add_stream(20)
    assert history.build_report().overload_rejection_ratio == 0.25


@pytest.mark.parametrize(
    ("lag_second", "max_lag_seconds", "late_seconds", "is_valid"),
    [(50, 0.1, 0.2, True), (50, 0.6, 0.6, False), (50, 0.1, 2.5, False), (5, 3.0, 3.0, True)],
)
def test_cpu_and_validity_cover_the_measured_window(history, lag_second, max_lag_seconds, late_seconds, is_valid):
    for second in range(1, 111):
        lag = (max_lag_seconds, late_seconds) if second == lag_second else (0, 0)
        history.writer.write_global_record(LoadSample("a", second, 1000 if 10 < second <= 100 else 7, *lag, 0))
        for host_index in range(2):
            cpu_seconds = {"router": 5 + 0.004 * second, "database": 0.001 * second}
            written_bytes = {"router": 9000 + 15_000 * second, "database": 1e6 * second}
            history.writer.write_global_record(ServerSample(host_index, second, cpu_seconds, {}, {}, written_bytes))
    for time in (5, 20, 30):
        history.add_stream(time)
    report = history.build_report()
    assert (report.tokens_per_second, report.server_cpu_microseconds_per_token) == pytest.approx((1000, 10))
    assert report.server_cpu_microseconds_per_token_by_role == pytest.approx({"router": 8, "database": 2})
    assert (report.server_cpu_microseconds_per_request, report.journal_bytes_per_token) == pytest.approx((450_000, 30))
    assert report.valid is is_valid


def test_report_names_the_late_load_process(history):
    for second in range(1, 111):
        for name, late_seconds, cpu_seconds in [("load-0-0", 0.01, 0.5), ("load-3-1", 0.25, 0.9)]:
            history.writer.write_global_record(LoadSample(name, second, 1000, 0.3, late_seconds, cpu_seconds))
    report = history.build_report()
    assert report.load_generator.latest_process == "load-3-1"
    assert report.invalid_reasons == [
        "process load-3-1, which used up to 90% of a CPU, was over 20 ms late for 25.0% of the run; the limit is 2%"
    ]


def test_interruption_is_an_infinite_stall_in_valid_json_and_in_pools(history, tmp_path):
    history.add_stream(20, event="interrupted")
    history.add_stream(20, stall=0.5)
    report = history.build_report()
    write_report_files(report, history.measurements, tmp_path / "report.json")
    document = json.loads((tmp_path / "report.json").read_text(), parse_constant=pytest.fail)
    assert document["interrupted_streams"] == 1
    assert document["stall_seconds"]["unaffected"] == {"count": 2, "p50": 0.5, "p99": math.inf, "max": math.inf}
    assert "inf" in format_summary(report)
    assert pool_stalls([tmp_path, tmp_path / "report.json"]) == {"unaffected": Percentiles(4, 0.5, math.inf, math.inf)}


def test_stall_during_one_of_two_node_faults_counts_only_for_that_one():
    first, second = SimpleNamespace(started_at=70, ended_at=85), SimpleNamespace(started_at=115, ended_at=130)

    assert select_stall_faults([first, second], 115, 120) == [second]
    assert select_stall_faults([first, second], 100, 101) == [first, second]


def test_flood_requests_are_counted_apart(history):
    refusal = ResponseRecord(router_id="r0", method="create", sent_at=20, status=429, error_code="overloaded")
    history.add_request(20, refusal, flood_name="greedy")
    history.add_job(history.add_stream(20, stall=9.0, flood_name="greedy"), "worker", 20)
    history.add_job(history.add_stream(20), "worker", 20)
    report = history.build_report()
    assert report.floods == {"greedy": {"accepted": 1, "overloaded": 1}}
    assert (report.overload_rejection_ratio, report.stall_seconds["unaffected"].max) == (0, 0.1)


def test_throughput_dip_compares_the_worst_5_seconds_with_the_15_before_the_fault(history):
    for name, start_time in [("storm", 55), ("storm", 40), ("early", 10), ("late", 97)]:
        history.add_fault(name, "worker_drop", "worker", start_time)
    for second in range(1, 111):
        token_count = 500 if second in (47, 48) else 1000 if 25 < second <= 80 else 0
        history.writer.write_global_record(LoadSample("a", second, token_count, 0, 0, 0))
    assert history.build_report().throughput_dip_ratio == {"early": None, "storm": pytest.approx(-0.2), "late": None}


def test_scheduled_pause_is_not_a_stall_of_the_event_loop(history):
    history.add_fault("pause", "router_pause", "r0", 20)
    stalls = [
        LoopStall("r0", 25.01, 0, 4.98, "stop_signal", []),
        LoopStall("r0", 25.4, 0, 0.3, "code", []),
        LoopStall("r1", 23, 0, 2.0, "garbage_collection", []),
    ]
    history.writer.write_global_record(IncidentRecord([], stalls))
    report = history.build_report()
    assert report.longest_event_loop_stall_seconds == 2.0
    assert report.event_loop_stall_counts_by_cause == {"code": 1, "garbage_collection": 1}
