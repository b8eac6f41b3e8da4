"""The pay that no payout may take yet, because later audits may still reverse it."""

from nobleflow.ledger.state import LedgerState

IDLE_RELEASE_SECONDS = 7 * 24 * 3600
"""Of running time. No later audit follows the last answers of a volunteer who has left."""


def get_withheld_amount(state: LedgerState, worker_id: str) -> int:
    if (pay := state.audited_pay.get(worker_id)) is None:
        return 0
    return 0 if _is_idle_release_due(state, worker_id) else pay.earned - pay.released


def store_idle_release(state: LedgerState, worker_id: str) -> None:
    """Call it before the worker gets a sample or pay, because a payout may have relied on that release."""
    if _is_idle_release_due(state, worker_id):
        finalize_pay(state, worker_id)


def _is_idle_release_due(state: LedgerState, worker_id: str) -> bool:
    pay, audit = state.audited_pay.get(worker_id), state.audits.get(worker_id)
    if pay is None or state.totals.running_seconds < pay.earned_at + IDLE_RELEASE_SECONDS:
        return False
    return not (audit and (audit.samples or audit.failed_receipts or audit.has_unverified_sample))


def finalize_pay(state: LedgerState, worker_id: str) -> None:
    """Release all of the worker's pay so far, and keep every later conviction from reversing those streams."""
    release_pay(state, worker_id)
    if (pay := state.audited_pay.get(worker_id)) and (audit := state.audits.get(worker_id)):
        audit.verified_sequence, state.changes.audits[worker_id] = pay.sequence, audit
        audit.unverified_since = int(state.receipt_time)


def release_pay(state: LedgerState, worker_id: str, earned: int | None = None) -> None:
    """Release the first `earned` credits of the worker's audited pay, or else all."""
    if pay := state.audited_pay.get(worker_id):
        pay.released = pay.earned if earned is None else min(max(pay.released, earned), pay.earned)
        state.changes.audited_pay[worker_id] = pay


def deduct_clawback(state: LedgerState, worker_id: str, amount: int) -> None:
    """A clawback takes withheld pay first."""
    if pay := state.audited_pay.get(worker_id):
        release_pay(state, worker_id, pay.released + amount)


def limit_withheld_pay(state: LedgerState, worker_id: str, max_amount: int) -> None:
    if pay := state.audited_pay.get(worker_id):
        release_pay(state, worker_id, pay.earned - max_amount)
