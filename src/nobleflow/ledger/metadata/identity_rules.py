"""A ledger's identity: rows of `fences`, which every backup includes. See journal/ledger-identity.md."""

import secrets
from typing import NamedTuple

from nobleflow.ledger.metadata.version_rules import VERSION_SUBJECT, store_version
from nobleflow.ledger.state import LedgerState, StateKeys
from nobleflow.protocol.ledger import CommitCounts, ConfirmLedger, CountResult, GetCommitCounts
from nobleflow.protocol.versions import FIRST_VERSION

ID_SUBJECT = "ledger_id"
INITIAL_VERSION_SUBJECT = "initial_cluster_version"


class LedgerIdentity(NamedTuple):
    ledger_id: str
    """Empty until a service has assigned it."""
    initial_version: int
    """The ledger was created at this cluster version, so no release that lacks the version has ever used it."""


def read_identity(state: LedgerState) -> LedgerIdentity:
    number = state.fences.get(ID_SUBJECT)
    return LedgerIdentity(f"{number:016x}" if number else "", state.fences.get(INITIAL_VERSION_SUBJECT, FIRST_VERSION))


def assign_identity(state: LedgerState, creator_version: int) -> LedgerIdentity:
    """An id that another service has assigned stays.

    `creator_version` applies only to an unused ledger, because another may have replaced the one that was created.
    """
    is_used = state.totals.deposits or VERSION_SUBJECT in state.fences
    initial_version = FIRST_VERSION if is_used else creator_version
    for subject, value in ((ID_SUBJECT, secrets.randbits(62) | 1), (INITIAL_VERSION_SUBJECT, initial_version)):
        if subject not in state.fences and value > FIRST_VERSION:
            state.fences[subject] = state.changes.fences[subject] = value
    store_version(state, initial_version)
    return read_identity(state)


def collect_probe_keys(keys: StateKeys, operation: GetCommitCounts) -> None:
    keys.writer_ids.update(operation.writer_ids)
    keys.fence_subjects.update((ID_SUBJECT, _format_predecessor_subject(operation.expected_id)))


def answer_probe(state: LedgerState, operation: GetCommitCounts) -> CommitCounts:
    counts = [state.commit_counts.get(writer_id, 0) for writer_id in operation.writer_ids]
    is_confirmed = _format_predecessor_subject(operation.expected_id) in state.fences
    return CommitCounts(counts, read_identity(state).ledger_id, is_confirmed)


def confirm_ledger(state: LedgerState, operation: ConfirmLedger) -> CountResult:
    subject = _format_predecessor_subject(operation.replaced_id)
    state.fences[subject] = state.changes.fences[subject] = 1
    return CountResult(1)


def _format_predecessor_subject(ledger_id: str | None) -> str:
    return f"replaced_ledger:{ledger_id}"
