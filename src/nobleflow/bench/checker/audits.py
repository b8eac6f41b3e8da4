"""Audits: a liar can withdraw nothing for its lies, its users are refunded once, and no honest worker is penalized."""

from collections import Counter
from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field

from nobleflow.bench.checker.billing import Settlement
from nobleflow.bench.checker.results import CheckResult
from nobleflow.bench.checker.stream import StreamHistory
from nobleflow.bench.history import WorkerRecord

_MIN_REFUND_BUDGET = 4096


@dataclass
class AuditedPayments:
    """By worker, its pay for the streams in which it lied, and for those that were refunded."""

    lied: Counter[str] = field(default_factory=Counter)
    refunded: Counter[str] = field(default_factory=Counter)
    used_budgets: Counter[str] = field(default_factory=Counter)
    """By wallet, the refunds of pay that another worker has kept."""
    partial_refunds: dict[str, str] = field(default_factory=dict)
    """By wallet, a receipt that was refunded only in part."""

    def merge(self, other: "AuditedPayments") -> None:
        self.lied.update(other.lied)
        self.refunded.update(other.refunded)
        self.used_budgets.update(other.used_budgets)
        self.partial_refunds |= other.partial_refunds


def check_refund(
    stream: StreamHistory, settlement: Settlement, liars: Mapping[str, WorkerRecord], payments: AuditedPayments
) -> int:
    """Return the refund that the wallet must have got."""
    view = stream.read.receipt_view if stream.read else None
    refund = view.refunded if view else 0
    writers = (liars.get(epoch.worker_id) for epoch in stream.epochs)
    convicted_ids = {liar.worker_id for liar in writers if liar and liar.audit_state == "convicted"}
    # The pay of another worker is refunded only as far as the wallet's budget covers it.
    min_refund = settlement.charge - (0 if settlement.worker_id in convicted_ids else settlement.payment)
    is_justified = bool(convicted_ids) and min_refund <= refund <= settlement.charge
    if view and refund and is_justified:
        payments.used_budgets[stream.request.wallet_id] += refund - min_refund
        if refund < settlement.charge:
            payments.partial_refunds[stream.request.wallet_id] = stream.receipt
    if refund and not is_justified:
        reason = "the client got the receipt and made no SDK retry, and no conviction of a liar justifies this amount"
        stream.report("wrong_refund", f"refunded={refund}, but {reason}")
    if (payee := liars.get(settlement.worker_id or "")) and settlement.payment:
        if payee.lie == "garbage" or (payee.lie and stream.end and stream.end.reason == "stop"):
            payments.lied[payee.worker_id] += settlement.payment
            if payee.audit_state == "convicted" and not refund:
                stream.report("missing_refund", f"the convicted {payee.worker_id} lied in it")
        if refund:
            payments.refunded[payee.worker_id] += settlement.payment
    return refund if is_justified else 0


def check_penalties(workers: Iterable[WorkerRecord], payments: AuditedPayments, result: CheckResult) -> None:
    for wallet_id, receipt in payments.partial_refunds.items():
        if (used_budget := payments.used_budgets[wallet_id]) < _MIN_REFUND_BUDGET:
            result.add_violation("wrong_refund", receipt, f"it is refunded in part, but its wallet has {used_budget=}")
    for worker in workers:
        worker_id, clawed_back, withheld = worker.worker_id, worker.clawed_back, worker.withheld
        if not (worker.lie or worker.has_refused_falsely):
            if clawed_back or worker.suspension_count:
                message = f"{clawed_back=}, suspension_count={worker.suspension_count}"
                result.add_violation("honest_worker_penalized", worker_id, message)
            continue
        lied, refunded = payments.lied[worker_id], payments.refunded[worker_id]
        if clawed_back + withheld < lied:
            result.add_violation("liar_paid", worker_id, f"it earned {lied} by lying, but {clawed_back=}, {withheld=}")
        if not (lied if worker.audit_state == "convicted" else 0) <= clawed_back <= refunded:
            message = f"{clawed_back=}, but it earned {lied} by lying, and {refunded} for refunded streams"
            result.add_violation("wrong_clawback", worker_id, message)
        result.liar_count += 1
        result.convicted_liar_count += worker.audit_state == "convicted"
        result.liar_earned_credit_count += worker.earnings or 0
        result.liar_clawed_back_credit_count += clawed_back
        result.liar_withheld_credit_count += withheld
