"""Sums the statuses of all processes into the document of /admin/status."""

import itertools
from collections import defaultdict
from collections.abc import Iterable, Mapping, Sequence

from msgspec.structs import astuple

from nobleflow.api.operations import (
    ClusterStatus,
    ClusterTotals,
    ModelState,
    ModelStatus,
    Percentiles,
    RouterState,
    RouterStatus,
    SettingValue,
)
from nobleflow.cluster.interface import PoolLoad, ProcessInfo
from nobleflow.journal.consensus.voter_configuration import REPLICA_COUNT
from nobleflow.protocol.identifiers import count_routers, is_same_router
from nobleflow.protocol.secret_versions import find_outdated_versions
from nobleflow.router.admin.process_status import DRAIN_CHECK, PROCESSES_CHECK, ProcessStatus
from nobleflow.router.admin.segment_copies import SegmentFaults
from nobleflow.router.admin.segment_inventory import InventoryFaults
from nobleflow.router.config_changes import flatten_setting
from nobleflow.streams.metrics import STALL_BUCKET_SECONDS

MAX_LISTED_SEGMENTS = 100
SECRETS_FILE_CHECK = "secrets_file"
"""Another router has a newer file. That alone leaves a router ready, since every rotation passes through it."""

ProcessReport = tuple[ProcessInfo, ProcessStatus | None]
"""The status is None for a process that is dead or did not answer."""


def build_cluster_status(
    answering_router_id: str, reports: Sequence[ProcessReport], faults: SegmentFaults, inventory_faults: InventoryFaults
) -> ClusterStatus:
    ordered_reports = sorted(reports, key=lambda report: (report[0].router_id, report[0].process_id))
    routers = [
        _build_router_status(list(router_reports), faults)
        for _, router_reports in itertools.groupby(ordered_reports, key=lambda report: report[0].router_id)
    ]
    statuses = [status for _, status in reports if status]
    outdated = find_outdated_versions([status.secret_versions for status in statuses if status.secret_versions])
    outdated_ids = {info.router_id for info, status in reports if status and status.secret_versions in outdated}
    for router in routers:
        if router.router_id in outdated_ids:
            router.failed_checks.append(SECRETS_FILE_CHECK)
    totals = ClusterTotals(
        worker_count=sum(router.worker_count for router in routers),
        free_slot_count=sum(router.free_slot_count for router in routers),
        stream_count=sum(router.stream_count for router in routers),
        delivered_token_count=sum(status.streams.delivered_token_count for status in statuses),
        handoff_count=sum(sum(status.streams.handoff_counts.values()) for status in statuses),
        pending_settlement_count=sum(status.streams.pending_settlement_count for status in statuses),
        ledger_outage_seconds=round(max(status.runtime.ledger_outage_seconds for status in statuses), 3),
        unavailable_segment_count=len(faults.unavailable_ids) + inventory_faults.missing_serials.count_segments(),
        degraded_segment_count=len(faults.degraded_ids) + inventory_faults.degraded_count,
        min_copy_count=min([inventory_faults.min_copy_count, *map(count_routers, faults.degraded_ids.values())]),
        old_credential_worker_count=sum(status.runtime.old_credential_worker_count for status in statuses),
        repairing_segment_count=len(faults.repairing_ids),
        missing_copy_count=sum(status.journal.missing_item_count for status in statuses),
    )
    totals.has_lost_all_workers = not totals.worker_count and any(status.runtime.has_had_workers for status in statuses)
    counts = [sum(column) for column in zip(*(status.streams.stall.bucket_counts for status in statuses), strict=True)]
    stalls = Percentiles(sum(counts), estimate_quantile(counts, 0.5), estimate_quantile(counts, 0.99))
    unavailable_segments = itertools.chain(
        (segment_id.hex() for segment_id in sorted(faults.unavailable_ids)),
        (f"{serial:016x}" for serial in inventory_faults.missing_serials.iterate_serials()),
    )
    return ClusterStatus(
        answering_router_id,
        routers,
        totals,
        stalls,
        list(itertools.islice(unavailable_segments, MAX_LISTED_SEGMENTS)),
        differing_settings=find_differing_settings(
            [(info.router_id, status.shared_settings) for info, status in reports if status]
        ),
        models=describe_models(statuses),
    )


