"""What a router has measured about one worker. Declared speeds are only the starting values.

A worker controls its declarations and the timing of its frames, so a measurement can have any value. Each estimate
stays inside a range, on which all predictions rely:

    seconds_per_work      1 / MAX_PREFILL_TOKENS_PER_SECOND to 1 / MIN_PREFILL_TOKENS_PER_SECOND
    decode_step_seconds   0 to 1, updated by dataplane/reviews.py
    round_trip_seconds    0 to 4, updated by dataplane/liveness.py
"""

from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.dataplane.tables import RowField
from nobleflow.protocol.generation import compute_prefill_work
from nobleflow.protocol.worker import Hello

MIN_PREFILL_TOKENS_PER_SECOND = 20.0
MAX_PREFILL_TOKENS_PER_SECOND = 100_000.0
MAX_SLOW_STEP_SECONDS = 0.45
"""A decode step this long is slow in any pool, also in one whose median is that worker."""

_DECLARED_SPEED_WEIGHT = 50.0
_PREFILL_HISTORY_WEIGHT = 0.7


class WorkerEstimates:
    __slots__ = (
        "_declared_step_seconds",
        "_prefill_seconds",
        "_prefill_work",
        "chunk_tokens",
        "is_prefill_measured",
        "ranked_step_seconds",
        "row",
        "seconds_per_work",
    )

    round_trip_seconds = RowField[float]()
    decode_step_seconds = RowField[float]()

    def __init__(self, hello: Hello, row: WorkerRow) -> None:
        self.row = row
        self.chunk_tokens = hello.prefill_chunk_tokens
        self.decode_step_seconds = min(1 / hello.decode_tokens_per_second, 1.0)
        self._declared_step_seconds = self.ranked_step_seconds = self.decode_step_seconds
        self.is_prefill_measured = False
        self._prefill_work = self._prefill_seconds = 0.0
        self._add_prefill_sample(_DECLARED_SPEED_WEIGHT, _DECLARED_SPEED_WEIGHT / hello.prefill_tokens_per_second)

    def rank_decode_speed(self, median_step_seconds: float) -> None:
        """Set the step time for placement. A declaration must win no prompts, so only a measured one counts."""
        is_measured = self.decode_step_seconds != self._declared_step_seconds
        self.ranked_step_seconds = self.decode_step_seconds if is_measured else median_step_seconds

    def record_prefill(self, start_position: int, end_position: int, seconds: float) -> None:
        """A chunk's start is only predicted, so its end can be reported earlier. Such a sample is ignored."""
        if seconds >= 0:
            work = compute_prefill_work(end_position) - compute_prefill_work(start_position)
            self._add_prefill_sample(work, max(seconds - self.decode_step_seconds, seconds / 2))
            self.is_prefill_measured = True

    def _add_prefill_sample(self, work: float, seconds: float) -> None:
        self._prefill_work = _PREFILL_HISTORY_WEIGHT * self._prefill_work + work
        self._prefill_seconds = _PREFILL_HISTORY_WEIGHT * self._prefill_seconds + seconds
        seconds_per_work = max(self._prefill_seconds / self._prefill_work, 1 / MAX_PREFILL_TOKENS_PER_SECOND)
        self.seconds_per_work = min(seconds_per_work, 1 / MIN_PREFILL_TOKENS_PER_SECOND)

    def predict_prefill_seconds(self, start_position: int, end_position: int) -> float:
        """Each chunk shares its step with one token of every decoding stream."""
        work = compute_prefill_work(end_position) - compute_prefill_work(start_position)
        chunk_count = -((start_position - end_position) // self.chunk_tokens)
        return work * self.seconds_per_work + chunk_count * self.decode_step_seconds

    def predict_token_seconds(self, position: int) -> float:
        return (compute_prefill_work(position + 1) - compute_prefill_work(position)) * self.seconds_per_work

    def predict_longest_chunk_seconds(self, token_count: int) -> float:
        end_position = token_count if token_count < self.chunk_tokens else token_count - token_count % self.chunk_tokens
        start_position = max(0, end_position - self.chunk_tokens)
        return (compute_prefill_work(end_position) - compute_prefill_work(start_position)) * self.seconds_per_work
