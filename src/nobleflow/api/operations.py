"""The JSON documents of the operator's routes, which the routers write and the command line reads."""

from collections.abc import Collection
from typing import Literal

from msgspec import Struct

from nobleflow.protocol.audits import AuditBacklog
from nobleflow.protocol.standing import WorkerStatus
from nobleflow.protocol.versions import FIRST_VERSION, VersionRange

MIN_ROUTER_COUNT = 3
RECOVERY_CHECK = "recovery"

RouterState = Literal["serving", "unready", "draining", "down"]
ModelState = Literal["serving", "full", "down", "new"]


class RouterStatus(Struct):
    router_id: str
    zone: str
    url: str
    state: RouterState
    process_count: int
    alive_process_count: int
    worker_count: int
    free_slot_count: int
    stream_count: int
    cpu_utilization: float
    """The busy share of the busiest process."""
    failed_checks: list[str]
    min_other_copy_count: int = MIN_ROUTER_COUNT - 1
    """The fewest complete copies that any segment has on the other routers, up to 2."""
    versions: VersionRange | None = None
    """The cluster versions that its release supports. For a router that is down, those of its last start."""
    config_error: str = ""
    """Why it has not applied its present configuration file or vocabulary files."""
    restart_settings: list[str] = []
    """The changed settings in its file that apply only after a restart."""


class ModelStatus(Struct):
    """The capacity for one model, summed over the live processes."""

    model: str
    state: ModelState
    """`full` has no spare slot. `down` has lost all its workers, and `new` has not had any."""
    worker_count: int
    slot_count: int
    used_slot_count: int
    spare_slot_count: int
    """What new requests may use: the free slots and those of unread streams, beyond the headroom for handoffs."""
    denial_count: int
    """Requests that found no slot, since each process started."""


class SettingValue(Struct):
    """One of several values of a setting that must be equal on all routers."""

    setting: str
    value: str
    """As JSON."""
    router_ids: list[str]


class LedgerNodeVersions(Struct):
    address: str
    versions: VersionRange | None
    """None if it does not answer."""


class ClusterTotals(Struct):
    """Sums over the live processes. A counter covers the time since its process started."""

    worker_count: int
    free_slot_count: int
    stream_count: int
    delivered_token_count: int
    handoff_count: int
    pending_settlement_count: int
    ledger_outage_seconds: float
    """The longest time for which the ledger has failed to answer a process; 0 while it answers all."""
    unavailable_segment_count: int
    """Segments whose streams wait: open ones without a leader, and any that no running router serves."""
    degraded_segment_count: int
    """Segments of which fewer than three routers have a complete copy."""
    missing_copy_count: int
    """Copies of ended streams that are damaged or not fetched yet."""
    repairing_segment_count: int = 0
    """Open segments with a voter that is down or behind, and has not been replaced or removed yet."""
    old_credential_worker_count: int = 0
    """Connected workers that would be refused if the old signing secret were retired now."""
    has_lost_all_workers: bool = False
    min_copy_count: int = MIN_ROUTER_COUNT
    """The fewest running routers that have a complete copy, or the tombstone, of any segment, up to 3."""


class Percentiles(Struct):
    """Interpolated within histogram buckets. None while `count` is 0."""

    count: int
    p50: float | None
    p99: float | None


class ClusterStatus(Struct):
    answering_router_id: str
    routers: list[RouterStatus]
    totals: ClusterTotals
    stall_seconds: Percentiles
    unavailable_segments: list[str] = []
    """The ids of up to 100. One of which no running router has a copy is named by its serial number."""
    cluster_version: int = FIRST_VERSION
    ledger_nodes: list[LedgerNodeVersions] = []
    """Only for the query `ledger_nodes=true`, because a node that is down delays the answer."""
    differing_settings: list[SettingValue] = []
    models: list[ModelStatus] = []
    audits: AuditBacklog | None = None
    """With `ledger_nodes`, if a model has audits and the ledger answers."""
    audit_error: str | None = None
    """With `ledger_nodes`, why the answers of such a model are not being audited."""
    forgotten_router_ids: list[str] = []
    """They have been down for `member_retention_seconds`, and have not been retired."""

    def find_minority_reason(self, excluded_ids: Collection[str]) -> str | None:
        """Return why the answering router may be cut off: it does not reach most routers outside `excluded_ids`."""
        running_ids = {router.router_id for router in self.routers if router.state != "down"}
        known_ids = {*(router.router_id for router in self.routers), *self.forgotten_router_ids}
        silent_ids = sorted(known_ids.difference(running_ids, excluded_ids))
        if not silent_ids or len(running_ids.difference(excluded_ids)) > len(silent_ids):
            return None
        return (
            f"router_id={self.answering_router_id!r} may be cut off, because it does not reach {silent_ids}; "
            "restore the network, or name each one that is powered off in `nobleflow drain --powered-off`"
        )

    def has_config_problem(self) -> bool:
        """A setting that awaits a restart is none: it is the usual state before a rolling restart."""
        return bool(self.differing_settings) or any(router.config_error for router in self.routers)

    def is_healthy(self) -> bool:
        """Return whether routers, models, the ledger and audits all work, and all streams have three copies."""
        are_all_serving = all(router.state == "serving" and not router.failed_checks for router in self.routers)
        has_outage = self.totals.ledger_outage_seconds or self.totals.has_lost_all_workers
        has_lost_model = any(model.state == "down" for model in self.models)
        has_unaudited_workers = self.audit_error and any(model.worker_count for model in self.models)
        return are_all_serving and self.is_redundant() and not (has_outage or has_lost_model or has_unaudited_workers)

    def is_redundant(self) -> bool:
        """Return whether every stream, and every new one, has three reachable copies."""
        totals = self.totals
        running = [router for router in self.routers if router.state != "down"]
        return (
            len(running) >= MIN_ROUTER_COUNT
            and not any(RECOVERY_CHECK in router.failed_checks for router in running)
            and not (totals.unavailable_segment_count or totals.degraded_segment_count or totals.missing_copy_count)
        )


class DrainResult(Struct):
    router_id: str
    state: RouterState


class FinalizeResult(Struct):
    previous_version: int
    cluster_version: int
    unconfirmed_nodes: list[str]
    """They failed during the command, and adopt the version with their next link."""


class RevocationReport(Struct):
    unconfirmed_router_ids: list[str]


class SegmentMember(Struct):
    router_id: str | None
    """None for a router that the cluster has forgotten."""
    phase: str
    is_leader: bool
    has_log: bool


class SegmentReport(Struct):
    segment_id: str
    members: list[SegmentMember]


class ForceCloseResult(Struct):
    segment_id: str
    outcome: Literal["needs_confirmation", "closing", "released", "already_closed"]
    released_reservation_count: int = 0
    missing_router_ids: list[str] = []
    """The routers of the members that do not answer, which must be powered off."""


class WorkerPage(Struct):
    workers: list[WorkerStatus]
    silent_process_count: int
    """Live processes that did not answer. Their workers lack `connection`, or are missing."""
