"""Which router a worker dials next."""

from collections.abc import Sequence
from random import Random

from nobleflow.protocol.worker import WORKER_PATH

MAX_FORMER_URLS = 4


class RouterDirectory:
    """The configured URLs and, if `uses_discovery`, those that routers advertise."""

    def __init__(self, configured_urls: Sequence[str], *, uses_discovery: bool, random: Random) -> None:
        if not configured_urls:
            raise ValueError("router_urls must hold at least one URL")
        self._configured_urls = list(dict.fromkeys(configured_urls))
        self._spellings = {_strip_default_path(url): url for url in configured_urls}
        """A router that is known by two URLs would be dialed again right after it failed."""
        self._uses_discovery = uses_discovery
        self._random = random
        requires_tls = any(url.lower().startswith("wss://") for url in configured_urls)
        self._allowed_schemes = ("wss://",) if requires_tls else ("ws://", "wss://")
        self._urls = self._configured_urls
        self._former_urls: list[str] = []
        """No longer advertised, and tried last. A router that has just started may not know its peers yet."""
        self._untried_urls: list[str] = []
        self.was_welcomed = False
        """By any router, also before a pause."""

    @property
    def urls(self) -> Sequence[str]:
        return self._urls

    def set_advertised_urls(self, urls: list[str]) -> None:
        self.was_welcomed = True
        known_urls, allowed_urls = self._urls + self._former_urls, filter(self._is_allowed, urls)
        self._urls = list(dict.fromkeys([*map(self._respell_url, allowed_urls), *self._configured_urls]))
        self._former_urls = [url for url in known_urls if url not in self._urls][:MAX_FORMER_URLS]

    def start_round(self, *, preferred_url: str | None, last_url: str | None) -> None:
        """Order the URLs for a reconnection: `preferred_url`, the others at random, then `last_url`."""
        self._shuffle_urls()
        if last_url in self._untried_urls:
            self._untried_urls.remove(last_url)
            self._untried_urls.insert(0, last_url)
        if url := self.resolve_url(preferred_url):
            self._untried_urls.append(url)

    def resolve_url(self, url: str | None) -> str | None:
        """Return the spelling under which a URL from a router is dialed, or None if it must not be."""
        return self._respell_url(url) if url is not None and self._is_allowed(url) else None

    def resolve_inquiry_url(self, url: str) -> str:
        """If `url` must not be dialed, a configured one may lead to that side of a partition."""
        return self.resolve_url(url) or self._random.choice(self._configured_urls)

    def take_url(self) -> str:
        if not self._untried_urls:
            self._shuffle_urls()
        return self._untried_urls.pop()

    def _shuffle_urls(self) -> None:
        self._untried_urls = self._former_urls + self._random.sample(self._urls, len(self._urls))

    def _respell_url(self, url: str) -> str:
        return self._spellings.get(_strip_default_path(url), url)

    def _is_allowed(self, url: str) -> bool:
        return url in self._configured_urls or (self._uses_discovery and url.startswith(self._allowed_schemes))


def _strip_default_path(url: str) -> str:
    return url.removesuffix(WORKER_PATH).rstrip("/")
