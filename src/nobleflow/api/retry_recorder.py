"""Records every keyless SDK retry in the ledger, so that one that is refused causes its refund too.

No request waits for this: a retry that gets as far as a reservation is recorded by that operation as well.
"""

import logging
from collections import deque

from nobleflow.protocol.ledger import CountResult, RecordRetry, WalletLedger

MAX_QUEUED_RETRIES = 16384
"""Bounds the memory of a process while the ledger is unavailable or overloaded."""
_MAX_OPERATIONS_IN_FLIGHT = 32
_SLOW_LEDGER_SECONDS = 0.3
"""Above this latency only one operation is in flight, because refused retries must not displace reservations."""

logger = logging.getLogger(__name__)


class RetryRecorder:
    def __init__(self, ledger: WalletLedger) -> None:
        self._ledger = ledger
        self._queue: deque[RecordRetry] = deque()
        self._in_flight_count = 0
        self._dropped_count = 0

    def add_retry(self, operation: RecordRetry) -> None:
        if len(self._queue) < MAX_QUEUED_RETRIES:
            self._queue.append(operation)
            self._send_operations()
        else:
            self._dropped_count += 1

    def _send_operations(self) -> None:
        limit = 1 if self._ledger.get_latency_seconds() > _SLOW_LEDGER_SECONDS else _MAX_OPERATIONS_IN_FLIGHT
        while self._queue and self._in_flight_count < limit:
            self._in_flight_count += 1
            self._ledger.record_retry(self._queue.popleft(), self._receive_result)

    def _receive_result(self, _: CountResult) -> None:
        self._in_flight_count -= 1
        self._send_operations()
        if self._dropped_count and len(self._queue) < MAX_QUEUED_RETRIES // 2:
            logger.warning("retries not recorded", extra={"dropped_count": self._dropped_count})
            self._dropped_count = 0
