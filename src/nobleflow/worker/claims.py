"""Asks what each stopped job earned, until the answer is final."""

from collections.abc import Callable
from dataclasses import dataclass
from functools import partial

from nobleflow.protocol.clock import Clock
from nobleflow.protocol.worker import MAX_CLAIM_BURST, MAX_CLAIMS_PER_SECOND, Claim, ClaimResult
from nobleflow.worker.interface import Timer, Timers, WorkerObserver

FIRST_CLAIM_DELAY_SECONDS = 1.0
MAX_CLAIM_DELAY_SECONDS = 30.0
MAX_OPEN_CLAIMS = 1024
# Well below the router's rate limit, because the network can deliver delayed claims together.
CLAIMS_PER_SECOND = MAX_CLAIMS_PER_SECOND / 2
CLAIM_BURST = MAX_CLAIM_BURST // 4


@dataclass(slots=True)
class _OpenClaim:
    epoch: int
    timer: Timer
    delay_seconds: float = FIRST_CLAIM_DELAY_SECONDS


class ClaimTracker:
    """A claim moves no money, so one that is dropped or lost costs the volunteer nothing."""

    def __init__(
        self, send_claim: Callable[[Claim], bool], *, clock: Clock, timers: Timers, observer: WorkerObserver
    ) -> None:
        """`send_claim` returns False if there is no connection."""
        self._send_claim = send_claim
        self._clock = clock
        self._timers = timers
        self._observer = observer
        self._claims: dict[str, _OpenClaim] = {}
        self._bucket_full_time = 0.0

    def __len__(self) -> int:
        return len(self._claims)

    def add_claim(self, receipt: str, epoch: int) -> None:
        if receipt in self._claims:
            self._remove_claim(receipt)
        elif len(self._claims) == MAX_OPEN_CLAIMS:
            self._remove_claim(next(iter(self._claims)))
        self._claims[receipt] = _OpenClaim(epoch, self._schedule_claim(receipt, FIRST_CLAIM_DELAY_SECONDS))

    def handle_result(self, result: ClaimResult) -> None:
        claim = self._claims.get(result.receipt)
        if claim is None or claim.epoch != result.epoch:
            return
        if result.status != "pending":
            self._remove_claim(result.receipt)
        self._observer.handle_claim_result(result)

    def close(self) -> None:
        for receipt in list(self._claims):
            self._remove_claim(receipt)

    def _remove_claim(self, receipt: str) -> None:
        self._claims.pop(receipt).timer.cancel()

    def _schedule_claim(self, receipt: str, delay_seconds: float) -> Timer:
        return self._timers.call_later(delay_seconds, partial(self._repeat_claim, receipt))

    def _repeat_claim(self, receipt: str) -> None:
        claim = self._claims[receipt]
        now = self._clock.monotonic()
        is_within_rate = self._bucket_full_time - now < CLAIM_BURST / CLAIMS_PER_SECOND
        if is_within_rate and self._send_claim(Claim(receipt, claim.epoch)):
            self._bucket_full_time = max(self._bucket_full_time, now) + 1 / CLAIMS_PER_SECOND
            claim.delay_seconds = min(2 * claim.delay_seconds, MAX_CLAIM_DELAY_SECONDS)
        claim.timer = self._schedule_claim(receipt, claim.delay_seconds)
