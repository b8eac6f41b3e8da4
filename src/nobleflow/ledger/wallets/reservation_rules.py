"""The life of a receipt: its reservation, the extensions of that, and its settlement, withdrawal or release."""

from nobleflow.ledger.metadata.fence_rules import (
    format_release_subject,
    raise_fence,
)
from nobleflow.ledger.metadata.generation_rules import list_open_receipts
from nobleflow.ledger.metadata.revocation_rules import (
    format_key_subject,
    format_segment_subject,
    revoke_subject,
)
from nobleflow.ledger.state import LedgerState, ReceiptRecord, Wallet, decode_receipt
from nobleflow.ledger.wallets.expiry_rules import add_receipt
from nobleflow.ledger.wallets.idempotency_rules import compute_key_digest, find_key, is_key_closed
from nobleflow.ledger.wallets.key_rules import change_receipt_key, copy_limited_key, find_limited_key
from nobleflow.ledger.wallets.refund_rows import (
    get_reservation_retry,
    record_attempt,
)
from nobleflow.ledger.wallets.refund_rules import (
    record_retry,
    refund_settlement,
)
from nobleflow.ledger.wallets.transfer_rules import add_unpaid_answer
from nobleflow.protocol.identifiers import encode_receipt, get_segment_time
from nobleflow.protocol.keys import HOLD_DIVISOR, KeyAccount
from nobleflow.protocol.ledger import (
    RELEASED_END_REASON,
    CountResult,
    ExtendReservation,
    ReleaseReceipt,
    Reserve,
    ReserveResult,
    ReserveStatus,
    Settle,
    SettleResult,
    WithdrawReservation,
)
from nobleflow.protocol.prices import DEFAULT_PRICE, StreamPrice

MIN_HOLD_TOKENS = 32
"""A smaller extension would be used up before the ledger has answered the next."""


def reserve_credits(state: LedgerState, operation: Reserve) -> ReserveResult:
    receipt = decode_receipt(operation.receipt)
    # The stored answer comes before every check: the key may have been revoked or rebound, or the receipt expired.
    record = state.receipts.get(receipt)
    if record is None:
        revoked = state.revocation_subjects
        if get_segment_time(receipt) < state.totals.expired_before or (
            revoked and format_segment_subject(receipt) in revoked
        ):
            return ReserveResult("too_old")  # Both conditions are permanent, so this answer needs no row.
        if operation.keyless_attempt and (retry := get_reservation_retry(operation)):
            record_retry(state, retry)
        record = _decide_reservation(state, operation, receipt)
        add_receipt(state, record)
    elif record.wallet_id != operation.wallet_id:
        return ReserveResult("invalid")
    return ReserveResult(
        "reserved" if record.state == "settled" else record.state,
        record.reserved,
        encode_receipt(record.earlier_receipt) if record.earlier_receipt else None,
        record.reserved_token_count,
        record.max_tokens,
        copy_limited_key(state, operation.wallet_id, operation.key_id) if state.keys else None,
    )


