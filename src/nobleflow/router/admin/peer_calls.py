"""Operator requests that one router process makes of others, and their answers."""

import asyncio
import itertools
from collections.abc import Callable, Sequence
from typing import ClassVar

from msgspec import Struct

from nobleflow.cluster.interface import Peer, ProcessInfo
from nobleflow.cluster.topology import NEIGHBOR_DISTANCE
from nobleflow.journal.deletion.tombstones import SerialSet
from nobleflow.protocol.identifiers import ProcessId, SegmentId
from nobleflow.protocol.revocations import RevocationEntry
from nobleflow.protocol.secret_versions import SecretVersions
from nobleflow.protocol.standing import WorkerConnectionStatus
from nobleflow.router.admin.process_status import ProcessStatus
from nobleflow.router.admin.segment_copies import SegmentCopy
from nobleflow.router.admin.segment_inventory import Inventory

CALL_TIMEOUT_SECONDS = 1.0


class GetStatus(Struct, tag=True):
    queried_segment_ids: list[SegmentId] = []
    """The status names those of them that have been deleted."""


class StartDrain(Struct, tag=True):
    """Drain the whole router of the receiver. Answered like GetStatus."""


class RetireRouter(Struct, tag=True):
    """Record that a router which gossip has forgotten is removed. The answer is the list before that."""

    router_id: str


class ForgottenRouters(Struct, tag=True):
    router_ids: list[str]


class InspectSegment(Struct, tag=True):
    segment_id: SegmentId


class ForceCloseSegment(Struct, tag=True):
    segment_id: SegmentId


class GetInventory(Struct, tag=True):
    serials: SerialSet


class StoreTombstones(Struct, tag=True):
    """Answered like GetStatus."""

    tombstones: SerialSet


class ListWorkers(Struct, tag=True):
    """Ask for the first `limit` connected workers whose ids follow `after`."""

    after: str
    limit: int


class ConnectedWorkers(Struct, tag=True):
    workers: dict[str, WorkerConnectionStatus]


class InspectWorker(Struct, tag=True):
    min_cluster_version: ClassVar[int] = 2

    worker_id: str


class WorkerActivity(Struct, tag=True):
    """The times are on the sender's monotonic clock."""

    min_cluster_version: ClassVar[int] = 2

    connection: WorkerConnectionStatus | None = None
    answered_at: float = 0.0
    active_at: float = 0.0
    """The worker has used the connection after this time."""


class PullRevocations(Struct, tag=True):
    """Ask for the entries from `start_index` on, or from 0 if the receiver has another `boot_id`."""

    boot_id: int
    start_index: int
    digest: int
    """Of the sender's list. A receiver with the same one sends no entries."""


class RevocationPage(Struct, tag=True):
    boot_id: int
    entries: list[RevocationEntry]
    end_index: int
    total_count: int
    is_loaded: bool
    """False if the sender has never had a complete list."""
    has_ledger: bool


class CheckRevocation(Struct, tag=True):
    entry: RevocationEntry


class CheckVersion(Struct, tag=True):
    version: int


class Confirmation(Struct, tag=True):
    is_confirmed: bool
    """The sender enforces the revocation and has it on its disk, or the version is the newest that it supports."""
    router_id: str
    process_ids: list[ProcessId]
    """Of the sender's router, running or not."""
    known_router_ids: list[str]
    """Every router of which the sender has heard, and that no operator has retired."""


class GetSecretVersions(Struct, tag=True):
    pass


Request = (
    PullRevocations
    | CheckRevocation
    | CheckVersion
    | GetSecretVersions
    | ListWorkers
    | InspectWorker
    | GetStatus
    | StartDrain
    | RetireRouter
    | InspectSegment
    | ForceCloseSegment
    | GetInventory
    | StoreTombstones
)
Answer = (
    RevocationPage
    | Confirmation
    | SecretVersions
    | ConnectedWorkers
    | WorkerActivity
    | ProcessStatus
    | SegmentCopy
    | Inventory
    | ForgottenRouters
)


class PeerCall(Struct, array_like=True, tag="call"):
    call_id: int
    request: Request


class PeerReply(Struct, array_like=True, tag="reply"):
    call_id: int
    answer: Answer


def select_nearest_routers(info: ProcessInfo, peers: Sequence[Peer]) -> list[ProcessInfo]:
    """Return one process each of a few other routers. `peers` is in the ring's order, so they mostly have links."""
    processes: dict[str, ProcessInfo] = {}
    for peer in itertools.chain.from_iterable(zip(peers, reversed(peers), strict=True)):
        if peer.info.router_id != info.router_id:
            processes.setdefault(peer.info.router_id, peer.info)
            if len(processes) == 2 * NEIGHBOR_DISTANCE:
                break
    return list(processes.values())


class PeerCaller:
    def __init__(
        self,
        own_id: ProcessId,
        send_message: Callable[[ProcessId, PeerCall | PeerReply], None],
        answer_request: Callable[[Request], Answer],
    ) -> None:
        self._own_id = own_id
        self._send_message = send_message
        self._answer_request = answer_request
        self._call_ids = itertools.count()
        self._pending_answers: dict[tuple[ProcessId, int], asyncio.Future[Answer]] = {}

    async def call_processes(self, process_ids: Sequence[ProcessId], request: Request) -> list[Answer | None]:
        """Return the answer of each process, this one included, or None for one that did not answer in time."""
        return await asyncio.gather(*(self._call_process(process_id, request) for process_id in process_ids))

    def receive_message(self, sender: ProcessId, message: PeerCall | PeerReply) -> None:
        if isinstance(message, PeerCall):
            self._send_message(sender, PeerReply(message.call_id, self._answer_request(message.request)))
        elif (future := self._pending_answers.get((sender, message.call_id))) and not future.done():
            future.set_result(message.answer)

    async def _call_process(self, process_id: ProcessId, request: Request) -> Answer | None:
        if process_id == self._own_id:
            return self._answer_request(request)
        call_id = next(self._call_ids)
        future: asyncio.Future[Answer] = asyncio.get_running_loop().create_future()
        self._pending_answers[process_id, call_id] = future
        self._send_message(process_id, PeerCall(call_id, request))
        try:
            async with asyncio.timeout(CALL_TIMEOUT_SECONDS):
                return await future
        except TimeoutError:
            return None
        finally:
            del self._pending_answers[process_id, call_id]
