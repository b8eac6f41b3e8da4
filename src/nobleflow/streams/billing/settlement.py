"""What a stream's committed state means in credits: its settlement, and the answer to a worker's claim."""

from itertools import pairwise

from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.ledger import Settle
from nobleflow.protocol.standing import INTERRUPTED_CAUSE, REVOKED_CAUSE, UNKNOWN_CAUSE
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
        # With tokens, it means that the schema became too expensive. The caller chose that, so the budget applies.
        is_undelivered=is_undelivered or (summary.end.reason == "invalid_prompt" and summary.token_count > 0),
        diagnosis=diagnosis,
        unpaid_causes=() if payee_id and len(summary.assignments) == 1 else tuple(find_unpaid_causes(summary).items()),
    )


def find_unpaid_causes(summary: StreamSummary) -> dict[str, str]:
    """Return the cause for each worker that is known to earn nothing. protocol/standing.py lists the causes."""
    causes = {
        earlier.worker_id: UNKNOWN_CAUSE if later.cause == "first" else later.cause
        for earlier, later in pairwise(summary.assignments)
    }
    if summary.assignments:
        causes.pop(last_worker_id := summary.assignments[-1].worker_id, None)
        if summary.end and summary.end.is_interrupted:
            causes[last_worker_id] = INTERRUPTED_CAUSE
        elif summary.is_payment_withheld:
            causes[last_worker_id] = REVOKED_CAUSE
    return causes


def evaluate_claim(worker_id: str, claim: Claim, outcome: StreamSummary | RequestError) -> ClaimResult:
    result = ClaimResult(claim.receipt, *_get_status(worker_id, claim.epoch, outcome), claim.epoch)
    if result.status == "fenced" and isinstance(outcome, StreamSummary):
        result.cause = find_unpaid_causes(outcome).get(worker_id)
    return result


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
