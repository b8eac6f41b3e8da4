from random import Random

import pytest
from hypothesis import given
from hypothesis import strategies as st

from nobleflow.dataplane.ingress import Ingress, IngressEvent
from nobleflow.dataplane.liveness import MIN_MARGIN_SECONDS, compute_ping_sequence
from nobleflow.dataplane.prefills import JobRow
from nobleflow.protocol.generation import compute_prefill_work
from nobleflow.protocol.worker import JobRun, PrefillProgress, Report, encode_frame
from tests.support.worker_frames import decode_worker_frame
from tests.unit.dataplane.support import list_runs

LEADER_ID, WRITER_HANDLE, HANDLE, EPOCH = 5, 77, 3, 2


class Registry:
    def __init__(self):
        self.ingress = Ingress(Random(0))
        self.worker = self.ingress.workers.allocate_row("worker")
        self.job = self.add_job(self.worker)

    def add_job(self, worker):
        job = self.ingress.add_job("job", JobRow(), worker)
        job.leader_id, job.writer_handle, job.epoch = LEADER_ID, WRITER_HANDLE, EPOCH
        self.ingress.bind_job(job, HANDLE)
        return job

    def receive_reports(self, *reports, now=10.0):
        for report in reports:
            data = report if isinstance(report, bytes) else encode_frame(report)
            self.ingress.reports.add_message(self.worker.handle, data)
        batches, events = self.ingress.parse_reports(now)
        runs = [(leader_id, *run) for leader_id, batch in batches for run in list_runs(batch)]
        return runs, [(IngressEvent(kind), value) for kind, _, value in events]

    def receive_runs(self, *runs):
        return self.receive_reports(Report(list(runs), 0, 0.0))


def test_only_runs_that_advance_an_assigned_job_are_forwarded():
    registry = Registry()
    runs, events = registry.receive_runs(
        JobRun(HANDLE, EPOCH, 0, [1, 2]),
        JobRun(HANDLE, EPOCH, 1, [9]),
        JobRun(HANDLE, EPOCH, 3, [9]),
        JobRun(HANDLE, EPOCH + 1, 2, [9]),
        JobRun(HANDLE + 1, EPOCH, 2, [9]),
        JobRun(HANDLE, EPOCH, 1, [2, 3]),
    )
    assert (runs, events) == ([(LEADER_ID, WRITER_HANDLE, 0, [1, 2]), (LEADER_ID, WRITER_HANDLE, 1, [2, 3])], [])
    registry.job.awaits_assign = True
    assert registry.receive_runs(JobRun(HANDLE, EPOCH, 3, [9])) == ([], [])


def test_consecutive_runs_of_a_job_are_merged_within_one_batch():
    registry = Registry()
    other_job = registry.ingress.add_job("other job", JobRow(), registry.worker)
    other_job.leader_id, other_job.writer_handle, other_job.epoch = LEADER_ID, WRITER_HANDLE + 1, EPOCH
    registry.ingress.bind_job(other_job, HANDLE + 1)
    reports = [
        Report([JobRun(HANDLE, EPOCH, step, [10 + step]), JobRun(HANDLE + 1, EPOCH, step, [20 + step])], step, 0.0)
        for step in range(4)
    ]
    runs, _ = registry.receive_reports(*reports[:3])
    assert runs == [(LEADER_ID, WRITER_HANDLE, 0, [10, 11, 12]), (LEADER_ID, WRITER_HANDLE + 1, 0, [20, 21, 22])]
    runs, _ = registry.receive_reports(reports[3])
    assert runs == [(LEADER_ID, WRITER_HANDLE, 3, [13]), (LEADER_ID, WRITER_HANDLE + 1, 3, [23])]


def test_handle_of_a_removed_job_does_not_reach_the_next_owner_of_its_row():
    registry = Registry()
    registry.ingress.jobs.release_row(registry.job)
    registry.add_job(registry.ingress.workers.allocate_row("other worker"))
    assert registry.receive_runs(JobRun(HANDLE, EPOCH, 0, [9])) == ([], [])


def test_everything_but_plain_tokens_is_an_event():
    registry = Registry()
    registry.job.is_watched = registry.worker.is_watched = True
    registry.job.context_token_count = 40
    runs = [JobRun(HANDLE, 0, 4, [8], "stop", 4), JobRun(HANDLE, EPOCH, 0, [1]), JobRun(HANDLE, EPOCH, 1, [], "stop")]
    _, events = registry.receive_reports(Report(runs, 1, 0.0, [PrefillProgress(HANDLE, 40)]))
    kinds = "PREFILLED EARLY_TOKENS DECODING FINISHED REPORTED"
    assert [kind.name for kind, _ in events] == kinds.split()
    assert (registry.ingress.read_item(events[1][1]), events[4][1]) == ((4, 4, [8], True), 1)


def start_prefill(token_count):
    registry = Registry()
    registry.job.context_token_count = token_count
    registry.worker.prefill_job_index, registry.worker.chunk_tokens, registry.worker.prefill_progress_at = 1, 500, 9.0
    return registry


