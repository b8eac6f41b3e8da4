"""The ledger service: merges the requests of all clients into one batch at a time.

Each transaction checks that what it has cached is current, so a second service on the same database is slower but safe.
"""

import asyncio
import contextlib
import logging
import time
from collections import defaultdict, deque
from collections.abc import Sequence
from dataclasses import replace
from functools import partial
from itertools import chain, islice
from typing import NamedTuple

import msgspec

from nobleflow.ledger.log.storage import LogStorage
from nobleflow.ledger.metadata.identity_rules import LedgerIdentity
from nobleflow.ledger.metadata.version_rules import VERSION_SUBJECT, check_version, store_version
from nobleflow.ledger.service.activity import ServiceActivity, report_activity
from nobleflow.ledger.service.batch_writer import BatchWriter
from nobleflow.ledger.service.identity import load_identity, select_link_version
from nobleflow.ledger.service.retention import (
    RetentionPolicy,
    count_running_time,
    enforce_retention,
    merge_old_partitions,
)
from nobleflow.ledger.service.scans import Scanner
from nobleflow.ledger.service.writer_process import WriterProcess
from nobleflow.ledger.state import StateKeys
from nobleflow.ledger.storage.comparison import compare_copies_periodically
from nobleflow.ledger.storage.interface import DamageError, LedgerStorage, StandbyError, StorageUnavailableError
from nobleflow.ledger.wallets.expiry_rules import compute_receipt_time
from nobleflow.network.addresses import parse_address
from nobleflow.network.link import Link, LinkOptions, serve_links
from nobleflow.network.tasks import run_background_tasks
from nobleflow.protocol.credentials import Secrets, compute_secret_id
from nobleflow.protocol.ledger import (
    LedgerMessage,
    LedgerRequest,
    LedgerResponse,
    OperationError,
    RaiseClusterVersion,
    Result,
    RetireSecret,
    ScanOperation,
    TransactionOperation,
)
from nobleflow.protocol.versions import ClusterVersion, VersionRange

BATCH_INTERVAL_SECONDS = 0.02
"""The least time between the starts of two batches. An idle service commits at once."""
MIN_BUSY_BATCH_SIZE = 4
BUSY_BATCH_INTERVAL_SECONDS = 0.05
"""Fewer batches have fewer fixed costs. A lone sequential caller never waits for this."""
MIN_CATCH_UP_BATCH_SIZE, CATCH_UP_SECONDS = 128, 1.0
"""If a batch of this size outlasts the busy interval, the shorter interval applies for this long. A service that is
often preempted would otherwise sleep while it has a CPU. See journal/ledger-steal-time.md."""
READ_SECONDS = 0.001
MAX_BATCH_BYTES = 512 * 1024
"""A batch takes no further request once it holds this many encoded bytes, about 3,000 operations."""
PROMOTION_POLL_SECONDS = 0.05
IDLE_PROMOTION_POLL_SECONDS = 1.0
"""Until a client asks this standby, which it does only while it searches for the active service."""
RECONNECT_INTERVAL_SECONDS = 0.25
MAX_CONNECT_SECONDS = 2.5
"""A storage that takes longer to open counts as applying migrations, because each other step times out earlier."""

logger = logging.getLogger(__name__)


class _TransactionRequest(LedgerMessage):
    """A `LedgerRequest` whose operations are all valid, and no scan. It is decoded in one call."""

    request_id: int
    operations: list[TransactionOperation]


_decode_request = msgspec.msgpack.Decoder(LedgerRequest).decode
_decode_transaction_request = msgspec.msgpack.Decoder(_TransactionRequest).decode
_operation_decoder: msgspec.msgpack.Decoder[TransactionOperation | ScanOperation] = msgspec.msgpack.Decoder(
    TransactionOperation | ScanOperation
)
_encode_response = msgspec.msgpack.Encoder().encode


