"""Keeps a delayed copy of an administrative operation from taking effect after its caller has had an answer.

A paused service applies what it holds when it resumes, although its clients have long repeated that elsewhere. An
applied transfer has a row that stops the copy. A refusal and a limit have none, so they raise their subject's fence.
See journal/ledger-final-refusals.md.
"""

from collections.abc import Callable

from nobleflow.ledger.metadata.revocation_rules import format_key_subject
from nobleflow.ledger.state import LedgerState
from nobleflow.ledger.wallets.transfer_rules import describe_worker, get_transfer_key, record_sent_payout
from nobleflow.protocol.identifiers import SegmentId, build_receipt, encode_receipt, parse_receipt
from nobleflow.protocol.ledger import (
    FencedOperation,
    OperationError,
    Refund,
    Result,
    RevokeKey,
    SetConcurrencyLimit,
    SetKeyLimits,
    WithdrawEarnings,
    WorkerAccountList,
)

_UNKNOWN_WALLET_SUFFIX = " not_found"
_OPERATOR_SUFFIX = " operator"
_SENT_SUFFIX = " sent"

_Apply = Callable[[LedgerState, FencedOperation], Result]


def format_fence_subject(operation: FencedOperation) -> str:
    match operation:
        case SetConcurrencyLimit():
            return f"limit:{operation.wallet_id}"
        case SetKeyLimits():
            return f"limit:{operation.wallet_id}:{operation.key_id}"
        case RevokeKey():
            return format_key_subject(operation.wallet_id, operation.key_id)
        case Refund() | WithdrawEarnings():
            return " ".join((*get_transfer_key(operation), str(operation.amount)))
        case _:
            return " ".join(get_transfer_key(operation))


def format_release_subject(wallet_id: str) -> str:
    """Its fence counts the wallet's released receipts."""
    return f"release:{wallet_id}"


def format_deletion_subject(segment_id: SegmentId, stream_index: int) -> str:
    """It names the receipt of no wallet, because a router that has erased a stream no longer knows its owner."""
    return f"deletion:{build_receipt(segment_id, stream_index, wallet_id='')}"


def list_deletion_subjects(receipt: str) -> tuple[str, str]:
    """Return the subjects whose fences mean that the stream is deleted. Release 0.4.0 stored the second."""
    return format_deletion_subject(*parse_receipt(receipt)), f"deletion:{receipt}"


def find_deleted_receipts(state: LedgerState, receipts: list[str]) -> list[str]:
    return [receipt for receipt in receipts if not state.fences.keys().isdisjoint(list_deletion_subjects(receipt))]


def get_deletion_range(segment_id: SegmentId) -> tuple[str, str]:
    """Return the inclusive bounds of the subjects of the segment's deletions."""
    low, high = (f"deletion:{encode_receipt(segment_id + padding * 8)}" for padding in (b"\x00", b"\xff"))
    return low, high


def list_deleted_indexes(state: LedgerState, segment_id: SegmentId) -> list[int]:
    low, high = get_deletion_range(segment_id)
    receipts = (subject.partition(":")[2] for subject in state.fences if low <= subject <= high)
    return sorted({parse_receipt(receipt).stream_index for receipt in receipts})


def list_fence_subjects(operation: FencedOperation) -> list[str]:
    subject = format_fence_subject(operation)
    if isinstance(operation, Refund):
        subjects = subject, subject + _OPERATOR_SUFFIX
        unknown_wallet_subjects = (subject + _UNKNOWN_WALLET_SUFFIX for subject in subjects)
        return [*subjects, *unknown_wallet_subjects, format_release_subject(operation.wallet_id)]
    if isinstance(operation, WithdrawEarnings) and operation.is_sent:
        return [subject, subject + _SENT_SUFFIX]
    return [subject]


def raise_fence(state: LedgerState, subject: str) -> None:
    set_fence(state, subject, state.fences.get(subject, 0) + 1)


def apply_unless_fenced(state: LedgerState, operation: FencedOperation, apply: _Apply) -> Result:
    if isinstance(operation, WithdrawEarnings) and operation.is_sent:
        return _apply_sent_payout(state, operation)
    if isinstance(operation, Refund | WithdrawEarnings):
        return _apply_debit(state, operation, apply)
    subject = format_fence_subject(operation)
    if operation.attempt < (next_attempt := state.fences.get(subject, 0)):
        return _build_attempt_error(operation.attempt, next_attempt)
    result = apply(state, operation)
    if isinstance(result, OperationError) or isinstance(operation, SetConcurrencyLimit | SetKeyLimits):
        raise_fence(state, subject)
    return result


def _apply_sent_payout(state: LedgerState, operation: WithdrawEarnings) -> Result:
    """Its row may have a smaller amount, or be absent. So fences keep every repeat from taking later earnings."""
    subjects = list_fence_subjects(operation)
    if subjects[-1] in state.fences:
        return WorkerAccountList([describe_worker(state, operation.worker_id)])
    result = record_sent_payout(state, operation)
    for subject in () if isinstance(result, OperationError) else subjects:
        raise_fence(state, subject)
    return result


def _apply_debit(state: LedgerState, operation: Refund | WithdrawEarnings, apply: _Apply) -> Result:
    """A copy can also wait in a paused router, where it looks like a new request. So a debit has one attempt only.

    After a restore, a refund may be refused for a lost deposit or a stale reservation. So an operator's refund, which
    passes no router, has its own attempt, and another after each release.
    """
    account_id, kind, transfer_id = key = get_transfer_key(operation)
    if key in state.transfers:
        return apply(state, operation)
    subject = router_subject = format_fence_subject(operation)
    attempt, current_attempt = 0, 1
    if isinstance(operation, Refund) and operation.attempt is not None:
        subject, attempt = subject + _OPERATOR_SUFFIX, operation.attempt
        current_attempt += state.fences.get(format_release_subject(account_id), 0)
    refusal = f"{kind}_id={transfer_id!r} was refused for amount={operation.amount}; repeat it with a new id"
    if subject + _UNKNOWN_WALLET_SUFFIX in state.fences:
        return OperationError("not_found", f"wallet_id={account_id!r} did not exist when {refusal}")
    if state.fences.get(subject, 0) >= current_attempt:
        return OperationError("insufficient_balance", refusal)
    if subject in state.fences and attempt < current_attempt:
        return _build_attempt_error(attempt, current_attempt)
    result = apply(state, operation)
    if isinstance(result, OperationError):
        for refused_subject in {subject} if router_subject in state.fences else {subject, router_subject}:
            set_fence(state, refused_subject, current_attempt)
            if result.code == "not_found":
                raise_fence(state, refused_subject + _UNKNOWN_WALLET_SUFFIX)
    return result


def set_fence(state: LedgerState, subject: str, next_attempt: int) -> None:
    state.fences[subject] = state.changes.fences[subject] = next_attempt


def _build_attempt_error(attempt: int, next_attempt: int) -> OperationError:
    return OperationError("conflict", f"{attempt=} is less than {next_attempt=}", next_attempt)
