"""Chooses an operation's first router by rendezvous hashing of its API key, with bounded load."""

import hashlib
import time
from collections.abc import Sequence
from math import exp, inf

MAX_LOAD_RATIO = 1.05
MIN_BOUNDED_LOAD = 32
"""A router with fewer of this client's streams is never skipped, because they hardly add to its load."""
TYPICAL_STREAM_SECONDS = 15.0
"""The load counts the recent streams, with this time constant."""
DETOUR_SECONDS = 600.0


class KeyHashing:
    def __init__(self, urls: Sequence[str]) -> None:
        self._loads = dict.fromkeys(urls, 0.0)
        self._decayed_at = time.monotonic()
        self._detours: dict[str, tuple[str, float]] = {}
        """By a router that failed or redirected, the one that answered instead, and until when that replaces it."""

    def select_router(self, api_key: str, *, starts_stream: bool) -> tuple[str, str]:
        """Return the key's router, and the one to use for it."""
        now = time.monotonic()
        decay_factor, self._decayed_at = exp((self._decayed_at - now) / TYPICAL_STREAM_SECONDS), now
        loads = self._loads = {url: load * decay_factor for url, load in self._loads.items()}
        max_load = max(MIN_BOUNDED_LOAD, MAX_LOAD_RATIO * sum(loads.values()) / len(loads)) if starts_stream else inf
        urls = (url for url, load in loads.items() if load <= max_load)
        url = max(urls, key=lambda url: hashlib.blake2s(f"{url} {api_key}".encode()).digest())
        loads[url] += starts_stream
        detour_url, expires_at = self._detours.get(url, (url, inf))
        return url, detour_url if now < expires_at else url

    def record_detour(self, url: str, answering_url: str) -> None:
        self._detours[url] = answering_url, time.monotonic() + DETOUR_SECONDS
