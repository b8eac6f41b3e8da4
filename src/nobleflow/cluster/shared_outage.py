"""Tells a network that fails for all routers from a partition of this one. See journal/overload.md.

In both, no peer answers. But a router that is cut off only loses clients and workers, whereas in a shared outage it
also gets those that the other routers have sent away. Sending them on would only fill the network with handshakes.
"""

from collections import deque
from math import exp, inf

from nobleflow.protocol.identifiers import ProcessId, is_same_router

_MAX_STEADY_GAP_SECONDS = 0.5
"""Twice the interval of the gossip."""
_MIN_STEADY_SECONDS = 1.0
"""In a congestion, frames arrive in single bursts."""
_ARRIVAL_WINDOW_SECONDS = 1.0
_MIN_ARRIVAL_COUNT = 4
_USUAL_ARRIVALS_PER_STREAM = 0.005
"""Within the window. Clients also resume without any fault."""
_USUAL_RATE_SECONDS = 3.0
"""The usual rate of arrivals is an exponential average over this time."""
_USUAL_RATE_FACTOR = 2.5
"""Covers its noise. In an outage, the clients of all open streams arrive within a second or two."""
_MEMORY_SECONDS = 10.0
"""Once the routers keep their clients, none arrives. An outage that lasts longer is confirmed by the next wave."""


class SharedOutageDetector:
    def __init__(self, local_id: ProcessId) -> None:
        self.stream_count = 0
        self._local_id = local_id
        self._contacts: dict[ProcessId, tuple[float, float]] = {}
        """For each process of another router: since when its frames have been regular, and when the last arrived."""
        self._steady_at = -inf
        """When the last frame of a steady link arrived."""
        self._arrival_times: deque[float] = deque()
        self._detected_at = -inf
        self._usual_rate = self._usual_rate_updated_at = 0.0
        """Arrivals per second, until the isolation. A page may read a stream that a server has opened elsewhere."""

    def record_frame(self, sender_id: ProcessId, now: float, *, is_late: bool = False) -> None:
        if is_same_router(sender_id, self._local_id):
            return
        regular_since, received_at = self._contacts.get(sender_id, (now, now))
        if is_late or now > received_at + _MAX_STEADY_GAP_SECONDS:
            regular_since = now
        elif now > regular_since + _MIN_STEADY_SECONDS:
            self._steady_at = now
        self._contacts[sender_id] = regular_since, now

    def record_arrival(self, opener_id: ProcessId, now: float) -> None:
        """A reader or a job has connected, for a stream that `opener_id` has accepted.

        Behind a load balancer, some of this router's own clients return, and they prove nothing.
        """
        if is_same_router(opener_id, self._local_id):
            return
        if not self._is_isolated(now):
            self._usual_rate = self._compute_usual_rate(now) + 1 / _USUAL_RATE_SECONDS
            self._usual_rate_updated_at = now
            return
        self._arrival_times.append(now)
        while self._arrival_times[0] < now - _ARRIVAL_WINDOW_SECONDS:
            self._arrival_times.popleft()
        usual_count = _USUAL_ARRIVALS_PER_STREAM * self.stream_count
        usual_count += _USUAL_RATE_FACTOR * _ARRIVAL_WINDOW_SECONDS * self._compute_usual_rate(self._steady_at)
        if len(self._arrival_times) >= _MIN_ARRIVAL_COUNT + usual_count:
            self._detected_at = now

    def _compute_usual_rate(self, time: float) -> float:
        return self._usual_rate * exp(min(self._usual_rate_updated_at - time, 0) / _USUAL_RATE_SECONDS)

    def is_outage_shared(self, now: float) -> bool:
        return now < self._detected_at + _MEMORY_SECONDS and self._is_isolated(now)

    def _is_isolated(self, now: float) -> bool:
        """A process that has just started has had no steady link yet, and its elections must be quick."""
        return -inf < self._steady_at < now - _MAX_STEADY_GAP_SECONDS