def _decide_reservation(state: LedgerState, operation: Reserve, receipt: bytes) -> ReceiptRecord:
    wallet_id = operation.wallet_id
    wallet, revoked = state.wallets.get(wallet_id), state.revocation_subjects
    if wallet is None or (revoked and format_key_subject(wallet_id, operation.key_id) in revoked):
        return ReceiptRecord(receipt, wallet_id, "unauthorized")
    if operation.requires_registration and not (
        wallet.has_limited_key and find_limited_key(state, wallet_id, operation.key_id)
    ):
        return ReceiptRecord(receipt, wallet_id, "unauthorized")

    key_digest = None if operation.idempotency_key is None else compute_key_digest(operation.idempotency_key)
    if key_digest and (known := find_key(state, operation, key_digest)):
        is_replaceable = operation.replaces_idempotency_key and not is_key_closed(state, wallet_id, key_digest)
        if not (is_replaceable and operation.replaced_receipt in (None, known.earlier_receipt)):
            earlier_receipt = decode_receipt(known.earlier_receipt) if known.earlier_receipt else None
            return ReceiptRecord(receipt, wallet_id, known.status, earlier_receipt=earlier_receipt)

    if wallet.concurrency_limit is not None and wallet.open_count >= wallet.concurrency_limit:
        return ReceiptRecord(receipt, wallet_id, "concurrency_limit")
    if (operation.price or operation.is_audited) and not state.has_log:
        return ReceiptRecord(receipt, wallet_id, "invalid")
    key = find_limited_key(state, wallet_id, operation.key_id) if wallet.has_limited_key else None
    size = _choose_size(operation, wallet, key, is_extendable=operation.is_extendable and state.has_log)
    if isinstance(size, str):
        return ReceiptRecord(receipt, wallet_id, size)

    wallet.open_count += 1
    wallet.reservation_count += 1
    record = ReceiptRecord(receipt, wallet_id, "reserved", wallet_sequence=wallet.reservation_count)
    record.created_at, record.model, record.key_id = operation.created_at, operation.model, operation.key_id
    record.price, record.prompt_token_count, record.user = operation.price, operation.prompt_token_count, operation.user
    token_count, record.max_tokens = size
    if key:
        record.is_key_limited = True
        key.used_requests += 1
        record.held_token_count = _count_required_tokens(operation, key, record.max_tokens or token_count)
        key.held_token_count += record.held_token_count
    _resize_reservation(state, record, token_count)
    if key_digest:
        record.key_digest, record.request_hash = key_digest, operation.request_hash
        state.key_bindings[wallet_id, key_digest] = receipt, operation.request_hash
    elif operation.keyless_attempt:
        record_attempt(state, record, operation.keyless_attempt)
    return record


def _choose_size(
    operation: Reserve, wallet: Wallet, key: KeyAccount | None, *, is_extendable: bool
) -> tuple[int, int] | ReserveStatus:
    """Return the tokens to reserve, and the limit of the extensions or 0; or else the refusal."""
    price, max_tokens = operation.price or DEFAULT_PRICE, operation.max_tokens
    balance, available = wallet.balance, wallet.balance - wallet.reserved
    if key is None and available >= HOLD_DIVISOR * price.compute_charge(max_tokens):
        return max_tokens, 0
    required_credits = price.compute_charge(1 if is_extendable or operation.allows_partial else max_tokens)
    if available < required_credits:
        return "insufficient_balance"
    if key:
        balance, available = key.limit_credits(balance, available)
        if available < required_credits:
            return "budget_exceeded"
        if refusal := key.find_refusal(operation.model, _count_required_tokens(operation, key, max_tokens)):
            return refusal
    if not is_extendable:
        return price.count_affordable_tokens(available, max_tokens), 0
    if not operation.allows_partial and price.is_balance_blocked(balance, available):
        return "insufficient_balance"
    token_count = _choose_hold(price, available, 0, max_tokens)
    max_tokens = price.count_affordable_tokens(balance, max_tokens)
    return token_count, max_tokens if token_count < max_tokens else 0


def _count_required_tokens(operation: Reserve, key: KeyAccount, max_tokens: int) -> int:
    is_default = operation.is_extendable or operation.allows_partial
    return key.count_required_tokens(operation.prompt_token_count, max_tokens, is_default=is_default)


