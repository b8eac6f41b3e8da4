"""Keeps a delayed copy of an administrative operation from taking effect after its caller has had an answer.

A paused service applies what it holds when it resumes, although its clients have long repeated that elsewhere. An
applied transfer has a row that stops the copy. A refusal and a limit have none, so they raise their subject's fence.
See journal/ledger-final-refusals.md.
"""

from collections.abc import Callable

from nobleflow.ledger.revocation_rules import format_key_subject
from nobleflow.ledger.state import LedgerState
from nobleflow.ledger.transfer_rules import get_transfer_key
from nobleflow.protocol.ledger import (
    FencedOperation,
    OperationError,
    Refund,
    Result,
    RevokeKey,
    SetConcurrencyLimit,
    WithdrawEarnings,
)


def format_fence_subject(operation: FencedOperation) -> str:
    match operation:
        case SetConcurrencyLimit():
            return f"limit:{operation.wallet_id}"
        case RevokeKey():
            return format_key_subject(operation.wallet_id, operation.key_id)
        case Refund() | WithdrawEarnings():
            return " ".join((*get_transfer_key(operation), str(operation.amount)))
        case _:
            return " ".join(get_transfer_key(operation))


def apply_unless_fenced(
    state: LedgerState, operation: FencedOperation, apply: Callable[[LedgerState, FencedOperation], Result]
) -> Result:
    subject = format_fence_subject(operation)
    next_attempt = state.fences.get(subject, 0)
    if isinstance(operation, Refund | WithdrawEarnings):
        if get_transfer_key(operation) in state.transfers:
            return apply(state, operation)
        # A copy can also wait in a paused router, where it looks like a new request. So a debit has one attempt only.
        if next_attempt:
            _, kind, transfer_id = get_transfer_key(operation)
            message = f"{kind}_id={transfer_id!r} was refused for amount={operation.amount}; repeat it with a new id"
            return OperationError("insufficient_balance", message)
    elif operation.attempt < next_attempt:
        return OperationError("conflict", f"attempt={operation.attempt} is less than {next_attempt=}", next_attempt)
    result = apply(state, operation)
    if isinstance(result, OperationError) or isinstance(operation, SetConcurrencyLimit):
        state.fences[subject] = state.changes.fences[subject] = next_attempt + 1
    return result
