"""Chooses the router for each attempt of one operation, and decides when to give up. It does no I/O."""

import random
import time
from collections.abc import Iterator, Sequence
from typing import Literal, get_args

from nobleflow.client.key_hashing import KeyHashing

RouterChoice = Literal["order", "key_hash"]
"""With `key_hash`, every client of an API key starts at the same router, so conversations keep their cached contexts
and many clients spread evenly. It is not the default, because callers rely on the order to prefer a near router. Use it
unless the routers differ in distance. See journal/conversations.md.
"""

DEFAULT_HEDGE_AFTER_SECONDS = 1.2
DEFAULT_IDLE_TIMEOUT_SECONDS = 3.0
DEFAULT_RETRY_TIMEOUT_SECONDS = 60.0
RESPONSE_TIMEOUT_SECONDS = 6.0
"""A router answers or refuses within about 4 s, and sends no keepalive before that."""
HEDGE_INTERVAL_SECONDS = 1.2
"""A hedge that is silent for this long stays open, since its router may be busy, and the next router gets one too."""
MAX_HEDGE_BUDGET = 10
HEDGE_BUDGET_PER_OPERATION = 0.1

_UPLOAD_BYTES_PER_SECOND = 64_000
_MIN_UPLOAD_BYTES_PER_SECOND = 8000
_MAX_UPLOAD_SECONDS = 10.0
_LARGE_BODY_BYTES = 16_000
"""At the minimum upload rate, more bytes leave a router less than its 4 s of `RESPONSE_TIMEOUT_SECONDS`."""
_SLOW_RESPONSE_TIMEOUT_SECONDS = 26.0
"""Also covers the upload, and the 10 s for which a router may have workers check a long prompt."""
_INITIAL_BACKOFF_SECONDS = 0.1
_MAX_BACKOFF_SECONDS = 1.0
_IMMEDIATE_RETRY_COUNT = 2
"""After this many answers of 503, their cause is probably common to all routers. See journal/ledger-overload.md."""
_MIN_UNAVAILABLE_BACKOFF_SECONDS = 0.2
_MIN_OVERLOAD_BACKOFF_SECONDS = 1.0
_MAX_REFUSAL_BACKOFF_SECONDS = 4.0
_RETRY_AFTER_SPREAD = 1.25
_OVERLOAD_AVOIDANCE_SECONDS = 10.0
"""An SDK waits at most 8 s before it repeats a call, unless Retry-After asks for more."""


class RouterPool:
    """What the operations of one client share."""

    def __init__(
        self,
        router_urls: str | Sequence[str],
        hedge_after_seconds: float | None,
        idle_timeout_seconds: float,
        retry_timeout_seconds: float,
        router_choice: RouterChoice = "order",
        api_key: str = "",
    ) -> None:
        if router_choice not in get_args(RouterChoice):
            raise ValueError(f"{router_choice=} must be one of {get_args(RouterChoice)}")
        given_urls = [router_urls] if isinstance(router_urls, str) else router_urls
        urls = [url.rstrip("/").removesuffix("/v1") for url in given_urls]  # An SDK's base URL has that suffix.
        if not urls or not all(url.startswith(("http://", "https://")) for url in urls):
            raise ValueError(f"{router_urls=} must be one or more URLs that start with http:// or https://")
        self.urls = list(dict.fromkeys(urls))
        self.key_hashing = KeyHashing(self.urls) if router_choice == "key_hash" else None
        self.api_key = api_key
        self.hedge_after_seconds = hedge_after_seconds
        self.idle_timeout_seconds = idle_timeout_seconds
        self.retry_timeout_seconds = retry_timeout_seconds
        self.preferred_url = urls[0]
        """The router that answered last. Without `key_hashing`, new operations start there."""
        self.hedge_budget: float = MAX_HEDGE_BUDGET
        """A hedge that does not win costs 1, and none starts below 1. See journal/router-stalls.md."""
        self._overload_times: dict[str, float] = {}

    def record_overload(self, url: str) -> None:
        """The caller gets that router's 429 `overloaded` or a timeout, and may repeat its call as a new operation."""
        self._overload_times[url] = time.monotonic()

    def skip_overloaded_routers(self, url: str) -> str:
        """Return the first router from `url` on without a recent overload, or else the one with the earliest."""
        urls, expired_at = self.urls, time.monotonic() - _OVERLOAD_AVOIDANCE_SECONDS
        ordered_urls = [*urls[urls.index(url) :], *urls]
        return min(ordered_urls, key=lambda other_url: max(self._overload_times.get(other_url, expired_at), expired_at))


