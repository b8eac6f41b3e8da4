"""Which settled streams are audited, and what follows from a verdict. See journal/audits.md.

A sample is stored in the transaction of its settlement, and removed in that of its verdict. So no crash loses or
repeats one, and the auditor needs no state of its own.
"""

from msgspec import msgpack

from nobleflow.ledger.audits.withheld_pay import finalize_pay, release_pay, store_idle_release
from nobleflow.ledger.metadata.revocation_rules import revoke_subject
from nobleflow.ledger.state import LedgerState, ReceiptRecord, StateKeys, decode_receipt
from nobleflow.ledger.wallets.expiry_rules import RUNNING_TIME_STEP_SECONDS
from nobleflow.ledger.wallets.reservation_rules import settle_receipt
from nobleflow.protocol.audits import PROBATION_PASS_COUNT, AuditedPay, MarginPool, Sample, SettledAnswer, WorkerAudit
from nobleflow.protocol.identifiers import get_segment_time
from nobleflow.protocol.ledger import (
    GetWorkerAudits,
    RecordVerdict,
    ReinstateWorker,
    Settle,
    SettleResult,
    WorkerAuditList,
)

MAX_PENDING_ANSWERS = 12
MAX_PENDING_REFUSALS = 2
"""Both are for each worker and model. Anybody can send invalid prompts for free, so those must not displace answers."""
PAYOUT_LAG_PASS_COUNT = 5
"""Pay is released once this many passes have followed the one that covers it."""
CLEARING_PASS_COUNT = 30
"""They clear an unconfirmed failure. Most of them follow the probation, so the worker cannot predict them."""


def settle_audited_receipt(state: LedgerState, operation: Settle, answer: SettledAnswer) -> SettleResult:
    record = state.receipts.get(decode_receipt(operation.receipt))
    was_open = record is not None and record.state == "reserved"
    result = settle_receipt(state, operation)
    if record is None or result.status != "settled" or not state.has_log:
        return result
    if was_open:
        for worker_id in {*answer.worker_ids, record.worker_id or ""}:
            store_idle_release(state, worker_id)
        if answer.audit.is_enforced and record.worker_id and operation.worker_token_count:
            record.audit_sequence = _withhold_pay(state, record.worker_id, record.paid)
        for worker_id in answer.worker_ids:
            _consider_sample(state, worker_id, operation.receipt, record, answer)
    # A repeat gets the same answer, because no sample is scored before its router has journaled this one.
    audits = filter(None, map(state.audits.get, answer.worker_ids))
    result.is_sampled = any(sample.receipt == operation.receipt for audit in audits for sample in audit.samples)
    return result


def _withhold_pay(state: LedgerState, worker_id: str, amount: int) -> int:
    """Return the stream's sequence."""
    pay = state.changes.audited_pay[worker_id] = state.audited_pay.setdefault(worker_id, AuditedPay())
    pay.earned, pay.earned_at = pay.earned + amount, state.totals.running_seconds
    pay.sequence += 1
    return pay.sequence


def _consider_sample(
    state: LedgerState, worker_id: str, receipt: str, record: ReceiptRecord, answer: SettledAnswer
) -> None:
    receipt_time = get_segment_time(record.receipt)
    if (audit := state.audits.get(worker_id)) is None:
        audit = state.audits[worker_id] = WorkerAudit(worker_id, unverified_since=receipt_time)
        state.changes.audits[worker_id] = audit
    if receipt_time < audit.unverified_since:  # Streams settle in another order than that of their times.
        audit.unverified_since, state.changes.audits[worker_id] = receipt_time, audit
    for sample in audit.samples:
        if receipt_time < sample.later_since:
            sample.later_since, state.changes.audits[worker_id] = receipt_time, audit
    if _needs_sample(audit, record.model or "", answer):
        pay = state.audited_pay.get(worker_id) or AuditedPay()
        sample = Sample(
            receipt,
            record.model or "",
            created_at=record.created_at or receipt_time,
            settled_at=int(state.receipt_time),
            earned=pay.earned,
            is_enforced=answer.audit.is_enforced,
            is_refusal=answer.is_refusal,
            sequence=pay.sequence,
            later_since=receipt_time,
            running_seconds=state.totals.running_seconds,
        )
        audit.samples.append(sample)
        state.changes.audits[worker_id] = audit


def _needs_sample(audit: WorkerAudit, model: str, answer: SettledAnswer) -> bool:
    if audit.suspended_until:  # It gets no new stream, so only its open ones follow.
        return True
    pending_count = sum((sample.model, sample.is_refusal) == (model, answer.is_refusal) for sample in audit.samples)
    if answer.is_refusal:
        return pending_count < MAX_PENDING_REFUSALS
    verdict_count = audit.pass_count + (0 if answer.audit.is_enforced else audit.reported_count)
    is_on_probation = verdict_count + pending_count < PROBATION_PASS_COUNT
    return is_on_probation or (answer.audit.is_drawn and pending_count < MAX_PENDING_ANSWERS)


