"""Admits new streams and carries each request up to its acceptance. Implements StreamServicePort."""

from collections.abc import Callable
from dataclasses import dataclass

from nobleflow.protocol.errors import ErrorCode, RequestError
from nobleflow.protocol.identifiers import SegmentId, parse_receipt
from nobleflow.protocol.ledger import FindIdempotencyKey, ReserveResult, ReserveStatus
from nobleflow.protocol.streams import NewStream
from nobleflow.protocol.worker import Claim, ClaimResult
from nobleflow.streams.claims import judge_claim
from nobleflow.streams.dispatcher import StreamDispatcher
from nobleflow.streams.interface import StreamSink
from nobleflow.streams.leader import LeaderContext, StreamLeader
from nobleflow.streams.metrics import increment_count
from nobleflow.streams.reader import Reader
from nobleflow.streams.reader_registry import QueryCallback, ReaderRegistry
from nobleflow.streams.segment_allocator import SegmentAllocator

_LEDGER_REFUSALS: dict[ReserveStatus, tuple[ErrorCode, str]] = {
    "idempotency_conflict": ("idempotency_conflict", "the Idempotency-Key was used for a different request"),
    "insufficient_balance": ("insufficient_balance", "the wallet's available balance is less than max_tokens"),
    "concurrency_limit": ("concurrency_limit", "the wallet has reached its limit of open streams"),
    "unauthorized": ("unauthorized", "the API key is revoked or its wallet does not exist"),
    "invalid": ("invalid", "the ledger refused the request's values"),
    "too_old": ("unavailable", "the request reached the ledger too late, or this router's clock is wrong"),
}


@dataclass(slots=True)
class _Creation:
    reader: Reader
    model: str


class StreamService:
    def __init__(
        self,
        context: LeaderContext,
        reader_registry: ReaderRegistry,
        dispatcher: StreamDispatcher,
        allocator: SegmentAllocator,
        check_admission: Callable[[str, float], RequestError | None],
    ) -> None:
        self._context = context
        self._reader_registry = reader_registry
        self._dispatcher = dispatcher
        self._allocator = allocator
        self._check_admission = check_admission
        self._creations: dict[str, _Creation] = {}
        """Requests that the ledger has not answered, by receipt."""

    def create_stream(self, request: NewStream, sink: StreamSink) -> Reader:
        now = self._context.clock.monotonic()
        request.vocabulary_digest = self._context.vocabularies.get_digest(request.model)
        reader = self._reader_registry.create_reader(request.wallet_id, 0, sink)
        error = self._check_admission(request.model, now)
        if error is None:
            self._creations[self._allocator.open_stream(request, now)] = _Creation(reader, request.model)
            self._context.handoffs.search.add_demand(request.model, 1)
        elif error.code == "overloaded" and request.idempotency_key and not request.replaces_idempotency_key:
            # A retry needs no capacity, and a refusal would hide a stream that is already billed.
            lookup = FindIdempotencyKey(request.wallet_id, request.idempotency_key, request.request_hash)
            self._context.ledger.reserve(lookup, lambda result: self._answer_request(reader, result, error))
        else:
            self._refuse_request(reader, error)
        return reader

    def read_stream(self, receipt: str, wallet_id: str | None, next_offset: int, sink: StreamSink) -> Reader:
        reader = self._reader_registry.create_reader(wallet_id, next_offset, sink)
        self._attach_reader(reader, receipt)
        return reader

    def query_stream(
        self, receipt: str, wallet_id: str | None, callback: QueryCallback, *, cancels: bool = False
    ) -> None:
        self._reader_registry.start_query(
            receipt, wallet_id, callback, cancels=cancels, is_local=self._dispatcher.can_answer(receipt)
        )

    def answer_claim(self, worker_id: str, claim: Claim, send_result: Callable[[ClaimResult], None]) -> None:
        self.query_stream(claim.receipt, None, lambda outcome, _: send_result(judge_claim(worker_id, claim, outcome)))

    def handle_opened_stream(self, leader: StreamLeader) -> None:
        reader = self._creations[leader.receipt].reader
        if not reader.is_closed:
            now, local_id = self._context.clock.monotonic(), self._context.outbox.local_id
            leader.receive_subscribe(local_id, reader.bind_stream(leader.receipt, local_id, now), now)

    def handle_reserve_result(self, receipt: str, result: ReserveResult) -> None:
        """The ledger stores its answer, so a refusal is final before its record commits."""
        reader = self._finish_creation(receipt)
        if reader and result.status != "reserved":
            self._answer_request(reader, result, None)

    def handle_lost_segment(self, segment_id: SegmentId) -> None:
        for receipt in [receipt for receipt in self._creations if parse_receipt(receipt).segment_id == segment_id]:
            if reader := self._finish_creation(receipt):
                self._refuse_request(reader, RequestError("unavailable", "this router lost the journal's quorum"))

    def _finish_creation(self, receipt: str) -> Reader | None:
        creation = self._creations.pop(receipt, None)
        if creation is None:
            return None
        self._context.handoffs.search.add_demand(creation.model, -1)
        return creation.reader

    def _answer_request(self, reader: Reader, result: ReserveResult, unknown_key_error: RequestError | None) -> None:
        if result.earlier_receipt is not None:
            self._attach_reader(reader, result.earlier_receipt)
        elif result.status == "unknown_key" and unknown_key_error:
            self._refuse_request(reader, unknown_key_error)
        else:
            self._refuse_request(reader, RequestError(*_LEDGER_REFUSALS[result.status]))

    def _attach_reader(self, reader: Reader, receipt: str) -> None:
        if not reader.is_closed:
            now = self._context.clock.monotonic()
            reader.bind_stream(
                receipt, self._context.outbox.local_id if self._dispatcher.can_answer(receipt) else None, now
            )
            reader.subscribe(now)

    def _refuse_request(self, reader: Reader, error: RequestError) -> None:
        increment_count(self._context.metrics.refusal_counts, error.code)
        reader.fail(error)
