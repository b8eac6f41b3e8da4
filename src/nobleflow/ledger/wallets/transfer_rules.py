"""The rules that move credits other than by a settlement. A transfer applies once for its account, kind and id."""

from msgspec.structs import replace

from nobleflow.ledger.audits.withheld_pay import deduct_clawback, get_withheld_amount, limit_withheld_pay
from nobleflow.ledger.state import LedgerState, ReceiptRecord, TransferKey, Wallet, Withdrawals
from nobleflow.ledger.wallets.key_rules import change_receipt_key
from nobleflow.protocol.ledger import (
    MAX_CREDITS,
    CountResult,
    CreateWallets,
    Deposit,
    OperationError,
    Refund,
    RefundReceipt,
    WalletInfo,
    WithdrawEarnings,
    WorkerAccount,
    WorkerAccountList,
)

INITIAL_DEPOSIT_ID = "(initial)"
"""Not a valid transfer id, so no `Deposit` can use it."""


def get_transfer_key(operation: Deposit | Refund | RefundReceipt | WithdrawEarnings) -> TransferKey:
    match operation:
        case Deposit():
            return operation.wallet_id, "deposit", operation.deposit_id
        case Refund():
            return operation.wallet_id, "refund", operation.refund_id
        case RefundReceipt():
            return operation.wallet_id, "receipt_refund", operation.receipt
        case WithdrawEarnings():
            return operation.worker_id, operation.kind, operation.transfer_id


def create_wallets(state: LedgerState, operation: CreateWallets) -> CountResult | OperationError:
    wallet_ids = [wallet_id for wallet_id in dict.fromkeys(operation.wallet_ids) if wallet_id not in state.wallets]
    if error := _check_deposit_total(state, operation.initial_balance * len(wallet_ids)):
        return error
    for wallet_id in wallet_ids:
        wallet = Wallet(wallet_id, has_only_registered_keys=state.has_log)
        state.wallets[wallet_id] = state.changes.wallets[wallet_id] = wallet
        if operation.initial_balance:
            _add_deposit(state, (wallet_id, "deposit", INITIAL_DEPOSIT_ID), operation.initial_balance)
    return CountResult(len(wallet_ids))


def deposit_credits(state: LedgerState, operation: Deposit) -> WalletInfo | OperationError:
    key, amount = get_transfer_key(operation), operation.amount
    if key not in state.transfers:
        if error := _check_deposit_total(state, amount):
            return error
        _add_deposit(state, key, amount)
    return _check_repeat(state, key, amount) or describe_wallet(state.wallets[operation.wallet_id])


def refund_credits(state: LedgerState, operation: Refund) -> WalletInfo | OperationError:
    key, amount, wallet = get_transfer_key(operation), operation.amount, state.wallets[operation.wallet_id]
    if key not in state.transfers:
        if amount > (available := wallet.balance - wallet.reserved):
            return OperationError("insufficient_balance", f"{amount=} exceeds the wallet's {available=}")
        _record_transfer(state, key, amount)
        _change_balance(state, wallet, -amount)
    return _check_repeat(state, key, amount) or describe_wallet(wallet)


def credit_receipt_refund(state: LedgerState, record: ReceiptRecord, transfer_id: str, amount: int) -> None:
    state.receipt_refunds.setdefault(record.receipt, {})[transfer_id] = amount
    _record_transfer(state, (record.wallet_id, "receipt_refund", transfer_id), amount)
    state.changes.receipt_refunds.append((record, amount))
    _change_balance(state, state.wallets[record.wallet_id], amount)
    if record.is_key_limited:
        change_receipt_key(state, record).refunded += amount


