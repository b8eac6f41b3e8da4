"""Limits the worker time that a wallet gets for free by leaving its non-streaming requests before their end.

Such tokens are discarded, and neither charged nor paid. See journal/bugs/known-13-unpaid-work.md.
"""

import math
from collections import Counter
from typing import NamedTuple

from msgspec import Struct

from nobleflow.cluster.shared_tables import MIN_REMAINING_SECONDS, SharedTable, SharedTables
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import NewStream
from nobleflow.scheduling.workers.prompt_permits import PermitCoordinator, PromptPermit, RequestPermit

UNPAID_TOKEN_ALLOWANCE = 4096
"""Beyond the tokens that the wallet was charged for."""
HALF_LIFE_SECONDS = 600.0
PERMIT_WAIT_SECONDS = 1.0
"""Longer than the wait for a silent coordinator."""
_MIN_TOKEN_COUNT = 64
"""A smaller count is forgotten, and a smaller change is not published."""
_MAX_HALVING_COUNT = 12
_PERMIT_POOL_KEY = "(non-streaming)"


class _SharedCount(Struct, array_like=True, gc=False):
    version: int
    token_count: int
    age_seconds: float


class _StoredCount(NamedTuple):
    """What one boot of a process has published for a wallet."""

    version: int
    token_count: int
    halved_at: float

    def compute_token_count(self, now: float) -> int:
        return round(self.token_count * _compute_decay(now - self.halved_at))


def _compute_decay(age_seconds: float) -> float:
    """It is continuous, because steps at each process's own times would decay charges and losses unequally."""
    return math.pow(0.5, max(age_seconds, 0) / HALF_LIFE_SECONDS)