class Failover:
    def __init__(self, pool: RouterPool, body_bytes: int = 0, api_key: str = "") -> None:
        self.pool = pool
        self._body_bytes = body_bytes
        self._upload_seconds = min(body_bytes / _UPLOAD_BYTES_PER_SECOND, _MAX_UPLOAD_SECONDS)
        self.response_timeout_seconds = RESPONSE_TIMEOUT_SECONDS + self._upload_seconds
        """It grows once a request's body has timed out at every router, because the request itself may be slow."""
        self._hashed_url = self.router_url = pool.preferred_url
        if pool.key_hashing:
            urls = pool.key_hashing.select_router(api_key or pool.api_key, starts_stream=body_bytes > 0)
            self._hashed_url, self.router_url = urls
        if body_bytes:
            self.router_url = pool.skip_overloaded_routers(self.router_url)
        self._expected_url = self.router_url
        self.suggested_urls: Sequence[str] = ()
        """The routers that the last answer named. Only configured ones are used."""
        self.hedged_urls: set[str] = set()
        """The routers whose hedges got no answer during the current wait. If that wait fails, so have they."""
        self._wait_started_at = time.monotonic()
        self._failed_urls: set[str] = set()
        self._round_count = 0
        self._first_failure_time: float | None = None
        self._last_failure_time = self._wait_started_at
        self._has_progressed = False
        self._has_sent_request = False
        self._has_given_up = False
        self._has_extended_timeouts = False
        self._unavailable_count = 0
        self._refusal_backoff_seconds = 0.0
        pool.hedge_budget = min(pool.hedge_budget + HEDGE_BUDGET_PER_OPERATION, MAX_HEDGE_BUDGET)

    @property
    def hedge_after_seconds(self) -> float | None:
        """A hedge would compete with the upload for the same link, so it waits for that."""
        seconds = self.pool.hedge_after_seconds
        return None if seconds is None else seconds + self._upload_seconds

    def take_redirect_headers(self) -> dict[str, str]:
        """A busy router may send a new stream's first attempt to another. A single URL may be a load balancer's."""
        allows_redirect, self._has_sent_request = len(self.pool.urls) > 1 and not self._has_sent_request, True
        return {"Nobleflow-Redirect": "true"} if allows_redirect else {}

    def start_wait(self) -> None:
        if self._has_given_up:  # The application reads again.
            self._has_given_up = False
            self.forget_failures()
        self._wait_started_at = time.monotonic()
        self.hedged_urls.clear()

    def record_progress(self) -> None:
        self.forget_failures()
        self._has_progressed, self._refusal_backoff_seconds = True, 0.0
        self._upload_seconds = 0.0
        self.pool.preferred_url = self.router_url
        if self.router_url != self._expected_url and self.pool.key_hashing:
            self._expected_url = self.router_url
            self.pool.key_hashing.record_detour(self._hashed_url, self.router_url)

    def record_data(self) -> None:
        """Even a keepalive ends an outage, once its connection has outlasted the time in which a router refuses."""
        if time.monotonic() - self._last_failure_time > RESPONSE_TIMEOUT_SECONDS:
            self.forget_failures()

    def forget_failures(self) -> None:
        self._failed_urls.clear()
        self._round_count, self._first_failure_time = 0, None

    def give_up(self) -> None:
        """The current wait has itself failed on every router, and for the retry timeout."""
        self._has_given_up = True

    def select_next_router(self, status: int = 0, retry_after_seconds: int = 0) -> float | None:
        """Return the delay before the next attempt, or None after the retry timeout. `status` is the failed one's."""
        if self._has_given_up:
            return None
        now = self._last_failure_time = time.monotonic()
        if self._first_failure_time is None:
            # The silence before the failure counts, but a suspension of this machine must not use up the timeout.
            self._first_failure_time = max(self._wait_started_at, now - RESPONSE_TIMEOUT_SECONDS)
        self._failed_urls |= {self.router_url, *self.hedged_urls}
        is_round_complete = len(self._failed_urls) == len(self.pool.urls)
        if is_round_complete:
            self._failed_urls.clear()
            self._round_count += 1
        is_backing_off = self._record_refusal(status)
        remaining_seconds = self._first_failure_time + self.pool.retry_timeout_seconds - now
        has_timed_out = not status and now - self._wait_started_at > RESPONSE_TIMEOUT_SECONDS / 2
        if is_round_complete and has_timed_out and self._body_bytes and not self._has_progressed:
            self._extend_timeouts(remaining_seconds)
        if remaining_seconds <= 0 and (is_backing_off or self._round_count):
            self._has_given_up = True
            return None
        urls = self._list_other_urls() or [self.router_url]
        if is_backing_off:
            self.router_url = random.choice(urls)  # Adjacent routers may share a fault.
            backoff_seconds = self._refusal_backoff_seconds * random.uniform(1, 2)
            if status == 429:  # A 503 is about one router, and the next attempt goes to another.
                backoff_seconds = max(backoff_seconds, retry_after_seconds * random.uniform(1, _RETRY_AFTER_SPREAD))
            return min(backoff_seconds, remaining_seconds)
        self.router_url = urls[0]
        backoff_seconds = min(_INITIAL_BACKOFF_SECONDS * self._round_count, _MAX_BACKOFF_SECONDS)
        return backoff_seconds * random.uniform(0.5, 1) if is_round_complete else 0.0

    def plan_hedges(self) -> Iterator[str]:
        """Yield the URL of each hedge of one wait, for as long as the budget lasts. A backoff allows none."""
        if self._refusal_backoff_seconds:
            return iter(())
        return (url for url in self.list_hedge_urls() if self.pool.hedge_budget >= 1)

    def record_late_hedge(self, url: str, *, is_refused: bool) -> None:
        """The hedge has not won within its interval."""
        self.pool.hedge_budget -= 1
        if not is_refused:
            self.hedged_urls.add(url)

    def list_hedge_urls(self) -> Sequence[str]:
        """A single URL may be a load balancer's, where another connection reaches another router."""
        return self.pool.urls if len(self.pool.urls) == 1 else self._list_other_urls()

    def _extend_timeouts(self, remaining_seconds: float) -> None:
        upload_bytes = self._body_bytes * (1 + len(self.hedged_urls))  # The hedges have shared the link.
        if upload_bytes > _LARGE_BODY_BYTES and not self._has_extended_timeouts:
            # Perhaps no router has received the whole body, so another round follows even after the retry timeout.
            self._round_count, self.response_timeout_seconds = 0, _SLOW_RESPONSE_TIMEOUT_SECONDS
        self._has_extended_timeouts = True
        timeout_seconds = min(_SLOW_RESPONSE_TIMEOUT_SECONDS, remaining_seconds)
        self.response_timeout_seconds = max(timeout_seconds, self.response_timeout_seconds)
        self._upload_seconds = min(self._body_bytes / _MIN_UPLOAD_BYTES_PER_SECOND, _MAX_UPLOAD_SECONDS)

    def _record_refusal(self, status: int) -> bool:
        """Return whether `status` starts or doubles the backoff. An accepted stream adds no load by resuming."""
        if status == 429:
            min_seconds = _MIN_OVERLOAD_BACKOFF_SECONDS
        elif status < 500 or self._has_progressed:
            return False
        elif not self._refusal_backoff_seconds and self._unavailable_count < _IMMEDIATE_RETRY_COUNT:
            self._unavailable_count += 1
            return False
        else:
            min_seconds = _MIN_UNAVAILABLE_BACKOFF_SECONDS
        doubled_seconds = min(2 * self._refusal_backoff_seconds, _MAX_REFUSAL_BACKOFF_SECONDS)
        self._refusal_backoff_seconds = max(min_seconds, doubled_seconds)
        return True

    def _list_other_urls(self) -> list[str]:
        """Return the configured routers that have not failed in this round: the suggested ones, then the next ones."""
        urls = self.pool.urls
        ordered_urls = dict.fromkeys([*self.suggested_urls, *urls[urls.index(self.router_url) :], *urls])
        return [url for url in ordered_urls if url in urls and url != self.router_url and url not in self._failed_urls]
