"""Refunds the answers of callers that this router has refused, or seen leave, after their streams could be charged."""

import heapq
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
        self._queue: list[tuple[float, float, tuple[str, str, bool]]] = []
        """A heap. Each entry has the time of an attempt, the delay before it, and the fields of its operation."""

    def add_receipt(self, receipt: str, wallet_id: str, *, has_router_failure: bool) -> None:
        is_allowed = self._cluster_version.value >= ROUTER_FAILURE_CLUSTER_VERSION
        self._schedule_attempt(_FIRST_DELAY_SECONDS, (receipt, wallet_id, has_router_failure and is_allowed))

    def check_timeouts(self, now: float) -> None:
        while self._queue and self._queue[0][0] <= now:
            _, delay_seconds, fields = heapq.heappop(self._queue)
            callback = partial(self._receive_result, delay_seconds, fields)
            self._ledger.refund_undelivered(RefundUndelivered(*fields), callback)

    def _receive_result(self, delay_seconds: float, fields: tuple[str, str, bool], result: RefundResult) -> None:
        if result.is_reserved:
            self._schedule_attempt(min(2 * delay_seconds, _MAX_DELAY_SECONDS), fields)

    def _schedule_attempt(self, delay_seconds: float, fields: tuple[str, str, bool]) -> None:
        heapq.heappush(self._queue, (self._clock.monotonic() + delay_seconds, delay_seconds, fields))
