"""Predicts the duration of llama-server's calls, and sizes prefill chunks. See journal/llama-server-prefill.md."""

import bisect
import math
from dataclasses import dataclass, field
from typing import NamedTuple

from nobleflow.protocol.generation import compute_prefill_work

STEP_TOKENS = 4
MIN_CHUNK_TOKENS = 64
"""llama.cpp has slower code for a smaller batch: on a CPU, 63 tokens took three times as long as 64."""
SERVER_BATCH_TOKENS = 512
"""The server's default --ubatch-size. Each batch has a fixed cost, so smaller chunks lose to the server's speed."""
SHORT_CHUNK_SECONDS = 0.4
MAX_CHUNK_SECONDS = 4.0
MAX_FIXED_COST_SHARE = 0.2
PREDICTION_MARGIN = 1.25
"""A step that overruns its prediction starts a standby, and can cost the volunteer the answer's pay."""
PREDICTION_DECAY = 0.95


class Step(NamedTuple):
    decoding_job_count: int
    chunk: range
    """The positions of the prefill chunk; empty if there is none."""
    has_single_token_job: bool = False
    """Such a job needs one call for each token. The others keep its pace, to be batched with it."""

    @property
    def token_count(self) -> int:
        """The tokens of each decoding job."""
        return 1 if self.chunk or self.has_single_token_job else STEP_TOKENS

    @property
    def kind(self) -> tuple[int, int, bool, bool]:
        return self.decoding_job_count, self.token_count, bool(self.chunk), len(self.chunk) >= MIN_CHUNK_TOKENS


@dataclass(slots=True)
class StepPredictor:
    decode_seconds: float
    """For one token of one job."""
    batch_seconds: float
    seconds_per_work: float
    _ratios: dict[tuple[int, int, bool, bool], float] = field(default_factory=dict)
    """Recent peak of measured over nominal duration, by kind of step."""

    def get_max_chunk_tokens(self) -> int:
        batch_count = int(SHORT_CHUNK_SECONDS / self.seconds_per_work / SERVER_BATCH_TOKENS)
        return max(1, batch_count) * SERVER_BATCH_TOKENS

    def get_standby_chunk_seconds(self) -> float:
        """Short, because a job that arrives waits for the chunk, but long enough to amortize its fixed cost."""
        return min(max(SHORT_CHUNK_SECONDS, self.batch_seconds / MAX_FIXED_COST_SHARE), MAX_CHUNK_SECONDS)

    def plan_chunk(self, positions: range, decoding_job_count: int, max_seconds: float) -> range:
        """Return the first of the equal chunks that cover `positions` and take at most `max_seconds`, if possible."""
        sizes = range(MIN_CHUNK_TOKENS, self.get_max_chunk_tokens() + 1)
        fitting_count = bisect.bisect(
            sizes, max_seconds, key=lambda size: self._predict_duration(Step(decoding_job_count, positions[:size]))
        )
        chunk_count = math.ceil(len(positions) / sizes[max(0, fitting_count - 1)])
        chunk_count = max(1, min(chunk_count, len(positions) // MIN_CHUNK_TOKENS))
        return positions[: math.ceil(len(positions) / chunk_count)]

    def predict_upper_bound(self, step: Step) -> float:
        return PREDICTION_MARGIN * self._predict_duration(step)

    def record_duration(self, step: Step, seconds: float) -> None:
        previous_ratio = self._ratios.get(step.kind, 1.0)
        self._ratios[step.kind] = max(seconds / self._compute_nominal_seconds(step), PREDICTION_DECAY * previous_ratio)

    def _predict_duration(self, step: Step) -> float:
        return self._ratios.get(step.kind, 1.0) * self._compute_nominal_seconds(step)

    def _compute_nominal_seconds(self, step: Step) -> float:
        seconds = step.decoding_job_count * step.token_count * self.decode_seconds
        if len(step.chunk) < MIN_CHUNK_TOKENS:
            return seconds + len(step.chunk) * self.decode_seconds
        work = compute_prefill_work(step.chunk.stop) - compute_prefill_work(step.chunk.start)
        return seconds + self.batch_seconds + work * self.seconds_per_work


def fit_predictor(decode_seconds: float, prefill_seconds: dict[int, float]) -> StepPredictor:
    """`prefill_seconds` has the durations of two prompts, by their token count."""
    (short_count, short_seconds), (long_count, long_seconds) = sorted(prefill_seconds.items())
    long_work = compute_prefill_work(long_count)
    slope = (long_seconds - short_seconds) / (long_work - compute_prefill_work(short_count))
    # Two measurements are noisy, so the fixed cost is limited to half of the longer one.
    seconds_per_work = min(max(slope, long_seconds / long_work / 2), long_seconds / long_work)
    return StepPredictor(decode_seconds, long_seconds - long_work * seconds_per_work, seconds_per_work)
