"""The pay that no payout may take yet, because later audits may still reverse it."""

from nobleflow.ledger.state import LedgerState

IDLE_RELEASE_SECONDS = 7 * 24 * 3600
"""Of running time. No later audit follows the last answers of a volunteer who has left."""


def get_withheld_amount(state: LedgerState, worker_id: str) -> int:
    if (pay := state.audited_pay.get(worker_id)) is None:
        return 0
    audit = state.audits.get(worker_id)
    is_in_doubt = audit is not None and bool(audit.samples or audit.failed_receipts)
    is_idle = state.totals.running_seconds >= pay.earned_at + IDLE_RELEASE_SECONDS
    return 0 if is_idle and not is_in_doubt else pay.earned - pay.released


def release_pay(state: LedgerState, worker_id: str, earned: int | None = None) -> None:
    """Release the first `earned` credits of the worker's audited pay, or else all."""
    if pay := state.audited_pay.get(worker_id):
        pay.released = pay.earned if earned is None else min(max(pay.released, earned), pay.earned)
        state.changes.audited_pay[worker_id] = pay


def deduct_clawback(state: LedgerState, worker_id: str, amount: int) -> None:
    """A clawback takes withheld pay first."""
    if pay := state.audited_pay.get(worker_id):
        release_pay(state, worker_id, pay.released + amount)