async def serve_ledger(
    storage: LedgerStorage,
    address: str,
    link_options: LinkOptions,
    retention: RetentionPolicy | None = None,
    writer_processes: Sequence[WriterProcess] = (),
    activity_descriptor: int | None = None,
) -> None:
    """Serve until cancelled, then close `storage`. Without `retention`, no receipt is ever deleted."""
    writer = BatchWriter(storage, writer_processes)
    service = LedgerService(storage, writer, retention, link_options.secrets, link_options.cluster_version)
    link_options = replace(link_options, select_version=service.select_link_version)
    server = await serve_links(*parse_address(address), link_options, service.accept_link)
    logger.info("ledger service listening", extra={"address": address})
    tasks: list[asyncio.Task[None]] = [asyncio.create_task(writer.monitor_child()) for writer in writer_processes]
    tasks.append(asyncio.create_task(service.run()))
    try:
        reporters = [partial(report_activity, activity_descriptor, service.get_activity)] if activity_descriptor else []
        with run_background_tasks(reporters):
            await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
        server.close()
        service.close_links()
        storage.close()


class _QueuedRequest(NamedTuple):
    session: "_Session"
    request_id: int
    operations: list[TransactionOperation]
    errors: dict[int, OperationError]
    """By their index in the request, for the operations that were refused at once."""
    byte_count: int


