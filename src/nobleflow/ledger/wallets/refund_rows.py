"""How the rows of refund_rules.py are keyed in the existing tables, and in which steps a storage loads them."""

from collections.abc import Iterable, Iterator, Sequence
from itertools import starmap
from typing import Any

from nobleflow.ledger.state import CallGroup, LedgerState, ReceiptRecord, StateKeys, decode_receipt
from nobleflow.ledger.wallets.expiry_rules import RUNNING_TIME_STEP_SECONDS
from nobleflow.protocol.identifiers import encode_receipt
from nobleflow.protocol.ledger import CALL_DIGEST_BYTES, KeylessAttempt, RecordRetry, Reserve, Settle

GROUP_SECONDS = 3600
"""Of the ledger's running time, so that no wrong date separates the attempts of a call."""
MAX_ATTEMPT_DISTANCE_SECONDS = 900 + RUNNING_TIME_STEP_SECONDS
"""From a retry to an attempt that it may refund. The SDKs' default timeout is 600 s."""
MAX_GROUP_ROWS = 256
"""Only this many of a call group's latest settled attempts and of its latest retries count, which bounds each load."""
BUDGET_SUBJECT_PREFIX = "refund_budget:"
"""The value of a wallet's row in `fences` is the part of its budget that is used."""
PRICE_SUBJECT_PREFIX = "refund_price:"
"""The value is the highest output price among the receipts that the wallet's budget has refunded, if above 1."""
REVERSAL_INFIX = ":audit:"
"""In the id of a conviction's refund that uses no budget, because the operator held those credits."""
ROUTER_FAILURE_SUFFIX = ":router_failure"
"""Ends the id of an automatic refund that uses no budget, because it does not rest on the client's word alone."""

_TIME_BYTES = 4
_TIME_OFFSET = 10**9
"""Gives every time in a subject ten digits, also in SQL."""
_RETRY_RETENTION_SECONDS = 86400
EXPIRED_RETRY_CONDITION = f"""subject > 'retry:' AND subject < 'retry:' || (
    SELECT max(running_seconds) + {_TIME_OFFSET - _RETRY_RETENTION_SECONDS} FROM totals)"""
"""A retry must outlast the streams that it may refund."""


def record_attempt(state: LedgerState, record: ReceiptRecord, attempt: KeylessAttempt) -> None:
    """A keyless attempt has no idempotency key, so those two columns hold its group and its index."""
    record.key_digest = _build_group_digest(state.totals.running_seconds, attempt.call_digest)
    record.request_hash = bytes([attempt.index])


def get_reservation_retry(operation: Reserve) -> RecordRetry | None:
    attempt = operation.keyless_attempt
    return RecordRetry(operation.wallet_id, attempt) if attempt and attempt.index else None


def format_budget_subject(wallet_id: str) -> str:
    return BUDGET_SUBJECT_PREFIX + wallet_id


def list_budget_subjects(wallet_id: str) -> tuple[str, str]:
    return BUDGET_SUBJECT_PREFIX + wallet_id, PRICE_SUBJECT_PREFIX + wallet_id


def get_retry_range(group: CallGroup) -> tuple[str, str]:
    """Return the bounds of the group's rows in `fences`, whose values are attempt indexes. They sort by time."""
    wallet_id, digest = group
    prefix = f"retry:{_TIME_OFFSET + get_group_time(group)}:{digest[_TIME_BYTES:].hex()}:{wallet_id}"
    return f"{prefix}:", f"{prefix};"


def is_budgeted_refund(transfer_id: str) -> bool:
    """The id of an operator's refund is the receipt."""
    return ":" in transfer_id and not (REVERSAL_INFIX in transfer_id or transfer_id.endswith(ROUTER_FAILURE_SUFFIX))


def get_refund_range(receipt: bytes) -> tuple[str, str]:
    """Return the bounds of the transfer ids of the receipt's refunds."""
    prefix = encode_receipt(receipt)
    return prefix, f"{prefix};"


def get_call_group(record: ReceiptRecord) -> CallGroup | None:
    """The digest of an idempotency key is shorter than that of a group."""
    if record.key_digest is None or len(record.key_digest) != _TIME_BYTES + CALL_DIGEST_BYTES:
        return None
    return record.wallet_id, record.key_digest


def list_retry_groups(state: LedgerState, operation: RecordRetry) -> list[CallGroup]:
    """An attempt with a lower index may also arrive after the retry."""
    times = (max(state.totals.running_seconds + sign * MAX_ATTEMPT_DISTANCE_SECONDS, 0) for sign in (-1, 1))
    digests = {_build_group_digest(time, operation.attempt.call_digest) for time in times}
    return [(operation.wallet_id, digest) for digest in sorted(digests)]


