"""What a router has measured about one worker. Declared speeds are only the starting values."""

from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.dataplane.tables import RowField
from nobleflow.protocol.generation import compute_prefill_work
from nobleflow.protocol.worker import Hello

MIN_PREFILL_TOKENS_PER_SECOND = 20.0
MAX_SLOW_STEP_SECONDS = 0.45
"""A decode step this long is slow in any pool, also in one whose median is that worker."""

_DECLARED_SPEED_WEIGHT = 50.0
_PREFILL_HISTORY_WEIGHT = 0.7


class WorkerEstimates:
    __slots__ = ("_prefill_seconds", "_prefill_work", "chunk_tokens", "is_prefill_measured", "row", "seconds_per_work")

    round_trip_seconds = RowField[float]()
    decode_step_seconds = RowField[float]()

    def __init__(self, hello: Hello, row: WorkerRow) -> None:
        self.row = row
        self.chunk_tokens = hello.prefill_chunk_tokens
        self.decode_step_seconds = min(1 / hello.decode_tokens_per_second, 1.0)
        self.seconds_per_work = 1 / max(hello.prefill_tokens_per_second, MIN_PREFILL_TOKENS_PER_SECOND)
        self.is_prefill_measured = False
        self._prefill_work = _DECLARED_SPEED_WEIGHT
        self._prefill_seconds = _DECLARED_SPEED_WEIGHT * self.seconds_per_work

    def record_prefill(self, start_position: int, end_position: int, seconds: float) -> None:
        work = compute_prefill_work(end_position) - compute_prefill_work(start_position)
        seconds = max(seconds - self.decode_step_seconds, seconds / 2)
        self._prefill_work = _PREFILL_HISTORY_WEIGHT * self._prefill_work + work
        self._prefill_seconds = _PREFILL_HISTORY_WEIGHT * self._prefill_seconds + seconds
        self.seconds_per_work = min(self._prefill_seconds / self._prefill_work, 1 / MIN_PREFILL_TOKENS_PER_SECOND)
        self.is_prefill_measured = True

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
