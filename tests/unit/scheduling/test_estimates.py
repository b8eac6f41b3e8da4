"""Every measurement that a worker can cause gives estimates inside their ranges."""

from math import isfinite
from random import Random

import pytest

from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.dataplane.prefills import (
    MAX_PREFILL_TOKENS_PER_SECOND,
    MIN_PREFILL_TOKENS_PER_SECOND,
    JobRow,
    record_prefill,
)
from nobleflow.protocol.worker import PROTOCOL_VERSION, Hello
from nobleflow.scheduling.workers.estimates import WorkerEstimates


def build_estimates(prefill_speed=2000, decode_speed=40, chunk_tokens=512):
    hello = Hello(PROTOCOL_VERSION, "model", "", 1, prefill_speed, decode_speed, chunk_tokens, 1, [])
    return WorkerEstimates(hello, WorkerRow())


def record_chunk(estimates, start_position, end_position, seconds):
    job = JobRow(prefill_position=start_position, context_token_count=end_position)
    estimates.row.prefill_progress_at, estimates.row.sampled_at = -seconds, -1
    record_prefill(estimates.row, job, end_position, 0.0)


@pytest.mark.parametrize("seed", range(20))
def test_prefill_speed_stays_in_its_range(seed):
    choose = Random(seed).choice
    estimates = build_estimates(choose([0.01, 2000, 1e9]), choose([0.01, 40, 1e9]), choose([1, (1 << 31) - 1]))
    for _ in range(20):
        start, length = choose([0, 3000, 1 << 32]), choose([1, 512, 1 << 31])
        seconds = choose([-4, -1e-3, 0, 5e-324, 1e-6, 0.2, 1e6])
        for _ in range(choose([1, 3000])):
            record_chunk(estimates, start, start + length, seconds)

        assert 1 / MAX_PREFILL_TOKENS_PER_SECOND <= estimates.seconds_per_work <= 1 / MIN_PREFILL_TOKENS_PER_SECOND
        predicted_seconds = estimates.predict_prefill_seconds(start, start + length)
        assert predicted_seconds > 0 and isfinite(predicted_seconds)


def test_chunk_that_ends_before_its_predicted_start_is_no_sample():
    estimates = build_estimates()
    record_chunk(estimates, 0, 5, -0.05)
    assert estimates.seconds_per_work == pytest.approx(1 / 2000)
