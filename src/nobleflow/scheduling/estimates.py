"""What a router has measured about one worker. Declared speeds are only the starting values."""

from nobleflow.protocol.generation import compute_prefill_work
from nobleflow.protocol.worker import Hello

MIN_PREFILL_TOKENS_PER_SECOND = 20.0
MAX_SLOW_STEP_SECONDS = 0.45
"""A decode step this long is slow in any pool, also in one whose median is that worker."""
MIN_MARGIN_SECONDS = 0.06
MAX_MARGIN_SECONDS = 2.0
INITIAL_ROUND_TRIP_SECONDS = 0.1

_DECLARED_SPEED_WEIGHT = 50.0
_PREFILL_HISTORY_WEIGHT = 0.7
_FALSE_ALARM_DECAY_PER_PING = 0.994


class WorkerEstimates:
    __slots__ = (
        "_false_alarm_seconds",
        "_has_round_trip_sample",
        "_prefill_seconds",
        "_prefill_work",
        "_round_trip_deviation_seconds",
        "chunk_tokens",
        "decode_step_seconds",
        "is_prefill_measured",
        "margin_seconds",
        "round_trip_seconds",
        "seconds_per_work",
    )

    def __init__(self, hello: Hello) -> None:
        self.chunk_tokens = hello.prefill_chunk_tokens
        self.decode_step_seconds = min(1 / hello.decode_tokens_per_second, 1.0)
        self.seconds_per_work = 1 / max(hello.prefill_tokens_per_second, MIN_PREFILL_TOKENS_PER_SECOND)
        self.is_prefill_measured = False
        self._prefill_work = _DECLARED_SPEED_WEIGHT
        self._prefill_seconds = _DECLARED_SPEED_WEIGHT * self.seconds_per_work
        self.round_trip_seconds = INITIAL_ROUND_TRIP_SECONDS
        self._round_trip_deviation_seconds = INITIAL_ROUND_TRIP_SECONDS
        self._has_round_trip_sample = False
        self._false_alarm_seconds = 0.0
        self.margin_seconds = 0.0
        """How late a frame may be before the worker is suspected."""
        self._update_margin()

    def record_round_trip(self, seconds: float) -> None:
        """Update the mean and deviation as TCP does (RFC 6298), with an outage clipped so that it is not jitter."""
        if self._has_round_trip_sample:
            error_seconds = min(seconds - self.round_trip_seconds, 2 * self.margin_seconds)
            self.round_trip_seconds += error_seconds / 8
            self._round_trip_deviation_seconds += (abs(error_seconds) - self._round_trip_deviation_seconds) / 8
        else:
            self._has_round_trip_sample = True
            self.round_trip_seconds = min(seconds, MAX_MARGIN_SECONDS)
            self._round_trip_deviation_seconds = self.round_trip_seconds / 2
        self._false_alarm_seconds *= _FALSE_ALARM_DECAY_PER_PING
        self._update_margin()

    def record_false_alarm(self) -> None:
        """Widen the margin after a suspected worker came back. The increase has a half-life of about a minute."""
        self._false_alarm_seconds = min(2 * self._false_alarm_seconds + 0.04, MAX_MARGIN_SECONDS)
        self._update_margin()

    def record_prefill(self, start_position: int, end_position: int, seconds: float) -> None:
        work = compute_prefill_work(end_position) - compute_prefill_work(start_position)
        seconds = max(seconds - self.decode_step_seconds, seconds / 2)
        self._prefill_work = _PREFILL_HISTORY_WEIGHT * self._prefill_work + work
        self._prefill_seconds = _PREFILL_HISTORY_WEIGHT * self._prefill_seconds + seconds
        self.seconds_per_work = min(self._prefill_seconds / self._prefill_work, 1 / MIN_PREFILL_TOKENS_PER_SECOND)
        self.is_prefill_measured = True

    def record_decode_step(self, seconds: float) -> None:
        self.decode_step_seconds += (min(seconds, 1.0) - self.decode_step_seconds) / 2

    def predict_prefill_seconds(self, start_position: int, end_position: int) -> float:
        """Each chunk shares its step with one token of every decoding stream."""
        work = compute_prefill_work(end_position) - compute_prefill_work(start_position)
        chunk_count = -((start_position - end_position) // self.chunk_tokens)
        return work * self.seconds_per_work + chunk_count * self.decode_step_seconds

    def predict_longest_chunk_seconds(self, token_count: int) -> float:
        end_position = token_count if token_count < self.chunk_tokens else token_count - token_count % self.chunk_tokens
        start_position = max(0, end_position - self.chunk_tokens)
        return (compute_prefill_work(end_position) - compute_prefill_work(start_position)) * self.seconds_per_work

    def _update_margin(self) -> None:
        jitter_seconds = MIN_MARGIN_SECONDS + 4 * self._round_trip_deviation_seconds
        self.margin_seconds = min(jitter_seconds + self._false_alarm_seconds, MAX_MARGIN_SECONDS)
