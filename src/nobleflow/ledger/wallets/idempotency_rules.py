"""Finds and closes idempotency keys. A reservation binds them."""

import hashlib

from nobleflow.ledger.state import LedgerState, ReceiptRecord
from nobleflow.ledger.wallets.expiry_rules import add_receipt
from nobleflow.protocol.identifiers import encode_receipt
from nobleflow.protocol.ledger import (
    MAX_REQUEST_HASH_BYTES,
    CloseIdempotencyKey,
    FindIdempotencyKey,
    Reserve,
    ReserveResult,
)

_CLOSED_KEY_PREFIX = bytes(MAX_REQUEST_HASH_BYTES + 1)
"""Longer than any request's hash. A closed key's binding continues with the receipt that it replaced."""
UNKNOWN_CLOSE_BURST = 500
UNKNOWN_CLOSE_INTERVAL_MILLISECONDS = 100
"""These limit a wallet's closes of keys that name no stream. Every other close has a reservation that limits it."""


def compute_key_digest(idempotency_key: str) -> bytes:
    """Return a fixed-size stand-in for the key, so that no text of a user reaches the database."""
    return hashlib.blake2s(idempotency_key.encode(), digest_size=16).digest()


def find_key(state: LedgerState, operation: Reserve | FindIdempotencyKey, key_digest: bytes) -> ReserveResult | None:
    binding = state.key_bindings.get((operation.wallet_id, key_digest))
    if binding is None:
        return None
    receipt, request_hash = binding
    if request_hash.startswith(_CLOSED_KEY_PREFIX):
        return ReserveResult("idempotency_conflict")
    if request_hash != operation.request_hash and (operation.request_hash or isinstance(operation, Reserve)):
        return ReserveResult("idempotency_conflict")
    return ReserveResult("duplicate", earlier_receipt=encode_receipt(receipt))


def is_key_closed(state: LedgerState, wallet_id: str, key_digest: bytes) -> bool:
    binding = state.key_bindings.get((wallet_id, key_digest))
    return binding is not None and binding[1].startswith(_CLOSED_KEY_PREFIX)


def build_closing_receipt(operation: CloseIdempotencyKey) -> bytes:
    """Keys are bound by the rows of receipts, and expire with them. This receipt names no stream.

    The first two bytes of its serial number and of its index are zero, so that those of one second share a page.
    """
    digest = hashlib.blake2s(f"{operation.wallet_id} {operation.idempotency_key}".encode(), digest_size=27).digest()
    return operation.closed_at.to_bytes(4) + bytes(2) + digest[:21] + bytes(2) + digest[21:]


def close_key(state: LedgerState, operation: CloseIdempotencyKey) -> ReserveResult:
    """No withdrawal or replacement ends the new binding. See journal/bugs/close-report-precedes-reservation.md."""
    wallet_id, key_digest = operation.wallet_id, compute_key_digest(operation.idempotency_key)
    receipt, wallet = build_closing_receipt(operation), state.wallets.get(wallet_id)
    if receipt not in state.receipts and not is_key_closed(state, wallet_id, key_digest):
        if operation.closed_at < state.totals.expired_before:
            return ReserveResult("too_old")
        if (wallet_id, key_digest) not in state.key_bindings and not _count_unknown_close(state, wallet_id):
            return ReserveResult("request_rate_limit")
        record = ReceiptRecord(receipt, wallet_id, "withdrawn")
        if wallet:
            wallet.reservation_count += 1
            state.changes.wallets[wallet_id] = wallet
            record.wallet_sequence, record.key_digest = wallet.reservation_count, key_digest
            record.request_hash = _CLOSED_KEY_PREFIX + (state.key_bindings.get((wallet_id, key_digest)) or [b""])[0]
            state.key_bindings[wallet_id, key_digest] = receipt, record.request_hash
        add_receipt(state, record)
    _, request_hash = state.key_bindings.get((wallet_id, key_digest)) or (b"", b"")
    if earlier_receipt := request_hash[len(_CLOSED_KEY_PREFIX) :]:
        return ReserveResult("duplicate", earlier_receipt=encode_receipt(earlier_receipt))
    return ReserveResult("unknown_key")


def format_close_subject(wallet_id: str) -> str:
    """Its fence is the Unix time in milliseconds at which the wallet has its whole burst again."""
    return f"closes:{wallet_id}"


def _count_unknown_close(state: LedgerState, wallet_id: str) -> bool:
    """Return False beyond the limit. A time that is further ahead than a burst is from a clock that stepped back."""
    subject, now = format_close_subject(wallet_id), int(1000 * state.unix_time)
    burst_milliseconds = UNKNOWN_CLOSE_BURST * UNKNOWN_CLOSE_INTERVAL_MILLISECONDS
    backlog = state.fences.get(subject, 0) - now
    backlog = (backlog if 0 < backlog <= 2 * burst_milliseconds else 0) + UNKNOWN_CLOSE_INTERVAL_MILLISECONDS
    if backlog <= burst_milliseconds:
        state.fences[subject] = state.changes.fences[subject] = now + backlog
    return backlog <= burst_milliseconds
