"""Answers a worker's question about its pay from a stream's committed state."""

from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import StreamSummary
from nobleflow.protocol.worker import Claim, ClaimResult, ClaimStatus


def judge_claim(worker_id: str, claim: Claim, outcome: StreamSummary | RequestError) -> ClaimResult:
    return ClaimResult(claim.receipt, *_get_status(worker_id, claim.epoch, outcome), claim.epoch)


def _get_status(worker_id: str, epoch: int, outcome: StreamSummary | RequestError) -> tuple[ClaimStatus, int]:
    if isinstance(outcome, RequestError):
        if outcome.code == "unavailable":
            return "pending", 0
        return "expired" if outcome.code == "expired" else "fenced", 0
    if outcome.end is None:
        return "fenced" if epoch < len(outcome.assignments) else "pending", 0
    if outcome.is_settlement_refused:
        return "refused", 0
    payee_id, amount = outcome.get_payment()
    if payee_id != worker_id or epoch != len(outcome.assignments):
        return "fenced", 0
    return ("paid", amount) if outcome.is_settled else ("pending", 0)