def withdraw_earnings(state: LedgerState, operation: WithdrawEarnings) -> WorkerAccountList | OperationError:
    key, amount, worker_id = get_transfer_key(operation), operation.amount, operation.worker_id
    if key not in state.transfers:
        account = describe_worker(state, worker_id)
        if amount > (balance := account.balance):
            return OperationError("insufficient_balance", f"{amount=} exceeds the {balance=} of {worker_id=}")
        if operation.kind == "payout" and amount > balance - (withheld := account.withheld):
            message = f"{amount=} exceeds the {balance=} of {worker_id=} less {withheld=}, which awaits audits"
            return OperationError("insufficient_balance", message)
        _record_transfer(state, key, amount)
        row = state.changes.withdrawals[worker_id] = state.withdrawals.setdefault(worker_id, Withdrawals(worker_id))
        if operation.kind == "payout":
            row.paid_out += amount
        else:
            row.clawed_back += amount
            deduct_clawback(state, worker_id, amount)
    return _check_repeat(state, key, amount) or WorkerAccountList([describe_worker(state, worker_id)])


def record_sent_payout(state: LedgerState, operation: WithdrawEarnings) -> WorkerAccountList | OperationError:
    """The restore has lost the earnings beyond the balance, and the verdicts that released the withheld pay."""
    worker_id = operation.worker_id
    if get_transfer_key(operation) in state.transfers:
        return withdraw_earnings(state, operation)
    balance = describe_worker(state, worker_id).balance
    if amount := min(operation.amount, balance):
        limit_withheld_pay(state, worker_id, balance - amount)
        return withdraw_earnings(state, replace(operation, amount=amount))
    return WorkerAccountList([describe_worker(state, worker_id)])


def restore_earnings(state: LedgerState, key: TransferKey, amount: int) -> None:
    """Undo `amount` credits of the worker's clawbacks."""
    _record_transfer(state, key, amount)
    row = state.changes.withdrawals[key[0]] = state.withdrawals[key[0]]
    row.clawed_back -= amount


def describe_wallet(wallet: Wallet) -> WalletInfo:
    return WalletInfo(
        wallet.wallet_id,
        wallet.balance,
        wallet.reserved,
        wallet.balance - wallet.reserved,
        wallet.deposited,
        wallet.open_count,
        wallet.concurrency_limit,
    )


def describe_worker(state: LedgerState, worker_id: str) -> WorkerAccount:
    row = state.withdrawals.get(worker_id) or Withdrawals(worker_id)
    earned, handoff_count = state.earnings.get(worker_id, 0), state.handoff_counts.get(worker_id, 0)
    account = build_worker_account(worker_id, earned, row.paid_out, row.clawed_back, handoff_count)
    account.unpaid_counts = state.unpaid_counts.get(worker_id, {})
    if audit := state.audits.get(worker_id):
        account.withheld, account.audit_state = min(get_withheld_amount(state, worker_id), account.balance), audit.state
    return account


def add_unpaid_answer(counts: dict[str, int] | None, cause: str) -> dict[str, int]:
    """Return a copy, because an earlier result of the batch may hold `counts`."""
    return {**(counts or {}), cause: (counts or {}).get(cause, 0) + 1}


def build_worker_account(
    worker_id: str, earned: int, paid_out: int, clawed_back: int, handoff_count: int
) -> WorkerAccount:
    return WorkerAccount(worker_id, earned, paid_out, clawed_back, earned - paid_out - clawed_back, handoff_count)


def _check_repeat(state: LedgerState, key: TransferKey, amount: int) -> OperationError | None:
    _, kind, transfer_id = key
    if state.transfers[key] != amount:
        return OperationError("conflict", f"{kind}_id={transfer_id!r} has amount={state.transfers[key]}, not {amount}")
    return None


def _check_deposit_total(state: LedgerState, amount: int) -> OperationError | None:
    if state.totals.deposits + amount > MAX_CREDITS:
        return OperationError("invalid", f"{amount=} would raise the sum of all deposits above {MAX_CREDITS}")
    return None


def _add_deposit(state: LedgerState, key: TransferKey, amount: int) -> None:
    wallet = state.wallets[key[0]]
    wallet.deposited += amount
    state.totals.deposits += amount
    _record_transfer(state, key, amount)
    _change_balance(state, wallet, amount)


def _record_transfer(state: LedgerState, key: TransferKey, amount: int) -> None:
    state.transfers[key] = amount
    state.changes.transfers.append((*key, amount))


def _change_balance(state: LedgerState, wallet: Wallet, difference: int) -> None:
    wallet.balance += difference
    state.changes.wallets[wallet.wallet_id] = wallet
