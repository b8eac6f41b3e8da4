"""The operator's routes. Whichever process answers asks the others, so the answer covers the router or the cluster."""

import asyncio
import time
from collections.abc import Callable

import msgspec

from nobleflow.api.authentication import authorize_admin, authorize_metrics
from nobleflow.api.context import ApiContext
from nobleflow.api.http.messages import Response
from nobleflow.api.ledger_calls import call_ledger
from nobleflow.api.operations import ClusterStatus, DrainResult, RevocationReport
from nobleflow.api.responses import build_json_response
from nobleflow.api.routing import Request, Route
from nobleflow.cluster.interface import ProcessInfo
from nobleflow.cluster.membership import FAILURE_TIMEOUT_SECONDS, Membership
from nobleflow.journal.deletion.tombstones import SerialSet, build_serial_set
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.identifiers import (
    ProcessId,
    build_process_id,
)
from nobleflow.protocol.ledger import ListEnrollments, ListWorkerAccounts
from nobleflow.protocol.revocations import RevocationEntry
from nobleflow.router.admin import audit_routes
from nobleflow.router.admin.cluster_status import ProcessReport, build_cluster_status
from nobleflow.router.admin.metrics import CONTENT_TYPE, format_metrics
from nobleflow.router.admin.peer_calls import (
    ForgottenRouters,
    GetInventory,
    GetStatus,
    ListWorkers,
    PeerCaller,
    RetireRouter,
    StartDrain,
)
from nobleflow.router.admin.process_status import DRAIN_CHECK, PROCESSES_CHECK, ProcessStatus
from nobleflow.router.admin.segment_copies import SegmentFaults, find_segment_faults
from nobleflow.router.admin.segment_inventory import Inventory, InventoryFaults, find_inventory_faults, list_deficits
from nobleflow.router.admin.segment_routes import SegmentAdminApi
from nobleflow.router.admin.version_routes import VersionAdminApi
from nobleflow.router.admin.worker_list import build_worker_page
from nobleflow.scheduling.trust.history import HistoryTable

STATUS_CACHE_SECONDS = 0.1
WORKER_PAGE_SIZE = 5000
LAST_HEARTBEAT_TIMEOUT_SECONDS = FAILURE_TIMEOUT_SECONDS + 1


