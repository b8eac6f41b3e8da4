"""Takes samples from the ledger, reads their streams from the routers, and stores the verdicts in the ledger.

It stores nothing, and holds a prompt in memory only until it has scored that answer.
"""

import asyncio
import logging
import time
from collections import Counter
from collections.abc import AsyncIterator, Awaitable, Callable, Mapping
from contextlib import asynccontextmanager

import msgspec
import numpy as np

from nobleflow.auditor.epochs import pack_pool, select_worker_margins, unpack_pool
from nobleflow.auditor.interface import AuditedAnswer, Scorer, UnscorableAnswerError
from nobleflow.auditor.metrics import AuditorMetrics
from nobleflow.auditor.reversal import reverse_streams
from nobleflow.auditor.routers import RouterClient, RoutersUnavailableError
from nobleflow.auditor.verdicts import compute_mean_margin, judge_margins
from nobleflow.ledger.client import LedgerClient, LedgerError, LedgerUnavailableError
from nobleflow.protocol.audits import AuditLimits, MarginPool, ModelAudit, Sample, SampleOutcome, WorkerAudit
from nobleflow.protocol.generation import GenerationRequest, ModelConfig
from nobleflow.protocol.ledger import GetWorkerAudits, ListDueAudits, RecordVerdict, ReinstateWorker
from nobleflow.protocol.streams import StreamSummary

POLL_INTERVAL_SECONDS = 1.0
ROUND_SECONDS = 5.0
"""After this the auditor lists its work again, so that a suspended or new worker does not wait behind the others."""
ROUND_WORKER_COUNT = 500
SLOW_SCORING_SECONDS = 0.25
TASK_COUNT, SLOW_SCORER_TASK_COUNT = 16, 2
"""The workers that are audited at once. A sample waits 50 ms for routers and the ledger, and then for the scorer."""
LEDGER_TIMEOUT_SECONDS = 15.0
RETRY_SECONDS = 5.0
SCORING_TIMEOUT_SECONDS = 1800.0
MAX_SCORER_FAILURES = 10
UNCALIBRATED_LIMITS = AuditLimits(max_mean_margin=0.016, max_token_margin=2.0)
"""Measured for one small model on CPUs, so exceeding them is only reported. See journal/audits.md."""

logger = logging.getLogger(__name__)

_decode_request = msgspec.msgpack.Decoder(GenerationRequest).decode


class ScorerFailedError(Exception):
    """A scorer keeps failing, as after the exit of its llama-server. A new process opens it again."""


