"""What a router has measured about one worker. Declared speeds are only the starting values.

A worker controls its declarations and the timing of its frames, so a measurement can have any value. Each estimate
stays inside a range, on which all predictions rely:

    seconds_per_work      1 / 100,000 to 1 / 20, updated by dataplane/prefills.py
    decode_step_seconds   0 to 1, updated by dataplane/reviews.py
    round_trip_seconds    0 to 4, updated by dataplane/liveness.py
"""

from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.dataplane.prefills import add_prefill_sample, predict_prefill_seconds
from nobleflow.dataplane.tables import RowField
from nobleflow.protocol.generation import compute_prefill_work
from nobleflow.protocol.worker import Hello

MAX_SLOW_STEP_SECONDS = 0.45
"""A decode step this long is slow in any pool, also in one whose median is that worker."""

_DECLARED_SPEED_WEIGHT = 50.0


class WorkerEstimates:
    __slots__ = ("row",)

    chunk_tokens = RowField[int]()
    is_prefill_measured = RowField[bool]()
    seconds_per_work = RowField[float]()
    ranked_step_seconds = RowField[float]()
    round_trip_seconds = RowField[float]()
    decode_step_seconds = RowField[float]()

    def __init__(self, hello: Hello, row: WorkerRow) -> None:
        self.row = row
        self.chunk_tokens = hello.prefill_chunk_tokens
        self.decode_step_seconds = self.ranked_step_seconds = min(1 / hello.decode_tokens_per_second, 1.0)
        add_prefill_sample(row, _DECLARED_SPEED_WEIGHT, _DECLARED_SPEED_WEIGHT / hello.prefill_tokens_per_second, 0.0)

    def rank_decode_speed(self, median_step_seconds: float) -> None:
        """Set the step time for placement. A declaration must win no prompts, so only a measured one counts."""
        row = self.row
        row.ranked_step_seconds = row.decode_step_seconds if row.is_decode_measured else median_step_seconds

    def predict_prefill_seconds(self, start_position: int, end_position: int) -> float:
        return predict_prefill_seconds(self.row, start_position, end_position)

    def predict_token_seconds(self, position: int) -> float:
        return (compute_prefill_work(position + 1) - compute_prefill_work(position)) * self.seconds_per_work

    def predict_longest_chunk_seconds(self, token_count: int) -> float:
        end_position = token_count if token_count < self.chunk_tokens else token_count - token_count % self.chunk_tokens
        start_position = max(0, end_position - self.chunk_tokens)
        return (compute_prefill_work(end_position) - compute_prefill_work(start_position)) * self.seconds_per_work
