"""The sizes of prefill chunks, for the costs of a slow CPU and of a GPU."""

import pytest

from nobleflow.worker.llama_timing import MAX_CHUNK_SECONDS, Step, fit_predictor

CPU = (0.05, {48: 0.32, 192: 0.68})
GPU = (0.01, {48: 0.02, 192: 0.05})


@pytest.mark.parametrize(
    ("costs", "token_count", "max_seconds", "expected_count"),
    [
        (CPU, 1024, MAX_CHUNK_SECONDS, 512),
        (CPU, 520, MAX_CHUNK_SECONDS, 260),
        (CPU, 1024, 0.2, 64),
        (CPU, 100, 0.2, 100),
        (CPU, 3, 0.2, 3),
        (GPU, 3072, MAX_CHUNK_SECONDS, 1536),
        (GPU, 3072, 0.2, 768),
    ],
)
def test_chunks_are_equal_and_as_large_as_the_limits_allow(costs, token_count, max_seconds, expected_count):
    assert fit_predictor(*costs).plan_chunk(range(token_count), 0, max_seconds) == range(expected_count)


def test_slow_step_raises_the_prediction_and_shortens_the_next_chunk():
    predictor, step = fit_predictor(*CPU), Step(0, range(512))
    predictor.record_duration(step, 8.0)
    assert predictor.predict_upper_bound(step) > 8.0
    assert len(predictor.plan_chunk(range(2048), 0, MAX_CHUNK_SECONDS)) < 256


@pytest.mark.parametrize(("costs", "expected_seconds"), [(CPU, 1.0), (GPU, 0.4)])
def test_standby_chunk_grows_with_the_fixed_cost_of_a_batch(costs, expected_seconds):
    assert fit_predictor(*costs).get_standby_chunk_seconds() == pytest.approx(expected_seconds, rel=0.05)
