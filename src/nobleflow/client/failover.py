"""Chooses the router for each attempt of one operation, and decides when to give up. It does no I/O."""

import random
import time
from collections.abc import Iterator, Sequence

DEFAULT_HEDGE_AFTER_SECONDS = 1.2
DEFAULT_IDLE_TIMEOUT_SECONDS = 3.0
DEFAULT_RETRY_TIMEOUT_SECONDS = 60.0
RESPONSE_TIMEOUT_SECONDS = 6.0
"""A router answers or refuses within about 4 s, and sends no keepalive before that."""
HEDGE_TIMEOUT_SECONDS = 1.2
"""A hedge that is silent for this long yields to the next router, since its own may have lost power earlier."""
MAX_HEDGE_BUDGET = 10
HEDGE_BUDGET_PER_OPERATION = 0.1

_INITIAL_BACKOFF_SECONDS = 0.1
_MAX_BACKOFF_SECONDS = 1.0


class RouterPool:
    """What the operations of one client share."""

    def __init__(
        self,
        router_urls: str | Sequence[str],
        hedge_after_seconds: float | None,
        idle_timeout_seconds: float,
        retry_timeout_seconds: float,
    ) -> None:
        urls = [url.rstrip("/") for url in ([router_urls] if isinstance(router_urls, str) else router_urls)]
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"{router_urls=} must be one or more URLs that start with http:// or https://")
        self.urls = list(dict.fromkeys(urls))
        self.hedge_after_seconds = hedge_after_seconds
        self.idle_timeout_seconds = idle_timeout_seconds
        self.retry_timeout_seconds = retry_timeout_seconds
        self.preferred_url = urls[0]
        """The router that answered last. New operations start there."""
        self.hedge_budget: float = MAX_HEDGE_BUDGET
        """A hedge that does not win costs 1, and none starts below 1. See journal/router-stalls.md."""


class Failover:
    def __init__(self, pool: RouterPool) -> None:
        self.pool = pool
        self.router_url = pool.preferred_url
        self.suggested_urls: Sequence[str] = ()
        """The routers that the last answer named. Only configured ones are used."""
        self.hedged_urls: set[str] = set()
        """The routers whose hedges got no answer during the current wait. If that wait fails, so have they."""
        self._wait_started_at = time.monotonic()
        self._failed_urls: set[str] = set()
        self._round_count = 0
        self._first_failure_time: float | None = None
        pool.hedge_budget = min(pool.hedge_budget + HEDGE_BUDGET_PER_OPERATION, MAX_HEDGE_BUDGET)

    def start_wait(self) -> None:
        self._wait_started_at = time.monotonic()
        self.hedged_urls.clear()

    def record_progress(self) -> None:
        self.forget_failures()
        self.pool.preferred_url = self.router_url

    def forget_failures(self) -> None:
        self._failed_urls.clear()
        self._round_count, self._first_failure_time = 0, None

    def select_next_router(self, *, is_overloaded: bool = False) -> float | None:
        """Record a failure. Return the delay before the next attempt, or None once the retry timeout has passed."""
        now = time.monotonic()
        if self._first_failure_time is None:
            # The silence before the failure counts, but a suspension of this machine must not use up the timeout.
            self._first_failure_time = max(self._wait_started_at, now - RESPONSE_TIMEOUT_SECONDS)
        self._failed_urls |= {self.router_url, *self.hedged_urls}
        is_round_complete = len(self._failed_urls) == len(self.pool.urls)
        if is_round_complete:
            self._failed_urls.clear()
            self._round_count += 1
        if now - self._first_failure_time >= self.pool.retry_timeout_seconds and (is_overloaded or self._round_count):
            return None
        self.router_url = next(iter(self._list_other_urls()), self.router_url)
        if is_overloaded:
            # Every router draws on the same workers, so asking the next one at once would only add load.
            return _MAX_BACKOFF_SECONDS * random.uniform(1, 2)
        backoff_seconds = min(_INITIAL_BACKOFF_SECONDS * self._round_count, _MAX_BACKOFF_SECONDS)
        return backoff_seconds * random.uniform(0.5, 1) if is_round_complete else 0.0

    def plan_hedges(self) -> Iterator[tuple[str, float | None]]:
        """Yield the URL and the timeout of each hedge of one wait, for as long as the budget lasts."""
        urls = self.list_hedge_urls()
        for url in urls:
            if self.pool.hedge_budget >= 1:
                yield url, None if url == urls[-1] else HEDGE_TIMEOUT_SECONDS

    def record_lost_hedge(self, url: str, *, is_refused: bool) -> bool:
        """Return whether to try the next router. A refusal is what any other would answer."""
        self.pool.hedge_budget -= 1
        if not is_refused:
            self.hedged_urls.add(url)
        return not is_refused

    def list_hedge_urls(self) -> Sequence[str]:
        """A single URL may be a load balancer's, where another connection reaches another router."""
        return self.pool.urls if len(self.pool.urls) == 1 else self._list_other_urls()

    def _list_other_urls(self) -> list[str]:
        """Return the configured routers that have not failed in this round: the suggested ones, then the next ones."""
        urls = self.pool.urls
        ordered_urls = dict.fromkeys([*self.suggested_urls, *urls[urls.index(self.router_url) :], *urls])
        return [url for url in ordered_urls if url in urls and url != self.router_url and url not in self._failed_urls]
