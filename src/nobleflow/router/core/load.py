"""How a process adapts to its load: it batches more as streams increase, and sheds new ones when its CPU is full."""

from math import inf

from nobleflow.protocol.timeouts import MAX_TICK_SECONDS

_IDLE_STREAM_COUNT = 16
_BUSY_STREAM_COUNT = 64
_LOADED_STREAM_COUNT = 256
SPARE_CPU_UTILIZATION = 0.33
"""Below it, a cache hit is worth a relay between routers. At the peak a process is above it."""
SEND_WINDOW_UTILIZATION = 0.65
"""Above it, workers hold tokens for their send windows even while the fleet loses workers."""
_LONG_TICK_START_UTILIZATION = 0.85
_LONG_TICK_END_UTILIZATION = 0.66
"""A long tick saves about a sixth, so it ends when the usual one would stay just below the first value."""
_LOADED_LONG_TICK_END_UTILIZATION = 0.76
"""With alternating reads it saves only a twelfth, and adds twice the latency."""
_MIN_HOLD_UTILIZATION = 0.85
_SATURATED_UTILIZATION = 0.92
_TARGET_UTILIZATION = 0.85
_SATURATED_LAG_SECONDS = 0.015
_STARVED_LAG_SECONDS = 0.08
"""A process that other work keeps from its CPU never reaches the utilization, but its timers are always late."""


def compute_batching_share(stream_count: int) -> float:
    """Return 0 for an idle process, which sends each token at once, up to 1 for a busy one.

    CPU time would be a poor input, because batching lowers it and the loop would oscillate.
    """
    return min(max((stream_count - _IDLE_STREAM_COUNT) / (_BUSY_STREAM_COUNT - _IDLE_STREAM_COUNT), 0.0), 1.0)


def compute_tick_share(batching_share: float) -> float:
    """Round down to a divisor of the whole tick, so that the ticks of all processes still coincide."""
    return next(share for share in (1.0, 0.5, 0.25, 0.0) if batching_share >= share)


def needs_alternating_reads(stream_count: int, tick_seconds: float, max_hold_seconds: float) -> bool:
    """Return whether a decoding worker is read only in every second tick, which holds its tokens for one more."""
    return stream_count >= _LOADED_STREAM_COUNT and 0 < tick_seconds <= max_hold_seconds


def compute_long_tick(tick_seconds: float, max_hold_seconds: float) -> float:
    """For the same added latency, a longer tick saves far more CPU than a hold at the workers. See journal/tick.md."""
    return min(1.5 * tick_seconds, tick_seconds + max_hold_seconds, MAX_TICK_SECONDS)


def compute_hold_share(utilization: float) -> float:
    """If the CPU is nearly full even with long ticks, workers hold tokens too, which saves their packets."""
    return min(max((utilization - _MIN_HOLD_UTILIZATION) / (_SATURATED_UTILIZATION - _MIN_HOLD_UTILIZATION), 0.0), 1.0)


class LoadShedder:
    """Limits the open streams to about the number at which the event loop saturated.

    A stream's cost arrives over many seconds after its admission, so the limit is on streams and not on their rate.
    """

    def __init__(self) -> None:
        self.stream_limit = inf
        self.utilization = 0.0
        self.needs_long_tick = False
        self._lag_seconds = 0.0

    def record_timer_lag(self, seconds: float) -> None:
        self._lag_seconds += (min(seconds, 0.2) - self._lag_seconds) / 16

    def record_utilization(self, ratio: float, stream_count: int) -> None:
        """Called four times a second."""
        self.utilization += (ratio - self.utilization) / 3
        is_loaded = stream_count >= _LOADED_STREAM_COUNT
        end_utilization = _LOADED_LONG_TICK_END_UTILIZATION if is_loaded else _LONG_TICK_END_UTILIZATION
        threshold = end_utilization if self.needs_long_tick else _LONG_TICK_START_UTILIZATION
        self.needs_long_tick = self.utilization > threshold
        is_saturated = self.utilization > _SATURATED_UTILIZATION and self._lag_seconds > _SATURATED_LAG_SECONDS
        if is_saturated or self._lag_seconds > _STARVED_LAG_SECONDS:
            self.stream_limit = max(_BUSY_STREAM_COUNT, 0.99 * min(self.stream_limit, stream_count))
        elif self.stream_limit > 1.5 * stream_count:
            self.stream_limit = inf
        else:
            # The count may have fallen far below the capacity, as when a backlog of answers was delivered at once.
            estimated_capacity = stream_count * _TARGET_UTILIZATION / max(self.utilization, SPARE_CPU_UTILIZATION)
            self.stream_limit = max(1.01 * max(self.stream_limit, stream_count), estimated_capacity)
