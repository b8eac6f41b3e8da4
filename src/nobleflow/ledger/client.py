"""The ledger's client: finds the active service, batches operations and repeats them until they are answered."""

import asyncio
import dataclasses
import logging
import time
from collections.abc import Callable, Iterator, Sequence
from typing import Any, Self

import msgspec
from msgspec.structs import replace

from nobleflow.ledger.call_queue import Call, CallQueue, Lane
from nobleflow.ledger.known_ledger import KnownLedger
from nobleflow.network.link import Link, LinkOptions, connect_link
from nobleflow.protocol.ledger import (
    MAX_BULK_ITEMS,
    MAX_UNIX_SECONDS,
    CommitCounts,
    CountResult,
    CreateWallets,
    DeletedReceipts,
    DeletionList,
    ExtendReservation,
    FindDeletions,
    FindFinishedReceipts,
    FinishedReceipts,
    GetReceipts,
    GetWallets,
    GetWorkerAccounts,
    LedgerRequest,
    LedgerResponse,
    ListDeletions,
    ListRevocations,
    Operation,
    OperationError,
    ReceiptInfo,
    ReceiptList,
    RecordDeletion,
    RecordGeneration,
    RecordRetry,
    RefundResult,
    RefundUndelivered,
    ReleaseSegment,
    ReservationOperation,
    ReserveResult,
    Result,
    ResultT,
    Revocations,
    ScanOperation,
    SegmentRecord,
    Settle,
    SettleResult,
    TransactionOperation,
    WalletInfo,
    WalletList,
    WithdrawReservation,
    WorkerAccount,
)
from nobleflow.protocol.versions import ClusterVersion

LEDGER_SERVICE = "ledger/2"
"""The `LinkOptions.service` of the ledger's links. Changing it rules out a rolling upgrade."""
FLUSH_INTERVAL_SECONDS = 0.02
"""The least time between two batches. An idle client sends at once."""
CHECK_INTERVAL_SECONDS = 0.1
HEARTBEAT_INTERVAL_SECONDS = 0.25
SILENCE_TIMEOUT_SECONDS = 0.4
"""After this long without an answer, the client asks the other services too, but keeps waiting for the first."""
LINK_TIMEOUT_SECONDS = 6.0
"""Longer than the service's transaction timeout. A proxy can keep a link open that leads nowhere."""
BULK_TIMEOUT_SECONDS = 60.0
REFUSAL_RETRY_SECONDS = 10.0
UNDECODABLE_RETRY_SECONDS = 1.0
SCAN_RETRY_SECONDS = 0.25

logger = logging.getLogger(__name__)

_encode_message = msgspec.msgpack.Encoder().encode
_decode_response = msgspec.msgpack.Decoder(LedgerResponse).decode
_decode_operation = msgspec.msgpack.Decoder(TransactionOperation | ScanOperation).decode
_PROBE_REQUEST_ID = 0


class LedgerError(Exception):
    """The ledger refused the operation, which changed nothing."""

    def __init__(self, error: OperationError) -> None:
        super().__init__(error.message)
        assert error.code != "undecodable", error
        self.code = error.code
        self.message = error.message


class LedgerUnavailableError(Exception):
    """No service answered in time. The operation may still take effect, and is safe to repeat."""