def record_verdict(state: LedgerState, operation: RecordVerdict) -> WorkerAuditList:
    audit = state.audits.get(operation.worker_id) or WorkerAudit(operation.worker_id)
    sample = next((sample for sample in audit.samples if sample.receipt == operation.receipt), None)
    # A convicted worker's samples stay until their money is returned.
    if sample is not None and audit.is_convicted == (operation.outcome == "reversed"):
        state.changes.audits[audit.worker_id] = audit
        audit.pool = operation.pool
        if operation.outcome == "failed":
            _record_failure(state, audit, sample, operation.suspension_seconds)
        elif operation.outcome == "passed":
            _record_pass(state, audit, sample)
        elif operation.outcome in ("reported", "skipped"):
            audit.reported_count += operation.outcome == "reported"
            audit.has_unverified_sample |= sample.is_enforced and not sample.is_refusal
        if operation.outcome != "failed" or not audit.is_convicted:
            audit.samples.remove(sample)
    return _list_audits([audit])


def _record_failure(state: LedgerState, audit: WorkerAudit, sample: Sample, suspension_seconds: int) -> None:
    audit.failed_receipts.append(sample.receipt)
    audit.pass_count = 0
    if not audit.suspended_until:
        audit.suspension_count += 1
        audit.suspended_until = int(state.receipt_time) + suspension_seconds
        audit.suspension_deadline = state.totals.running_seconds + suspension_seconds + RUNNING_TIME_STEP_SECONDS
    _publish_change(state, audit, "suspension")


def _publish_change(state: LedgerState, audit: WorkerAudit, kind: str, *, is_expiry: bool = False) -> None:
    """Routers keep the changes that a restore has lost, so a number starts from the date.

    Only the expiry of a suspension gets the next number, so that it ends no other. See `RevocationList`.
    """
    number = audit.change_number
    audit.change_number = number + 1 if is_expiry else max(number + 2, int(1000 * state.receipt_time))
    revoke_subject(state, f"{kind}:{audit.worker_id}:{audit.change_number}")


def _record_pass(state: LedgerState, audit: WorkerAudit, sample: Sample) -> None:
    audit.pass_count += 1
    audit.has_unverified_sample = False
    if audit.failed_receipts and (audit.suspended_until or audit.pass_count < CLEARING_PASS_COUNT):
        return
    audit.failed_receipts.clear()
    if sample.sequence >= audit.verified_sequence:
        audit.verified_sequence, audit.unverified_since = sample.sequence, sample.later_since
    audit.passed_earnings.append(sample.earned)
    if len(audit.passed_earnings) > PAYOUT_LAG_PASS_COUNT:
        release_pay(state, audit.worker_id, audit.passed_earnings.pop(0))


def reinstate_worker(state: LedgerState, operation: ReinstateWorker) -> WorkerAuditList:
    """A pardon also ends a suspension that only the routers know, because a restore has lost it."""
    audit = state.audits.get(worker_id := operation.worker_id) or WorkerAudit(worker_id)
    is_due = operation.is_pardon or audit.is_reinstatement_due(state.receipt_time, state.totals.running_seconds)
    is_current = operation.change_number in (None, audit.change_number)
    if is_due and is_current and operation.suspension_count == audit.suspension_count:
        state.audits[worker_id] = state.changes.audits[worker_id] = audit
        audit.suspended_until = 0
        _publish_change(state, audit, "reinstatement", is_expiry=not operation.is_pardon)
        if operation.is_pardon:
            audit.samples, audit.failed_receipts, audit.pool = [], [], MarginPool()
            audit.has_unverified_sample = False
            finalize_pay(state, worker_id)
    return _list_audits([audit])


def find_audits(state: LedgerState, operation: GetWorkerAudits) -> WorkerAuditList:
    return _list_audits(list(filter(None, map(state.audits.get, operation.worker_ids))))


def collect_audit_keys(keys: StateKeys, operation: RecordVerdict | ReinstateWorker | GetWorkerAudits) -> None:
    keys.audited_worker_ids.update(
        operation.worker_ids if isinstance(operation, GetWorkerAudits) else [operation.worker_id]
    )


def _list_audits(audits: list[WorkerAudit]) -> WorkerAuditList:
    """Return copies, because later operations of the transaction change the rows."""
    return WorkerAuditList(msgpack.decode(msgpack.encode(audits), type=list[WorkerAudit]))
