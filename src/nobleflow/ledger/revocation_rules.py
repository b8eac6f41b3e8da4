"""The rules of the revocation log. Each entry is a permanent, unique subject, and routers replay them in order."""

from collections.abc import Iterable

from nobleflow.ledger.state import LedgerState
from nobleflow.protocol.identifiers import SEGMENT_ID_BYTES
from nobleflow.protocol.ledger import CountResult, OperationError, ReissueCredential, Revocations


def format_key_subject(wallet_id: str, key_id: str) -> str:
    return f"key:{wallet_id}:{key_id}"


def format_worker_subject(worker_id: str) -> str:
    return f"worker:{worker_id}"


def format_reissue_subject(operation: ReissueCredential) -> str:
    return f"reissue:{operation.worker_id}:{operation.credential_id}"


def format_segment_subject(segment_id_or_receipt: bytes) -> str:
    return f"segment:{segment_id_or_receipt[:SEGMENT_ID_BYTES].hex()}"


def revoke_subject(state: LedgerState, subject: str) -> CountResult:
    if subject in state.revocation_subjects:
        return CountResult(0)
    state.revocation_subjects.add(subject)
    state.totals.revocation_count += 1
    state.changes.revocations.append((state.totals.revocation_count, subject))
    return CountResult(1)


def reissue_credential(state: LedgerState, operation: ReissueCredential) -> CountResult | OperationError:
    if format_worker_subject(operation.worker_id) in state.revocation_subjects:
        return OperationError("conflict", f"worker_id={operation.worker_id!r} is revoked permanently")
    return revoke_subject(state, format_reissue_subject(operation))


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
    return revocations