def collect_retry_keys(keys: StateKeys, operation: RecordRetry) -> None:
    keys.wallet_ids.add(operation.wallet_id)
    keys.retries.append(operation)


def collect_settlement_keys(keys: StateKeys, operation: Settle, reservation: Reserve | None) -> None:
    """`reservation` is the receipt's, if it is in the same batch. Then no stored row leads to the dependent ones."""
    keys.settled_receipts.add(receipt := decode_receipt(operation.receipt))
    if operation.is_undelivered:
        keys.refunded_receipts.add(receipt)
    if reservation:
        keys.fence_subjects.update(list_budget_subjects(reservation.wallet_id))
        if reservation.keyless_attempt:  # It needs the same rows as a retry.
            collect_retry_keys(keys, RecordRetry(reservation.wallet_id, reservation.keyless_attempt))


def list_dependent_keys(keys: StateKeys, state: LedgerState) -> Iterator[StateKeys]:
    """Yield the keys that follow from loaded rows. Pass the rows of each to `add_dependent_rows` before the next.

    Without a retry in its group, a keyless settlement needs only the first step, which is one index probe.
    """
    settled_records, refunded_records = (
        [state.receipts[key] for key in receipts & state.receipts.keys()]
        for receipts in (keys.settled_receipts, keys.refunded_receipts)
    )
    retries = [(group, retry.attempt) for retry in keys.retries for group in list_retry_groups(state, retry)]
    retried_groups = {group for group, _ in retries}
    if groups := retried_groups.union(filter(None, map(get_call_group, settled_records))):
        yield StateKeys(retry_groups=groups, fence_subjects=set(starmap(format_retry_subject, retries)))
    if groups := retried_groups.union(state.call_retries):
        yield StateKeys(attempt_groups=groups)
    records = [*refunded_records, *(record for attempts in state.call_attempts.values() for record in attempts)]
    wallet_ids = {wallet_id for wallet_id, _ in groups} | {record.wallet_id for record in refunded_records}
    if wallet_ids:
        refund_keys = {(record.wallet_id, record.receipt) for record in records if record.charged}
        subjects = {subject for wallet_id in wallet_ids for subject in list_budget_subjects(wallet_id)}
        yield StateKeys(receipt_refunds=refund_keys, fence_subjects=subjects)


def add_dependent_rows(state: LedgerState, loaded_state: LedgerState) -> None:
    state.call_retries |= loaded_state.call_retries
    state.call_attempts |= loaded_state.call_attempts
    state.receipt_refunds |= loaded_state.receipt_refunds
    state.fences |= loaded_state.fences


def load_retries(state: LedgerState, rows: Iterable[Sequence[Any]]) -> None:
    """`rows` are those of `fences`."""
    for subject, attempt_index in rows:
        if group := parse_retry_subject(subject):
            state.call_retries.setdefault(group, {})[subject] = attempt_index


def parse_retry_subject(subject: str) -> CallGroup | None:
    """Return None for another kind of fence."""
    match subject.split(":"):
        case "retry", time, call_digest, wallet_id, _, _:
            return wallet_id, _build_group_digest(int(time) - _TIME_OFFSET, bytes.fromhex(call_digest))
    return None


def get_group_time(group: CallGroup) -> int:
    return int.from_bytes(group[1][:_TIME_BYTES])


def load_attempts(state: LedgerState, rows: Iterable[Sequence[Any]]) -> None:
    """`rows` are those of `receipts`."""
    for record in (ReceiptRecord(*row) for row in rows):
        state.call_attempts.setdefault((record.wallet_id, record.key_digest or b""), []).append(record)


def load_refunds(state: LedgerState, rows: Iterable[Sequence[Any]]) -> None:
    """`rows` are pairs of a transfer id and an amount."""
    for transfer_id, amount in rows:
        state.receipt_refunds.setdefault(decode_receipt(transfer_id.partition(":")[0]), {})[transfer_id] = amount


def _build_group_digest(running_seconds: int, call_digest: bytes) -> bytes:
    return (running_seconds - running_seconds % GROUP_SECONDS).to_bytes(_TIME_BYTES) + call_digest


def format_retry_subject(group: CallGroup, attempt: KeylessAttempt) -> str:
    return f"{get_retry_range(group)[0]}{attempt.received_at:010}:{attempt.attempt_id}"


def get_attempt_index(record: ReceiptRecord) -> int:
    return record.request_hash[0] if record.request_hash else 0