class LedgerService:
    def __init__(
        self,
        storage: LedgerStorage,
        writer: BatchWriter,
        retention: RetentionPolicy | None,
        secrets: Secrets,
        cluster_version: ClusterVersion | None = None,
    ) -> None:
        self._cluster_version = cluster_version or ClusterVersion()
        self._identity: LedgerIdentity | None = None
        self._secrets = secrets
        self._storage = storage
        self._scanner = Scanner(storage)
        self._retention = retention
        self._sessions: set[_Session] = set()
        self._requests: deque[_QueuedRequest] = deque()
        self._has_work = asyncio.Event()
        self._is_active = False
        self._has_been_active = asyncio.Event()
        self._refused_at = 0.0
        self._opening_since: float | None = None
        self._commit_count = self._refused_request_count = self._failure_count = 0
        self._writer = writer
        self._write_lock = asyncio.Lock()
        self._cluster_version.listeners[self._has_work.set] = None

    def get_activity(self) -> ServiceActivity:
        is_migrating = self._opening_since is not None and time.monotonic() - self._opening_since > MAX_CONNECT_SECONDS
        return ServiceActivity(
            is_active=self._is_active,
            is_migrating=is_migrating,
            commit_count=self._commit_count,
            refused_request_count=self._refused_request_count,
            failure_count=self._failure_count,
            has_damaged_page=self._storage.damage.is_confirmed,
            is_replaying=isinstance(self._storage, LogStorage) and self._storage.is_replaying,
        )

    def select_link_version(self, client_versions: VersionRange) -> ClusterVersion:
        return select_link_version(self._cluster_version, self._identity, client_versions)

    def accept_link(self, link: Link) -> "_Session":
        session = _Session(self, link)
        self._sessions.add(session)
        return session

    def close_links(self) -> None:
        for session in self._sessions:
            session.link.close()

    def remove_session(self, session: "_Session") -> None:
        self._sessions.remove(session)

    def receive_request(self, session: "_Session", payload: bytes) -> None:
        """Raise DecodeError or RecursionError if `payload` is no request."""
        try:
            request = _decode_transaction_request(payload)
        except (msgspec.DecodeError, UnicodeDecodeError):
            request = None
        if request and self._is_active and RetireSecret not in map(type, request.operations):
            self._requests.append(_QueuedRequest(session, request.request_id, request.operations, {}, len(payload)))
            self._has_work.set()
        else:
            self._inspect_request(session, _decode_request(payload), len(payload))

    def _inspect_request(self, session: "_Session", request: LedgerRequest, byte_count: int) -> None:
        if not self._is_active:
            self._refused_at = time.monotonic()
            self._refused_request_count += 1
            self._has_work.set()
            session.send_response(request.request_id, None)
            return
        operations: list[TransactionOperation] = []
        errors: dict[int, OperationError] = {}
        for index, payload in enumerate(request.operations):
            try:
                operation = _operation_decoder.decode(payload)
            except (msgspec.DecodeError, UnicodeDecodeError) as error:
                errors[index] = OperationError("undecodable", f"invalid operation: {error}")
                continue
            if type(operation) is RetireSecret and not self._has_promoted_successor(operation):
                message = f"the ledger's secrets file does not sign with successor_id={operation.successor_id!r}"
                errors[index] = OperationError("conflict", f"{message}; copy the promoted file to every node first")
            elif not isinstance(operation, ScanOperation):
                operations.append(operation)
            elif len(request.operations) > 1:
                errors[index] = OperationError("invalid", f"{type(operation).__name__} must be sent alone")
            else:
                task = asyncio.create_task(self._answer_scan(session, request.request_id, operation))
                session.scan_tasks.add(task)
                task.add_done_callback(session.scan_tasks.discard)
                return
        self._requests.append(_QueuedRequest(session, request.request_id, operations, errors, byte_count))
        self._has_work.set()

    def _has_promoted_successor(self, operation: RetireSecret) -> bool:
        """So a rotation that was rehearsed on a copy of the file retires nothing."""
        return compute_secret_id(self._secrets.signing_secrets[0]) == operation.successor_id != operation.secret_id

    async def run(self) -> None:
        """Commit requests while the database accepts writes, and answer "not active" otherwise."""
        with run_background_tasks([self._merge_partitions, self._compare_copies]):
            await self._serve_requests()

    async def _merge_partitions(self) -> None:
        await self._has_been_active.wait()
        await merge_old_partitions(self._storage)

    async def _compare_copies(self) -> None:
        await self._has_been_active.wait()
        await compare_copies_periodically(self._storage)

    async def _serve_requests(self) -> None:
        logged_reason = None
        while True:
            try:
                await self._open_writer()
                logged_reason = None
                logger.info("ledger service active")
                await self._run_while_active()
            except StorageUnavailableError as error:
                if isinstance(error, DamageError):
                    self._storage.damage.suspects |= error.suspects  # It may be that of a writer process.
                if str(error) != logged_reason:
                    logged_reason = str(error)
                    logger.warning("ledger service not active", extra={"reason": logged_reason})
                if isinstance(error, StandbyError):
                    await self._wait_for_promotion_poll()
                else:
                    await asyncio.sleep(RECONNECT_INTERVAL_SECONDS)

    async def _open_writer(self) -> None:
        self._opening_since = time.monotonic()
        try:
            check_version(self._cluster_version.value)
            await self._writer.open()
            await self._load_identity()
            # The routers know a later version after a restore of the database.
            while (version := self._cluster_version.value) > self._storage.cluster_version:
                check_version(version)
                keys = StateKeys(fence_subjects={VERSION_SUBJECT})
                await self._storage.run_transaction(keys, partial(store_version, version=version))
                await self._writer.open()  # Applies the migrations that waited for this version.
            self._cluster_version.raise_to(self._storage.cluster_version)
        finally:
            self._opening_since = None

    async def _load_identity(self) -> None:
        """Close each link whose client must verify the ledger again, or whose handshake depends on the identity."""
        previous, newest_version = self._identity, self._cluster_version.supported.newest
        self._identity = identity = await load_identity(self._storage, previous, newest_version)
        if identity != previous:
            for session in self._sessions:
                if previous or session.link.peer_versions.newest < newest_version:
                    session.link.close()
        self._cluster_version.raise_to(identity.initial_version)

    async def _wait_for_promotion_poll(self) -> None:
        self._has_work.clear()
        if time.monotonic() < self._refused_at + IDLE_PROMOTION_POLL_SECONDS:
            await asyncio.sleep(PROMOTION_POLL_SECONDS)
        else:
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(IDLE_PROMOTION_POLL_SECONDS):
                    await self._has_work.wait()

    async def _run_while_active(self) -> None:
        self._is_active = True
        self._has_been_active.set()
        functions = [partial(count_running_time, self._storage, self._write_lock)]
        if isinstance(self._storage, LogStorage):
            functions.append(partial(self._storage.maintain_log))
        if self._retention:
            functions.append(partial(enforce_retention, self._storage, self._retention, self._write_lock))
        catch_up_deadline = 0.0
        try:
            with run_background_tasks(functions):
                while True:
                    await self._has_work.wait()
                    if self._cluster_version.value > self._storage.cluster_version:
                        return
                    start_time = time.monotonic()
                    operation_count = await self._commit_requests()
                    if not self._requests and self._cluster_version.value == self._storage.cluster_version:
                        self._has_work.clear()
                    now = time.monotonic()
                    if operation_count >= MIN_CATCH_UP_BATCH_SIZE and now > start_time + BUSY_BATCH_INTERVAL_SECONDS:
                        catch_up_deadline = now + CATCH_UP_SECONDS
                    if operation_count >= MIN_BUSY_BATCH_SIZE and now >= catch_up_deadline:
                        await self._pause_links(start_time + BUSY_BATCH_INTERVAL_SECONDS)
                    else:
                        await asyncio.sleep(max(0.0, start_time + BATCH_INTERVAL_SECONDS - now))
        finally:
            self._is_active = False
            self._failure_count += 1
            while self._requests:
                request = self._requests.popleft()
                request.session.send_response(request.request_id, None)

    async def _pause_links(self, deadline: float) -> None:
        """Read the requests that arrive until `deadline` in one wake-up. See journal/cpu-per-request.md."""
        if deadline < time.monotonic() + 2 * READ_SECONDS:
            await asyncio.sleep(0)
            return
        links = [session.link for session in self._sessions]
        for link in links:
            link.set_reading(False)
        try:
            await asyncio.sleep(max(0.0, deadline - READ_SECONDS - time.monotonic()))
        finally:
            for link in links:
                link.set_reading(True)
        await asyncio.sleep(READ_SECONDS)

    async def _commit_requests(self) -> int:
        """Commit and answer the oldest requests, which stay in the queue until then. Return their operation count."""
        requests: list[_QueuedRequest] = []
        byte_count = 0
        for request in self._requests:
            requests.append(request)
            byte_count += request.byte_count
            if byte_count >= MAX_BATCH_BYTES:
                break
        operations = list(chain.from_iterable(request.operations for request in requests))
        async with self._write_lock:
            batch_results = await self._writer.commit_batch(operations)
        if RaiseClusterVersion in map(type, operations):
            self._adopt_committed_version(operations, batch_results)
        results = iter(batch_results)
        self._commit_count += bool(requests)
        responses: defaultdict[_Session, list[bytes]] = defaultdict(list)
        response = _build_response(0, None, self._writer)
        for request in requests:
            self._requests.popleft()
            response.request_id, response.results = request.request_id, list(islice(results, len(request.operations)))
            for index, error in request.errors.items():
                response.results.insert(index, error)
            responses[request.session].append(_encode_response(response))
        for session, payloads in responses.items():
            session.link.send_frames(payloads)
        return len(operations)

    def _adopt_committed_version(self, operations: list[TransactionOperation], results: list[Result]) -> None:
        """The links announce it before the responses."""
        for operation, result in zip(operations, results, strict=True):
            if isinstance(operation, RaiseClusterVersion) and not isinstance(result, OperationError):
                self._cluster_version.raise_to(operation.version)

    async def _answer_scan(self, session: "_Session", request_id: int, operation: ScanOperation) -> None:
        try:
            session.send_response(request_id, [await self._scanner.run_scan(operation)], self._writer)
        except StorageUnavailableError as error:
            logger.warning("scan failed", extra={"operation": type(operation).__name__, "reason": str(error)})
            session.send_response(request_id, None)
            self._has_work.set()  # Damage closes the storage, which only a batch notices.


class _Session:
    """The handler of one client's link."""

    def __init__(self, service: LedgerService, link: Link) -> None:
        self._service = service
        self.link = link
        self.scan_tasks: set[asyncio.Task[None]] = set()

    def receive_frame(self, payload: bytes) -> None:
        try:
            self._service.receive_request(self, payload)
        except (msgspec.DecodeError, RecursionError) as error:
            self.link.abort(f"invalid request: {error}")

    def handle_close(self) -> None:
        self._service.remove_session(self)
        for task in self.scan_tasks:
            task.cancel()

    def send_response(self, request_id: int, results: list[Result] | None, writer: BatchWriter | None = None) -> None:
        self.link.send_frame(_encode_response(_build_response(request_id, results, writer)))


def _build_response(request_id: int, results: list[Result] | None, writer: BatchWriter | None) -> LedgerResponse:
    response = LedgerResponse(request_id, results)
    if writer:
        response.revocation_sequence = writer.totals.revocation_count
        response.receipt_time = compute_receipt_time(writer.totals, time.time())
        response.writer_id, response.commit_count = writer.marker
    return response
