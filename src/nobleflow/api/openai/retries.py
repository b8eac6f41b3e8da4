"""Makes the official SDKs' automatic retries idempotent, although they send no idempotency key.

The key is derived from the request's body. A first attempt always starts a stream and takes the key over, so a
deliberate repeat gets a new answer. A retry attaches to the stream that holds the key, unless the outcomes of
earlier attempts show that this is another call's stream.

Our transports generate a key for each call, and number its attempts in ATTEMPT_HEADER. The application never sees that
key, so such a request is treated like one without a key.
"""

import asyncio
import hashlib
from collections.abc import Awaitable, Callable
from functools import partial

import msgspec

from nobleflow.api.attempt_outcomes import AttemptOutcomes
from nobleflow.api.context import ApiContext
from nobleflow.api.openai.attributes import StreamAttributes, decode_attributes, encode_attributes
from nobleflow.api.openai.errors import OpenAiError
from nobleflow.api.routing import Request
from nobleflow.api.sinks import (
    ATTEMPT_HEADER,
    AcceptanceSink,
    ReaderOpener,
    VerificationSink,
    query_stream,
    record_transport_attempt,
)
from nobleflow.api.validation import find_accepted_stream, get_idempotency_key, parse_offset
from nobleflow.protocol.credentials import ApiKey
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import NewStream, StreamEnd, StreamInfo, StreamSummary

_RETRY_COUNT_HEADER = "x-stainless-retry-count"
_SDK_TIMEOUT_SECONDS = 600.0
_MAX_RETRY_DELAY_SECONDS = 10.0
"""Our `Retry-After` is 1 s, and without one the SDKs wait up to 8 s."""
_VERIFICATION_INTERVAL_SECONDS = 0.15
_VERIFICATION_QUERY_COUNT = 7
_CLOCK_ERROR_SECONDS = 0.5
"""Between two routers' estimates of the ledger's clock, each of which lags by its latency."""


