"""Refunds the answers of callers that this router has itself refused after their streams could be charged."""

import heapq
from collections.abc import Callable
from functools import partial

from nobleflow.protocol.clock import Clock
from nobleflow.protocol.ledger import ROUTER_FAILURE_CLUSTER_VERSION, RefundResult, RefundUndelivered, WalletLedger
from nobleflow.protocol.versions import ClusterVersion

_FIRST_DELAY_SECONDS = 1.0
_MAX_DELAY_SECONDS = 30.0


class LostAnswers:
    """A refund needs the settlement, which may follow a partition or a whole background answer, so it is repeated."""

    def __init__(self, clock: Clock, ledger: WalletLedger, cluster_version: ClusterVersion) -> None:
        self._clock = clock
        self._ledger = ledger
        self._cluster_version = cluster_version
        self._queue: list[tuple[float, str, str, float]] = []
        """A heap. Each entry has the time of an attempt, the receipt, the wallet id and the delay before the next."""

    def add_receipt(self, receipt: str, wallet_id: str, delay_seconds: float = _FIRST_DELAY_SECONDS) -> None:
        heapq.heappush(self._queue, (self._clock.monotonic() + delay_seconds, receipt, wallet_id, delay_seconds))

    def check_timeouts(self, now: float) -> None:
        while self._queue and self._queue[0][0] <= now:
            _, receipt, wallet_id, delay_seconds = heapq.heappop(self._queue)
            repeat = partial(self.add_receipt, receipt, wallet_id, min(2 * delay_seconds, _MAX_DELAY_SECONDS))
            has_router_failure = self._cluster_version.value >= ROUTER_FAILURE_CLUSTER_VERSION
            operation = RefundUndelivered(receipt, wallet_id, has_router_failure)
            self._ledger.refund_undelivered(operation, partial(_repeat_if_reserved, repeat))


def _repeat_if_reserved(repeat: Callable[[], None], result: RefundResult) -> None:
    if result.is_reserved:
        repeat()
