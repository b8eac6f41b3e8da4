"""The routers that a process names to its workers of one model. See journal/cells.md."""

from collections import Counter
from collections.abc import Sequence
from math import ceil
from random import Random
from typing import NamedTuple

from nobleflow.cluster.interface import MembershipView, Peer, ProcessInfo
from nobleflow.protocol.identifiers import MAX_PROCESSES_PER_ROUTER

_MAX_OTHER_URLS = 15
_SPARE_PROCESS_COUNT = 16
"""A failed process's workers go to about this many others. Each costs the streams' new leaders a frame per tick."""
_MIN_CURRENT_SHARE = 0.8


class AdvertisedUrls(NamedTuple):
    """The fields of `Welcome`."""

    router_urls: list[str]
    spare_url: str | None


class RouterUrls:
    def __init__(self, info: ProcessInfo, membership: MembershipView, model: str | None, random: Random) -> None:
        """With None as `model`, they are all routers that accept any worker."""
        self.other_urls: list[str] = []
        """Of the other routers that accept these workers. Those for spare connections come first."""
        self._info = info
        self._membership = membership
        self._model = model
        self._random = random
        self._peers: Sequence[Peer] = ()
        self._serving_urls = {info.worker_url}
        self._spare_router_count = 0

    def refresh_urls(self) -> bool:
        """Return whether the set of routers has changed."""
        peers, own_url = self._membership.list_preferred_peers(self._model), self._info.worker_url
        if peers is self._peers:
            return False
        process_counts = Counter(peer.info.worker_url for peer in peers if peer.info.worker_url != own_url)
        urls = sorted(process_counts, key=lambda url: (url < own_url, url))
        router_count = ceil(_SPARE_PROCESS_COUNT * len(urls) / max(process_counts.total(), 1))
        # A spare connection into this zone would fail together with this router.
        zone_urls = {peer.info.worker_url for peer in peers if peer.info.zone == self._info.zone}
        spare_urls = [url for url in urls if url not in zone_urls] or urls
        self._spare_router_count = min(router_count, _MAX_OTHER_URLS, len(spare_urls))
        # The processes of a router take consecutive ranges, so its workers spread evenly.
        start = self._info.process_id % MAX_PROCESSES_PER_ROUTER * self._spare_router_count % max(len(spare_urls), 1)
        previous_urls, self._serving_urls = self._serving_urls, {own_url, *urls}
        self._peers, self.other_urls = peers, list(dict.fromkeys(spare_urls[start:] + spare_urls[:start] + urls))
        return self._serving_urls != previous_urls

    def select_urls(self, previous: AdvertisedUrls | None) -> AdvertisedUrls:
        """A worker keeps its spare connection while that router is listed, so `previous.spare_url` stays if it can."""
        spare_url = previous.spare_url if previous else None
        if spare_url not in self._serving_urls:
            spare_url = self._random.choice(self.other_urls[: self._spare_router_count]) if self.other_urls else None
        urls = filter(None, (self._info.worker_url, spare_url, *self.other_urls[:_MAX_OTHER_URLS]))
        return AdvertisedUrls(list(dict.fromkeys(urls))[: 1 + _MAX_OTHER_URLS], spare_url)

    def is_outdated(self, advertised: AdvertisedUrls) -> bool:
        """Return whether the worker needs another `Welcome`. In a large cluster, one router's change concerns few."""
        if advertised.spare_url not in self._serving_urls:
            return bool(advertised.spare_url or self.other_urls)
        expected_count = max(len(advertised.router_urls), 1 + min(len(self.other_urls), _MAX_OTHER_URLS))
        return len(self._serving_urls.intersection(advertised.router_urls)) <= _MIN_CURRENT_SHARE * expected_count
