"""Checks records and prints what was exercised and what was violated."""

from collections import Counter
from pathlib import Path

from audit.applications.answer_checker import AnswerChecker
from audit.applications.billing_checker import BillingChecker
from audit.applications.records import RECORD_FILE_NAME, ApplicationRecord
from audit.applications.volunteer_checker import VolunteerChecker
from audit.records import FaultRecord, HostRecord, read_files, read_records
from audit.safety_checker import SafetyChecker, Verdict
from audit.timing_checker import TimingChecker

EXAMPLE_COUNT = 4


def check_applications(record: ApplicationRecord, faults: FaultRecord, verdict: Verdict) -> Verdict:
    AnswerChecker(record, faults, verdict).check_all()
    BillingChecker(record, faults, verdict).check_all()
    VolunteerChecker(record, verdict).check_all()
    return verdict


def check_directories(directories: list[Path]) -> Verdict:
    """Check all records below `directories`, and print the report."""
    hosts, faults = read_records(directories)
    verdict = check_records(hosts, faults)
    for record in read_files(directories, RECORD_FILE_NAME, ApplicationRecord):
        check_applications(record, faults, verdict)
        print_applications(record)
    print_report(hosts, faults, verdict)
    return verdict


def print_applications(record: ApplicationRecord) -> None:
    calls = record.calls
    outcomes = Counter(call.attempts[-1].error or call.answers[-1].finish_reason for call in calls if call.attempts)
    errors = Counter(attempt.error for call in calls for attempt in call.attempts if attempt.error)
    misbehavior = sum((Counter(worker.misbehavior_counts) for worker in record.workers), Counter())
    details = [final.details for final in record.final_streams.values() if final.details]
    counts = {
        "calls": len(calls),
        "receipts": len(record.ledger_receipts),
        "handoffs": sum(len(item["assignments"][1:]) for item in details),
        "resumed_by_hand": sum(answer.is_resumed for call in calls for answer in call.answers),
        "refunded": sum(bool(row["refunded"]) for row in record.ledger_receipts.values()),
        "references": sum(bool(call.reference) for call in calls),
        "clawbacks": len(record.clawbacks),
        "liars": dict(Counter(f"{lie}/{record.volunteers[key]['audit_state']}" for key, lie in record.lies.items())),
    }
    print(f"applications={counts}\noutcomes={dict(outcomes)}\nerrors={dict(errors)}\nworkers={dict(misbehavior)}")


def check_records(hosts: list[HostRecord], faults: FaultRecord | None) -> Verdict:
    verdict = Verdict()
    SafetyChecker(hosts, faults, verdict).check_all()
    TimingChecker(hosts, faults, verdict).check_all()
    return verdict


def print_report(hosts: list[HostRecord], faults: FaultRecord | None, verdict: Verdict) -> None:
    streams = [final for host in hosts for final in host.final_streams.values() if final.reading.end and final.details]
    ends = Counter(final.reading.end.get("reason", "interrupted") for final in streams)
    causes = Counter(assignment["cause"] for final in streams for assignment in final.details["assignments"])
    statuses = Counter(reading.status for host in hosts for request in host.requests for reading in request.readings)
    misbehavior = sum((Counter(worker.misbehavior_counts) for host in hosts for worker in host.workers), Counter())
    print(f"streams={len(streams)} tokens={sum(final.reading.end['token_count'] for final in streams)}")
    print(f"ends={dict(ends)}\nassignments={dict(causes)}\nstatuses={dict(statuses)}\nworkers={dict(misbehavior)}")
    if faults:
        print(f"faults={dict(Counter(f'{fault.kind}/{fault.disk}' for fault in faults.faults))}")
    print(f"{'check':24}{'checked':>9}{'violated':>10}{'inconclusive':>14}")
    for check in sorted(verdict.checked_counts.keys() | verdict.inconclusive.keys()):
        violated, inconclusive = (len(found.get(check, [])) for found in (verdict.violations, verdict.inconclusive))
        print(f"{check:24}{verdict.checked_counts[check]:9}{violated:10}{inconclusive:14}")
    for label, found in [("inconclusive", verdict.inconclusive), ("VIOLATION", verdict.violations)]:
        for check, messages in found.items():
            for message in messages[:: -(-len(messages) // EXAMPLE_COUNT)]:
                print(f"{label} {check}: {message}")
    print("FAILED" if verdict.violations else "PASSED")
