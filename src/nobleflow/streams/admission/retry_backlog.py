"""Chooses `Retry-After`, so that refused requests return as slots become free. See journal/slot-queue.md."""

from collections import Counter, deque
from heapq import heappop, heappush
from math import ceil

MAX_RETRY_AFTER_SECONDS = 15
"""A client that gives up after a minute still gets four attempts."""
_RETURNS_PER_SLOT = 2.0
"""Some clients never return, and no slot may stay idle for them."""
_MAX_RETRY_COUNT = 4096
_RATE_SAMPLE_COUNT = 32


class RetryBacklog:
    """The refused requests whose `Retry-After` has not passed yet."""

    def __init__(self, now: float) -> None:
        self._retries: list[tuple[float, str]] = []
        """A heap of their times and wallets."""
        self._counts_by_wallet: Counter[str] = Counter()
        self._slot_times = deque([now], _RATE_SAMPLE_COUNT)

    def __len__(self) -> int:
        return len(self._retries)

    def record_slot(self, now: float) -> None:
        """A request of this process has got one."""
        self._slot_times.append(now)

    def schedule_retry(self, wallet_id: str, now: float) -> int:
        """Return the seconds for a refusal. Wallets take turns, so one's flood delays mainly its own requests."""
        turn_count = (self._counts_by_wallet[wallet_id] + 1) * len(self._counts_by_wallet)
        seconds_per_slot = (now - self._slot_times[0]) / len(self._slot_times)
        backlog_seconds = min(len(self._retries), turn_count) * seconds_per_slot / _RETURNS_PER_SLOT
        seconds = min(max(ceil(backlog_seconds), 1), MAX_RETRY_AFTER_SECONDS)
        if len(self._retries) < _MAX_RETRY_COUNT:
            heappush(self._retries, (now + seconds, wallet_id))
            self._counts_by_wallet[wallet_id] += 1
        return seconds

    def remove_due_retries(self, now: float) -> None:
        while self._retries and self._retries[0][0] <= now:
            _, wallet_id = heappop(self._retries)
            self._counts_by_wallet[wallet_id] -= 1
            if not self._counts_by_wallet[wallet_id]:
                del self._counts_by_wallet[wallet_id]
