"""Checks the partitions of a history in parallel, then the sums across them."""

import gc
import multiprocessing
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import TypeVar

from nobleflow.bench.checker.accounts import Reservation, check_earnings, check_wallets
from nobleflow.bench.checker.audits import AuditedPayments, check_penalties, check_refund
from nobleflow.bench.checker.billing import check_billing
from nobleflow.bench.checker.caches import CachedJob, check_caches, list_cached_jobs
from nobleflow.bench.checker.capacity import (
    MAX_CHECKED_SEARCHES,
    UnservedStream,
    check_search,
    check_unserved_streams,
    count_jobs_during,
    find_unserved_stream,
)
from nobleflow.bench.checker.delivery import check_delivery, check_request
from nobleflow.bench.checker.holding import HoldingEvidence, check_holding, compute_frame_delays
from nobleflow.bench.checker.results import CheckResult
from nobleflow.bench.checker.stream import CLOCK_TOLERANCE_SECONDS, StreamHistory
from nobleflow.bench.checker.termination import Search, check_termination, find_failed_search
from nobleflow.bench.checker.timeline import Timeline
from nobleflow.bench.history import (
    PARTITION_COUNT,
    ClaimRecord,
    JobRecord,
    RequestRecord,
    RunRecord,
    WalletRead,
    WorkerRecord,
    choose_reader_count,
    read_global_records,
    read_run_record,
    read_stream_records,
)

Value = TypeVar("Value")


@dataclass
class _PartitionSummary:
    result: CheckResult = field(default_factory=CheckResult)
    reservations_by_wallet: dict[str, list[Reservation]] = field(default_factory=lambda: defaultdict(list))
    payments: Counter[str] = field(default_factory=Counter)
    audited_payments: AuditedPayments = field(default_factory=AuditedPayments)
    failed_searches: list[Search] = field(default_factory=list)
    unserved_streams: list[UnservedStream] = field(default_factory=list)
    holding: HoldingEvidence = field(default_factory=HoldingEvidence)
    cached_jobs: list[CachedJob] = field(default_factory=list)


def check_history(
    directory: Path,
    *,
    resume_window_seconds: float | None = None,
    retention_seconds: float | None = None,
    process_count: int | None = None,
) -> CheckResult:
    """Return the violations in the history in `directory`, or raise HistoryError if it cannot be read.

    `resume_window_seconds` and `retention_seconds` replace the routers' settings that the history recorded.
    """
    run = read_run_record(directory)
    if resume_window_seconds is not None:
        run.resume_window_seconds = resume_window_seconds
    if retention_seconds is not None:
        run.retention_seconds = retention_seconds
    records = list(read_global_records(directory))
    timeline = Timeline(records)
    workers = [record for record in records if isinstance(record, WorkerRecord)]
    frame_delays = compute_frame_delays(run, workers)
    process_count = process_count or choose_reader_count(directory)

    total = _PartitionSummary()
    liars = {worker.worker_id: worker for worker in workers if worker.lie or worker.has_refused_falsely}
    check_partition = partial(_check_partition, directory, timeline, frame_delays, run, liars)
    for summary in _map_partitions(check_partition, process_count):
        total.audited_payments.merge(summary.audited_payments)
        total.result.merge(summary.result)
        total.payments.update(summary.payments)
        total.failed_searches += summary.failed_searches
        total.unserved_streams += summary.unserved_streams
        total.holding.merge(summary.holding)
        total.cached_jobs += summary.cached_jobs
        for wallet_id, reservations in summary.reservations_by_wallet.items():
            total.reservations_by_wallet[wallet_id] += reservations

    result = total.result
    check_wallets((read for read in records if isinstance(read, WalletRead)), total.reservations_by_wallet, result)
    check_earnings(workers, total.payments, result)
    check_penalties(workers, total.audited_payments, result)
    check_unserved_streams(total.unserved_streams, workers, timeline, result)
    check_holding(total.holding, result)
    check_caches(total.cached_jobs, result)
    if searches := total.failed_searches[:MAX_CHECKED_SEARCHES]:
        job_counts: list[Counter[str]] = [Counter() for _ in searches]
        for partition_counts in _map_partitions(partial(count_jobs_during, directory, searches), process_count):
            for counts, more_counts in zip(job_counts, partition_counts, strict=True):
                counts.update(more_counts)
        for search, counts in zip(searches, job_counts, strict=True):
            check_search(search, counts, workers, timeline, result)
    if not result.request_count:
        result.add_violation("incomplete_history", str(directory), "the history holds no request")
    return result