class LedgerClient:
    """Implements `LedgerPort`. Use it as an async context manager; entering does not wait for a connection.

    `on_revocations` first gets all earlier revocations, and then each new one within about half a second.
    `confirm_revocations` gets each monotonic time as of which `on_revocations` has had all of them.

    It uses only the ledger that it knows, or else the first that answers. A router stores that, and gives it as
    `known_ledger`. Only then does a service get the client's cluster version before it has proved to be that ledger's.
    """

    def __init__(
        self,
        addresses: Sequence[str],
        link_options: LinkOptions,
        on_revocations: Callable[[Revocations], None] | None = None,
        confirm_revocations: Callable[[float], None] = lambda _: None,
        known_ledger: KnownLedger | None = None,
    ) -> None:
        self.known_ledger = known_ledger or KnownLedger()
        self._endpoints = [
            _Endpoint(self, address, link_options, announces_version=known_ledger is not None) for address in addresses
        ]
        self._link_options = link_options
        self._on_revocations = on_revocations
        self._confirm_revocations = confirm_revocations
        self._revocation_target: tuple[int, float] | None = None
        """The ledger's number of revocations, and a monotonic time before it was read."""
        self._queue = CallQueue()
        self._futures: set[asyncio.Future[Any]] = set()
        self._active_endpoint: _Endpoint | None = None
        self._active_probe_seconds = 0.0
        self._waiting_since: float | None = time.monotonic()
        self._last_flush_time = 0.0
        self._flush_timer: asyncio.Handle | None = None
        self._revocation_sequence = 0
        self._is_listing_revocations = False
        self._undecodable_reason = ""
        self._time_offset_seconds: float | None = None
        """The ledger's `receipt_time` minus the local monotonic time."""

    async def __aenter__(self) -> Self:
        self._loop = asyncio.get_running_loop()
        self._check_services()
        return self

    async def __aexit__(self, *_: object) -> None:
        self._check_timer.cancel()
        self._active_endpoint = None
        for endpoint in self._endpoints:
            endpoint.close()

    def reserve(self, operation: ReservationOperation, callback: Callable[[ReserveResult], None]) -> None:
        if type(operation) is ExtendReservation:
            self._submit_until_successful(operation, callback)
        elif type(operation) is WithdrawReservation:
            self._submit_settlement(operation, _replace_error(callback, ReserveResult("invalid")))
        else:
            self._submit(self._queue.admissions, operation, _replace_error(callback, ReserveResult("invalid")))

    def read_wallets(self, operation: GetWallets, callback: Callable[[WalletList], None]) -> None:
        unknown_wallets = WalletList([None] * len(operation.wallet_ids))
        self._submit(self._queue.admissions, operation, _replace_error(callback, unknown_wallets))

    def read_receipts(self, operation: GetReceipts, callback: Callable[[ReceiptList], None]) -> None:
        self._submit_until_successful(operation, callback)

    def find_finished_receipts(
        self, operation: FindFinishedReceipts, callback: Callable[[FinishedReceipts], None]
    ) -> None:
        self._submit_until_successful(operation, callback)

    def settle(self, operation: Settle, callback: Callable[[SettleResult], None]) -> None:
        self._submit_until_successful(operation, callback)

    def record_retry(self, operation: RecordRetry, callback: Callable[[CountResult], None]) -> None:
        self._submit_settlement(operation, _replace_error(callback, CountResult(0)))

    def refund_undelivered(self, operation: RefundUndelivered, callback: Callable[[RefundResult], None]) -> None:
        self._submit_until_successful(operation, callback)

    def release_segment(self, operation: ReleaseSegment, callback: Callable[[CountResult], None]) -> None:
        self._submit_settlement(operation, _replace_error(callback, CountResult(0)))

    def record_generation(self, operation: RecordGeneration, callback: Callable[[SegmentRecord], None]) -> None:
        self._submit_until_successful(operation, callback)

    def record_deletion(self, operation: RecordDeletion, callback: Callable[[CountResult], None]) -> None:
        self._submit_until_successful(operation, callback)

    def find_deletions(self, operation: FindDeletions, callback: Callable[[DeletedReceipts | None], None]) -> None:
        """A read waits for it, so it is not queued behind the settlements that an outage has left."""
        self._submit(self._queue.executions, operation, _replace_error(callback, None))

    def list_deletions(self, operation: ListDeletions, callback: Callable[[DeletionList], None]) -> None:
        self._submit_until_successful(operation, callback)

    def _submit_until_successful(self, operation: Operation[object], callback: Callable[[Any], None]) -> None:
        """Repeat `operation` after any error, because no default result would be safe."""

        def receive_result(result: Result) -> None:
            if isinstance(result, OperationError):
                logger.error("ledger refused an operation", extra={"reason": result.message})
                self._loop.call_later(REFUSAL_RETRY_SECONDS, self._submit_until_successful, operation, callback)
            else:
                callback(result)

        self._submit_settlement(operation, receive_result)

    def get_receipt_time(self) -> float:
        unix_time = time.time() if self._time_offset_seconds is None else time.monotonic() + self._time_offset_seconds
        return min(unix_time, MAX_UNIX_SECONDS)

    def get_outage_seconds(self) -> float:
        waiting_seconds = 0.0 if self._waiting_since is None else time.monotonic() - self._waiting_since
        return waiting_seconds if self._active_endpoint is None or waiting_seconds > SILENCE_TIMEOUT_SECONDS else 0.0

    def get_free_window(self) -> int:
        return self._queue.get_free_window()

    def get_latency_seconds(self) -> float:
        return self._queue.latency_seconds

    async def execute(self, operation: Operation[ResultT], timeout_seconds: float | None = 5.0) -> ResultT:
        """Return the result, or raise LedgerError or LedgerUnavailableError. Cancelling stops the retries."""
        if not await self.supports_operation(type(operation), timeout_seconds):
            raise LedgerError(OperationError("invalid", "this needs `nobleflow upgrade finalize` first"))
        try:
            async with asyncio.timeout(timeout_seconds):
                result = await self._execute_attempt(operation)
                while isinstance(result, OperationError) and result.next_attempt:
                    result = await self._execute_attempt(replace(operation, attempt=result.next_attempt))
        except TimeoutError:
            statuses = "; ".join(f"{endpoint.address}: {endpoint.status}" for endpoint in self._endpoints)
            if self._undecodable_reason:
                statuses += f"; last refusal: {self._undecodable_reason}"
            raise LedgerUnavailableError(f"the ledger did not answer within {timeout_seconds} s ({statuses})") from None
        if isinstance(result, OperationError):
            raise LedgerError(result)
        return result

    @property
    def rollback_count(self) -> int:
        return self.known_ledger.rollback_count

    def get_cluster_version(self) -> int:
        """It is at least the ledger's once an operation has been answered."""
        return self._link_options.cluster_version.value

    async def supports_operation(self, operation_type: type, timeout_seconds: float | None) -> bool:
        version = self._link_options.cluster_version
        if not version.allows_type(operation_type):
            await self.execute(GetWallets([]), timeout_seconds)  # The link tells the ledger's version.
        return version.allows_type(operation_type)

    async def create_wallets(self, wallet_ids: Sequence[str], initial_balance: int) -> None:
        for chunk in _split_items(wallet_ids):
            await self.execute(CreateWallets(chunk, initial_balance), BULK_TIMEOUT_SECONDS)

    async def get_wallets(self, wallet_ids: Sequence[str]) -> list[WalletInfo | None]:
        pages = [await self.execute(GetWallets(chunk), BULK_TIMEOUT_SECONDS) for chunk in _split_items(wallet_ids)]
        return [wallet for page in pages for wallet in page.wallets]

    async def get_receipts(self, receipts: Sequence[str]) -> list[ReceiptInfo | None]:
        pages = [await self.execute(GetReceipts(chunk), BULK_TIMEOUT_SECONDS) for chunk in _split_items(receipts)]
        return [receipt for page in pages for receipt in page.receipts]

    async def get_worker_accounts(self, worker_ids: Sequence[str]) -> list[WorkerAccount]:
        operations = map(GetWorkerAccounts, _split_items(worker_ids))
        pages = [await self.execute(operation, BULK_TIMEOUT_SECONDS) for operation in operations]
        return [account for page in pages for account in page.accounts]

    async def get_earnings(self, worker_ids: Sequence[str]) -> list[int]:
        return [account.earnings for account in await self.get_worker_accounts(worker_ids)]

    def handle_probe_success(self, endpoint: "_Endpoint", probe_seconds: float) -> None:
        """Two services in use repeat each other's transactions, so all clients prefer the one with the lower address.

        That holds unless it is clearly slower. A call waits for up to two commits, so that service is not left for
        being as slow as the probed one.
        """
        active, outage_seconds = self._active_endpoint, self.get_outage_seconds()
        is_slower = probe_seconds > SILENCE_TIMEOUT_SECONDS + max(outage_seconds, self._active_probe_seconds)
        is_preferred = active is None or (endpoint.address < active.address and not is_slower)
        if is_preferred or outage_seconds > SILENCE_TIMEOUT_SECONDS + 2 * probe_seconds:
            logger.info("ledger service selected", extra={"address": endpoint.address})
            self._queue.requeue_calls()
            self._active_endpoint, self._active_probe_seconds = endpoint, probe_seconds
            self._waiting_since = None
            self._flush_calls(needs_heartbeat=True)

    def handle_failure(self, endpoint: "_Endpoint") -> None:
        if endpoint is self._active_endpoint:
            logger.warning("ledger service lost", extra={"address": endpoint.address, "reason": endpoint.status})
            self._queue.requeue_calls()
            self._active_endpoint = None
            self._waiting_since = self._waiting_since or time.monotonic()

    def handle_refusal(self, endpoint: "_Endpoint", request_id: int) -> None:
        """A scan can fail while the service commits, so only that scan is repeated. Heartbeats find an outage."""
        if scan := self._queue.take_failed_scan(request_id):
            self._loop.call_later(SCAN_RETRY_SECONDS, self._repeat_call, scan)
        else:
            self.handle_failure(endpoint)

    def fail_executions(self, message: str) -> None:
        """Raise in each `execute` that waits. Reservations and settlements are repeated regardless."""
        for future in self._futures:
            if not future.done():
                future.set_exception(LedgerUnavailableError(message))

    def handle_results(self, response: LedgerResponse, results: Sequence[object]) -> None:
        if (sent_at := self._queue.get_send_time(response.request_id)) is not None:
            self._revocation_target = response.revocation_sequence, sent_at
            if response.revocation_sequence <= self._revocation_sequence:
                self._confirm_revocations(sent_at)
        calls = self._queue.complete_request(response.request_id, time.monotonic())
        if calls is None:
            return
        if response.writer_id:
            self.known_ledger.record_marker(response.writer_id, response.commit_count)
        if response.receipt_time and sent_at is not None:
            self._time_offset_seconds = response.receipt_time - time.monotonic()
        self._waiting_since = time.monotonic() if self._queue.has_batches_in_flight() else None
        if self._on_revocations and response.revocation_sequence > self._revocation_sequence:
            self._list_revocations(self._on_revocations)
        if self._queue.has_unsent_calls():
            self._schedule_flush()
        for call, result in zip(calls, results, strict=True):
            if type(result) is OperationError and result.code == "undecodable":
                self._handle_undecodable_call(call, result)
            else:
                call.callback(result)

    async def _execute_attempt(self, operation: Operation[ResultT]) -> ResultT | OperationError:
        future: asyncio.Future[ResultT | OperationError] = self._loop.create_future()
        lane = self._queue.scans if isinstance(operation, ScanOperation) else self._queue.executions
        call = self._submit(lane, operation, lambda result: None if future.done() else future.set_result(result))
        self._futures.add(future)
        try:
            return await future
        finally:
            call.cancel()
            self._futures.remove(future)

    def _submit(self, lane: Lane, operation: Operation[object], callback: Callable[[Any], None]) -> Call:
        try:
            call = Call(lane, _encode_message(operation), callback)
        except (OverflowError, UnicodeEncodeError) as error:
            self._loop.call_soon(callback, OperationError("invalid", f"invalid operation: {error}"))
            return Call(Lane(), b"", callback)
        self._schedule_flush()
        return call

    def _submit_settlement(self, operation: Operation[object], callback: Callable[[Any], None]) -> None:
        """Repeat `operation` while the database refuses it for a damaged row. Only the rules' answer is final."""

        def receive_result(result: Result) -> None:
            if isinstance(result, OperationError) and result.code == "conflict":
                logger.error("ledger refused an operation", extra={"reason": result.message})
                self._loop.call_later(REFUSAL_RETRY_SECONDS, self._submit_settlement, operation, callback)
            else:
                callback(result)

        self._submit(self._queue.settlements, operation, receive_result)

    def _handle_undecodable_call(self, call: Call, error: OperationError) -> None:
        """Repeat an operation that this release can decode, because another service may understand it."""
        try:
            operation = _decode_operation(call.payload)
        except (msgspec.DecodeError, UnicodeDecodeError):
            call.callback(OperationError("invalid", error.message))
            return
        self._undecodable_reason = f"the service cannot decode {type(operation).__name__}: {error.message}"
        logger.error("ledger does not understand an operation", extra={"reason": self._undecodable_reason})
        self._loop.call_later(UNDECODABLE_RETRY_SECONDS, self._repeat_call, call)

    def _repeat_call(self, call: Call) -> None:
        call.requeue()
        self._schedule_flush()

    def _schedule_flush(self) -> None:
        if self._flush_timer is None:
            delay_seconds = self._last_flush_time + FLUSH_INTERVAL_SECONDS - time.monotonic()
            self._flush_timer = self._loop.call_later(max(0.0, delay_seconds), self._handle_flush_timer)

    def _handle_flush_timer(self) -> None:
        self._flush_timer = None
        self._flush_calls()

    def _flush_calls(self, *, needs_heartbeat: bool = False) -> None:
        if self._active_endpoint is None:
            return
        for request in self._queue.take_requests(time.monotonic(), needs_heartbeat=needs_heartbeat):
            self._last_flush_time = time.monotonic()
            self._active_endpoint.send_request(request)
        if self._waiting_since is None and self._queue.has_batches_in_flight():
            self._waiting_since = self._last_flush_time

    def _check_services(self) -> None:
        self._check_timer: asyncio.Handle = self._loop.call_later(CHECK_INTERVAL_SECONDS, self._check_services)
        outage_seconds = self.get_outage_seconds()
        if self._active_endpoint is None or outage_seconds:
            for endpoint in self._endpoints:
                if endpoint is self._active_endpoint:
                    endpoint.check_link_timeout(outage_seconds)
                else:
                    endpoint.send_probe()
        elif self._waiting_since is None and time.monotonic() - self._last_flush_time >= HEARTBEAT_INTERVAL_SECONDS:
            self._flush_calls(needs_heartbeat=True)

    def _list_revocations(self, on_revocations: Callable[[Revocations], None]) -> None:
        target = self._revocation_target

        def receive_revocations(revocations: Revocations) -> None:
            self._is_listing_revocations = False
            self._revocation_sequence = revocations.last_sequence
            on_revocations(revocations)
            if target and target[0] <= revocations.last_sequence:
                self._confirm_revocations(target[1])

        if not self._is_listing_revocations:
            self._is_listing_revocations = True
            # This lane sends it alone, as a service of an earlier release requires.
            self._submit(self._queue.scans, ListRevocations(self._revocation_sequence), receive_revocations)


