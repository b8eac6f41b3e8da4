"""Failure detection for peers and for the local disk, on a clock that ignores stalls of this process."""

import logging
from math import inf

from nobleflow.journal.config import JournalConfig
from nobleflow.journal.storage.interface import Storage, StorageCompletion, StorageOperation, StorageQueue
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.pauses import RunningClock

logger = logging.getLogger(__name__)

PEER_FAILURE_SECONDS = 3.0
STORAGE_FAILURE_SECONDS = 2.0
STORAGE_RETRY_SECONDS = 0.5
FREE_SPACE_INTERVAL_SECONDS = 1.0
HUNG_WRITE_SECONDS = 3.0
"""For each sync. A batch that starts a file has several."""
LONG_SYNC_SECONDS = 1.0


class PeerHealth:
    def __init__(self, clock: RunningClock) -> None:
        self._clock = clock
        self._expiry_times: dict[ProcessId, float] = {}

    def record_failure(self, process_id: ProcessId) -> None:
        self._expiry_times[process_id] = self._clock.now + PEER_FAILURE_SECONDS

    def record_success(self, process_id: ProcessId) -> None:
        self._expiry_times.pop(process_id, None)

    def list_failing_peers(self) -> list[ProcessId]:
        self._expiry_times = {key: time for key, time in self._expiry_times.items() if self._clock.now < time}
        return list(self._expiry_times)

    def is_failing(self, process_id: ProcessId) -> bool:
        return self._clock.now < self._expiry_times.get(process_id, 0.0)


class MonitoredStorage:
    """Keeps one batch in flight per queue, delays retries after an error, and tracks the disk's health."""

    def __init__(self, storage: Storage, config: JournalConfig, clock: RunningClock) -> None:
        self.read_file = storage.read_file
        self.error_count = 0
        self.corruption_count = 0
        self.tolerates_slowness = False
        """The cluster has too few quick disks, so this one counts as healthy unless it hangs."""
        self._storage = storage
        self._config = config
        self._clock = clock
        self._submit_times: dict[StorageQueue, float] = {}
        self._retry_times: dict[StorageQueue, float] = {}
        self._healthy_time = 0.0
        self._log_sync_count = storage.get_log_sync_count()
        self._sync_started_at = self._long_sync_ended_at = -inf
        self._free_space_time = 0.0
        self._has_free_space = True
        self._last_healthy_time = 0.0
        self.check_health()

    def is_healthy(self) -> bool:
        return self._has_free_space and not self._retry_times and not self._is_too_slow()

    def _is_too_slow(self) -> bool:
        return self.is_slow() and not (self.tolerates_slowness and self.can_write_log())

    def get_unhealthy_seconds(self) -> float:
        return 0.0 if self.is_healthy() else self._clock.now - self._last_healthy_time

    def can_write_log(self) -> bool:
        """Return False while the last log write has failed, or the present one hangs."""
        is_hung = self.is_busy("log") and self._clock.now - self._sync_started_at >= HUNG_WRITE_SECONDS
        return "log" not in self._retry_times and not is_hung

    def has_long_syncs(self) -> bool:
        """Return whether one has just ended, which a frozen disk's never does."""
        return self._clock.now < self._long_sync_ended_at + HUNG_WRITE_SECONDS

    def is_slow(self) -> bool:
        return self._clock.now < self._healthy_time

    def get_wait_seconds(self, queue: StorageQueue) -> float:
        return self._clock.now - self._submit_times.get(queue, self._clock.now)

    def is_busy(self, queue: StorageQueue) -> bool:
        return queue in self._submit_times

    def can_submit(self, queue: StorageQueue) -> bool:
        return queue not in self._submit_times and self._clock.now >= self._retry_times.get(queue, 0.0)

    def submit_operations(self, queue: StorageQueue, operations: list[StorageOperation]) -> None:
        self._submit_times[queue] = self._clock.now
        if queue == "log":
            self._sync_started_at = self._clock.now
        self._storage.submit_operations(queue, operations)

    def record_completion(self, completion: StorageCompletion) -> None:
        self._check_syncs()
        del self._submit_times[completion.queue]
        if None in completion.contents:
            self.error_count += 1
            logger.warning("journal read failed", extra={"queue": completion.queue})
        if completion.error is None:
            self._retry_times.pop(completion.queue, None)
            return
        if completion.queue not in self._retry_times:
            logger.error("journal write failed", extra={"queue": completion.queue, "error": completion.error})
        self.error_count += 1
        self._retry_times[completion.queue] = self._clock.now + STORAGE_RETRY_SECONDS

    def record_corruption(self, file_name: str, offset: int) -> None:
        self.corruption_count += 1
        logger.warning("journal data is torn or corrupt", extra={"file_name": file_name, "offset": offset})

    def _check_syncs(self) -> None:
        if (sync_count := self._storage.get_log_sync_count()) != self._log_sync_count:
            if LONG_SYNC_SECONDS < self._clock.now - self._sync_started_at < HUNG_WRITE_SECONDS:
                self._long_sync_ended_at = self._clock.now
            self._log_sync_count, self._sync_started_at = sync_count, self._clock.now

    def check_health(self) -> None:
        now = self._clock.now
        self._check_syncs()
        if now - self._submit_times.get("log", now) > self._config.journal_slow_write_seconds:
            self._healthy_time = now + STORAGE_FAILURE_SECONDS
        if now >= self._free_space_time:
            self._free_space_time = now + FREE_SPACE_INTERVAL_SECONDS
            self._has_free_space = self._storage.get_free_bytes() >= self._config.journal_min_free_bytes
        if self.is_healthy():
            self._last_healthy_time = now
