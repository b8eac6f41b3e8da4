"""Remembers for how long a worker was detached when this process lost the leadership of its stream.

Leaders can take turns faster than a worker's time to re-attach passes, so a returning one continues its count.
"""

from collections import OrderedDict

from nobleflow.protocol.timeouts import REPLACEMENT_TIMEOUT_SECONDS
from nobleflow.scheduling.handoff.job_proxy import ManagedStream

_LIFETIME_SECONDS = REPLACEMENT_TIMEOUT_SECONDS
"""A leader that lasted this long has either reached the worker or begun to replace it."""


class Detachments:
    def __init__(self) -> None:
        self._entries: OrderedDict[tuple[str, int, int], tuple[float, float]] = OrderedDict()
        """The detached seconds and their expiry time, the oldest first."""

    def add_stream(self, stream: ManagedStream, detached_seconds: float, now: float) -> None:
        while self._entries and next(iter(self._entries.values()))[1] < now:
            self._entries.popitem(last=False)
        self._entries[_build_key(stream)] = detached_seconds, now + _LIFETIME_SECONDS

    def pop_seconds(self, stream: ManagedStream, now: float) -> float:
        """Return 0 if the stream has had another token or worker since."""
        detached_seconds, expires_at = self._entries.pop(_build_key(stream), (0.0, now))
        return detached_seconds if now < expires_at else 0.0


def _build_key(stream: ManagedStream) -> tuple[str, int, int]:
    return stream.receipt, len(stream.assignments), stream.next_offset
