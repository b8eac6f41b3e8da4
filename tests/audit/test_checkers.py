"""The audit's checkers decide the cases that a fault or a deletion makes harder to see."""

import pytest

from audit.records import (
    MAIN_MODEL,
    Absence,
    Fault,
    FaultRecord,
    FinalStream,
    HostRecord,
    Reading,
    Request,
    ResponseCall,
    WorkerRecord,
)
from audit.safety_checker import SafetyChecker, Verdict
from audit.timing_checker import TimingChecker
from tests.support.audit.scenarios import RECEIPT, build_checker, build_replaced_stream, build_worker

LEFT_TIME = 100


@pytest.mark.parametrize("behavior", ["disconnect", "abandon"])
@pytest.mark.parametrize(
    ("fault_host", "delay_seconds", "is_violation"),
    [("leader", 4, False), ("leader", 4.8, True), ("relay", 9, False), ("relay", 10, True)],
)
def test_billing_without_a_reader_is_decided_under_a_fault(behavior, fault_host, delay_seconds, is_violation):
    reading = Reading("create", "http://relay:8400", 0, 90, close_time=LEFT_TIME)
    request = Request("wallet", MAIN_MODEL, [], 2, behavior, None, RECEIPT, [reading], end_time=140)
    if behavior == "disconnect":
        request.absence = Absence(LEFT_TIME, LEFT_TIME + 11, [1, 2])
    end = {"reason": "abandoned" if behavior == "abandon" else "length", "token_count": 2}
    final = FinalStream(Reading("final", "", 0, 200, end=end), {"assignments": [{"epoch": 1, "start_offset": 0}]})
    host = HostRecord(30, workers=[build_worker(token_times=[95, LEFT_TIME + delay_seconds])])
    faults, verdict = FaultRecord([Fault("pause", "router-0", fault_host, "intact", 99, 110)]), Verdict()

    TimingChecker([host], faults, verdict).check_absence(host, request, final)

    assert (list(verdict.violations), verdict.inconclusive) == (["billing_pause"] * is_violation, {})


def test_interrupted_response_beside_an_idle_worker_is_a_violation():
    error = {"code": "no_replacement", "message": f"receipt={RECEIPT} is charged for token_count=0"}
    call = ResponseCall("question", 16, False, 502, {"error": error}, end_time=120)
    idle_worker = WorkerRecord("idle", MAIN_MODEL, True, available_intervals=[(0, 200)])
    verdict = Verdict()

    TimingChecker([HostRecord(30, response_calls=[call], workers=[idle_worker])], FaultRecord(), verdict).check_all()

    assert list(verdict.violations) == ["needless_interruption"]


@pytest.mark.parametrize(
    ("payee_id", "amount", "is_violation"),
    [("second", 6, False), ("second", 16, True), ("first", 16, True), (None, 0, True)],
)
def test_payment_for_a_deleted_response_is_checked(payee_id, amount, is_violation):
    call = ResponseCall("question", 16, False, 200, {"id": RECEIPT}, deletion_status=200)
    row = {"wallet_id": "wallet", "state": "settled", "charged": 16, "paid_worker_id": payee_id, "paid_amount": amount}
    host = HostRecord(30, response_calls=[call], workers=[build_worker("first"), build_worker("second", 2, 10)])
    host.ledger_receipts[RECEIPT] = row | {"token_count": 16, "refunded": 0}
    host.final_streams[RECEIPT] = FinalStream(Reading("final", "", 0, 200, status=404), None)
    verdict = Verdict()

    SafetyChecker([host], None, verdict).check_all()

    assert ("payee" in verdict.violations) == is_violation


FAULT_CASES = [
    pytest.param([("kill", "other")], True, id="kill-of-another-router"),
    pytest.param([("pause", "other")], True, id="pause-of-another-router"),
    pytest.param([("partition_peers", "other")], True, id="partition-of-another-router"),
    pytest.param([("partition_peers", "own")], False, id="partition-of-its-router"),
    pytest.param([("partition_link", "other")], False, id="one-link"),
    pytest.param([("pause", "other"), ("kill", "third")], False, id="no-quorum"),
]


def assert_verdict(checker, check, is_violation):
    expected = ([check], []) if is_violation else ([], [check])
    assert (list(checker.verdict.violations), list(checker.verdict.inconclusive)) == expected


@pytest.mark.parametrize(("fault_targets", "is_violation"), FAULT_CASES)
def test_interruption_beside_a_reachable_idle_worker_is_decided_under_a_fault(fault_targets, is_violation):
    checker = build_checker(WorkerRecord("idle", MAIN_MODEL, True, available_intervals=[(0, 200)]), fault_targets)

    checker.check_idle_workers(RECEIPT, MAIN_MODEL, 105, 115, set())

    assert_verdict(checker, "needless_interruption", is_violation)


def test_worker_that_may_have_returned_after_the_interruption_is_inconclusive():
    worker = WorkerRecord("idle", MAIN_MODEL, True, available_intervals=[(111, 200)])
    checker = build_checker(worker, [("pause", "other")])

    checker.check_idle_workers(RECEIPT, MAIN_MODEL, 100, 115, set())

    assert_verdict(checker, "needless_interruption", is_violation=False)


