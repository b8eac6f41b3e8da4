"""Answers a worker's question about its pay from a stream's committed state."""

from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import StreamSummary
from nobleflow.protocol.worker import Claim, ClaimResult


def judge_claim(worker_id: str, claim: Claim, outcome: StreamSummary | RequestError) -> ClaimResult:
    if isinstance(outcome, RequestError):
        if outcome.code == "unavailable":
            return ClaimResult(claim.receipt, "pending", 0)
        return ClaimResult(claim.receipt, "expired" if outcome.code == "expired" else "fenced", 0)
    if outcome.end is None:
        is_replaced = claim.epoch < len(outcome.assignments)
        return ClaimResult(claim.receipt, "fenced" if is_replaced else "pending", 0)
    if outcome.is_settlement_refused:
        return ClaimResult(claim.receipt, "refused", 0)
    payee_id, amount = outcome.get_payment()
    if payee_id != worker_id or claim.epoch != len(outcome.assignments):
        return ClaimResult(claim.receipt, "fenced", 0)
    return (
        ClaimResult(claim.receipt, "paid", amount) if outcome.is_settled else ClaimResult(claim.receipt, "pending", 0)
    )
