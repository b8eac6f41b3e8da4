"""Registers API keys and sets their limits. Only the log stores them."""

from msgspec.structs import replace

from nobleflow.ledger.state import LedgerState, ReceiptRecord
from nobleflow.protocol.keys import NO_LIMITS, KeyAccount, KeyLimits
from nobleflow.protocol.ledger import NEEDS_LOG_MESSAGE, CountResult, CreateKey, OperationError, SetKeyLimits


def create_key(state: LedgerState, operation: CreateKey) -> CountResult | OperationError:
    key_id = operation.key_id
    if operation.wallet_id not in state.wallets:
        return OperationError("not_found", f"wallet_id={operation.wallet_id!r} does not exist")
    if key := state.keys.get((operation.wallet_id, key_id)):
        if operation.limits not in (NO_LIMITS, key.limits):
            return OperationError("conflict", f"{key_id=} exists with other limits")
    elif state.has_log or operation.limits != NO_LIMITS:
        return set_key_limits(state, operation)
    return CountResult(0)


def set_key_limits(state: LedgerState, operation: CreateKey | SetKeyLimits) -> CountResult | OperationError:
    if not state.has_log:
        return OperationError("invalid", f"the limits of a key {NEEDS_LOG_MESSAGE}")
    wallet_id, key_id = name = operation.wallet_id, operation.key_id
    key = state.keys.setdefault(name, KeyAccount(wallet_id, key_id, int(state.receipt_time)))
    state.changes.keys[name] = key
    if key.limits or operation.limits != NO_LIMITS:
        _replace_limits(state, key, operation.limits)
    return CountResult(1)


def find_limited_key(state: LedgerState, wallet_id: str, key_id: str | None) -> KeyAccount | None:
    """Return the account as of now, if the key ever had a limit."""
    key = state.keys.get((wallet_id, key_id or ""))
    if key is None or key.limits is None:
        return None
    key.advance_time(state.receipt_time)
    return key


def copy_limited_key(state: LedgerState, wallet_id: str, key_id: str) -> KeyAccount | None:
    """For a result, which is encoded only after the batch's later operations."""
    key = find_limited_key(state, wallet_id, key_id)
    return key and replace(key)


def change_receipt_key(state: LedgerState, record: ReceiptRecord) -> KeyAccount:
    """Return the account for which a receipt with `is_key_limited` counts, and mark it as changed."""
    key = find_limited_key(state, record.wallet_id, record.key_id)
    assert key is not None, f"{record} names a key without limits"
    state.changes.keys[key.wallet_id, key.key_id] = key
    return key


def _replace_limits(state: LedgerState, key: KeyAccount, limits: KeyLimits) -> None:
    key.advance_time(state.receipt_time)
    key.limits = limits
    wallet = state.changes.wallets[key.wallet_id] = state.wallets[key.wallet_id]
    wallet.has_limited_key = True
