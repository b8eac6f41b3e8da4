"""Returns charges to wallets: for an operator, for an undelivered answer, and for a keyless SDK retry.

A refund is a transfer from the operator's revenue whose id starts with the receipt. It changes neither the receipt's
charge nor the worker's payment. Each wallet has a budget for the automatic ones that rest on a client's word alone.

A call group is one API key's identical keyless requests in one hour. Each of its retries refunds the largest
remaining charge with a lower attempt index. That sum is a function of the group's rows, and each operation credits the
increase that it causes, so the order of the operations does not matter. See journal/retry-refunds.md.
"""

from bisect import bisect_left
from collections import Counter
from collections.abc import Iterable
from itertools import chain
from operator import attrgetter, itemgetter

from nobleflow.ledger.state import CallGroup, LedgerState, ReceiptRecord
from nobleflow.ledger.wallets.expiry_rules import find_unexpired_receipt, is_receipt_expired
from nobleflow.ledger.wallets.refund_rows import (
    MAX_GROUP_ROWS,
    ROUTER_FAILURE_SUFFIX,
    format_budget_subject,
    format_retry_subject,
    get_attempt_index,
    get_call_group,
    get_retry_range,
    list_budget_subjects,
    list_retry_groups,
)
from nobleflow.ledger.wallets.transfer_rules import credit_receipt_refund, describe_wallet
from nobleflow.protocol.identifiers import encode_receipt
from nobleflow.protocol.ledger import (
    CountResult,
    OperationError,
    RecordRetry,
    Refund,
    RefundReceipt,
    RefundResult,
    RefundUndelivered,
    WalletInfo,
)

BUDGET_ALLOWANCE = 4096
"""In tokens, so that it covers the same answers at any price."""
DEPOSIT_TO_BUDGET_RATIO = 50

_RETRY_SUFFIX = ":retry:"


def compute_retry_refund(charges: Iterable[tuple[int, int]], retry_indexes: Iterable[int]) -> int:
    """Return the largest sum of charges that can be lost. `charges` are pairs of an attempt index and an amount."""
    pending_charges, total = sorted(charges, key=itemgetter(0), reverse=True), 0
    amounts: list[int] = []
    for retry_index, retry_count in sorted(Counter(retry_indexes).items()):
        while pending_charges and pending_charges[-1][0] < retry_index:
            amounts.append(pending_charges.pop()[1])
        amounts.sort()
        total += sum(amounts[-retry_count:])
        del amounts[-retry_count:]
    return total


def record_retry(state: LedgerState, operation: RecordRetry) -> CountResult:
    if operation.wallet_id not in state.wallets:
        return CountResult(0)
    for group in list_retry_groups(state, operation):
        retries, subject = state.call_retries.setdefault(group, {}), format_retry_subject(group, operation.attempt)
        if subject not in retries and subject not in state.fences:
            attempts, retry_indexes = _select_group_rows(state, group)
            charges, new_indexes = _list_charges(state, attempts), [*retry_indexes, operation.attempt.index]
            increase = compute_retry_refund(charges, new_indexes) - compute_retry_refund(charges, retry_indexes)
            retries[subject] = state.fences[subject] = state.changes.fences[subject] = operation.attempt.index
            # The latest attempt with a lower index is most likely the one whose response was lost.
            index = operation.attempt.index
            earlier_attempts = (record for record in attempts if get_attempt_index(record) < index)
            other_attempts = (record for record in attempts if get_attempt_index(record) >= index)
            _credit_retry_refund(state, chain(earlier_attempts, other_attempts), max(new_indexes), increase)
    return CountResult(1)


def refund_settlement(state: LedgerState, record: ReceiptRecord, *, is_undelivered: bool) -> None:
    """Call it once, after `record` got its charge."""
    if is_undelivered:
        _credit_undelivered_refund(state, record)
    if (group := get_call_group(record)) is None:
        return
    if state.call_retries.get(group):
        attempts, retry_indexes = _select_group_rows(state, group)
        charges = _list_charges(state, [record, *attempts])
        increase = compute_retry_refund(charges, retry_indexes) - compute_retry_refund(charges[1:], retry_indexes)
        _credit_retry_refund(state, [record, *attempts], max(retry_indexes, default=0), increase)
    state.call_attempts.setdefault(group, []).append(record)


def refund_undelivered(state: LedgerState, operation: RefundUndelivered) -> RefundResult:
    record = find_unexpired_receipt(state, operation.receipt)
    if record is None or record.wallet_id != operation.wallet_id:
        return RefundResult(is_reserved=False)
    _credit_undelivered_refund(state, record, has_router_failure=operation.has_router_failure)
    return RefundResult(is_reserved=record.state == "reserved")