def _choose_hold(price: StreamPrice, credit_count: int, held_count: int, max_tokens: int) -> int:
    """Return the next size of a reservation of `held_count` tokens. `credit_count` includes its credits."""
    affordable_count = price.count_affordable_tokens(credit_count, HOLD_DIVISOR * max_tokens)
    step_count = max((affordable_count - held_count) // HOLD_DIVISOR, MIN_HOLD_TOKENS)
    return min(held_count + step_count, affordable_count, max_tokens)


def _resize_reservation(state: LedgerState, record: ReceiptRecord, token_count: int) -> None:
    if record.is_exhausted:
        _set_exhausted(state, record, False)
    amount = record.price.compute_charge(token_count) if record.price else token_count
    wallet = state.changes.wallets[record.wallet_id] = state.wallets[record.wallet_id]
    wallet.reserved += amount - record.reserved
    if record.is_key_limited:
        change_receipt_key(state, record).reserved += amount - record.reserved
    record.reserved, record.reserved_token_count = amount, None if token_count == amount else token_count


def extend_reservation(state: LedgerState, operation: ExtendReservation) -> ReserveResult:
    """A delayed copy can reserve more, which the settlement releases. A waiting answer repeats its operation."""
    record = state.receipts.get(decode_receipt(operation.receipt))
    if record is None or (record.state, record.wallet_id) != ("reserved", operation.wallet_id):
        return ReserveResult("invalid")
    _extend_past(state, record, operation.token_count)
    result = ReserveResult("reserved", record.reserved, None, record.reserved_token_count, record.max_tokens)
    if operation.is_exhausted and record.get_reserved_token_count() <= operation.token_count < record.max_tokens:
        next_charge = (record.price or DEFAULT_PRICE).compute_charge(operation.token_count + 1)
        result.may_grow_later = _count_unspent_credits(state, record, is_buffered=operation.is_buffered) >= next_charge
    # A refused answer gets no mark, so the others wait for its settlement, which may discard or refund it.
    is_buffered = result.may_grow_later and operation.is_buffered
    if (record.is_exhausted, record.is_buffered) != (result.may_grow_later, is_buffered):
        _set_exhausted(state, record, result.may_grow_later, is_buffered=is_buffered)
        state.changes.extended_receipts.append(record)
    return result


def _set_exhausted(state: LedgerState, record: ReceiptRecord, is_exhausted: bool, *, is_buffered: bool = False) -> None:
    """Change `record.is_exhausted`. Without that mark, two answers could wait for each other's credits."""
    wallet = state.changes.wallets[record.wallet_id] = state.wallets[record.wallet_id]
    accounts: list[Wallet | KeyAccount] = [wallet]
    if record.is_key_limited:
        accounts.append(change_receipt_key(state, record))
    for account in accounts:
        account.exhausted_credits += (is_exhausted - record.is_exhausted) * record.reserved
        account.buffered_credits += (is_buffered - record.is_buffered) * record.reserved
    record.is_exhausted, record.is_buffered = is_exhausted, is_buffered


def _count_unspent_credits(state: LedgerState, record: ReceiptRecord, *, is_buffered: bool) -> int:
    """Return what `record` could reserve in total if every other stream that it may wait for released its credits."""

    def count_spent_credits(account: Wallet | KeyAccount) -> int:
        credit_count = account.exhausted_credits - record.is_exhausted * record.reserved
        buffered_count = account.buffered_credits - record.is_buffered * record.reserved
        return credit_count if is_buffered else credit_count - buffered_count

    wallet = state.wallets[record.wallet_id]
    credit_count = wallet.balance - count_spent_credits(wallet)
    if record.is_key_limited and (key := find_limited_key(state, record.wallet_id, record.key_id)):
        remainder, _ = key.limit_credits(wallet.balance, credit_count)
        credit_count = min(credit_count, remainder - count_spent_credits(key))
    return credit_count


def _extend_past(state: LedgerState, record: ReceiptRecord, token_count: int) -> None:
    """`token_count` exceeds the reservation if a restore has lost an extension."""
    held_count = record.get_reserved_token_count()
    if held_count <= token_count < record.max_tokens:
        wallet = state.wallets[record.wallet_id]
        available = wallet.balance - wallet.reserved
        if record.is_key_limited and (key := find_limited_key(state, record.wallet_id, record.key_id)):
            _, available = key.limit_credits(wallet.balance, available)
        price = record.price or DEFAULT_PRICE
        if (new_count := _choose_hold(price, record.reserved + available, token_count, record.max_tokens)) > held_count:
            _resize_reservation(state, record, new_count)
            state.changes.extended_receipts.append(record)


def withdraw_reservation(state: LedgerState, operation: WithdrawReservation) -> ReserveResult:
    receipt = decode_receipt(operation.receipt)
    record = state.receipts.get(receipt)
    if record is None:
        # The row refuses a delayed `Reserve`. That of an expired segment is refused without one.
        if get_segment_time(receipt) >= state.totals.expired_before:
            add_receipt(state, ReceiptRecord(receipt, operation.wallet_id, "withdrawn"))
    elif record.wallet_id != operation.wallet_id or record.state == "settled":
        return ReserveResult("invalid")
    elif record.state == "reserved":
        _close_reservation(state, record, 0, None, 0)
        if record.is_key_limited:
            key = change_receipt_key(state, record)
            key.used_requests = max(key.used_requests - 1, 0.0)
        binding = record.wallet_id, record.key_digest or b""
        if state.key_bindings.get(binding) == (receipt, record.request_hash):
            del state.key_bindings[binding]
        record.state, record.key_digest = "withdrawn", None
    return ReserveResult("withdrawn")


def settle_receipt(state: LedgerState, operation: Settle) -> SettleResult:
    record = state.receipts.get(decode_receipt(operation.receipt))
    if record is None or not record.is_accepted or operation.wallet_id not in (record.wallet_id, None):
        return SettleResult("conflict")
    charged = token_count = operation.token_count
    paid = worker_token_count = operation.worker_token_count
    worker_id = operation.worker_id
    if price := record.price:
        charged, paid = price.compute_charge(token_count), price.compute_payment(worker_token_count)
    if record.state == "settled":
        is_repeat = (record.get_token_count(), record.worker_id, record.paid) == (token_count, worker_id, paid)
        return SettleResult("settled" if is_repeat else "conflict")
    if charged > record.reserved:
        _extend_past(state, record, token_count - 1)
    if worker_token_count > token_count or charged > record.reserved or (worker_token_count and worker_id is None):
        return SettleResult("conflict")
    record.token_count, record.end_reason, record.diagnosis = token_count, operation.end_reason, operation.diagnosis
    record.has_router_failure = operation.has_router_failure
    _close_reservation(state, record, charged, worker_id, paid)
    refund_settlement(state, record, is_undelivered=operation.is_undelivered)
    for replaced_id in operation.replaced_worker_ids:
        for counts in (state.handoff_counts, state.changes.handoff_counts):
            counts[replaced_id] = counts.get(replaced_id, 0) + 1
    for unpaid_id, cause in operation.unpaid_causes if state.has_log else ():
        state.unpaid_counts[unpaid_id] = add_unpaid_answer(state.unpaid_counts.get(unpaid_id), cause)
        state.changes.unpaid_causes.append((unpaid_id, cause))
    return SettleResult("settled")


def release_segment(state: LedgerState, segment_id: bytes) -> CountResult:
    # Without the revocation, a delayed `Reserve` would hold credits that no journal is left to settle.
    revoke_subject(state, format_segment_subject(segment_id))
    records = list_open_receipts(state, segment_id)
    for record in records:
        _release_reservation(state, record)
    return CountResult(len(records))


def release_receipt(state: LedgerState, operation: ReleaseReceipt) -> CountResult:
    record = state.receipts.get(decode_receipt(operation.receipt))
    if record is None or (record.state, record.wallet_id) != ("reserved", operation.wallet_id):
        return CountResult(0)
    _release_reservation(state, record)
    raise_fence(state, format_release_subject(record.wallet_id))
    return CountResult(1)


def _release_reservation(state: LedgerState, record: ReceiptRecord) -> None:
    _close_reservation(state, record, 0, None, 0)
    record.end_reason = RELEASED_END_REASON


def _close_reservation(
    state: LedgerState, record: ReceiptRecord, charged: int, worker_id: str | None, paid: int
) -> None:
    if record.is_exhausted:
        _set_exhausted(state, record, False)
    record.state, record.charged, record.worker_id, record.paid = "settled", charged, worker_id, paid
    if record.receipt not in state.changes.new_receipts:
        state.changes.settled_receipts.append(record)
    wallet = state.changes.wallets[record.wallet_id] = state.wallets[record.wallet_id]
    wallet.balance -= charged
    wallet.reserved -= record.reserved
    wallet.open_count -= 1
    if record.is_key_limited:
        key = change_receipt_key(state, record)
        key.charged += charged
        key.reserved -= record.reserved
        key.held_token_count -= record.held_token_count
        if record.token_count is not None:  # A withdrawn or released stream uses no tokens.
            key.used_tokens += record.prompt_token_count + record.token_count
    if worker_id is not None and paid:
        state.earnings[worker_id] = state.earnings.get(worker_id, 0) + paid
        state.changes.payments[worker_id] = state.changes.payments.get(worker_id, 0) + paid
    state.totals.operator_revenue += charged - paid
