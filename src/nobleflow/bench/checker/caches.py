"""Promise 6: a worker's cache serves each context only to the wallet that it came from."""

from collections.abc import Sequence
from typing import NamedTuple

from nobleflow.bench.checker.results import CheckResult
from nobleflow.bench.checker.stream import StreamHistory
from nobleflow.bench.history import CacheUse


class CachedJob(NamedTuple):
    """A job on a worker that has a cache."""

    receipt: str
    wallet_id: str
    worker_id: str
    prepared_at: float
    use: CacheUse


def list_cached_jobs(stream: StreamHistory) -> list[CachedJob]:
    return [
        CachedJob(stream.receipt, stream.request.wallet_id, job.worker_id, job.prepared_at, job.cache_use)
        for job in stream.jobs
        if job.cache_use is not None
    ]


def check_caches(jobs: Sequence[CachedJob], result: CheckResult) -> None:
    """The prompts of two wallets rarely start alike, so a router's mistake shows as a shared scope, not as a reuse."""
    wallet_ids = {job.receipt: job.wallet_id for job in jobs}
    first_jobs_by_scope: dict[tuple[str, bytes], CachedJob] = {}
    for job in jobs:
        use = job.use
        if use.source_receipt in wallet_ids and wallet_ids[use.source_receipt] != job.wallet_id:
            message = f"{job.worker_id} reused {use.token_count} tokens of {use.source_receipt}, of another wallet"
            result.add_violation("foreign_cache_reuse", job.receipt, message, time=job.prepared_at)
        first_job = first_jobs_by_scope.setdefault((job.worker_id, use.scope), job)
        if use.scope and first_job.wallet_id != job.wallet_id:
            message = f"{job.worker_id} got cache_scope={use.scope!r} also for {first_job.receipt}, of another wallet"
            result.add_violation("shared_cache_scope", job.receipt, message, time=job.prepared_at)
