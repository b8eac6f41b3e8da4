"""What a stream's committed state means in credits: its settlement, and the answer to a worker's claim."""

from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.ledger import Settle
from nobleflow.protocol.streams import StreamSummary
from nobleflow.protocol.worker import Claim, ClaimResult, ClaimStatus


def build_settlement(summary: StreamSummary, *, is_undelivered: bool, diagnosis: bytes) -> Settle:
    assert summary.end is not None, f"receipt={summary.info.receipt} is settled before its end"
    payee_id, paid_token_count = summary.get_paid_tokens()
    last_worker_id = summary.assignments[-1].worker_id if summary.assignments else None
    return Settle(
        summary.info.receipt,
        summary.token_count,
        payee_id,
        paid_token_count,
        summary.info.wallet_id,
        end_reason=summary.end.reason,
        replaced_worker_ids=tuple(sorted({entry.worker_id for entry in summary.assignments} - {last_worker_id})),
        is_undelivered=is_undelivered,
        diagnosis=diagnosis,
    )


def evaluate_claim(worker_id: str, claim: Claim, outcome: StreamSummary | RequestError) -> ClaimResult:
    return ClaimResult(claim.receipt, *_get_status(worker_id, claim.epoch, outcome), claim.epoch)


def _get_status(worker_id: str, epoch: int, outcome: StreamSummary | RequestError) -> tuple[ClaimStatus, int]:
    if isinstance(outcome, RequestError):
        if outcome.code == "unavailable":
            return "pending", 0
        return "expired" if outcome.code == "expired" else "fenced", 0
    # A worker that continues its own stream has not been replaced, so its earlier epochs are paid too.
    holder_ids = {entry.worker_id for entry in outcome.assignments if entry.epoch >= epoch > 0}
    if outcome.end is None:
        return "fenced" if epoch < len(outcome.assignments) and holder_ids != {worker_id} else "pending", 0
    if outcome.is_settlement_refused:
        return "refused", 0
    payee_id, amount = outcome.get_payment()
    if payee_id != worker_id or holder_ids != {worker_id}:
        return "fenced", 0
    return ("paid", amount) if outcome.is_settled else ("pending", 0)
