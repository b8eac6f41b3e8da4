"""Shows that the checker can fail: each mutation of a real record must add a violation of the check that it names."""

from collections.abc import Callable, Iterator
from pathlib import Path

from audit.applications.mutations import list_application_mutations
from audit.applications.records import RECORD_FILE_NAME, ApplicationRecord
from audit.records import SCARCE_MODEL, Absence, FaultRecord, HostRecord, Mutation, Request, read_files, read_records
from audit.report import check_applications, check_records
from audit.safety_checker import Verdict
from audit.tokens import FORBIDDEN_BIT


def find_request(host: HostRecord, predicate: Callable[[Request, dict], object]) -> Request:
    return next(
        request
        for request in host.requests
        if (final := host.final_streams.get(request.receipt)) and final.details and predicate(request, final.details)
    )


def list_safety_mutations(hosts: list[HostRecord]) -> Iterator[Mutation]:
    host = hosts[0]
    request = find_request(
        host,
        lambda request, details: (
            len(details["assignments"]) == 2
            and 0 < details["assignments"][1]["start_offset"] < details["token_count"]
            and len(request.readings[0].events) > 3
            and request.readings[0].end
            and "reason" in details["end"]
        ),
    )
    reading, final = request.readings[0], host.final_streams[request.receipt]
    row, (first, second) = host.ledger_receipts[request.receipt], final.details["assignments"]
    final_ids = final.reading.events[0].token_ids
    yield "exact_resume", reading, "events", reading.events[:1] + reading.events[2:]
    yield "exact_resume", reading, "events", reading.events[:1] + reading.events
    yield "durability", reading.events[0].token_ids, 0, reading.events[0].token_ids[0] ^ 1
    yield "text", reading.events[0].texts, 0, "x"
    yield "same_end", reading, "end", {"token_count": reading.end["token_count"], "error": "no_replacement"}
    yield "explicit_end", request, "end_time", 0
    yield "end_reason", final.reading.end, "reason", "cancelled" if not request.cancel_time else "unknown"
    yield "status", reading, "status", 404
    yield "retention", final.reading, "end", None
    yield "idempotency", request.readings[-1], "receipt", "nf_other"
    yield "reservation", row, "reserved", row["reserved"] - 1
    yield "settled_once", row, "state", "reserved"
    yield "settled_once", request.receipt_responses[-1][1], "charged", row["charged"] - 1
    yield "charge", row, "charged", row["charged"] + 1
    yield "charge", row, "token_count", row["token_count"] + 1
    yield "charge", host, "prices", host.prices | {"unused": {"output_credits_per_token": 2}}
    yield "usage", host.usage[request.wallet_id], "charged", host.usage[request.wallet_id]["charged"] + 1
    yield "refund", row, "refunded", row["charged"]
    yield "payee", row, "paid_worker_id", first["worker_id"]
    yield "payee", row, "paid_amount", row["charged"]
    yield "forged_tokens", final_ids, 0, final_ids[0] | FORBIDDEN_BIT
    yield "fencing", second, "start_offset", second["start_offset"] - 1
    returned = second | {"worker_id": first["worker_id"], "epoch": 3, "start_offset": row["token_count"]}
    yield "epochs", final.details, "assignments", [first, second, returned]
    yield "epochs", second, "epoch", first["epoch"]
    worker, wallet = next(worker for worker in host.workers if worker.claims), host.wallets[1]
    yield "prefix", worker.assignments[0], "prefix_checksum", 0
    yield "earnings", worker, "earnings", worker.earnings + 1
    yield "claims", next(claim for claim in worker.claims if claim.status == "paid"), "amount", 10**6
    yield "balance", wallet.final, "balance", wallet.final["balance"] - 1
    yield "non_negative", wallet.samples[0], "available", -1
    yield "no_extra_receipt", host, "requests", []
    yield "ledger_audit", host.ledger_audit, "is_balanced", False
    author = next(worker for other in hosts for worker in other.workers if worker.worker_id == second["worker_id"])
    yield "same_model", author, "fingerprint", "another"
    kept, deleted = (next(c for c in host.response_calls if c.deletion_status == status) for status in (0, 200))
    yield "commit_first", kept.response, "output", []
    yield "deletion", host.final_streams[deleted.response["id"]].reading, "status", 200
    yield "not_received", host, "response_calls", []


def list_timing_mutations(hosts: list[HostRecord], faults: FaultRecord) -> Iterator[Mutation]:
    host = hosts[0]
    interrupted = find_request(
        host,
        lambda request, details: (
            request.model == SCARCE_MODEL
            and "error" in details["end"]
            and any(entry["start_offset"] < details["token_count"] for entry in details["assignments"][-1:])
        ),
    )
    abandoned = find_request(host, lambda _, details: details["end"].get("reason") == "abandoned")
    reading = interrupted.readings[0]
    idle_worker = next(worker for worker in host.workers if worker.is_honest and worker.model != SCARCE_MODEL)
    handoff = find_request(
        host,
        lambda request, details: (
            [assignment["cause"] for assignment in details["assignments"]] == ["first", "lost"]
            and details["assignments"][1]["start_offset"]
            and request.behavior == "read"
        ),
    )
    yield "nodes_recover", faults, "failures", ["router-0 has not recovered"]
    yield "keepalive", reading, "silences", [(0, 1.1)]
    yield "response_time", reading, "response_time", reading.start_time + 60
    yield "earliest_interruption", interrupted, "end_time", interrupted.end_time - 2
    yield "latest_interruption", interrupted, "end_time", interrupted.end_time + 10
    yield "needless_interruption", idle_worker, "model", SCARCE_MODEL
    yield "billing_pause", interrupted, "absence", Absence(0, 5, [10, 11])
    yield "resume_window", abandoned, "end_time", abandoned.readings[0].start_time + 5
    first_assignment, second_assignment = host.final_streams[handoff.receipt].details["assignments"]
    yield "preemption", second_assignment, "cause", "preempted"
    yield "reattachment", first_assignment, "worker_id", idle_worker.worker_id


def swap_value(target: object, key: str | int, value: object) -> object:
    if isinstance(target, dict | list):
        previous, target[key] = target[key], value
    else:
        previous = getattr(target, key)
        setattr(target, key, value)
    return previous


def check_mutated_records(directories: list[Path]) -> bool:
    """Return whether every mutation is detected. The record must come from `local --no-node-faults`."""
    hosts, faults = read_records(directories)
    mutations = [*list_safety_mutations(hosts), *list_timing_mutations(hosts, faults)]
    return check_mutations(mutations, lambda: check_records(hosts, faults))


def check_mutated_applications(directories: list[Path]) -> bool:
    [record], (_, faults) = read_files(directories, RECORD_FILE_NAME, ApplicationRecord), read_records(directories)
    mutations = list(list_application_mutations(record, faults))
    return check_mutations(mutations, lambda: check_applications(record, faults, Verdict()))


def check_mutations(mutations: list[Mutation], run_checker: Callable[[], Verdict]) -> bool:
    baseline = run_checker().violations
    results = []
    for check, target, key, value in mutations:
        original = swap_value(target, key, value)
        results.append(len(run_checker().violations[check]) > len(baseline[check]))
        swap_value(target, key, original)
        print(f"{'detected' if results[-1] else 'MISSED  '} {check}: changed {key} of a {type(target).__name__}")
    print(f"{sum(results)} of {len(results)} mutations detected")
    return all(results)
