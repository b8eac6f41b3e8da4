"""The audit excuses a charge, a refund, a claim or a burst only for its documented cause."""

import pytest

from audit.applications.billing_checker import BillingChecker
from audit.applications.records import Answer, ApplicationRecord, Attempt, Call, KeyRecord
from audit.records import Claim, Fault, FaultRecord, FinalStream, HostRecord, Reading, WalletRecord
from audit.safety_checker import USAGE_SUMS, SafetyChecker, Verdict
from tests.support.audit.scenarios import RECEIPT, build_worker

ROUTER_FAULT = Fault("kill", "router-0", "host", "intact", 100, 120)


def build_call(receipt="", error="", *, has_key=False, start_time=100):
    attempts = [Attempt(start_time, start_time + 1, error=error)]
    body = {"messages": [{"role": "user", "content": "question"}]}
    return Call("call", "chat", "wallet", "key", body, False, has_key, attempts=attempts, answers=[Answer(receipt)])


def build_row(receipt=RECEIPT, refunded=0, paid_worker_id="honest"):
    fields = {"receipt": receipt, "user": "call", "wallet_id": "wallet", "key_id": "key", "charged": 10}
    return fields | {"refunded": refunded, "paid_worker_id": paid_worker_id, "paid_amount": 7}


def build_final_stream(worker_ids, end):
    assignments = [{"worker_id": worker_id, "epoch": epoch} for epoch, worker_id in enumerate(worker_ids, 1)]
    return FinalStream(Reading("final", "", 0, 200, end=end), {"assignments": assignments})


def judge_call(record, faults):
    verdict = Verdict()
    BillingChecker(record, FaultRecord(faults), verdict).check_call(record.calls[0])
    return "violation" if verdict.violations else "inconclusive" if verdict.inconclusive else "held"


@pytest.mark.parametrize(
    ("error", "has_key", "router_responses", "faults", "expected"),
    [
        pytest.param("proxy", False, [RECEIPT], [ROUTER_FAULT], "inconclusive", id="no-retry-reached-a-router"),
        pytest.param("unavailable", False, ["", ""], [ROUTER_FAULT], "inconclusive", id="unknown-attempt"),
        pytest.param("unavailable", True, [RECEIPT, ""], [ROUTER_FAULT], "inconclusive", id="key-can-be-repeated"),
        pytest.param("proxy", False, [RECEIPT], [], "violation", id="no-fault"),
        pytest.param("proxy", False, [RECEIPT, ""], [ROUTER_FAULT], "violation", id="one-retry-reached-a-router"),
        pytest.param("overloaded", False, [""], [ROUTER_FAULT], "violation", id="retry-was-refused"),
        pytest.param("overloaded", True, [RECEIPT, ""], [ROUTER_FAULT], "violation", id="repeat-was-refused"),
    ],
)
def test_charge_without_an_answer_needs_the_documented_cause(error, has_key, router_responses, faults, expected):
    record = ApplicationRecord(calls=[build_call(error=error, has_key=has_key)], ledger_receipts={RECEIPT: build_row()})
    record.router_responses["call"] = router_responses

    assert judge_call(record, faults) == expected


def test_two_partly_refunded_attempts_without_an_answer_are_a_violation():
    rows = {receipt: build_row(receipt, refunded=6) for receipt in (RECEIPT, "nf_2")}
    record = ApplicationRecord(calls=[build_call(error="proxy")], ledger_receipts=rows)

    assert judge_call(record, [ROUTER_FAULT]) == "violation"


@pytest.mark.parametrize(
    ("worker_ids", "is_clawed_back", "expected"),
    [
        (["liar"], True, "held"),
        (["liar"], False, "violation"),
        (["liar", "honest"], False, "held"),
        (["honest"], False, "violation"),
    ],
)
def test_refund_of_a_received_answer_needs_a_reversal(worker_ids, is_clawed_back, expected):
    record = ApplicationRecord(calls=[build_call(RECEIPT)], volunteers={"liar": {"audit_state": "convicted"}})
    record.ledger_receipts[RECEIPT] = build_row(refunded=10, paid_worker_id=worker_ids[-1])
    record.final_streams[RECEIPT] = build_final_stream(worker_ids, {"reason": "stop"})
    record.clawbacks = [{"transfer_id": f"audit:{RECEIPT}"}] * is_clawed_back

    assert judge_call(record, []) == expected


@pytest.mark.parametrize(
    ("request_count", "step_times", "ledger_fault_time", "is_violation"),
    [
        (10, [], None, False),
        (11, [], None, True),
        (11, [], 100, True),
        (11, [50], None, True),
        (20, [100], None, False),
        (21, [100], None, True),
        (20, [50], 100, False),
        (21, [50], 100, True),
    ],
)
def test_each_change_of_the_ledgers_clock_allows_one_more_burst(
    request_count, step_times, ledger_fault_time, is_violation
):
    key = KeyRecord("wallet", "key", {"requests_per_minute": 10}, final={"spent": 0, "reserved": 0})
    record = ApplicationRecord(calls=[build_call(RECEIPT) for _ in range(request_count)])
    faults, verdict = FaultRecord(ledger_clock_step_times=step_times), Verdict()
    if ledger_fault_time:
        faults.faults.append(Fault("kill", "ledger-0", "host", "intact", ledger_fault_time, ledger_fault_time + 1))

    BillingChecker(record, faults, verdict).check_key(key)

    assert list(verdict.violations) == ["rates"] * is_violation


def test_usage_is_checked_although_the_clocks_have_stepped():
    host = HostRecord(30, wallets=[WalletRecord("wallet", 0, final={"balance": 0, "reserved": 0, "available": 0})])
    host.ledger_audit["is_balanced"] = True
    host.usage["wallet"] = dict.fromkeys(USAGE_SUMS, 0) | {"request_count": 1}
    verdict = Verdict()

    SafetyChecker([host], FaultRecord(ledger_clock_step_times=[100]), verdict).check_wallets(host)

    assert list(verdict.violations) == ["usage"]


@pytest.mark.parametrize(
    ("worker_ids", "is_done", "epoch", "status", "is_violation"),
    [
        (["worker", "worker"], True, 1, "paid", False),
        (["worker", "worker"], True, 1, "fenced", True),
        (["worker", "other"], True, 1, "fenced", False),
        (["worker", "other"], True, 1, "paid", True),
        (["worker"], False, 1, "fenced", False),
        (["worker"], False, 1, "paid", True),
        (["other", "worker"], True, 1, "paid", True),
    ],
)
def test_claim_is_paid_only_for_the_last_workers_epochs(worker_ids, is_done, epoch, status, is_violation):
    amount = 7 * (is_done and worker_ids[-1] == "worker")
    worker = build_worker(epoch=epoch)
    worker.assignments += build_worker(epoch=2).assignments * (worker_ids[1:] == ["worker"])
    worker.earnings, worker.claims = amount, [Claim(RECEIPT, "worker", epoch, status, amount * (status == "paid"))]
    host = HostRecord(30, workers=[worker])
    host.ledger_receipts[RECEIPT] = {"paid_worker_id": worker_ids[-1], "paid_amount": 7 * is_done}
    host.final_streams[RECEIPT] = build_final_stream(worker_ids, {"reason": "stop"} if is_done else {"error": {}})
    verdict = Verdict()

    SafetyChecker([host], None, verdict).check_earnings(host)

    assert list(verdict.violations) == ["claims"] * is_violation
