"""Notices when this process itself was paused or cut off, so that it does not blame its workers."""

from math import inf

from nobleflow.protocol.pauses import PauseDetector
from nobleflow.protocol.timeouts import LEASE_TIMEOUT_SECONDS

_ISOLATION_SECONDS = LEASE_TIMEOUT_SECONDS / 2
"""A process with streams or jobs hears a peer with each renewal, and must suspect itself before a lease expires."""
_RECOVERY_SECONDS = 1.5
"""The time that TCP needs to deliver what workers sent during a short fault."""


class OwnHealth:
    def __init__(self, pauses: PauseDetector) -> None:
        self._pauses = pauses
        self.peer_heard_at = inf
        self._suspect_until = -inf

    def is_suspect(self, now: float) -> bool:
        return now < self._suspect_until or self._pauses.is_check_overdue(now)

    def check_timeouts(self, now: float, *, expects_peers: bool) -> bool:
        """Return whether this process has just become suspect."""
        if not expects_peers:
            self.peer_heard_at = now
        if not self._pauses.has_stalled and self._pauses.read_at - self.peer_heard_at <= _ISOLATION_SECONDS:
            return False
        was_suspect = now < self._suspect_until
        self._suspect_until = now + _RECOVERY_SECONDS
        return not was_suspect
