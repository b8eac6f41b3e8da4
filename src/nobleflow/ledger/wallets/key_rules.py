"""Registers API keys and sets their limits. Only the log stores them."""

from msgspec.structs import asdict, replace

from nobleflow.ledger.metadata.revocation_rules import format_key_subject
from nobleflow.ledger.state import LedgerState, ReceiptRecord
from nobleflow.protocol.keys import NO_LIMITS, KeyAccount, KeyLimits
from nobleflow.protocol.ledger import (
    NEEDS_LOG_MESSAGE,
    CountResult,
    CreateKey,
    FindKey,
    KeyInfo,
    KeyPage,
    OperationError,
    SetKeyLimits,
)


def create_key(state: LedgerState, operation: CreateKey) -> CountResult | OperationError:
    key_id = operation.key_id
    if operation.wallet_id not in state.wallets:
        return OperationError("not_found", f"wallet_id={operation.wallet_id!r} does not exist")
    if format_key_subject(operation.wallet_id, key_id) in state.revocation_subjects:
        return OperationError("conflict", f"{key_id=} is revoked permanently")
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
    kept_names = operation.kept_names if isinstance(operation, SetKeyLimits) else ()
    kept_limits = {name: value for name, value in asdict(key.limits or NO_LIMITS).items() if name in kept_names}
    if (limits := replace(operation.limits, **kept_limits)) != NO_LIMITS or key.limits:
        _replace_limits(state, key, limits)
    return CountResult(1)


def find_api_key(state: LedgerState, operation: FindKey) -> KeyPage | OperationError:
    wallet_id, key_id = name = operation.wallet_id, operation.key_id
    if (wallet := state.wallets.get(wallet_id)) is None:
        return OperationError("not_found", f"{wallet_id=} does not exist")
    if not state.has_log:
        return KeyPage([])
    key, is_revoked = state.keys.get(name), format_key_subject(*name) in state.revocation_subjects
    info = describe_key(key or KeyAccount(wallet_id, key_id, 0), is_revoked=is_revoked)
    return KeyPage([info], is_known=key is not None or is_revoked or not wallet.has_only_registered_keys)


def describe_key(key: KeyAccount, *, is_revoked: bool) -> KeyInfo:
    spent, reserved = (key.charged - key.refunded, key.reserved) if key.limits else (None, None)
    return KeyInfo(
        key.wallet_id, key.key_id, key.created_at or None, is_revoked, key.limits or NO_LIMITS, spent, reserved
    )


def find_limited_key(state: LedgerState, wallet_id: str, key_id: str | None) -> KeyAccount | None:
    """Return the account as of now, if the key ever had a limit."""
    key = state.keys.get((wallet_id, key_id or ""))
    if key is None or key.limits is None:
        return None
    key.advance_time(state.unix_time)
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
    key.advance_time(state.unix_time)
    key.replace_limits(limits)
    wallet = state.changes.wallets[key.wallet_id] = state.wallets[key.wallet_id]
    wallet.has_limited_key = True