class CallAttempt:
    """One HTTP request of an SDK's call."""

    def __init__(self, request: Request, api_key: ApiKey, body: msgspec.Struct) -> None:
        self._request = request
        self._wallet_id = api_key.wallet_id
        self._received_at = request.context.ledger.get_receipt_time()
        self._previous_outcomes = AttemptOutcomes()
        self._retry_count: int | None = None
        """Set only if the key is derived."""
        self.idempotency_key = get_idempotency_key(request)
        """The client's own key, else a derived one for an official SDK, else None."""
        if self.idempotency_key is None and _RETRY_COUNT_HEADER in request.head.headers:
            self._retry_count = parse_offset("X-Stainless-Retry-Count", request.head.headers[_RETRY_COUNT_HEADER])
            digest = hashlib.sha256(f"{api_key.key_id} {request.head.path} ".encode())
            digest.update(msgspec.json.encode(body))
            self.idempotency_key = f"sdk-{digest.hexdigest()[:32]}"
        self._outcome_key = f"{self.idempotency_key} {self._wallet_id}"
        self._is_buffered = False
        if self._retry_count is not None:
            request.record_refusal = partial(_record_refusal, request.context, self._outcome_key)

    async def find_previous_attempt(self, *, is_background: bool = False) -> None:
        """Call it before any step that may refuse the request for a passing reason."""
        directory = self._request.context.attempt_outcomes
        if self._retry_count:
            self._previous_outcomes = await directory.read_outcomes(self._outcome_key)
        elif self._retry_count == 0:
            directory.add_outcomes(self._outcome_key, AttemptOutcomes(first_attempt_at=self._received_at))
            if is_background:  # It may be late, and would then be charged beside its own retry.
                await VerificationSink(self._request).wait_for_client()

    async def choose_reader_opener(
        self, new_stream: NewStream, complete_request: Callable[[], Awaitable[StreamAttributes]], *, is_streaming: bool
    ) -> ReaderOpener:
        """Return the call that reads this attempt's stream from its start, be it a new one or an earlier attempt's.

        `complete_request` adds to `new_stream` what depends on the configuration or on other streams, and returns
        the attributes. Its refusal does not apply to a request that was accepted before.
        """
        request = self._request
        stream_service, headers = request.context.stream_service, request.head.headers
        attempt_index = headers.get(ATTEMPT_HEADER if "idempotency-key" in headers else _RETRY_COUNT_HEADER)
        new_stream.may_follow_close, new_stream.is_key_derived = True, self._retry_count is not None
        if not new_stream.is_background:
            new_stream.is_buffered = self._is_buffered = not is_streaming
            new_stream.cancels_on_close = new_stream.idempotency_key is None or attempt_index is not None
        record_transport_attempt(request, new_stream)
        try:
            attributes = await complete_request()
        except (RequestError, OpenAiError):
            receipt = None if attempt_index == "0" else await find_accepted_stream(request.context, new_stream)
            if receipt and attempt_index is not None:
                receipt = await self._find_usable_stream(partial(stream_service.rejoin_stream, receipt, new_stream))
            if receipt is None:
                raise
            return partial(stream_service.rejoin_stream, receipt, new_stream)
        if self._retry_count is not None:
            attributes.received_at = self._received_at
        new_stream.attributes = encode_attributes(attributes)
        create_stream = partial(stream_service.create_stream, new_stream)
        if attempt_index is None:
            return create_stream
        if attempt_index != "0" and (receipt := await self._find_usable_stream(create_stream)):
            return partial(stream_service.rejoin_stream, receipt, new_stream)
        request.first_reader = None  # Any earlier reader was of another stream.
        # The first attempt with a generated key must not take it over, because its own hedge may have arrived earlier.
        replaces_key = new_stream.transport_attempt != "first"
        new_stream = msgspec.structs.replace(new_stream, replaces_idempotency_key=replaces_key)
        return partial(stream_service.create_stream, new_stream)

    def record_whole_answer(self, receipt: str, end: StreamEnd) -> None:
        context = self._request.context
        if self._retry_count is not None and not _is_cut_short(end):
            outcomes = AttemptOutcomes(completed_receipt=receipt, completed_at=context.ledger.get_receipt_time())
            context.attempt_outcomes.add_outcomes(self._outcome_key, outcomes)

    def _is_of_earlier_call(self, info: StreamInfo) -> bool:
        """Return whether a first attempt arrived after this stream, which has ended, was complete."""
        outcomes = self._previous_outcomes
        # Otherwise this attempt may be the retry of the stream's own call, which would pay twice.
        has_overlapped = (
            outcomes.completed_receipt == info.receipt
            and outcomes.completed_at > outcomes.first_attempt_at + _CLOCK_ERROR_SECONDS
        )
        return _get_arrival_time(info) < outcomes.first_attempt_at < self._received_at and not has_overlapped

    def _may_overlap_other_call(self, info: StreamInfo) -> bool:
        outcomes, arrival_time = self._previous_outcomes, _get_arrival_time(info)
        is_recent = outcomes.previous_call_at > max(0.0, self._received_at - _SDK_TIMEOUT_SECONDS)
        if not self._is_buffered:  # A proxy passes a verification for a lost attempt, whose stream is charged too.
            return outcomes.refused_at > max(0.0, self._received_at - _MAX_RETRY_DELAY_SECONDS) and is_recent
        is_sequential = outcomes.previous_call_at < outcomes.completed_at <= arrival_time + _CLOCK_ERROR_SECONDS
        return is_recent and not is_sequential

    async def _fetch_summary(self, receipt: str, *, verifies_readers: bool) -> StreamSummary:
        """With `verifies_readers`, `has_reader` needs a verification that ends after the first query."""
        query = partial(query_stream, self._request, receipt, self._wallet_id, verifies_readers=verifies_readers)
        summary, _ = await query()
        if not verifies_readers:
            return summary
        first_verified_at = summary.verified_at
        for _ in range(_VERIFICATION_QUERY_COUNT):
            if not (summary.has_reader or summary.has_unverified_reader):
                break
            await asyncio.sleep(_VERIFICATION_INTERVAL_SECONDS)
            summary, _ = await query()
            if summary.has_reader and summary.verified_at != first_verified_at:
                return summary
        return msgspec.structs.replace(summary, has_reader=False)

    async def _find_usable_stream(self, open_reader: ReaderOpener) -> str | None:
        """Return the receipt of the call's stream, given the key's reader; None if it is gone or cut short."""
        request, outcomes = self._request, self._previous_outcomes
        sink = AcceptanceSink(request)
        try:
            await sink.run_reader(open_reader)
            # An SDK closes an attempt before it retries, so a reader that is verified now belongs to another call.
            may_overlap = self._may_overlap_other_call(sink.info)
            summary = await self._fetch_summary(
                sink.info.receipt, verifies_readers=may_overlap and not self._is_buffered
            )
            if summary.end and self._is_of_earlier_call(sink.info):
                return None
            if not (_is_cut_short(summary.end) if summary.end else may_overlap and summary.has_reader):
                return sink.info.receipt
            # A generated key belongs to one call. A derived key may name an identical request that was cancelled.
            if summary.end and summary.end.is_requested and self._retry_count is None:
                return sink.info.receipt
            # An identical request took the key over while the call ran.
            has_overlapped = _get_arrival_time(sink.info) + _CLOCK_ERROR_SECONDS < outcomes.completed_at
            if outcomes.completed_receipt and has_overlapped:
                await query_stream(request, outcomes.completed_receipt, self._wallet_id)
                return outcomes.completed_receipt
        except RequestError as error:
            # A deleted stream of a generated key is this call's own, and a deletion is as final as a cancel.
            if error.code != "expired" and (error.code != "not_found" or self._retry_count is None):
                raise
        return None


def is_automatic_retry(request: Request) -> bool:
    return any(request.head.headers.get(name, "0") != "0" for name in (_RETRY_COUNT_HEADER, ATTEMPT_HEADER))


def _record_refusal(context: ApiContext, outcome_key: str) -> None:
    context.attempt_outcomes.add_outcomes(outcome_key, AttemptOutcomes(refused_at=context.ledger.get_receipt_time()))


def _get_arrival_time(info: StreamInfo) -> float:
    return decode_attributes(info).received_at or info.created_at


def _is_cut_short(end: StreamEnd) -> bool:
    return end.reason in ("cancelled", "abandoned") or (end.is_interrupted and not end.token_count)