class UnpaidWork:
    """Each process counts the streams that it ends. It publishes an excess, and its charges only against one."""

    def __init__(self, tables: SharedTables, coordinator: PermitCoordinator, boot_id: int) -> None:
        self._coordinator = coordinator
        self._boot_name = f"{boot_id:x}"
        self._unpaid_token_counts: dict[str, int] = {}
        """By wallet, the discarded tokens minus the charged ones, as a count at `_halved_at` that decays to them."""
        self._shared_counts: dict[str, dict[str, _StoredCount]] = {}
        """By wallet and boot."""
        self._changed_wallet_ids: dict[str, None] = {}
        self._buffered_stream_counts: Counter[str] = Counter()
        self._permits: dict[str, tuple[PromptPermit, float]] = {}
        """By limited wallet, this process's permit for a non-streaming request, and its last use by an admission."""
        self._halved_at = self._now = 0.0
        self._version = 0
        self._table = SharedTable("unpaid_work", _SharedCount, self._export_count, self._merge_count)
        tables.add_table(self._table)

    def check_request(self, request: NewStream) -> RequestError | None:
        """A limited wallet may have one non-streaming request, unless another process is known to have its permit."""
        if not self._is_limited(request):
            return None
        if self.needs_permit(request) and self._renew_permit(request.wallet_id).state != "waiting":
            return None
        unpaid_token_count = self._sum_unpaid_tokens(request.wallet_id)
        message = f"the wallet has left non-streaming requests with {unpaid_token_count=}"
        return RequestError("overloaded", f"{message}; send them one at a time, or send stream=true")

    def needs_permit(self, request: NewStream) -> bool:
        return self._is_limited(request) and not self._buffered_stream_counts[request.wallet_id]

    def awaits_permit(self, request: NewStream) -> bool:
        """Ask for the permit if `request` needs it, and return whether this process does not have it yet."""
        return self.needs_permit(request) and self._renew_permit(request.wallet_id).state != "granted"

    def delays_repeat(self, request: NewStream) -> bool:
        """Return whether the stream of `request`, which was closed and not counted, must wait to continue."""
        return self.awaits_permit(request) if self.needs_permit(request) else self._is_limited(request)

    def count_open_stream(self, wallet_id: str, change: int) -> None:
        self._buffered_stream_counts[wallet_id] += change
        if not self._buffered_stream_counts[wallet_id]:
            del self._buffered_stream_counts[wallet_id]
            self._release_permit(wallet_id)

    def record_end(self, wallet_id: str, charged_token_count: int, discarded_token_count: int) -> None:
        unpaid_token_count = self._unpaid_token_counts.get(wallet_id, 0)
        change = (discarded_token_count - charged_token_count) / _compute_decay(self._now - self._halved_at)
        self._unpaid_token_counts[wallet_id] = unpaid_token_count + round(change)
        if discarded_token_count or wallet_id in self._shared_counts:
            self._changed_wallet_ids[wallet_id] = None

    def check_timeouts(self, now: float) -> None:
        self._now = now
        if now >= self._halved_at + HALF_LIFE_SECONDS:
            decay, counts = _compute_decay(now - self._halved_at), self._unpaid_token_counts
            self._unpaid_token_counts = {
                key: round(n * decay) for key, n in counts.items() if abs(n) > _MIN_TOKEN_COUNT
            }
            self._halved_at = now
        while self._changed_wallet_ids:
            self._publish_count(self._changed_wallet_ids.popitem()[0])
        for wallet_id, (permit, used_at) in list(self._permits.items()):
            if self._buffered_stream_counts[wallet_id] or now < used_at + PERMIT_WAIT_SECONDS:
                permit.renew_request(0, now)
            else:
                self._release_permit(wallet_id)

    def _is_limited(self, request: NewStream) -> bool:
        return request.is_non_streaming and self._sum_unpaid_tokens(request.wallet_id) > UNPAID_TOKEN_ALLOWANCE

    def _sum_unpaid_tokens(self, wallet_id: str) -> int:
        counts = self._shared_counts.get(wallet_id, {})
        others = sum(count.compute_token_count(self._now) for name, count in counts.items() if name != self._boot_name)
        return self._get_own_count(wallet_id).compute_token_count(self._now) + others

    def _get_own_count(self, wallet_id: str) -> _StoredCount:
        return _StoredCount(self._version, self._unpaid_token_counts.get(wallet_id, 0), self._halved_at)

    def _renew_permit(self, wallet_id: str) -> PromptPermit:
        if wallet_id in self._permits:
            permit = self._permits[wallet_id][0]
        else:
            self._version += 1
            request = RequestPermit(f"{self._boot_name} {self._version}", wallet_id, _PERMIT_POOL_KEY, 0, 1)
            permit = PromptPermit(self._coordinator, request)
        self._permits[wallet_id] = permit, self._now
        permit.renew_request(0, self._now)
        return permit

    def _release_permit(self, wallet_id: str) -> None:
        if wallet_id in self._permits:
            self._permits.pop(wallet_id)[0].release_request({}, self._now, is_accepted=True)

    def _publish_count(self, wallet_id: str) -> None:
        counts = self._shared_counts.get(wallet_id, {})
        token_count = self._get_own_count(wallet_id).compute_token_count(self._now)
        published_counts = {name: count.compute_token_count(self._now) for name, count in counts.items()}
        change = token_count - published_counts.get(self._boot_name, 0)
        is_near_limit = sum(published_counts.values()) > UNPAID_TOKEN_ALLOWANCE // 2
        if change >= _MIN_TOKEN_COUNT or (change <= -_MIN_TOKEN_COUNT and is_near_limit):
            self._version += 1
            self._shared_counts.setdefault(wallet_id, {})[self._boot_name] = self._get_own_count(wallet_id)
            self._table.publish_key(f"{self._boot_name} {wallet_id}")

    def _export_count(self, key: str, now: float) -> _SharedCount | None:
        boot_name, wallet_id = key.split(" ", 1)
        counts = self._shared_counts[wallet_id]
        version, token_count, halved_at = counts[boot_name]
        if now - halved_at < _MAX_HALVING_COUNT * HALF_LIFE_SECONDS:
            return _SharedCount(version, token_count, now - halved_at)
        del counts[boot_name]
        if not counts:
            del self._shared_counts[wallet_id]
        return None

    def _merge_count(self, key: str, count: _SharedCount, now: float) -> bool:
        boot_name, wallet_id = key.split(" ", 1)
        known = self._shared_counts.get(wallet_id, {}).get(boot_name)
        is_expiring = count.age_seconds > _MAX_HALVING_COUNT * HALF_LIFE_SECONDS - MIN_REMAINING_SECONDS
        if is_expiring or (known and known.version >= count.version):
            return False
        stored = _StoredCount(count.version, count.token_count, now - count.age_seconds)
        self._shared_counts.setdefault(wallet_id, {})[boot_name] = stored
        self._changed_wallet_ids[wallet_id] = None
        return True
