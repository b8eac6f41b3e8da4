"""Decides when permanent refusals end a worker. One router may lag in a change of its models or secrets."""

from collections.abc import Collection
from math import inf

MIN_REFUSAL_COUNT = 8
"""One URL may be a load balancer's, and lead to another router each time."""
REFUSAL_TIMEOUT_SECONDS = 300.0
"""How long a worker that has been welcomed waits for the routers that do not answer, while the others refuse it."""


class RefusalTracker:
    def __init__(self, *, was_welcomed: bool) -> None:
        self._refusing_urls: set[str] = set()
        self._failed_urls: set[str] = set()
        self._refusal_count = 0
        self._first_refusal_at = inf
        self._was_welcomed = was_welcomed

    def record_welcome(self) -> None:
        self._refusing_urls.clear()
        self._refusal_count, self._first_refusal_at, self._was_welcomed = 0, inf, True

    def record_failure(self, url: str) -> None:
        self._failed_urls.add(url)

    def record_refusal(self, url: str, now: float) -> None:
        self._refusing_urls.add(url)
        self._refusal_count += 1
        self._first_refusal_at = min(self._first_refusal_at, now)

    def is_in_first_round(self, urls: Collection[str]) -> bool:
        """Meanwhile the next router is dialed without a delay."""
        return self._refusal_count < max(MIN_REFUSAL_COUNT, len(urls))

    def is_final(self, urls: Collection[str], now: float) -> bool:
        awaited_urls = set(urls) - self._refusing_urls - (set() if self._was_welcomed else self._failed_urls)
        has_timed_out = now > self._first_refusal_at + REFUSAL_TIMEOUT_SECONDS
        return self._refusal_count >= MIN_REFUSAL_COUNT and (not awaited_urls or has_timed_out)
