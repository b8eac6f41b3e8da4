"""The money that a conviction and a pardon move. See journal/reversals.md.

A user may also be the volunteer. So a receipt's refunds and the pay that its worker keeps exceed its charge only by
what the wallet's refund budget has covered.
"""

from nobleflow.ledger.state import LedgerState, ReceiptRecord, StateKeys, TransferKey, decode_receipt
from nobleflow.ledger.wallets.expiry_rules import find_unexpired_receipt
from nobleflow.ledger.wallets.refund_rows import REVERSAL_INFIX, is_budgeted_refund
from nobleflow.ledger.wallets.refund_rules import get_refunded_amount, take_from_budget
from nobleflow.ledger.wallets.transfer_rules import (
    credit_receipt_refund,
    describe_worker,
    restore_earnings,
    withdraw_earnings,
)
from nobleflow.protocol.audits import REVERSAL_ID_PREFIX, WorkerAudit
from nobleflow.protocol.ledger import OperationError, RestorePay, ReversalResult, ReverseReceipt, WithdrawEarnings


def reverse_receipt(state: LedgerState, operation: ReverseReceipt) -> ReversalResult | OperationError:
    worker_id, receipt = operation.worker_id, operation.receipt
    audit = state.audits.get(worker_id)
    if not (audit and audit.is_convicted and audit.change_number == operation.change_number):
        return _build_conflict(operation, "conviction")
    record = find_unexpired_receipt(state, receipt)
    if record and _is_covered(audit, record, receipt):
        clawback_key, _ = _list_transfer_keys(operation)
        amount = min(record.paid, describe_worker(state, worker_id).balance)
        if record.worker_id == worker_id and amount and clawback_key not in state.transfers:
            withdraw_earnings(state, WithdrawEarnings("clawback", worker_id, clawback_key[2], amount))
        refunded = get_refunded_amount(state, record)
        if amount := min(record.charged - refunded, _compute_operator_share(state, operation, record)):
            credit_receipt_refund(state, record, f"{receipt}{REVERSAL_INFIX}{refunded}", amount)
            refunded += amount
        if amount := take_from_budget(state, record, record.charged - refunded):
            credit_receipt_refund(state, record, f"{receipt}:conviction:{refunded}", amount)
    return ReversalResult(_get_lost_pay(state, operation))


def restore_pay(state: LedgerState, operation: RestorePay) -> ReversalResult | OperationError:
    """The user keeps the refund, which the clawback had paid for. So the wallet's budget pays for it now."""
    audit = state.audits.get(operation.worker_id)
    if not audit or audit.suspended_until or audit.change_number != operation.change_number:
        return _build_conflict(operation, "pardon")
    record = state.receipts.get(decode_receipt(operation.receipt))
    _, restoration_key = _list_transfer_keys(operation)
    if record and record.worker_id == operation.worker_id and restoration_key not in state.transfers:
        lost_pay = min(_get_lost_pay(state, operation), record.paid)
        amount = min(lost_pay, _compute_operator_share(state, operation, record))
        if amount := amount + take_from_budget(state, record, lost_pay - amount):
            restore_earnings(state, restoration_key, amount)
    return ReversalResult(_get_lost_pay(state, operation))


def collect_reversal_keys(keys: StateKeys, operation: ReverseReceipt | RestorePay) -> None:
    keys.worker_ids.add(operation.worker_id)
    keys.refunded_receipts.add(decode_receipt(operation.receipt))
    keys.transfers.update(_list_transfer_keys(operation))


def _is_covered(audit: WorkerAudit, record: ReceiptRecord, receipt: str) -> bool:
    if record.worker_id == audit.worker_id and record.audit_sequence > audit.verified_sequence:
        return True
    return receipt in audit.failed_receipts or any(sample.receipt == receipt for sample in audit.samples)


def _compute_operator_share(state: LedgerState, operation: ReverseReceipt | RestorePay, record: ReceiptRecord) -> int:
    """Return what is left of the charge after the payee's pay, and after the refunds that no budget has covered."""
    lost_pay = _get_lost_pay(state, operation) if record.worker_id == operation.worker_id else 0
    refunds = state.receipt_refunds.get(record.receipt, {})
    refunded = sum(amount for name, amount in refunds.items() if not is_budgeted_refund(name))
    return max(record.charged - max(record.paid - lost_pay, 0) - refunded, 0)


def _get_lost_pay(state: LedgerState, operation: ReverseReceipt | RestorePay) -> int:
    clawback_key, restoration_key = _list_transfer_keys(operation)
    return state.transfers.get(clawback_key, 0) - state.transfers.get(restoration_key, 0)


def _list_transfer_keys(operation: ReverseReceipt | RestorePay) -> tuple[TransferKey, TransferKey]:
    transfer_id = REVERSAL_ID_PREFIX + operation.receipt
    return (operation.worker_id, "clawback", transfer_id), (operation.worker_id, "restoration", transfer_id)


def _build_conflict(operation: ReverseReceipt | RestorePay, name: str) -> OperationError:
    worker_id, change_number = operation.worker_id, operation.change_number
    return OperationError("conflict", f"the {name} of {worker_id=} with {change_number=} no longer stands")
