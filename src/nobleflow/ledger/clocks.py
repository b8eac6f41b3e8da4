"""Orders a stream's end and a revocation by monotonic clocks, which no change of a date affects.

Each process has its own clock. A client measures the offset of every service's clock, so it can also express an end
on the clock of a service that started later.
"""

import os
import time

from nobleflow.protocol.ledger import ClockInterval, ClockReading

PROCESS_CLOCK_ID = os.urandom(8)
MAX_CLOCK_COUNT = 4
MAX_DRIFT_RATE = 0.001
"""Between two clocks, each of which NTP slews by up to 500 ppm."""


def read_process_clock() -> ClockReading:
    return ClockReading(PROCESS_CLOCK_ID, time.monotonic())


class ServiceClocks:
    """Converts between the local clock and those of the services that responded last. It does no I/O."""

    def __init__(self) -> None:
        self._samples: dict[bytes, tuple[float, float, float]] = {}
        """By clock id, oldest first: a reading, and the local times between which the service took it."""

    def record_reading(self, reading: ClockReading | None, sent_at: float, received_at: float) -> None:
        """A slow response does not replace a more precise sample with which it agrees."""
        if reading is not None:
            sample = reading.seconds, sent_at, received_at
            known = self.convert_to_local(ClockInterval(reading.clock_id, reading.seconds, reading.seconds))
            previous_sample = self._samples.pop(reading.clock_id, sample)
            if known and known.min_seconds <= received_at and sent_at <= known.max_seconds:
                sample = previous_sample if known.max_seconds - known.min_seconds < received_at - sent_at else sample
            self._samples[reading.clock_id] = sample
            if len(self._samples) > MAX_CLOCK_COUNT:
                del self._samples[next(iter(self._samples))]

    def get_interval(self, now: float) -> ClockInterval:
        """Return the local time `now` on the clock of the last service, or on the local one if none has responded."""
        interval = ClockInterval(PROCESS_CLOCK_ID, now, now)
        return self._convert_from_local(interval, next(reversed(self._samples))) if self._samples else interval

    def convert_to_local(self, interval: ClockInterval) -> ClockInterval | None:
        """Return None if the clock of `interval` is unknown."""
        if interval.clock_id == PROCESS_CLOCK_ID:
            return interval
        if interval.clock_id not in self._samples:
            return None
        seconds, sent_at, received_at = self._samples[interval.clock_id]
        drift_seconds = MAX_DRIFT_RATE * abs(interval.min_seconds - seconds)
        return ClockInterval(
            PROCESS_CLOCK_ID,
            interval.min_seconds - seconds + sent_at - drift_seconds,
            interval.max_seconds - seconds + received_at + drift_seconds,
        )

    def list_intervals(self, interval: ClockInterval, local_interval: ClockInterval) -> tuple[ClockInterval, ...]:
        """Return `interval`, whose conversion to the local clock is `local_interval`, on every known clock."""
        intervals = {clock_id: self._convert_from_local(local_interval, clock_id) for clock_id in self._samples}
        current = intervals.pop(interval.clock_id, interval)
        if current.max_seconds < interval.min_seconds or interval.max_seconds < current.min_seconds:
            # One clock has stopped meanwhile, as in a suspended machine, and either interval may be the correct one.
            bounds = min(current.min_seconds, interval.min_seconds), max(current.max_seconds, interval.max_seconds)
            interval = ClockInterval(interval.clock_id, *bounds)
        return interval, *intervals.values()

    def _convert_from_local(self, interval: ClockInterval, clock_id: bytes) -> ClockInterval:
        seconds, sent_at, received_at = self._samples[clock_id]
        drift_seconds = MAX_DRIFT_RATE * abs(interval.min_seconds - received_at)
        return ClockInterval(
            clock_id,
            interval.min_seconds - received_at + seconds - drift_seconds,
            interval.max_seconds - sent_at + seconds + drift_seconds,
        )
