"""The gates on which `GATED_CHANGES` relies, so that an earlier release never gets a value that it cannot decode."""

import json

import pytest

from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.state import LedgerState
from nobleflow.protocol.audits import SettledAnswer, StreamAudit
from nobleflow.protocol.identifiers import encode_receipt
from nobleflow.protocol.keys import KeyLimits
from nobleflow.protocol.ledger import CreateKey, CreateWallets, Reserve, RestorePay, SetKeyLimits, Settle
from nobleflow.protocol.versions import ClusterVersion
from tests.support import schemas

RECEIPT = encode_receipt(bytes(35))
RESERVATION = Reserve(RECEIPT, "wallet", "key", 100, False, None, b"", False)


def run_operations(has_log, *operations):
    state = LedgerState(has_log=has_log)
    return state, [apply_operation(state, item) for item in (CreateWallets(["wallet"], 1000), *operations)][-1]


@pytest.mark.parametrize("operation_type", [CreateKey, SetKeyLimits])
@pytest.mark.parametrize(
    ("limits", "refusal"),
    [
        (KeyLimits(budget=1), "budget_exceeded"),
        (KeyLimits(models=("other",)), "model_not_allowed"),
        (KeyLimits(tokens_per_minute=1), "above_token_limit"),
    ],
)
@pytest.mark.parametrize("has_log", [False, True])
def test_only_the_log_refuses_a_request_for_its_key(operation_type, limits, refusal, has_log):
    _, result = run_operations(has_log, operation_type("wallet", "key", limits), RESERVATION)

    assert result.status == (refusal if has_log else "reserved")
    assert not ClusterVersion(1).allows_type(operation_type)


@pytest.mark.parametrize("has_log", [False, True])
def test_only_the_log_has_an_audit_that_could_suspend_a_worker(has_log):
    answer = SettledAnswer(StreamAudit(is_drawn=True, is_enforced=True), ["worker"])
    state, result = run_operations(has_log, RESERVATION, Settle(RECEIPT, 10, "worker", 10, "wallet", answer=answer))

    assert (result.status, bool(state.audits)) == ("settled", has_log)


def test_only_version_3_stores_a_restoration():
    assert [ClusterVersion(version).allows_type(RestorePay) for version in (2, 3)] == [False, True]


def test_each_gated_change_is_a_difference_from_a_supported_release(monkeypatch):
    """Otherwise its exemption could hide a later change."""
    gated_changes, release = set(schemas.GATED_CHANGES), schemas.describe_release()
    monkeypatch.setattr(schemas, "GATED_CHANGES", {})
    snapshots = [json.loads(path.read_text()) for path in schemas.SNAPSHOT_DIRECTORY.glob("*.json")]

    assert {message for old in snapshots for message in schemas.find_incompatibilities(old, release)} == gated_changes
