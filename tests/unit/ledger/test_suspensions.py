"""Routers keep the suspensions and reinstatements that a restore of the ledger loses."""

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
