from math import inf
from random import Random

import pytest

from nobleflow.dataplane.ingress import Ingress
from nobleflow.dataplane.pings import build_due_pings
from nobleflow.dataplane.prefills import JobRow
from nobleflow.dataplane.read_schedule import postpone_reads
from nobleflow.dataplane.reviews import check_workers

TICK_SECONDS, NOW = 0.05, 10.0


def add_decoding_worker(ingress):
    worker = ingress.workers.allocate_row("worker")
    worker.heard_at, worker.report_deadline, worker.step_deadline = NOW - TICK_SECONDS, inf, inf
    job = ingress.add_job("job", JobRow(), worker)
    job.epoch, job.next_offset, job.prefill_position, job.context_token_count = 1, 5, 100, 100
    return worker, job


def run_tick(ingress, tick_number):
    postpone_reads(ingress.workers.rows, ingress.jobs.rows, tick_number, TICK_SECONDS, NOW)


@pytest.mark.parametrize(("tick_number", "expected_flags"), [(0, [True, False] * 2), (7, [False, True] * 2)])
def test_each_tick_postpones_the_other_half_of_the_workers_with_their_reviews_and_pings(tick_number, expected_flags):
    ingress = Ingress(Random(0))
    workers = [add_decoding_worker(ingress)[0] for _ in range(4)]

    for worker in workers:
        worker.needs_review = True

    run_tick(ingress, tick_number)

    assert [worker.next_read_at > NOW for worker in workers] == expected_flags
    assert all(worker.next_read_at < NOW + TICK_SECONDS for worker in workers)
    events = check_workers(ingress.workers.rows, ingress.jobs.rows, NOW, NOW)
    assert [worker.handle not in {handle for _, handle, _ in events} for worker in workers] == expected_flags
    pings = dict(build_due_pings(ingress.workers.rows, ingress.read_schedule, 0.0, NOW, NOW))
    assert [worker.handle not in pings for worker in workers] == expected_flags


@pytest.mark.parametrize(
    ("row_index", "field", "value"),
    [
        (0, "heard_at", NOW - 2 * TICK_SECONDS),
        (0, "report_deadline", NOW - 0.001),
        (0, "step_deadline", NOW - 0.001),
        (0, "is_watched", True),
        (1, "is_watched", True),
        (1, "next_offset", 0),
        (1, "prefill_position", 99),
    ],
)
def test_worker_whose_frame_is_awaited_is_not_postponed(row_index, field, value):
    ingress = Ingress(Random(0))
    rows = add_decoding_worker(ingress)
    setattr(rows[row_index], field, value)

    run_tick(ingress, 0)

    assert rows[0].next_read_at <= NOW


@pytest.mark.parametrize("round_trip_seconds", [0.01, 0.07, 0.26])
@pytest.mark.parametrize("worker_index", [0, 1])
def test_frames_of_a_send_window_arrive_around_the_tick_that_reads_the_worker(round_trip_seconds, worker_index):
    ingress = Ingress(Random(0))
    worker, schedule = [add_decoding_worker(ingress)[0] for _ in range(2)][worker_index], ingress.read_schedule
    worker.round_trip_seconds, worker.deviation_seconds, schedule.is_alternating = round_trip_seconds, 0.005, True
    schedule.start_tick(7, NOW, TICK_SECONDS, NOW)
    read_time = NOW + TICK_SECONDS * (worker.next_read_at > NOW)

    pings = dict(build_due_pings(ingress.workers.rows, schedule, 0.0, read_time, read_time + 0.003))

    window = pings[worker.handle].send_window
    first_arrival_time = read_time + 0.003 + window.delay_seconds + round_trip_seconds
    lead_seconds = (read_time - first_arrival_time) % window.period_seconds
    assert 0.015 < lead_seconds < window.duration_seconds < 0.04
