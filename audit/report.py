"""Checks records and prints what was exercised and what was violated."""

from collections import Counter

from audit.records import FaultRecord, HostRecord
from audit.safety_checker import SafetyChecker, Verdict
from audit.timing_checker import TimingChecker

EXAMPLE_COUNT = 4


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
