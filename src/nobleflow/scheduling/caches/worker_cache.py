"""The cache entries of one connected worker. It names them by receipt, so it can claim only prompts that it got."""

from typing import NamedTuple

from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.worker import MAX_CACHE_ENTRIES, CacheReport, Forget
from nobleflow.scheduling.caches.deletions import CacheDeletions, SendFrame
from nobleflow.scheduling.caches.index import CacheIndex
from nobleflow.scheduling.messages import CacheChange, PromptLabel

_MAX_UNREPORTED_JOBS = 128


class _Source(NamedTuple):
    label: PromptLabel
    leader_id: ProcessId


class WorkerCache:
    def __init__(self, index: CacheIndex, deletions: CacheDeletions, worker_id: str, send_frame: SendFrame) -> None:
        self._index = index
        self._deletions = deletions
        self._worker_id = worker_id
        self._send_frame = send_frame
        self._unreported_jobs: dict[str, _Source] = {}
        self._entries: dict[str, _Source] = {}

    def record_job(
        self, receipt: str, wallet_id: str, generation_request: bytes, leader_id: ProcessId, *, is_new_turn: bool
    ) -> float:
        """Return the probability that its context is reused."""
        if (label := self._index.label_prompt(wallet_id, generation_request, is_new_turn=is_new_turn)) is None:
            return 0.0
        self._unreported_jobs[receipt] = _Source(label, leader_id)
        if len(self._unreported_jobs) > _MAX_UNREPORTED_JOBS:
            del self._unreported_jobs[next(iter(self._unreported_jobs))]
        return self._index.predict_reuse_probability(label)

    def apply_report(self, report: CacheReport, now: float) -> bool:
        """Return False if the worker has more entries than it may.

        An entry from an earlier connection is erased. Its prompt is unknown, and its deletion may have been missed.
        """
        unknown_receipts = []
        for receipt in report.removed_receipts:
            self._remove_entry(receipt, now)
        for entry in report.added:
            self._remove_entry(entry.receipt, now)
            if source := self._unreported_jobs.pop(entry.receipt, None):
                self._entries[entry.receipt] = source
                self._deletions.add_entry(entry.receipt, self._send_frame)
                self._publish_change(source, entry.token_count, now)
            else:
                unknown_receipts.append(entry.receipt)
        if unknown_receipts:
            self._send_frame(Forget(unknown_receipts))
        return len(self._entries) <= MAX_CACHE_ENTRIES

    def close(self, now: float) -> None:
        for receipt in list(self._entries):
            self._remove_entry(receipt, now)

    def _remove_entry(self, receipt: str, now: float) -> None:
        if receipt in self._entries:
            self._deletions.remove_entry(receipt, self._send_frame)
            self._publish_change(self._entries.pop(receipt), 0, now)

    def _publish_change(self, source: _Source, token_count: int, now: float) -> None:
        self._index.publish_change(CacheChange(source.label, self._worker_id, token_count), source.leader_id, now)
