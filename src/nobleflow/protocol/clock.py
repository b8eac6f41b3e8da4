"""The time source that the sans-I/O components receive."""

from typing import Protocol


class Clock(Protocol):
    """The `time` module satisfies this protocol; the simulator supplies its own clock."""

    def monotonic(self) -> float:
        """Return seconds for timeouts. Only differences within one process are meaningful."""

    def time(self) -> float:
        """Return Unix seconds, which may be skewed between machines. Safety never depends on them."""

    def thread_time(self) -> float:
        """Return the CPU seconds that this thread has used."""
