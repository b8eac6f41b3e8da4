"""Makes the official SDKs' automatic retries idempotent, although they send no idempotency key.

The key is derived from the request's body. A first attempt always starts a stream and takes the key over, so a
deliberate repeat gets a new answer. A retry attaches to the stream that holds the key.

Our transports generate a key for each call, and number its attempts in ATTEMPT_HEADER. The application never sees that
key, so such a request is treated like one without a key.
"""

import hashlib
from functools import partial

import msgspec

from nobleflow.api.routing import Request
from nobleflow.api.sinks import ATTEMPT_HEADER, AcceptanceSink, ReaderOpener, query_stream, record_transport_attempt
from nobleflow.api.validation import get_idempotency_key
from nobleflow.protocol.credentials import ApiKey
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.streams import NewStream

_RETRY_COUNT_HEADER = "x-stainless-retry-count"


def choose_idempotency_key(request: Request, api_key: ApiKey, body: msgspec.Struct) -> str | None:
    """Return the client's own key, else a derived one for an official SDK, else None."""
    if not _uses_derived_key(request):
        return get_idempotency_key(request)
    digest = hashlib.sha256(f"{api_key.key_id} {request.head.path} ".encode())
    digest.update(msgspec.json.encode(body))
    return f"sdk-{digest.hexdigest()[:32]}"


async def choose_reader_opener(request: Request, new_stream: NewStream, *, is_streaming: bool) -> ReaderOpener:
    """Return the call that reads this attempt's stream from its start, be it a new one or an earlier attempt's."""
    stream_service, headers = request.context.stream_service, request.head.headers
    attempt_index = headers.get(ATTEMPT_HEADER if "idempotency-key" in headers else _RETRY_COUNT_HEADER)
    if not new_stream.is_background:
        new_stream.is_buffered = not is_streaming
        new_stream.cancels_on_close = new_stream.idempotency_key is None or attempt_index is not None
    if attempt_index is None:
        return partial(stream_service.create_stream, new_stream)
    record_transport_attempt(request, new_stream)
    if attempt_index != "0" and (receipt := await _find_usable_stream(request, new_stream)):
        return partial(stream_service.rejoin_stream, receipt, new_stream)
    # The first attempt with a generated key must not take it over, because its own hedge may have arrived earlier.
    replaces_key = new_stream.transport_attempt != "first"
    new_stream = msgspec.structs.replace(new_stream, replaces_idempotency_key=replaces_key)
    return partial(stream_service.create_stream, new_stream)


def _uses_derived_key(request: Request) -> bool:
    return _RETRY_COUNT_HEADER in request.head.headers and "idempotency-key" not in request.head.headers


async def _find_usable_stream(request: Request, new_stream: NewStream) -> str | None:
    """Return the receipt of the key's stream, starting one if there is none; None if it is gone or cut short."""
    sink = AcceptanceSink(request)
    try:
        await sink.run_reader(partial(request.context.stream_service.create_stream, new_stream))
        summary, _ = await query_stream(request, sink.info.receipt, new_stream.wallet_id)
    except RequestError as error:
        if error.code in ("expired", "not_found"):
            return None
        raise
    end = summary.end
    if end is not None and (end.reason in ("cancelled", "abandoned") or (end.is_interrupted and not end.token_count)):
        return None
    return sink.info.receipt
