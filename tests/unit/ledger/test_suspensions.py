"""Routers keep the suspensions and reinstatements that a restore of the ledger loses."""

import pytest

from nobleflow.ledger.metadata.revocation_rules import list_revocations
from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.state import LedgerState
from nobleflow.protocol.audits import Sample, WorkerAudit
from nobleflow.protocol.credentials import generate_secrets
from nobleflow.protocol.ledger import RecordVerdict, ReinstateWorker
from nobleflow.protocol.revocations import RevocationList

FAILURE = RecordVerdict("ann", "nf_first", "failed")


def restore_backup(unix_time):
    sample = Sample(FAILURE.receipt, "model", 0, 0, 0, is_enforced=True, is_refusal=False)
    return LedgerState(audits={"ann": WorkerAudit("ann", [sample])}, receipt_time=unix_time, has_log=True)


def is_suspended_after(operation, state, revocations):
    apply_operation(state, operation)
    revocations.add_revocations(list_revocations(state, 0))
    return revocations.find_suspension("ann") is not None


def test_failure_after_a_restore_suspends_a_worker_that_routers_hold_as_reinstated():
    revocations, state = RevocationList(generate_secrets()), restore_backup(1000)
    assert is_suspended_after(FAILURE, state, revocations)
    assert not is_suspended_after(ReinstateWorker("ann", 1, is_pardon=True), state, revocations)

    assert is_suspended_after(FAILURE, restore_backup(1001), revocations)


def test_pardon_ends_a_suspension_that_a_restore_has_lost():
    for restored_state in restore_backup(1001), LedgerState(receipt_time=1001, has_log=True):
        revocations = RevocationList(generate_secrets())
        assert is_suspended_after(FAILURE, restore_backup(1000), revocations)

        assert not is_suspended_after(ReinstateWorker("ann", 0, is_pardon=True), restored_state, revocations)


@pytest.mark.parametrize("failure_time", [1000, 3000], ids=["before the backup", "after the restore"])
def test_expiry_of_a_suspension_does_not_end_one_that_a_restore_has_lost(failure_time):
    revocations, state = RevocationList(generate_secrets()), restore_backup(failure_time)
    assert is_suspended_after(FAILURE, restore_backup(2000), revocations)
    apply_operation(state, FAILURE)
    state.receipt_time = state.totals.running_seconds = 10_000

    assert is_suspended_after(ReinstateWorker("ann", 1), state, revocations)

    assert not state.audits["ann"].suspended_until
    assert not is_suspended_after(ReinstateWorker("ann", 1, is_pardon=True), state, revocations)
