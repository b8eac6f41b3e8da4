"""Bounds the workers whose back ends one wallet's requests can crash or block. Every process gets every report."""

from typing import NamedTuple

from msgspec import Struct, msgpack

from nobleflow.cluster.interface import MembershipView
from nobleflow.cluster.shared_tables import MIN_REMAINING_SECONDS, SharedTable, SharedTables
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import NewStream

MAX_HARMED_WORKERS = 4
"""Fewer reports decide nothing, because workers may collude, or stop for reasons of their own."""
HARM_MEMORY_SECONDS = 900.0
_MAX_WALLET_COUNT = 10_000
_TOPIC = "harm"


class _Announcement(Struct):
    wallet_id: str
    worker_ids: list[str]
    request_bytes: int


class _Harm(NamedTuple):
    request_bytes: int
    expires_at: float


_SharedHarms = dict[str, tuple[int, float]]
"""By worker id, `request_bytes` and the remaining seconds."""


class BackendCrashLimiter:
    def __init__(self, membership: MembershipView, tables: SharedTables) -> None:
        self._membership = membership
        self._harms: dict[str, dict[str, _Harm]] = {}
        """By wallet id and worker id."""
        self._announcements: list[_Announcement] = []
        """Received, but not yet dated."""
        self._table = SharedTable("harms", _SharedHarms, self._export_harms, self._merge_harms)
        tables.add_table(self._table)
        membership.subscribe_to_topic(_TOPIC, self._receive_announcement)

    def record_request(self, request: NewStream, worker_ids: list[str], now: float) -> None:
        """The request has ended, and no other worker has disproved that it harmed `worker_ids`."""
        if len(worker_ids) >= 2:  # Any stop of a back end is reported, so only a repetition implicates the request.
            self.record_harm(request.wallet_id, len(request.generation_request), worker_ids, now)

    def record_harm(self, wallet_id: str, request_bytes: int, worker_ids: list[str], now: float) -> None:
        announcement = _Announcement(wallet_id, worker_ids, request_bytes)
        self._membership.announce_to_peers(_TOPIC, msgpack.encode(announcement))
        self._announcements.append(announcement)
        self.apply_announcements(now)

    def find_worker_ids(self, wallet_id: str, request_bytes: int, now: float) -> set[str]:
        """A request of less than half the size is spared, because many users may share a wallet."""
        harms = self._harms.get(wallet_id, {})
        return {id_ for id_, harm in harms.items() if now < harm.expires_at and harm.request_bytes <= 2 * request_bytes}

    def check_request(self, request: NewStream, now: float) -> RequestError | None:
        if request.wallet_id not in self._harms:
            return None
        request_bytes = len(request.generation_request)
        worker_count = len(self.find_worker_ids(request.wallet_id, request_bytes, now))
        if worker_count < MAX_HARMED_WORKERS:
            return None
        return RequestError(
            "overloaded",
            f"this wallet's prompts crashed or blocked {worker_count=} workers in the last {HARM_MEMORY_SECONDS:.0f} s,"
            f" so one of {request_bytes=} is refused; shorten it or retry later",
        )

    def apply_announcements(self, now: float) -> None:
        while self._announcements:
            announcement = self._announcements.pop()
            harms = dict.fromkeys(announcement.worker_ids, (announcement.request_bytes, HARM_MEMORY_SECONDS))
            if self._merge_harms(announcement.wallet_id, harms, now):
                self._table.publish_key(announcement.wallet_id)
            if len(self._harms) > _MAX_WALLET_COUNT:
                del self._harms[next(iter(self._harms))]

    def _merge_harms(self, wallet_id: str, shared_harms: _SharedHarms, now: float) -> bool:
        """An expiry that is only a little later is no news, because each message's delay adds to it."""
        harms = {id_: harm for id_, harm in self._harms.pop(wallet_id, {}).items() if now < harm.expires_at}
        has_changed = False
        for worker_id, (request_bytes, remaining_seconds) in shared_harms.items():
            known = harms.get(worker_id, _Harm(request_bytes, now))
            if (
                now + remaining_seconds > known.expires_at + MIN_REMAINING_SECONDS
                or request_bytes < known.request_bytes
            ):
                expires_at = max(known.expires_at, now + remaining_seconds)
                harms[worker_id], has_changed = _Harm(min(request_bytes, known.request_bytes), expires_at), True
        if harms:
            self._harms[wallet_id] = harms
        return has_changed

    def _export_harms(self, wallet_id: str, now: float) -> _SharedHarms | None:
        harms = self._harms.get(wallet_id, {})
        shared_harms = {id_: (h.request_bytes, h.expires_at - now) for id_, h in harms.items() if now < h.expires_at}
        if not shared_harms:
            self._harms.pop(wallet_id, None)
        return shared_harms or None

    def _receive_announcement(self, data: bytes) -> None:
        self._announcements.append(msgpack.decode(data, type=_Announcement))
