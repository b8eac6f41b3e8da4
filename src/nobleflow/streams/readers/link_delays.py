"""Notices a peer whose messages arrive seconds after it sent them. See journal/billing-under-overload.md.

A renewal says that a reader existed when it was sent. Behind a backlog, it would bill for a reader that has long left.
"""

from dataclasses import dataclass

from nobleflow.cluster.outbox import Outbox
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.streams.messages import DelayProbe

MAX_DELAY_SECONDS = 2.0
_PROBE_INTERVAL_SECONDS = 0.5


@dataclass(slots=True)
class _Link:
    probed_at: float
    verified_at: float
    """The peer's earlier messages have arrived, because its echo of a probe from this time was behind them."""


class LinkDelays:
    def __init__(self, outbox: Outbox) -> None:
        self._outbox = outbox
        self._links: dict[ProcessId, _Link] = {}

    def is_backlogged(self, process_id: ProcessId, now: float) -> bool:
        """Call it for each renewal. A peer is probed only while it sends them."""
        if process_id == self._outbox.local_id:
            return False
        link = self._links.get(process_id)
        if link is None or now >= link.probed_at + _PROBE_INTERVAL_SECONDS:
            is_answered = link is None or link.verified_at > link.probed_at
            link = self._links[process_id] = _Link(now, link.verified_at if link and not is_answered else now)
            self._outbox.send(process_id, DelayProbe(now))
        return now - link.verified_at > MAX_DELAY_SECONDS

    def receive_echo(self, process_id: ProcessId, sent_at: float, now: float) -> None:
        link = self._links.get(process_id)
        if link is not None and link.verified_at <= sent_at <= link.probed_at:
            link.verified_at = now if sent_at == link.probed_at else sent_at
