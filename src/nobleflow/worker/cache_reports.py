"""Tells the router which entries the worker's cache has, and removes the expired ones."""

from collections.abc import Callable

from nobleflow.protocol.worker import CachedContext, CacheReport, WorkerFrame
from nobleflow.worker.context_cache import CacheEntry, ContextCache
from nobleflow.worker.interface import Timer, Timers

_EXPIRY_INTERVAL_SECONDS = 10.0


class CacheReporter:
    def __init__(
        self, cache: ContextCache, send: Callable[[WorkerFrame], bool], is_connected: Callable[[], bool], timers: Timers
    ) -> None:
        self._cache = cache
        self._send = send
        self._is_connected = is_connected
        self._timers = timers
        self._reported_entries: dict[str, CacheEntry] | None = None
        """None while the router reads no reports."""
        self._report_timer: Timer | None = None
        self._expiry_timer = timers.call_later(_EXPIRY_INTERVAL_SECONDS, self._remove_expired_entries)
        cache.handle_change = self._schedule_report

    def start_connection(self, *, router_reads_reports: bool) -> None:
        self._reported_entries = {} if router_reads_reports else None
        self._schedule_report()

    def close(self) -> None:
        """No router could announce a deletion from now on, so the entries are erased."""
        self._reported_entries = None
        self._expiry_timer.cancel()
        self._cache.remove_entries(list(self._cache.entries))

    def _schedule_report(self) -> None:
        if self._report_timer is None and self._reported_entries is not None:
            self._report_timer = self._timers.call_later(0, self._send_report)

    def _send_report(self) -> None:
        self._report_timer, entries, reported_entries = None, self._cache.entries, self._reported_entries
        if reported_entries is None:
            return
        added = [
            CachedContext(receipt, len(entry.token_ids))
            for receipt, entry in entries.items()
            if reported_entries.get(receipt) is not entry
        ]
        removed_receipts = [receipt for receipt in reported_entries if receipt not in entries]
        if added or removed_receipts:
            self._reported_entries = dict(entries)
            self._send(CacheReport(added, removed_receipts))

    def _remove_expired_entries(self) -> None:
        """Without a connection no deletion can arrive, and the next router would have the entries erased anyway."""
        self._cache.remove_expired_entries()
        if not self._is_connected():
            self._cache.remove_entries(list(self._cache.entries))
        self._expiry_timer = self._timers.call_later(_EXPIRY_INTERVAL_SECONDS, self._remove_expired_entries)