@pytest.mark.parametrize(("fault_targets", "is_violation"), FAULT_CASES)
def test_preemption_despite_an_attached_reader_is_decided_under_a_fault(fault_targets, is_violation):
    checker = build_checker(build_worker(token_times=[105]), fault_targets)

    checker.check_preemptions(*build_replaced_stream("preempted"))

    assert_verdict(checker, "preemption", is_violation)


@pytest.mark.parametrize(("behavior", "is_violation"), [("read", False), ("background", True)])
def test_lost_connection_excuses_no_preemption_of_a_background_stream(behavior, is_violation):
    checker = build_checker(build_worker(token_times=[105]), [("kill", "own")])

    checker.check_preemptions(*build_replaced_stream("preempted", behavior, close_time=100))

    assert_verdict(checker, "preemption", is_violation)


@pytest.mark.parametrize(("fault_targets", "is_violation"), FAULT_CASES)
def test_replacement_of_a_connected_worker_is_decided_under_a_fault(fault_targets, is_violation):
    checker = build_checker(build_worker(token_times=[105]), fault_targets)

    checker.check_reattachment(*build_replaced_stream("detached"))

    assert_verdict(checker, "reattachment", is_violation)


@pytest.mark.parametrize(("fault_targets", "is_violation"), FAULT_CASES)
def test_handoff_that_only_a_wrong_clock_has_dated_is_judged_at_its_true_time(fault_targets, is_violation):
    checker = build_checker(build_worker(token_times=[105]), fault_targets)
    checker.clock_offsets += [700, -90_000]
    request, final = build_replaced_stream("detached")
    final.details["assignments"][1]["assigned_at"] -= 90_000

    checker.check_reattachment(request, final)

    assert_verdict(checker, "reattachment", is_violation)


@pytest.mark.parametrize(
    ("ledger_node_count", "ledger_end_time", "is_violation"), [(1, 120, False), (1, 95, True), (3, 120, True)]
)
def test_restart_excuses_an_interruption_only_while_the_ledger_is_down(
    ledger_node_count, ledger_end_time, is_violation
):
    worker = WorkerRecord("idle", MAIN_MODEL, True, available_intervals=[(0, 200)], connections=[(0, "ws://own:8401")])
    faults = [Fault("kill", f"router-{index}", f"host-{index}", "intact", 90, 92) for index in range(2)]
    faults.append(Fault("kill", "ledger-0", "ledger", "intact", 90, ledger_end_time))
    record = FaultRecord(faults, ledger_node_count=ledger_node_count)
    checker = TimingChecker([HostRecord(30, workers=[worker])], record, Verdict())

    checker.check_idle_workers(RECEIPT, MAIN_MODEL, 105, 115, set())

    assert_verdict(checker, "needless_interruption", is_violation)


@pytest.mark.parametrize(
    ("kind", "second_start_time", "ledger_start_time", "is_outage"),
    [("kill", 11, 10, True), ("pause", 11, 10, False), ("kill", 18, 10, False), ("kill", 11, 19, False)],
    ids=["restarted together", "paused", "rolling restart", "recovered before the ledger failed"],
)
def test_only_routers_that_restart_together_wait_for_the_ledger(kind, second_start_time, ledger_start_time, is_outage):
    faults = [
        Fault("kill", "router-0", "first", "intact", 10, 12),
        Fault(kind, "router-1", "second", "intact", second_start_time, second_start_time + 2),
        Fault("kill", "ledger-0", "ledger", "intact", ledger_start_time, 40),
    ]
    checker = TimingChecker([], FaultRecord(faults), Verdict())

    assert bool(checker.list_outages(["http://third:8400"], 35, 44)) == is_outage
    assert not checker.list_faults(45, 60)


@pytest.mark.parametrize(
    ("ledger_kinds", "is_outage"),
    [(["kill"], False), (["pause"], False), (["packet_loss"], True), (["kill", "pause"], True)],
    ids=str,
)
def test_restarted_routers_wait_for_a_replicated_ledger_only_until_its_failover(ledger_kinds, is_outage):
    faults = [Fault("kill", f"router-{index}", f"host-{index}", "intact", 10, 12) for index in range(2)]
    faults += [Fault(kind, f"ledger-{index}", "ledger", "intact", 10, 40) for index, kind in enumerate(ledger_kinds)]
    checker = TimingChecker([], FaultRecord(faults, ledger_node_count=3), Verdict())

    assert checker.list_outages(["http://third:8400"], 18, 20)
    assert bool(checker.list_outages(["http://third:8400"], 25, 44)) == is_outage


@pytest.mark.parametrize(("cause", "is_violation"), [("preempted", False), ("lost", False), ("invalid", True)])
def test_worker_may_continue_its_own_stream_unless_its_output_was_invalid(cause, is_violation):
    request, final = build_replaced_stream(cause)
    assignments = [assignment | {"worker_id": "host-w0"} for assignment in final.details["assignments"]]
    verdict = Verdict()

    SafetyChecker([HostRecord(30, workers=[build_worker("host-w0")])], None, verdict).check_authors(
        request, [], assignments
    )

    assert ("epochs" in verdict.violations) == is_violation