def refund_receipt(state: LedgerState, operation: RefundReceipt) -> WalletInfo | OperationError:
    """Return what is left of the charge, outside the budget."""
    wallet = state.wallets[operation.wallet_id]
    if (wallet.wallet_id, "receipt_refund", operation.receipt) not in state.transfers:
        record = find_unexpired_receipt(state, operation.receipt)
        if record is None or not record.is_accepted or record.wallet_id != wallet.wallet_id:
            return OperationError("not_found", f"the wallet has no receipt={operation.receipt!r} within retention")
        if record.state != "settled":
            return OperationError("conflict", f"receipt={operation.receipt!r} is not settled yet")
        if amount := record.charged - get_refunded_amount(state, record):
            credit_receipt_refund(state, record, operation.receipt, amount)
    return describe_wallet(wallet)


def reduce_budget(state: LedgerState, operation: Refund) -> None:
    """Credits that leave the ledger take their share of the budget along, or depositing them again would raise it."""
    _use_budget(state, operation.wallet_id, operation.amount // DEPOSIT_TO_BUDGET_RATIO)


def get_refunded_amount(state: LedgerState, record: ReceiptRecord) -> int:
    return sum(state.receipt_refunds.get(record.receipt, {}).values())


def _select_group_rows(state: LedgerState, group: CallGroup) -> tuple[list[ReceiptRecord], list[int]]:
    """Return the settled attempts that count, the latest first, and the indexes of the retries that count."""
    attempts = [record for record in state.call_attempts.get(group, ()) if not is_receipt_expired(state, record)]
    attempts.sort(key=attrgetter("wallet_sequence"), reverse=True)
    del attempts[MAX_GROUP_ROWS:]
    # Retries that precede these attempts were for earlier ones.
    start_time = attempts[-1].created_at or 0 if len(attempts) == MAX_GROUP_ROWS else 0
    first_subject = f"{get_retry_range(group)[0]}{start_time:010}"
    retries = state.call_retries[group]
    subjects = sorted(retries)[-MAX_GROUP_ROWS:]
    return attempts, list(map(retries.__getitem__, subjects[bisect_left(subjects, first_subject) :]))


def _list_charges(state: LedgerState, attempts: Iterable[ReceiptRecord]) -> list[tuple[int, int]]:
    """Return each attempt's index, and its charge less the refunds for other reasons than a retry."""
    charges = []
    for record in attempts:
        amount = record.charged
        if refunds := state.receipt_refunds.get(record.receipt):
            for transfer_id, refund in refunds.items():
                if _RETRY_SUFFIX not in transfer_id:
                    amount -= refund
        charges.append((get_attempt_index(record), amount))
    return charges


def _credit_retry_refund(state: LedgerState, attempts: Iterable[ReceiptRecord], retry_index: int, total: int) -> None:
    """Divide `total` among the `attempts` below `retry_index`, in their order. None gets more than its charge."""
    for record in attempts:
        if not total:
            return
        if get_attempt_index(record) < retry_index:
            refunded_amount = get_refunded_amount(state, record)
            amount = min(total, record.charged - refunded_amount)
            _credit_automatic_refund(state, record, f"{_RETRY_SUFFIX}{refunded_amount}", amount)
            total -= amount


def _credit_undelivered_refund(state: LedgerState, record: ReceiptRecord, *, has_router_failure: bool = False) -> None:
    amount = record.charged - get_refunded_amount(state, record)
    _credit_automatic_refund(state, record, ":undelivered", amount, has_router_failure=has_router_failure)


def _credit_automatic_refund(
    state: LedgerState, record: ReceiptRecord, id_suffix: str, amount: int, *, has_router_failure: bool = False
) -> None:
    needs_budget = not (has_router_failure or record.has_router_failure)
    transfer_id = encode_receipt(record.receipt) + id_suffix + ("" if needs_budget else ROUTER_FAILURE_SUFFIX)
    is_new = transfer_id not in state.receipt_refunds.get(record.receipt, ())
    if is_new and (amount := take_from_budget(state, record, amount) if needs_budget else amount):
        credit_receipt_refund(state, record, transfer_id, amount)


def take_from_budget(state: LedgerState, record: ReceiptRecord, amount: int) -> int:
    """Use up to `amount` credits of the budget of the receipt's wallet, and return how many it had."""
    budget_subject, price_subject = list_budget_subjects(record.wallet_id)
    stored_price = state.fences.get(price_subject, 1)
    price = max(stored_price, record.price.output_credits_per_token if record.price else 1)
    budget = BUDGET_ALLOWANCE * price + state.wallets[record.wallet_id].deposited // DEPOSIT_TO_BUDGET_RATIO
    amount = max(min(amount, budget - state.fences.get(budget_subject, 0)), 0)
    if amount:
        if price > stored_price:
            state.fences[price_subject] = state.changes.fences[price_subject] = price
        _use_budget(state, record.wallet_id, amount)
    return amount


def _use_budget(state: LedgerState, wallet_id: str, amount: int) -> None:
    subject = format_budget_subject(wallet_id)
    state.fences[subject] = state.changes.fences[subject] = state.fences.get(subject, 0) + amount
