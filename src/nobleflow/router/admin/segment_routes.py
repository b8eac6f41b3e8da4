"""The operator's routes for one segment."""

import asyncio
import re
import time
from collections.abc import Collection

from msgspec.structs import replace

from nobleflow.api.authentication import authorize_admin
from nobleflow.api.context import ApiContext
from nobleflow.api.http.messages import Response
from nobleflow.api.ledger_calls import call_ledger
from nobleflow.api.operations import ForceCloseResult, SegmentMember, SegmentReport
from nobleflow.api.responses import build_json_response
from nobleflow.api.routing import Request, Route
from nobleflow.journal.consensus.voter_configuration import decode_configuration
from nobleflow.journal.deletion.tombstones import SerialSet, build_serial_set
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.identifiers import (
    SEGMENT_ID_BYTES,
    ProcessId,
    SegmentId,
    get_segment_members,
    get_segment_serial,
    parse_receipt,
)
from nobleflow.protocol.ledger import ListReceipts, RecordGeneration, ReleaseSegment, RevokeSegment
from nobleflow.router.admin.peer_calls import (
    ForceCloseSegment,
    GetInventory,
    GetStatus,
    InspectSegment,
    PeerCaller,
    StoreTombstones,
)
from nobleflow.router.admin.process_status import ProcessStatus
from nobleflow.router.admin.segment_copies import SegmentCopy, select_best_copy, select_member_copies
from nobleflow.router.admin.segment_inventory import Inventory

LEADER_WAIT_SECONDS = 4.0
"""A segment is closed by force only after this long without a leader, which covers an election past a hung disk."""
COPY_WAIT_SECONDS = 15.0
"""A segment is given up only after its unreachable members have been silent this long, which covers a restart."""
_POLL_SECONDS = 0.5
_RECEIPT_PAGE_SIZE = 1000