def describe_models(statuses: Sequence[ProcessStatus]) -> list[ModelStatus]:
    models = []
    for name in sorted({name for status in statuses for name in status.load.pools}):
        pools = [status.load.pools[name] for status in statuses if name in status.load.pools]
        total = PoolLoad(*map(sum, zip(*map(astuple, pools), strict=True)))
        state: ModelState = "serving" if total.available_slot_count else "full"
        if not total.worker_count:
            state = "down" if any(name in status.runtime.served_models for status in statuses) else "new"
        slot_counts = total.slot_count, total.used_slot_count, total.available_slot_count
        denial_count = sum(status.streams.denial_counts.get(name, 0) for status in statuses)
        models.append(ModelStatus(name, state, total.worker_count, *slot_counts, denial_count))
    return models


def find_differing_settings(process_settings: Iterable[tuple[str, Mapping[str, str]]]) -> list[SettingValue]:
    """Take each process's router id and settings. A setting is compared among the processes that report it.

    So a missing model differs only in `models`, and a setting that only a later release has differs nowhere.
    """
    router_ids: defaultdict[str, defaultdict[str, set[str]]] = defaultdict(lambda: defaultdict(set))
    for router_id, settings in process_settings:
        for setting, value in itertools.chain(*itertools.starmap(flatten_setting, settings.items())):
            router_ids[setting][value].add(router_id)
    return [
        SettingValue(setting, value, sorted(ids))
        for setting, ids_by_value in sorted(router_ids.items())
        if len(ids_by_value) > 1
        for value, ids in sorted(ids_by_value.items())
    ]


def estimate_quantile(bucket_counts: Sequence[int], quantile: float) -> float | None:
    """Interpolate as Prometheus does: linearly within a bucket, and never beyond the last bound."""
    rank = quantile * sum(bucket_counts)
    if rank == 0:
        return None
    for (lower, upper), count in zip(itertools.pairwise((0, *STALL_BUCKET_SECONDS)), bucket_counts, strict=False):
        if rank <= count:
            return round(lower + (upper - lower) * rank / count, 3)
        rank -= count
    return STALL_BUCKET_SECONDS[-1]


def _build_router_status(reports: list[ProcessReport], faults: SegmentFaults) -> RouterStatus:
    info = reports[0][0]
    statuses = [status for _, status in reports if status]
    # A router that restarted with fewer processes leaves dead entries, so its own count takes precedence.
    process_count = statuses[0].process_count if statuses else len(reports)
    failed_checks = {check for status in statuses for check in status.failed_checks}
    if len(statuses) < process_count:
        failed_checks.add(PROCESSES_CHECK)
    state: RouterState = "serving"
    if not statuses:
        state = "down"
    elif failed_checks:
        state = "draining" if DRAIN_CHECK in failed_checks else "unready"
    pools = [pool for status in statuses for pool in status.load.pools.values()]
    return RouterStatus(
        router_id=info.router_id,
        zone=info.zone,
        url=info.client_url,
        state=state,
        process_count=process_count,
        alive_process_count=len(statuses),
        worker_count=sum(status.runtime.worker_connection_count for status in statuses),
        free_slot_count=sum(pool.free_slot_count for pool in pools),
        stream_count=sum(status.load.stream_count for status in statuses),
        cpu_utilization=round(max((status.runtime.cpu_utilization for status in statuses), default=0.0), 3),
        failed_checks=sorted(failed_checks),
        min_other_copy_count=min(
            (
                count_routers(key for key in holder_ids if not is_same_router(key, info.process_id))
                for holder_ids in faults.degraded_ids.values()
            ),
            default=REPLICA_COUNT - 1,
        ),
        versions=info.versions,
        config_error=max((status.config_error for status in statuses), default=""),
        restart_settings=sorted({name for status in statuses for name in status.restart_settings}),
    )