class Auditor:
    def __init__(
        self,
        ledger: LedgerClient,
        routers: RouterClient,
        scorers: Mapping[str, tuple[ModelConfig, Scorer]],
        metrics: AuditorMetrics,
        shard: tuple[int, int] = (0, 1),
    ) -> None:
        """`scorers` has, by model name, the entry with which each was opened. `shard` is an index and a count."""
        self._ledger = ledger
        self._routers = routers
        self._scorers = scorers
        self._metrics = metrics
        self._listing = ListDueAudits(list(scorers), ROUND_WORKER_COUNT, *shard)
        self._retry_times: dict[str, float] = {}
        """By receipt, for the samples whose last attempt failed."""
        self._scorer_failure_counts: Counter[str] = Counter()
        self._scorer_lock = asyncio.Lock()
        self._last_scoring_seconds = 0.0
        self._running_seconds = 0
        self._convicted_ids: dict[str, None] = {}
        """The workers whose streams await their reversal."""

    async def run(self) -> None:
        """Run until cancelled, or raise ScorerFailedError."""
        try:
            async with asyncio.TaskGroup() as group:
                group.create_task(self._repeat_step(self.run_round))
                group.create_task(self._repeat_step(self.run_reversal))
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None

    async def _repeat_step(self, run_step: Callable[[], Awaitable[bool]]) -> None:
        while True:
            has_more_work = False
            try:
                has_more_work = await run_step()
            except (LedgerError, LedgerUnavailableError, RoutersUnavailableError) as error:
                self._metrics.errors.inc()
                logger.warning("audits wait", extra={"reason": str(error)})
            if not has_more_work:
                await asyncio.sleep(POLL_INTERVAL_SECONDS)

    async def run_round(self) -> bool:
        """Return whether the round's time has run out."""
        page = await self._ledger.execute(self._listing, LEDGER_TIMEOUT_SECONDS)
        self._metrics.set_backlog(page.backlog)
        self._running_seconds = page.running_seconds
        if not page.audits:
            return False
        models, now = await self._routers.fetch_models(), time.monotonic()
        self._retry_times = {receipt: due_at for receipt, due_at in self._retry_times.items() if due_at > now}
        audits, deadline = iter(page.audits), now + ROUND_SECONDS

        async def audit_workers() -> None:
            while time.monotonic() < deadline and (audit := next(audits, None)):
                try:
                    await self._audit_worker(audit, models, deadline)
                except LedgerError as error:  # A damaged row or a pardon must not stop the other workers' audits.
                    self._metrics.errors.inc()
                    logger.error("ledger refused an operation", extra={"reason": error.message})

        is_scoring_slow = self._last_scoring_seconds > SLOW_SCORING_SECONDS
        try:
            async with asyncio.TaskGroup() as group:
                for _ in range(SLOW_SCORER_TASK_COUNT if is_scoring_slow else TASK_COUNT):
                    group.create_task(audit_workers())
        except ExceptionGroup as errors:
            raise errors.exceptions[0] from None
        return time.monotonic() >= deadline

    async def run_reversal(self) -> bool:
        """Reverse one worker's streams, which can take hours. Return whether another worker waits."""
        if (worker_id := next(iter(self._convicted_ids), None)) is None:
            return False
        try:
            audits = (await self._ledger.execute(GetWorkerAudits([worker_id]), LEDGER_TIMEOUT_SECONDS)).audits
            for audit in (audit for audit in audits if audit.is_convicted):  # A restore may have removed the row.
                await reverse_streams(self._ledger, audit)
                for sample in audit.samples:
                    await self._record_verdict(audit, RecordVerdict(worker_id, sample.receipt, "reversed"))
        finally:
            del self._convicted_ids[worker_id]  # After a failure, the next round puts it behind the others.
        return bool(self._convicted_ids)

    async def _audit_worker(self, audit: WorkerAudit, models: Mapping[str, ModelConfig], deadline: float) -> None:
        for sample in audit.samples:
            if audit.is_convicted or time.monotonic() >= deadline:
                break
            if sample.model not in self._scorers:
                if self._is_too_old(sample):
                    skip = RecordVerdict(audit.worker_id, sample.receipt, "skipped", audit.pool)
                    audit = await self._record_verdict(audit, skip)
            elif sample.receipt not in self._retry_times:
                model = models.get(sample.model)
                if verdict := await self._find_verdict(audit, sample, (model and model.audit) or ModelAudit()):
                    audit = await self._record_verdict(audit, verdict)
        if audit.is_convicted:
            self._convicted_ids[audit.worker_id] = None
        elif audit.state == "suspended" and not audit.samples:  # The ledger decides whether it is due.
            reinstatement = ReinstateWorker(audit.worker_id, audit.suspension_count)
            self._log_change(audit, *(await self._ledger.execute(reinstatement, LEDGER_TIMEOUT_SECONDS)).audits)

    async def _record_verdict(self, audit: WorkerAudit, verdict: RecordVerdict) -> WorkerAudit:
        (new_audit,) = (await self._ledger.execute(verdict, LEDGER_TIMEOUT_SECONDS)).audits
        self._metrics.outcomes.labels(verdict.outcome).inc()
        self._log_change(audit, new_audit)
        return new_audit

    def _log_change(self, audit: WorkerAudit, new_audit: WorkerAudit) -> None:
        if new_audit.state != audit.state:
            level = logging.WARNING if new_audit.suspended_until else logging.INFO
            logger.log(level, "audit state changed", extra={"worker_id": audit.worker_id, "state": new_audit.state})

    async def _find_verdict(self, audit: WorkerAudit, sample: Sample, settings: ModelAudit) -> RecordVerdict | None:
        """Return None if the sample must be tried again."""
        outcome: SampleOutcome = "skipped"
        pool, fields = audit.pool, {"worker_id": audit.worker_id, "receipt": sample.receipt}
        try:
            if summary := await self._routers.fetch_stream(sample.receipt):
                if not (summary.is_settled or summary.is_settlement_refused) and not self._is_too_old(sample):
                    return None
                async with self._use_scorer():
                    outcome, pool = await self._judge_stream(audit, sample, summary, settings.limits)
                self._scorer_failure_counts.pop(sample.model, None)
        except UnscorableAnswerError as error:
            logger.info("sample cannot be scored", extra={**fields, "reason": str(error)})
        except Exception as error:  # One answer that breaks the scorer must not stop the audits of all others.
            self._metrics.errors.inc()
            logger.warning("sample not scored", extra={**fields, "reason": repr(error)})
            if not isinstance(error, RoutersUnavailableError):
                self._count_scorer_failure(sample.model, error)
            if not self._is_too_old(sample):
                self._retry_times[sample.receipt] = time.monotonic() + RETRY_SECONDS
                return None
        if outcome == "failed" and not (sample.is_enforced and settings.limits):
            outcome = "reported"
        return RecordVerdict(audit.worker_id, sample.receipt, outcome, pool, settings.suspension_seconds)

    @asynccontextmanager
    async def _use_scorer(self) -> AsyncIterator[None]:
        async with self._scorer_lock, asyncio.timeout(SCORING_TIMEOUT_SECONDS):
            started_at = time.monotonic()
            yield
            self._last_scoring_seconds = time.monotonic() - started_at
            self._metrics.scoring_seconds.observe(self._last_scoring_seconds)

    def _count_scorer_failure(self, model: str, error: Exception) -> None:
        self._scorer_failure_counts[model] += 1
        if (failure_count := self._scorer_failure_counts[model]) >= MAX_SCORER_FAILURES:
            raise ScorerFailedError(f"the scorer of {model=} has {failure_count=} in a row: {error!r}") from error

    def _is_too_old(self, sample: Sample) -> bool:
        return sample.is_overdue(self._ledger.get_receipt_time(), self._running_seconds)

    async def _judge_stream(
        self, audit: WorkerAudit, sample: Sample, summary: StreamSummary, limits: AuditLimits | None
    ) -> tuple[SampleOutcome, MarginPool]:
        (model, scorer), evidence = self._scorers[sample.model], summary.evidence
        if evidence is None:
            raise UnscorableAnswerError("the journal has not kept the prompt")
        if evidence.fingerprint_digest != model.compute_fingerprint_digest():
            raise UnscorableAnswerError(f"the stream's model has another fingerprint than {model.fingerprint!r}")
        request = _decode_request(evidence.generation_request)
        fields: dict[str, object] = {"worker_id": audit.worker_id, "receipt": sample.receipt, "model": model.name}
        if sample.is_refusal:
            if not await scorer.is_prompt_valid(request):
                return "skipped", audit.pool
            logger.warning("audit failed", extra={**fields, "reason": "the refused prompt is valid"})
            return "failed", audit.pool
        token_ids = np.frombuffer(evidence.token_ids, "<u4").tolist()
        answer = AuditedAnswer(request, token_ids, evidence.has_stop_token, sample.created_at)
        margins = unpack_pool(audit.pool, model.name)
        margins += select_worker_margins(await scorer.score_answer(answer), summary.assignments, audit.worker_id)
        verdict = judge_margins(margins, limits or UNCALIBRATED_LIMITS)
        if verdict == "failed":
            figures = {"mean_margin": compute_mean_margin(margins), "max_margin": str(max(margins))}
            logger.warning("audit failed", extra={**fields, "token_count": len(margins), **figures})
        return verdict, pack_pool(model.name, margins) if verdict == "undecided" else MarginPool()