class SegmentAdminApi:
    def __init__(self, context: ApiContext, caller: PeerCaller) -> None:
        self._context = context
        self._membership = context.membership
        self._caller = caller

    def list_routes(self) -> list[Route]:
        return [
            Route("GET", "/admin/segments/{segment}", self._inspect_segment),
            Route("POST", "/admin/segments/{segment}/force-close", self._force_close_segment),
        ]

    async def _inspect_segment(self, request: Request) -> Response:
        authorize_admin(request)
        segment_id = await self._resolve_segment_id(request.path_parameters["segment"])
        router_ids = self._get_router_ids()
        members = [
            SegmentMember(
                router_id=router_ids.get(process_id),
                phase=copy.phase if copy else "unreachable",
                is_leader=bool(copy and copy.is_leader),
                has_log=bool(copy and copy.log_position),
            )
            for process_id, copy in select_member_copies(segment_id, await self._collect_copies(segment_id)).items()
        ]
        return build_json_response(SegmentReport(segment_id.hex(), members))

    async def _force_close_segment(self, request: Request) -> Response:
        authorize_admin(request)
        segment_id = await self._resolve_segment_id(request.path_parameters["segment"])
        powered_off = request.head.query.get("powered_off")
        powered_off_ids = None if powered_off is None else powered_off.split(",")
        return build_json_response(await self.force_close(segment_id, powered_off_ids))

    async def force_close(self, segment_id: SegmentId, powered_off_ids: Collection[str] | None) -> ForceCloseResult:
        """Change nothing unless `powered_off_ids`, the operator's confirmation, has every router of a missing member.

        Raise RequestError while the segment has a quorum, a running process is silent, or the ledger does not answer.
        """
        start_time = time.monotonic()
        running_ids: set[ProcessId] = set()
        while True:
            answers = await self._collect_copies(segment_id)
            running_ids.update(answers)
            members = select_member_copies(segment_id, answers)
            copies = {member_id: copy for member_id, copy in members.items() if copy}
            if any(copy.phase in ("closed", "deleted") for copy in answers.values()):
                return ForceCloseResult(segment_id.hex(), "already_closed")
            if any(copy.is_forced_leader() for copy in copies.values()):
                return ForceCloseResult(segment_id.hex(), "closing")
            has_copy = any(copy.log_position or copy.has_archive for copy in copies.values())
            wait_seconds = LEADER_WAIT_SECONDS if has_copy or copies == members else COPY_WAIT_SECONDS
            has_waited = time.monotonic() >= start_time + wait_seconds
            has_leader = any(copy.is_leader for copy in copies.values())
            follows_silent_leader = any(copy.leader_id not in (None, *answers) for copy in copies.values())
            # A leader that answers alone may have lost its followers a moment ago, and a follower its leader.
            if (has_leader and len(copies) > 1) or (has_waited and (has_leader or follows_silent_leader)):
                raise RequestError("invalid", f"segment_id={segment_id.hex()} has a quorum and will close by itself")
            if has_waited or powered_off_ids is None:
                break
            await asyncio.sleep(_POLL_SECONDS)
        missing_ids = await self._list_missing_routers(segment_id, members.keys(), answers.keys())
        if powered_off_ids is not None:
            self._check_silent_routers(missing_ids, answers.keys(), running_ids)
        if powered_off_ids is None or not set(missing_ids).issubset(powered_off_ids):
            return ForceCloseResult(segment_id.hex(), "needs_confirmation", missing_router_ids=missing_ids)
        return replace(await self._close_with_copies(segment_id, copies), missing_router_ids=missing_ids)

    async def _list_missing_routers(
        self, segment_id: SegmentId, member_ids: Collection[ProcessId], answered_ids: Collection[ProcessId]
    ) -> list[str]:
        """The ledger knows the present members even if only former ones answer."""
        missing_ids = set(filter(None, member_ids))
        if not self._is_revoked(segment_id):
            record = await call_ledger(self._context, RecordGeneration(segment_id, 0))
            missing_ids.update(decode_configuration(record.configuration).member_ids if record.configuration else ())
        router_ids = self._get_router_ids()
        return sorted({router_ids.get(key, f"unknown-{key:x}") for key in missing_ids.difference(answered_ids)})

    def _check_silent_routers(
        self, missing_ids: Collection[str], answered_ids: Collection[ProcessId], running_ids: Collection[ProcessId]
    ) -> None:
        """Heartbeats are relayed, so a peer is alive here while any router that this one reaches can reach it."""
        peers = self._membership.list_peers()
        running = [peer.info for peer in peers if peer.is_alive or peer.info.process_id in running_ids]
        if silent_router_ids := {
            info.router_id
            for info in (self._context.process, *running)
            if info.process_id not in answered_ids or info.router_id in missing_ids
        }:
            message = f"router_ids={sorted(silent_router_ids)} are running and did not answer; nothing was changed"
            raise RequestError("unavailable", message)

    async def _close_with_copies(self, segment_id: SegmentId, copies: dict[ProcessId, SegmentCopy]) -> ForceCloseResult:
        best_id = next((key for key, copy in copies.items() if copy.has_archive), select_best_copy(copies))
        if best_id is not None:
            if not self._is_revoked(segment_id):  # Before any stream ends, so that no member is confirmed afterwards.
                await call_ledger(self._context, RevokeSegment(segment_id))
            if await self._caller.call_processes([best_id], ForceCloseSegment(segment_id)) == [None]:
                raise RequestError("unavailable", "the member with the best copy did not answer")
            return ForceCloseResult(segment_id.hex(), "closing")
        released_count = 0
        if any(get_segment_members(segment_id)):
            released_count = (await call_ledger(self._context, ReleaseSegment(segment_id))).count
        elif await self._find_segment_id(get_segment_serial(segment_id)) != segment_id:
            raise RequestError("unavailable", "a router has returned with a copy; nothing was changed")
        # A log on a disk that cannot write still has the segment's charged answers.
        if not any(copy.log_position for copy in copies.values()):
            await self._caller.call_processes(self._list_alive_ids(), StoreTombstones(build_serial_set([segment_id])))
        return ForceCloseResult(segment_id.hex(), "released", released_count)

    def _is_revoked(self, segment_id: SegmentId) -> bool:
        return segment_id in self._context.revocations.released_segment_ids

    def _get_router_ids(self) -> dict[ProcessId, str]:
        infos = self._context.process, *(peer.info for peer in self._membership.list_peers())
        return {info.process_id: info.router_id for info in infos}

    def _list_alive_ids(self) -> list[ProcessId]:
        peers = self._membership.list_peers()
        return [self._context.process.process_id, *(peer.info.process_id for peer in peers if peer.is_alive)]

    async def _collect_copies(self, segment_id: SegmentId) -> dict[ProcessId, SegmentCopy]:
        """Any process may have replaced a member, so all are asked."""
        process_ids = [*{*get_segment_members(segment_id), *self._list_alive_ids()}]
        answers = await self._caller.call_processes(process_ids, InspectSegment(segment_id))
        return {key: copy for key, copy in zip(process_ids, answers, strict=True) if isinstance(copy, SegmentCopy)}

    async def _resolve_segment_id(self, text: str) -> SegmentId:
        if re.fullmatch("[0-9a-fA-F]{16}", text):
            query = GetInventory(SerialSet(int(text, 16).to_bytes(8, "little") * 2))
            answers = await self._caller.call_processes(self._list_alive_ids(), query)
            if not any(isinstance(answer, Inventory) and answer.known_serials.ranges for answer in answers):
                raise RequestError("not_found", f"no router knows a segment with serial={text!r}")
            return await self._find_segment_id(int(text, 16))
        try:
            is_segment_id = len(text) == 2 * SEGMENT_ID_BYTES and text.isalnum()
            return bytes.fromhex(text) if is_segment_id else parse_receipt(text).segment_id
        except ValueError:
            message = f"segment={text[:80]!r} must be a receipt, or 16 or {2 * SEGMENT_ID_BYTES} hexadecimal digits"
            raise RequestError("invalid", message) from None

    async def _find_segment_id(self, serial: int) -> SegmentId:
        """Search the copies and the open receipts. If neither has `serial`, return an id without time and members."""
        for status in await self._caller.call_processes(self._list_alive_ids(), GetStatus()):
            if not isinstance(status, ProcessStatus):
                raise RequestError("unavailable", "a running router did not answer; nothing was changed")
            for segment_id in status.segments.copy_states:
                if get_segment_serial(segment_id) == serial:
                    return segment_id
        before = None
        while True:
            query = ListReceipts(only_open=True, before=before, limit=_RECEIPT_PAGE_SIZE)
            if not (receipts := (await call_ledger(self._context, query)).receipts):
                return (bytes(4) + serial.to_bytes(8)).ljust(SEGMENT_ID_BYTES, b"\0")
            for segment_id, _ in (parse_receipt(info.receipt) for info in receipts):
                if get_segment_serial(segment_id) == serial:
                    return segment_id
            before = receipts[-1].receipt
