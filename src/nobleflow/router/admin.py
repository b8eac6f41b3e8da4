"""The operator's routes. Whichever process answers asks the others, so the answer covers the router or the cluster."""

import asyncio
import time
from collections.abc import Callable

from nobleflow.api.authentication import authorize_admin, authorize_metrics
from nobleflow.api.context import ApiContext
from nobleflow.api.http.messages import Response
from nobleflow.api.ledger_calls import call_ledger
from nobleflow.api.operations import DrainResult, ForceCloseResult, SegmentMember, SegmentReport
from nobleflow.api.responses import build_json_response
from nobleflow.api.routing import Request, Route
from nobleflow.cluster.interface import ProcessInfo
from nobleflow.cluster.membership import Membership
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.identifiers import (
    SEGMENT_ID_BYTES,
    ProcessId,
    SegmentId,
    build_process_id,
    get_segment_members,
    parse_receipt,
)
from nobleflow.protocol.ledger import ListWorkerAccounts, ReleaseSegment
from nobleflow.router.cluster_status import ProcessReport, build_cluster_status
from nobleflow.router.metrics import CONTENT_TYPE, format_metrics
from nobleflow.router.peer_calls import (
    ForceCloseSegment,
    GetStatus,
    InspectSegment,
    ListWorkers,
    PeerCaller,
    StartDrain,
)
from nobleflow.router.process_status import DRAIN_CHECK, PROCESSES_CHECK, ProcessStatus
from nobleflow.router.segment_copies import SegmentCopy, SegmentFaults, find_segment_faults, select_best_copy
from nobleflow.router.worker_list import build_worker_page
from nobleflow.scheduling.workers.history import HistoryTable

STATUS_CACHE_SECONDS = 0.1
WORKER_PAGE_SIZE = 5000
LEADER_WAIT_SECONDS = 4.0
"""A segment is closed by force only after this long without a leader, which covers an election past a hung disk."""
_LEADER_POLL_SECONDS = 0.5


