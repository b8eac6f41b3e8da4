"""The rules of the revocation log. Each entry is a permanent, unique subject, and routers replay them in order."""

from collections.abc import Iterable, Sequence
from typing import Any

from nobleflow.ledger.state import LedgerState, StateKeys
from nobleflow.protocol.identifiers import SEGMENT_ID_BYTES
from nobleflow.protocol.ledger import (
    MAX_BULK_ITEMS,
    CountResult,
    GetRevocations,
    OperationError,
    ReissueCredential,
    RetireSecret,
    Revocations,
)


def format_key_subject(wallet_id: str, key_id: str) -> str:
    return f"key:{wallet_id}:{key_id}"


def format_worker_subject(worker_id: str) -> str:
    return f"worker:{worker_id}"


def format_reissue_subject(operation: ReissueCredential) -> str:
    return f"reissue:{operation.worker_id}:{operation.credential_id}"


def format_secret_subject(operation: RetireSecret) -> str:
    return f"secret:{operation.secret_id}:{operation.successor_id}"


def format_segment_subject(segment_id_or_receipt: bytes) -> str:
    return f"segment:{segment_id_or_receipt[:SEGMENT_ID_BYTES].hex()}"


def revoke_subject(state: LedgerState, subject: str) -> CountResult:
    if subject in state.revocation_subjects:
        return CountResult(0)
    state.revocation_subjects.add(subject)
    state.totals.revocation_count += 1
    state.revocation_log[state.totals.revocation_count] = subject
    state.changes.revocations.append((state.totals.revocation_count, subject, state.receipt_time))
    return CountResult(1)


def reissue_credential(state: LedgerState, operation: ReissueCredential) -> CountResult | OperationError:
    if format_worker_subject(operation.worker_id) in state.revocation_subjects:
        return OperationError("conflict", f"worker_id={operation.worker_id!r} is revoked permanently")
    result = revoke_subject(state, format_reissue_subject(operation))
    if result.count:
        state.reissues.setdefault(operation.worker_id, []).append(operation.credential_id)
    return result


def get_reissue_range(worker_id: str) -> tuple[str, str]:
    """Return the bounds of the subjects of the worker's reissues."""
    return f"reissue:{worker_id}:", f"reissue:{worker_id};"


def load_reissues(state: LedgerState, rows: Iterable[Sequence[Any]]) -> None:
    """`rows` are those of the table `revocations`."""
    for _, subject, _revoked_at in sorted(map(tuple, rows)):
        state.revocation_subjects.add(subject)
        _, worker_id, credential_id = subject.split(":")
        state.reissues.setdefault(worker_id, []).append(credential_id)


def collect_credential_keys(keys: StateKeys, worker_id: str) -> None:
    keys.revocation_subjects.add(format_worker_subject(worker_id))
    keys.reissue_worker_ids.add(worker_id)


def find_revocations(state: LedgerState, operation: GetRevocations) -> Revocations:
    worker_ids, subjects = dict.fromkeys(operation.worker_ids), state.revocation_subjects
    return Revocations(
        state.totals.revocation_count,
        [key for key in operation.keys if format_key_subject(*key) in subjects],
        [worker_id for worker_id in worker_ids if format_worker_subject(worker_id) in subjects],
        [(worker_id, credential_id) for worker_id in worker_ids for credential_id in state.reissues.get(worker_id, ())],
    )


def list_revocations(state: LedgerState, after_sequence: int) -> Revocations:
    sequences = sorted(sequence for sequence in state.revocation_log if sequence > after_sequence)[:MAX_BULK_ITEMS]
    return describe_revocations(
        max(sequences, default=after_sequence), map(state.revocation_log.__getitem__, sequences)
    )


def describe_revocations(last_sequence: int, subjects: Iterable[str]) -> Revocations:
    revocations = Revocations(last_sequence, [], [])
    for subject in subjects:
        match subject.split(":"):
            case "key", wallet_id, key_id:
                revocations.keys.append((wallet_id, key_id))
            case "worker", worker_id:
                revocations.worker_ids.append(worker_id)
            case "reissue", worker_id, credential_id:
                revocations.reissues.append((worker_id, credential_id))
            case "secret", secret_id, successor_id:
                revocations.retired_secrets.append((secret_id, successor_id))
            case "suspension", worker_id, number:
                revocations.suspensions.append((worker_id, number))
            case "reinstatement", worker_id, number:
                revocations.reinstatements.append((worker_id, number))
            case "segment", segment_id:
                revocations.segment_ids.append(segment_id)
    return revocations
