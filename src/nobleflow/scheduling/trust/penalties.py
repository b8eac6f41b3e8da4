"""Receives all evidence against workers, and alone decides their penalties. See journal/worker-trust.md.

    Evidence                                             Penalty
    Output or a report that cannot be true               A quarantine
    A refusal that another worker's token disproves      A quarantine
    A failure that a prompt can cause                    A quarantine, once the streams of two wallets show it
    Reports without steps                                A quarantine, unless the router was slow
    A timeout                                            The same if it repeats, while most workers are usable
    A crashed or blocked back end                        It counts against the wallet (backend_crash_limiter.py)

A quarantine doubles with each repetition. history.py has the limits on the slots and standbys of an unproven worker.
"""

import logging
from collections.abc import Callable

from nobleflow.protocol.streams import NewStream
from nobleflow.scheduling.messages import QuarantineWorker
from nobleflow.scheduling.trust.attempts import EMPTY_OUTPUT_VIOLATIONS, FailedAttempts
from nobleflow.scheduling.trust.backend_crash_limiter import BackendCrashLimiter
from nobleflow.scheduling.trust.history import HistoryTable

logger = logging.getLogger(__name__)

_MIN_QUARANTINE_SECONDS = 2.0
_MAX_QUARANTINE_SECONDS = 300.0
_MAX_UNUSABLE_SHARE = 0.1


class Penalties:
    def __init__(self, histories: HistoryTable, crash_limiter: BackendCrashLimiter) -> None:
        self._histories = histories
        self.crash_limiter = crash_limiter

    # Evidence from a stream's leader.

    def record_false_report(self, worker_id: str, cause: str, now: float) -> None:
        self._start_quarantine(worker_id, cause, now)

    def record_invalid_output(
        self, attempts: FailedAttempts, worker_id: str, violation: str, now: float, *, is_proven: bool
    ) -> None:
        if violation in EMPTY_OUTPUT_VIOLATIONS:
            attempts.record_suspect(worker_id, violation, is_proven=is_proven)
        else:
            self._start_quarantine(worker_id, violation, now)
        attempts.record_failure(worker_id)

    def record_progress(self, attempts: FailedAttempts, offset: int, now: float, *, is_writer_proven: bool) -> None:
        for worker_id, cause in attempts.record_progress(offset, is_writer_proven=is_writer_proven).items():
            self._start_quarantine(worker_id, cause, now)

    def record_ended_request(self, attempts: FailedAttempts, request: NewStream, token_count: int, now: float) -> None:
        if attempts.harmed_worker_ids and (attempts.is_harm_confirmed or not token_count):
            self.crash_limiter.record_request(request, list(attempts.harmed_worker_ids), now)

    def record_successful_end(self, attempts: FailedAttempts, token_count: int, now: float) -> None:
        """The stream's last worker has not failed, so even a few tokens disprove the earlier failures."""
        for worker_id in attempts.pop_generator_failures(token_count - 1):
            self._start_quarantine(worker_id, "failed", now)

    def record_last_writer(self, attempts: FailedAttempts, writer_id: str, wallet_id: str, now: float) -> None:
        """`writer_id` wrote tokens where the suspects failed.

        A wallet can provoke such a failure on a correct worker, so a quarantine takes the streams of two.
        """
        if writer_id in attempts.suspects:
            return
        for worker_id, cause in attempts.suspects.items():
            history = self._histories.get_history(worker_id)
            if history.suspecting_wallet_id in (None, wallet_id):
                history.suspecting_wallet_id = wallet_id
            else:
                history.suspecting_wallet_id = None
                self._start_quarantine(worker_id, cause, now)

    # Evidence from a worker's registry.

    def record_missed_steps(self, worker_id: str, now: float, *, is_router_slow: bool) -> None:
        """Its reports arrived without steps, which otherwise only a late command explains."""
        if not is_router_slow:
            self._start_quarantine(worker_id, "no_progress", now)

    def record_timeout(
        self,
        worker_id: str,
        cause: str,
        compute_unusable_share: Callable[[], float],
        now: float,
        *,
        is_router_slow: bool,
    ) -> bool:
        """Return whether the worker is quarantined for it.

        A slow router or network makes correct workers time out, many at once. That must not shrink the fleet.
        """
        if is_router_slow or not self._histories.get_history(worker_id).record_timeout(now):
            return False
        if is_penalized := compute_unusable_share() <= _MAX_UNUSABLE_SHARE:
            self._start_quarantine(worker_id, cause, now)
        return is_penalized

    def _start_quarantine(self, worker_id: str, cause: str, now: float) -> None:
        """Failures during a quarantine do not extend it."""
        history = self._histories.get_history(worker_id)
        if now < history.quarantined_until:
            return
        seconds = min(_MIN_QUARANTINE_SECONDS * (1 << history.doubling_count), _MAX_QUARANTINE_SECONDS)
        doubling_count = history.doubling_count + (seconds < _MAX_QUARANTINE_SECONDS)
        logger.warning("worker quarantined", extra={"worker_id": worker_id, "reason": cause, "seconds": seconds})
        message = QuarantineWorker(worker_id, history.quarantine_count + 1, doubling_count, seconds, cause)
        self._histories.publish_quarantine(message, now)