class AdminApi:
    def __init__(
        self,
        context: ApiContext,
        membership: Membership,
        caller: PeerCaller,
        histories: HistoryTable,
        list_process_indexes: Callable[[], list[int]],
    ) -> None:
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
            Route("POST", "/admin/routers/{router_id}/drain", self._drain_router),
            Route("DELETE", "/admin/routers/{router_id}", self._retire_router),
            Route("GET", "/admin/segments/{segment}", self._inspect_segment),
            Route("POST", "/admin/segments/{segment}/force-close", self._force_close_segment),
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
        peers = self._membership.list_peers()
        processes = [self._context.process, *(peer.info for peer in peers if not peer.is_retired)]
        statuses = await self._collect_statuses([info.process_id for info in processes])
        reports = list(zip(processes, statuses, strict=True))
        faults = await self._find_segment_faults(reports)
        return build_json_response(build_cluster_status(self._context.process.router_id, reports, faults))

    async def _find_segment_faults(self, reports: list[ProcessReport]) -> SegmentFaults:
        """Ask again about each fault, because a segment opens and expires at different times on its members."""
        states = {info.process_id: status.segments.copy_states for info, status in reports if status}
        first = find_segment_faults(states)
        if not (suspect_ids := set.union(*first)):
            return first
        answers = await self._caller.call_processes(list(states), GetStatus(list(suspect_ids)))
        for process_id, answer in zip(states, answers, strict=True):
            if isinstance(answer, ProcessStatus):
                states[process_id] = answer.segments.copy_states
        second = find_segment_faults(states)
        return SegmentFaults(*map(set.intersection, first, second))

    async def _list_workers(self, request: Request) -> Response:
        authorize_admin(request)
        after = request.head.query.get("after")
        accounts = (await call_ledger(self._context, ListWorkerAccounts(after, WORKER_PAGE_SIZE))).accounts
        query = ListWorkers(after or "", WORKER_PAGE_SIZE)
        process_ids = [info.process_id for info in self._list_processes(only_alive=True)]
        answers = await self._caller.call_processes(process_ids, query)
        return build_json_response(
            build_worker_page(query, accounts, answers, self._histories.find_quarantined_workers())
        )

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
        process_ids = [
            info.process_id for info in self._list_processes(only_alive=False) if info.router_id == router_id
        ]
        if not process_ids:
            raise RequestError("not_found", f"{router_id=} is not a known router")
        if any(await self._collect_statuses(process_ids)):
            raise RequestError("invalid", f"{router_id=} is running; drain it first")
        self._membership.retire_router(router_id)
        return build_json_response(DrainResult(router_id, "down"))

    async def _inspect_segment(self, request: Request) -> Response:
        authorize_admin(request)
        segment_id = _parse_segment_id(request.path_parameters["segment"])
        router_ids = {info.process_id: info.router_id for info in self._list_processes(only_alive=False)}
        members = [
            SegmentMember(
                router_id=router_ids.get(process_id),
                phase=copy.phase if copy else "unreachable",
                is_leader=bool(copy and copy.is_leader),
                has_log=bool(copy and copy.log_position),
            )
            for process_id, copy in (await self._collect_copies(segment_id)).items()
        ]
        return build_json_response(SegmentReport(segment_id.hex(), members))

    async def _force_close_segment(self, request: Request) -> Response:
        authorize_admin(request)
        segment_id = _parse_segment_id(request.path_parameters["segment"])
        deadline = time.monotonic() + LEADER_WAIT_SECONDS
        while True:
            copies = {member_id: copy for member_id, copy in (await self._collect_copies(segment_id)).items() if copy}
            if any(copy.phase in ("closed", "deleted") for copy in copies.values()):
                return build_json_response(ForceCloseResult(segment_id.hex(), "already_closed"))
            if any(copy.is_forced_leader() for copy in copies.values()):
                return build_json_response(ForceCloseResult(segment_id.hex(), "closing"))
            has_waited = time.monotonic() >= deadline
            # A leader that answers alone may have lost its followers a moment ago.
            if any(copy.is_leader for copy in copies.values()) and (len(copies) > 1 or has_waited):
                raise RequestError("invalid", f"segment_id={segment_id.hex()} has a quorum and will close by itself")
            if has_waited:
                break
            await asyncio.sleep(_LEADER_POLL_SECONDS)
        if (best_id := select_best_copy(copies)) is not None:
            if await self._caller.call_processes([best_id], ForceCloseSegment(segment_id)) == [None]:
                raise RequestError("unavailable", "the member with the best copy did not answer")
            return build_json_response(ForceCloseResult(segment_id.hex(), "closing"))
        released = await call_ledger(self._context, ReleaseSegment(segment_id))
        return build_json_response(ForceCloseResult(segment_id.hex(), "released", released.count))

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

    async def _collect_copies(self, segment_id: SegmentId) -> dict[ProcessId, SegmentCopy | None]:
        """Return what each present member holds. Any process may have replaced a member, so all are asked."""
        named_ids = get_segment_members(segment_id)
        process_ids = [*{*named_ids, *(info.process_id for info in self._list_processes(only_alive=True))}]
        answers = zip(
            process_ids, await self._caller.call_processes(process_ids, InspectSegment(segment_id)), strict=True
        )
        copies = {key: copy for key, copy in answers if isinstance(copy, SegmentCopy) and key in copy.holder_ids}
        configurations = [copy.configuration for copy in copies.values() if copy.configuration]
        if configurations and not any(copy.phase in ("closed", "deleted") for copy in copies.values()):
            member_ids = max(configurations, key=lambda configuration: configuration.generation).member_ids
        else:
            member_ids = named_ids + tuple(key for copy in copies.values() for key in copy.holder_ids)
        return {member_id: copies.get(member_id) for member_id in member_ids}


def _build_check_response(failed_checks: list[str]) -> Response:
    document = {"status": "failed" if failed_checks else "ok", "failed_checks": failed_checks}
    return build_json_response(document, status=503 if failed_checks else 200)


def _parse_segment_id(text: str) -> SegmentId:
    try:
        return bytes.fromhex(text) if len(text) == 2 * SEGMENT_ID_BYTES and text.isalnum() else parse_receipt(text)[0]
    except ValueError:
        message = f"segment={text[:80]!r} must be a receipt or {2 * SEGMENT_ID_BYTES} hexadecimal digits"
        raise RequestError("invalid", message) from None