def report_positions(registry, *positions, now):
    reports = [Report([], position, 0.0, [PrefillProgress(HANDLE, position)]) for position in positions]
    return [kind for kind, _ in registry.receive_reports(*reports, now=now)[1]]


def test_prefill_progress_moves_the_step_deadline_and_only_its_end_is_an_event():
    registry = start_prefill(1400)
    registry.worker.report_delay_seconds = 0.1
    assert report_positions(registry, 200, 500, 400, now=10.0) == []
    assert registry.job.prefill_position == 500
    assert registry.worker.seconds_per_work == pytest.approx(1 / compute_prefill_work(500))
    chunk_seconds = compute_prefill_work(1000) / compute_prefill_work(500) - 1
    assert registry.worker.step_deadline == pytest.approx(10 + 1.1 * chunk_seconds + 0.1)

    assert report_positions(registry, 9999, now=12.0) == [IngressEvent.PREFILLED]
    assert (registry.job.prefill_position, registry.worker.step_deadline) == (1400, pytest.approx(12.1))


@pytest.mark.parametrize("flag", ["awaits_assign", "is_stalled"])
def test_progress_for_which_a_leader_waits_is_one_event_in_a_batch(flag):
    registry = start_prefill(1400)
    setattr(registry.job, flag, True)
    assert report_positions(registry, 1, 2, 3, now=10.0) == [IngressEvent.PREFILLED, IngressEvent.REPORTED]


def test_token_completes_a_prefill_whose_end_was_not_reported():
    _, events = start_prefill(1400).receive_runs(JobRun(HANDLE, EPOCH, 0, [1]), JobRun(HANDLE, EPOCH, 1, [2]))
    assert [kind for kind, _ in events] == [IngressEvent.DECODING]


def test_report_moves_the_deadlines_and_its_echo_measures_the_round_trip():
    registry = Registry()
    registry.worker.used_slot_count = 1
    registry.receive_reports(Report([], 1, 1.0, [], compute_ping_sequence(9.9), 0.06))
    registry.receive_reports(Report([], 1, 1.0), now=10.5)
    worker, margin_seconds = registry.worker, 0.025 + 4 * 0.02
    measured = worker.round_trip_seconds, worker.report_deadline, worker.step_deadline
    assert measured == pytest.approx((0.04, 10.6 + margin_seconds, 11.2 + margin_seconds), abs=0.001)


@given(st.lists(st.sampled_from([0, 1, 2, 3, HANDLE, 255]), max_size=40))
def test_kernel_and_reference_decoder_refuse_the_same_reports(values):
    data = encode_frame(Report([], 0, 0.0)) + bytes(values[: len(values) // 4 * 4])
    try:
        is_malformed = not decode_worker_frame(data)
    except ValueError:
        is_malformed = True
    runs, events = Registry().receive_reports(data, Report([JobRun(HANDLE + 1, EPOCH, 0, [1])], 0, 0.0))
    assert (events == [(IngressEvent.MALFORMED, 0)] and not runs) == is_malformed


@pytest.mark.parametrize("round_trip_seconds", [0.01, 0.05, 0.11, 0.3])
@pytest.mark.parametrize("clock_step_seconds", [0, -5, 5])
def test_arrival_times_make_the_round_trip_exact_unless_the_clock_was_set(round_trip_seconds, clock_step_seconds):
    registry, tick_seconds = Registry(), 0.1
    registry.ingress.read_interval_seconds = tick_seconds
    for sent_at in range(10, 70):
        report = Report([], 0, 0.0, ping_sequence=compute_ping_sequence(sent_at), ping_delay_seconds=0.001)
        arrived_at = sent_at + round_trip_seconds + report.ping_delay_seconds
        is_echo_last = sent_at % 3 > 0
        registry.worker.arrived_at = arrived_at + 0.02 * (not is_echo_last) + clock_step_seconds
        reports = [report] if is_echo_last else [report, Report([], 0, 0.0)]
        registry.receive_reports(*reports, now=sent_at + (round_trip_seconds + 0.021) // 0.1 * 0.1 + tick_seconds)

    tolerance_seconds = tick_seconds / 2 if clock_step_seconds else 0.001
    assert registry.worker.round_trip_seconds == pytest.approx(round_trip_seconds, abs=tolerance_seconds)
    assert registry.worker.margin_seconds == MIN_MARGIN_SECONDS


@pytest.mark.parametrize("round_trip_seconds", [0.01, 0.05, 0.11, 0.3])
def test_wait_for_the_tick_is_not_taken_for_jitter(round_trip_seconds):
    registry, random, tick_seconds = Registry(), Random(1), 0.06
    registry.ingress.read_interval_seconds = tick_seconds
    for sent_at in range(10, 70):
        report = Report([], 0, 0.0)
        report.ping_sequence, report.ping_delay_seconds = compute_ping_sequence(sent_at), random.uniform(0, 0.05)
        tick_count = (round_trip_seconds + report.ping_delay_seconds) // tick_seconds + 1
        registry.receive_reports(report, now=sent_at + tick_count * tick_seconds)

    assert registry.worker.round_trip_seconds == pytest.approx(round_trip_seconds, abs=tick_seconds / 3)
    assert registry.worker.margin_seconds == MIN_MARGIN_SECONDS