def _map_partitions(function: Callable[[int], Value], process_count: int) -> Iterator[Value]:
    if process_count == 1:
        yield from map(function, range(PARTITION_COUNT))
    else:
        # The records have no reference cycles.
        with ProcessPoolExecutor(process_count, multiprocessing.get_context("spawn"), gc.disable) as executor:
            yield from executor.map(function, range(PARTITION_COUNT))


def _check_partition(
    directory: Path,
    timeline: Timeline,
    frame_delays: dict[str, float],
    run: RunRecord,
    liars: dict[str, WorkerRecord],
    partition_index: int,
) -> _PartitionSummary:
    summary = _PartitionSummary()
    result = summary.result
    for stream in _read_streams(directory, partition_index, run, result):
        check_delivery(stream)
        check_termination(stream, timeline, run.resume_window_seconds)
        settlement = check_billing(stream, timeline, run)
        refund = check_refund(stream, settlement, liars, summary.audited_payments)
        result.refunded_stream_count += refund > 0
        if search := find_failed_search(stream, timeline):
            summary.failed_searches.append(search)
        if unserved_stream := find_unserved_stream(stream, timeline):
            summary.unserved_streams.append(unserved_stream)
        summary.holding.add_stream(stream, timeline, frame_delays)
        summary.cached_jobs += list_cached_jobs(stream)
        if settlement.worker_id is not None and settlement.payment:
            summary.payments[settlement.worker_id] += settlement.payment
        open_until = stream.surely_open_until - CLOCK_TOLERANCE_SECONDS
        summary.reservations_by_wallet[stream.request.wallet_id].append(
            Reservation(stream.accepted_at, open_until, settlement.reservation, settlement.charge, refund)
        )
        result.stream_count += 1
        result.interrupted_stream_count += stream.end is not None and stream.end.event == "interrupted"
        result.token_count += settlement.token_count
        result.handoff_count += max(0, len(stream.epochs) - 1)
        result.claim_count += len(stream.claims)
    return summary


def _read_streams(directory: Path, partition_index: int, run: RunRecord, result: CheckResult) -> list[StreamHistory]:
    """Group a partition's records by receipt, and check its requests."""
    records = list(read_stream_records(directory, partition_index))
    streams: dict[str, StreamHistory] = {}
    for request in records:
        if isinstance(request, RequestRecord):
            result.request_count += 1
            check_request(request, result)
            receipt = request.get_receipt()
            if receipt in streams:
                result.add_violation("duplicate_stream", receipt, "two request ids got this receipt")
            elif receipt is not None:
                streams[receipt] = StreamHistory(receipt, request, result, run.retention_seconds)
    for record in records:
        if isinstance(record, RequestRecord):
            continue
        stream = streams.get(record.receipt)
        if stream is None:
            # A stream whose receipt reached no client had no reader. The wallet's sum covers its charge.
            if isinstance(record, ClaimRecord) and record.amount:
                result.add_violation("wrong_claim_result", record.receipt, f"no client has the receipt of {record}")
        elif isinstance(record, JobRecord):
            stream.jobs.append(record)
        elif isinstance(record, ClaimRecord):
            stream.claims.append(record)
        else:
            stream.read = record
    return list(streams.values())