class AdminApi:
    def __init__(
        self,
        context: ApiContext,
        membership: Membership,
        caller: PeerCaller,
        histories: HistoryTable,
        list_process_indexes: Callable[[], list[int]],
        version_api: VersionAdminApi,
    ) -> None:
        self._version_api = version_api
        self._context = context
        self._membership = membership
        self._caller = caller
        self._histories = histories
        self._list_process_indexes = list_process_indexes
        self._local_statuses: asyncio.Task[dict[int, ProcessStatus | None]] | None = None
        self._local_statuses_time = 0.0

    def list_routes(self) -> list[Route]:
        return [
            Route("GET", "/healthz", self._check_health),
            Route("GET", "/readyz", self._check_readiness),
            Route("GET", "/metrics", self._export_metrics),
            Route("GET", "/admin/status", self._get_cluster_status),
            Route("GET", "/admin/workers", self._list_workers),
            Route("GET", "/admin/revocation", self._confirm_revocation),
            Route("POST", "/admin/routers/{router_id}/drain", self._drain_router),
            Route("DELETE", "/admin/routers/{router_id}", self._retire_router),
            *SegmentAdminApi(self._context, self._caller).list_routes(),
            *self._version_api.list_routes(),
            *audit_routes.routes,
        ]

    async def _check_health(self, request: Request) -> Response:
        statuses = (await self._get_local_statuses()).values()
        # The processes of a draining router exit one by one, which must not trigger a restart.
        is_draining = any(status and DRAIN_CHECK in status.failed_checks for status in statuses)
        return _build_check_response([PROCESSES_CHECK] if None in statuses and not is_draining else [])

    async def _check_readiness(self, request: Request) -> Response:
        statuses = (await self._get_local_statuses()).values()
        checks = {check for status in statuses for check in (status.failed_checks if status else [PROCESSES_CHECK])}
        return _build_check_response(sorted(checks))

    async def _export_metrics(self, request: Request) -> Response:
        authorize_metrics(request)
        body = format_metrics(await self._get_local_statuses())
        return Response(200, {"Content-Type": CONTENT_TYPE}, body)

    async def _get_cluster_status(self, request: Request) -> Response:
        authorize_admin(request)
        status = await self._build_cluster_status()
        if request.head.query.get("ledger_nodes") == "true":
            status.ledger_nodes = await self._version_api.probe_ledger_nodes()
            status.audits, status.audit_error = await audit_routes.read_backlog(self._context)
        status.cluster_version = self._version_api.cluster_version.value
        return build_json_response(status)

    async def _build_cluster_status(self) -> ClusterStatus:
        peers = self._membership.list_peers()
        processes = [self._context.process, *(peer.info for peer in peers if not peer.is_retired)]
        statuses = await self._collect_statuses([info.process_id for info in processes])
        reports = list(zip(processes, statuses, strict=True))
        inventory_faults = await self._find_inventory_faults(reports)
        faults = await self._find_segment_faults(reports)
        status = build_cluster_status(self._context.process.router_id, reports, faults, inventory_faults)
        status.forgotten_router_ids = self._membership.list_forgotten_routers()
        return status

    async def _find_segment_faults(self, reports: list[ProcessReport]) -> SegmentFaults:
        """Ask again about each fault, because a segment opens and expires at different times on its members."""
        states = {info.process_id: status.segments.copy_states for info, status in reports if status}
        first = find_segment_faults(states)
        if not (suspect_ids := set().union(*first)):
            return first
        answers = await self._caller.call_processes(list(states), GetStatus(list(suspect_ids)))
        for process_id, answer in zip(states, answers, strict=True):
            if isinstance(answer, ProcessStatus):
                states[process_id] = answer.segments.copy_states
        second = find_segment_faults(states)
        return SegmentFaults(
            first.unavailable_ids & second.unavailable_ids,
            {key: holder_ids for key, holder_ids in second.degraded_ids.items() if key in first.degraded_ids},
            # A segment that changed between the two faults has still not recovered.
            (first.repairing_ids & second.unavailable_ids)
            | (second.repairing_ids & (first.repairing_ids | first.unavailable_ids)),
        )

    async def _find_inventory_faults(self, reports: list[ProcessReport]) -> InventoryFaults:
        """One process of each router sends its whole inventory. All are then asked about what those leave in doubt."""
        statuses = {info: status for info, status in reports if status}
        sample_ids = {info.router_id: info.process_id for info in statuses}.values()
        inventories = await self._collect_inventories(list(sample_ids), ~SerialSet())
        serials = SerialSet()
        for inventory in inventories.values():
            serials |= inventory.known_serials
        serials -= build_serial_set({key for status in statuses.values() for key in status.segments.copy_states})
        serials = list_deficits(serials, inventories)[-1]
        if serials.ranges:
            inventories = await self._collect_inventories([info.process_id for info in statuses], serials)
        return find_inventory_faults(serials, inventories)

    async def _collect_inventories(
        self, process_ids: list[ProcessId], serials: SerialSet
    ) -> dict[ProcessId, Inventory]:
        answers = await self._caller.call_processes(process_ids, GetInventory(serials))
        return {key: answer for key, answer in zip(process_ids, answers, strict=True) if isinstance(answer, Inventory)}

    async def _list_workers(self, request: Request) -> Response:
        authorize_admin(request)
        after = request.head.query.get("after")
        accounts = (await call_ledger(self._context, ListWorkerAccounts(after, WORKER_PAGE_SIZE))).accounts
        enrolled_ids = []
        if self._context.cluster_version.allows_type(ListEnrollments):
            enrolled_ids = (await call_ledger(self._context, ListEnrollments(after, WORKER_PAGE_SIZE))).worker_ids
        query = ListWorkers(after or "", WORKER_PAGE_SIZE)
        process_ids = [info.process_id for info in self._list_processes(only_alive=True)]
        answers = await self._caller.call_processes(process_ids, query)
        return build_json_response(
            build_worker_page(query, accounts, enrolled_ids, answers, self._histories.find_quarantined_workers())
        )

    async def _confirm_revocation(self, request: Request) -> Response:
        authorize_admin(request)
        values = [request.head.query.get(name) for name in ("kind", "subject_id")]
        try:
            entry = msgspec.convert([*values, request.head.query.get("credential_id", "")], RevocationEntry)
        except msgspec.ValidationError as error:
            raise RequestError("invalid", f"kind and subject_id must name a revocation: {error}") from None
        return build_json_response(RevocationReport(await self._context.find_unconfirmed_routers(entry)))

    async def _drain_router(self, request: Request) -> Response:
        authorize_admin(request)
        router_id = request.path_parameters["router_id"]
        process_ids = [info.process_id for info in self._list_processes(only_alive=True) if info.router_id == router_id]
        if not process_ids:
            raise RequestError("not_found", f"{router_id=} is not a live router")
        if await self._caller.call_processes([min(process_ids)], StartDrain()) == [None]:
            raise RequestError("unavailable", f"{router_id=} did not answer")
        return build_json_response(DrainResult(router_id, "draining"), status=202)

    async def _retire_router(self, request: Request) -> Response:
        authorize_admin(request)
        router_id = request.path_parameters["router_id"]
        powered_off_ids = request.head.query.get("powered_off", "").split(",")
        if reason := (await self._build_cluster_status()).find_minority_reason([router_id, *powered_off_ids]):
            raise RequestError("unavailable", reason)
        process_ids = [
            info.process_id for info in self._list_processes(only_alive=False) if info.router_id == router_id
        ]
        if any(await self._collect_statuses(process_ids)):
            raise RequestError("invalid", f"{router_id=} is running; drain it first")
        await self._wait_for_last_heartbeat(router_id)
        # Gossip carries no retirement to a process that has forgotten the router.
        alive_ids = [info.process_id for info in self._list_processes(only_alive=True)]
        answers = await self._caller.call_processes(alive_ids, RetireRouter(router_id))
        was_forgotten = any(isinstance(item, ForgottenRouters) and router_id in item.router_ids for item in answers)
        if not (process_ids or was_forgotten):
            if None in answers:
                raise RequestError("unavailable", "a router did not answer; repeat the request")
            raise RequestError("not_found", f"{router_id=} is not a live router, nor one that is down")
        self._membership.retire_router(router_id)
        return build_json_response(DrainResult(router_id, "down"))

    async def _wait_for_last_heartbeat(self, router_id: str) -> None:
        """Heartbeats are relayed, so they show a router behind a cut link, whose resets clear `is_alive`."""
        deadline = time.monotonic() + LAST_HEARTBEAT_TIMEOUT_SECONDS
        peers = [peer for peer in self._membership.list_peers() if peer.info.router_id == router_id]
        while any(peer.heartbeat_time > time.monotonic() - FAILURE_TIMEOUT_SECONDS for peer in peers):
            if time.monotonic() > deadline:
                message = f"{router_id=} is running, but this router does not reach it; drain it through another"
                raise RequestError("unavailable", message)
            await asyncio.sleep(0.1)

    async def _get_local_statuses(self) -> dict[int, ProcessStatus | None]:
        """Health checks need no credential, so a flood of requests must not multiply into calls to every process."""
        now = time.monotonic()
        if self._local_statuses is None or now - self._local_statuses_time > STATUS_CACHE_SECONDS:
            self._local_statuses = asyncio.create_task(self._collect_local_statuses())
            self._local_statuses_time = now
        return await asyncio.shield(self._local_statuses)

    async def _collect_local_statuses(self) -> dict[int, ProcessStatus | None]:
        indexes = self._list_process_indexes()
        process_ids = [build_process_id(self._context.process.router_id, index) for index in indexes]
        return dict(zip(indexes, await self._collect_statuses(process_ids), strict=True))

    def _list_processes(self, *, only_alive: bool) -> list[ProcessInfo]:
        peers = self._membership.list_peers()
        return [self._context.process, *(peer.info for peer in peers if peer.is_alive or not only_alive)]

    async def _collect_statuses(self, process_ids: list[ProcessId]) -> list[ProcessStatus | None]:
        alive_ids = [*{info.process_id for info in self._list_processes(only_alive=True)}.intersection(process_ids)]
        answers = dict(zip(alive_ids, await self._caller.call_processes(alive_ids, GetStatus()), strict=True))
        return [answer if isinstance(answer, ProcessStatus) else None for answer in map(answers.get, process_ids)]


def _build_check_response(failed_checks: list[str]) -> Response:
    document = {"status": "failed" if failed_checks else "ok", "failed_checks": failed_checks}
    return build_json_response(document, status=503 if failed_checks else 200)