class _Endpoint:
    """The link to one service. It connects only when the client looks for the active service.

    The link has a cluster version of its own, which the process adopts only once the service's ledger is verified.
    """

    def __init__(
        self, client: LedgerClient, address: str, link_options: LinkOptions, *, announces_version: bool
    ) -> None:
        self.address = address
        self.status = "no answer"
        self._client = client
        self._link_options = link_options
        self._announces_version = announces_version
        self._link_version = ClusterVersion()
        self._is_verified = False
        self._link: Link | None = None
        self._connect_task: asyncio.Task[None] | None = None
        self._probe_time: float | None = None
        self._counts_at_probe: dict[bytes, int] = {}

    def send_request(self, request: LedgerRequest) -> None:
        assert self._link is not None, f"address={self.address} has no link"
        if self._is_verified or self._announces_version:
            self._link_version.raise_to(self._link_options.cluster_version.value)
        self._link.send_frame(_encode_message(request))

    def send_probe(self) -> None:
        if self._link is None:
            if self._connect_task is None or self._connect_task.done():
                self._connect_task = asyncio.create_task(self._connect())
        elif self._probe_time is None:
            known_ledger = self._client.known_ledger
            self._probe_time, self._counts_at_probe = time.monotonic(), dict(known_ledger.commit_counts)
            payload = msgspec.Raw(_encode_message(known_ledger.build_probe()))
            self.send_request(LedgerRequest(_PROBE_REQUEST_ID, [payload]))
        else:
            self.check_link_timeout(time.monotonic() - self._probe_time)

    def check_link_timeout(self, waiting_seconds: float) -> None:
        if self._link and waiting_seconds > LINK_TIMEOUT_SECONDS:
            self._link.abort(f"no answer within {LINK_TIMEOUT_SECONDS} s")

    def close(self) -> None:
        if self._connect_task:
            self._connect_task.cancel()
        if self._link:
            self._link.close()

    def receive_frame(self, payload: bytes) -> None:
        try:
            response = _decode_response(payload)
        except msgspec.DecodeError as error:
            reason = f"the ledger at {self.address} runs another release; upgrade the ledger ({error})"
            self._client.fail_executions(reason)
            if self._link:
                self._link.abort(reason)
            return
        is_probe = response.request_id == _PROBE_REQUEST_ID
        probe_seconds = 0.0
        if is_probe and self._probe_time is not None:
            probe_seconds, self._probe_time = time.monotonic() - self._probe_time, None
        self.status = "not active" if response.results is None else "no answer"
        if response.results is None:
            self._client.handle_refusal(self, response.request_id)
        elif is_probe:
            if isinstance(answer := response.results[0], CommitCounts) and self._verify_ledger(answer):
                self._client.handle_probe_success(self, probe_seconds)
        else:
            self._client.handle_results(response, response.results)

    def handle_close(self) -> None:
        self._link = None
        self._probe_time, self._is_verified = None, False
        self.status = "connection closed"
        self._client.handle_failure(self)

    def _verify_ledger(self, answer: CommitCounts) -> bool:
        refusal = self._client.known_ledger.verify_ledger(self._counts_at_probe, answer, self._link_version.value)
        self.status, self._is_verified = refusal or self.status, refusal is None
        self._adopt_link_version()
        return self._is_verified

    def _adopt_link_version(self) -> None:
        """A service tells a version that this release lacks only if this release may have used its ledger."""
        if self._is_verified or self._link_version.find_refusal():
            self._link_options.cluster_version.raise_to(self._link_version.value)

    async def _connect(self) -> None:
        own_version = self._link_options.cluster_version
        initial_value = own_version.value if self._announces_version else own_version.supported.oldest
        self._link_version = ClusterVersion(initial_value, own_version.supported)
        self._link_version.listeners[self._adopt_link_version] = None
        options = dataclasses.replace(self._link_options, cluster_version=self._link_version)
        try:
            await connect_link(self.address, options, self._attach_link)
        except OSError as error:
            self.status = str(error) or type(error).__name__

    def _attach_link(self, link: Link) -> Self:
        self._link = link
        self.send_probe()
        return self


def _replace_error(callback: Callable[[Any], None], substitute: Result | None) -> Callable[[Any], None]:
    def receive_result(result: Any) -> None:
        if isinstance(result, OperationError):
            logger.error("ledger refused an operation", extra={"reason": result.message})
            result = substitute
        callback(result)

    return receive_result


def _split_items(items: Sequence[str]) -> Iterator[list[str]]:
    return (list(items[start : start + MAX_BULK_ITEMS]) for start in range(0, len(items), MAX_BULK_ITEMS))
