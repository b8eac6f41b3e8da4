"""One call of the OpenAI SDK, as attempts on several routers. It does no I/O; openai.py drives it."""

import hashlib
import json
import math
import re
import time
import uuid
from collections import deque
from dataclasses import dataclass
from typing import Any

import httpx2
import openai

from nobleflow.client.errors import ApiError
from nobleflow.client.failover import Failover, RouterPool
from nobleflow.client.inherited_sockets import trace_request
from nobleflow.protocol.errors import REDIRECT_CODE

_MAX_TIMED_OUT_CALLS = 1024
_KEY_RETENTION_SECONDS = 60.0
"""The SDK retries a timeout within 8 s, so a much later retry belongs to another call."""
_ROUTE_PATTERN = re.compile(r".*(/(chat/completions|responses|models)(/.*)?)")
"""It finds the last route in a path. The base URL may have one too, and the SDK escapes the slashes of an id."""
_RESUMABLE_ERROR_CODES = ("unavailable", "concurrency_limit")
_WALLET_LIMIT_CODES = ("concurrency_limit", "rate_limit_exceeded")
"""The repeat of an accepted request never gets these."""
_LAST_EVENT_TYPES = ("response.completed", "response.incomplete")
_END_COMMENT = b": end"
"""All that a caller gets if it resumes after the last event."""
_DATA_PATTERN = re.compile(rb"^data: (.*)", re.MULTILINE)


class RefusedRequestError(ApiError):
    """The caller's response, unless another attempt is accepted."""

    def __init__(self, response: httpx2.Response) -> None:
        super().__init__(response.status_code, "http_error", response.text)
        self.response = response


class _ErrorStatusError(httpx2.RemoteProtocolError):
    def __init__(self, response: httpx2.Response) -> None:
        super().__init__(f"status={response.status_code} with body={response.content[:400]!r}")
        self.status = response.status_code


class _RefusedResumptionError(_ErrorStatusError):
    """A router refused to resume the stream, and every other would too."""


@dataclass(eq=False)
class _TimedOutCall:
    digest: bytes
    key: str
    expires_at: float
    is_retried: bool = False


class TimedOutCalls:
    """Gives the SDK's retry the key of the call that it repeats. Identical calls are interchangeable."""

    def __init__(self) -> None:
        self._entries: deque[_TimedOutCall] = deque(maxlen=_MAX_TIMED_OUT_CALLS)

    def add_call(self, request: httpx2.Request, key: str) -> _TimedOutCall:
        entry = _TimedOutCall(_compute_digest(request), key, time.monotonic() + _KEY_RETENTION_SECONDS)
        self._entries.appendleft(entry)
        return entry

    def discard_call(self, entry: _TimedOutCall) -> None:
        if entry in self._entries:
            self._entries.remove(entry)

    def take_key(self, request: httpx2.Request) -> str | None:
        if request.headers.get("X-Stainless-Retry-Count", "0") != "0":
            digest = _compute_digest(request)
            for entry in self._entries:
                if entry.digest == digest and time.monotonic() < entry.expires_at:
                    self._entries.remove(entry)
                    entry.is_retried = True
                    return entry.key
        return None


class OpenAiCall:
    def __init__(self, pool: RouterPool, timed_out_calls: TimedOutCalls, request: httpx2.Request) -> None:
        """The body of `request` must have been read."""
        self.is_finished = False
        """No further attempt is needed, or will be made."""
        api_key = request.headers.get("Authorization", "").removeprefix("Bearer ")
        self.failover = Failover(pool, len(request.content), api_key)
        self._pool = pool
        self._request = request
        self._timed_out_calls = timed_out_calls
        self._path = _find_router_path(request.url)
        self._fields = _parse_fields(request.content)
        self._headers = request.headers.copy()
        for name in ("Host", "Content-Length", "Transfer-Encoding"):
            self._headers.pop(name, None)
        self._headers.update({"Nobleflow-Resumable": "true", "Accept-Encoding": "identity"})
        self._owns_key = request.method == "POST" and "Idempotency-Key" not in request.headers
        self._attempt_count = self._final_error_count = 0
        if self._owns_key:
            earlier_key = timed_out_calls.take_key(request)
            self._attempt_count = 1 if earlier_key else 0
            self._headers["Idempotency-Key"] = earlier_key or str(uuid.uuid4())
        self._cancels_on_close = self._owns_key and bool(self._fields) and not self._fields.get("background")
        self.awaits_whole_answer = bool(self._fields) and not (
            self._fields.get("stream") or self._fields.get("background")
        )
        self._started_at = time.monotonic()
        self._is_streaming = self._has_whole_answer = self._has_given_up = self._is_close_reported = False
        self._retry_entry: _TimedOutCall | None = None
        self._receipt: str | None = None
        self._sequence_number: int | None = None

    @property
    def hedge_after_seconds(self) -> float | None:
        return None if self.is_finished else self.failover.hedge_after_seconds

    def build_attempt(self, router_url: str) -> httpx2.Request:
        method, path, query, body = self._request.method, self._path, self._request.url.params, self._request.content
        if self._owns_key or method == "DELETE":
            self._headers["Nobleflow-Attempt"] = str(self._attempt_count)
            self._attempt_count += 1
        timeout_seconds = math.inf if self.awaits_whole_answer else self.failover.response_timeout_seconds
        if self._sequence_number is not None:
            timeout_seconds = self._pool.idle_timeout_seconds
            query = query.merge({"stream": True, "starting_after": self._sequence_number})
            if method == "POST":
                method, path, body = "GET", f"{path}/{self._receipt}", b""
                includes_usage = bool((self._fields.get("stream_options") or {}).get("include_usage"))
                query = query.set("include_usage", includes_usage)
        else:
            timeout_seconds = max(min(timeout_seconds, self._get_remaining_seconds()), 0.001)
        attempt = self._build_request(method, router_url + path, timeout_seconds, query, body)
        if method == "POST":
            attempt.headers.update(self.failover.take_redirect_headers())
        return attempt

    def build_probe(self, router_url: str, timeout_seconds: float) -> httpx2.Request:
        """A router answers it without the ledger or a quorum, also behind a load balancer."""
        return self._build_request("GET", f"{router_url}/v1/models", timeout_seconds)

    @property
    def needs_close_report(self) -> bool:
        """Whether an attempt may have left an unfinished stream that no other call is responsible for."""
        has_answer = self._has_whole_answer or (self.is_finished and not self._has_given_up)
        is_retried = self._retry_entry is not None and self._retry_entry.is_retried
        may_have_stream = self._attempt_count > self._final_error_count
        return self._cancels_on_close and may_have_stream and not (has_answer or is_retried or self._is_close_reported)

    @property
    def has_timed_out(self) -> bool:
        """Only then can the SDK's retry get the key of this call."""
        return self._retry_entry is not None

    def take_close_reports(self) -> list[httpx2.Request]:
        """Return one request for each router, at most once. No retry gets the key afterwards."""
        if not self.needs_close_report:
            return []
        self._is_close_reported = True
        if self._retry_entry:
            self._timed_out_calls.discard_call(self._retry_entry)
        self._headers["Nobleflow-Closed"] = "true"
        path = f"/v1/streams/{self._receipt}/cancel" if self._receipt else "/v1/streams/close"
        urls = dict.fromkeys([self.failover.router_url, *self._pool.urls])
        return [self._build_request("POST", url + path, self._pool.idle_timeout_seconds) for url in urls]

    def build_final_error(self) -> openai.APIConnectionError:
        """The SDK retries an error of its HTTP client, but not its own."""
        return openai.APIConnectionError(request=self._request)

    def check_response(self, attempt: httpx2.Request, response: httpx2.Response) -> None:
        """Raise TransportError if the caller cannot use `response`. An error response must have been read."""
        status = response.status_code
        is_retryable = status >= 500 and response.headers.get("X-Should-Retry") != "false"
        if is_retryable and (error := _parse_fields(response.content).get("error")) and _is_redirect(error):
            self.failover.suggested_urls = error["router_urls"]
            self._final_error_count += 1
        if self._hides_earlier_outcome(response):
            self._final_error_count += 1
            raise _ErrorStatusError(response)
        if is_retryable or (self._is_streaming and not is_event_stream(response)):
            error_type = _ErrorStatusError if is_retryable or status == 429 else _RefusedResumptionError
            raise error_type(response)
        self._final_error_count += response.is_error
        if response.is_client_error or (response.is_error and not self.awaits_whole_answer):
            raise RefusedRequestError(response)
        # The connection reads this value again when the body starts.
        attempt.extensions["timeout"]["read"] = self._pool.idle_timeout_seconds

    def record_response(self, response: httpx2.Response) -> None:
        self.failover.record_progress()
        if response.status_code == 429 and _parse_error_code(response) == "overloaded":
            self._pool.record_overload(self.failover.router_url)
        self._is_streaming = is_event_stream(response)
        self._has_whole_answer = response.is_success and not self._is_streaming
        self._receipt = response.headers.get("X-Request-Id") if self._is_streaming else None

    def receive_end_of_body(self) -> None:
        if not self.is_finished:
            raise httpx2.RemoteProtocolError("the response ended before its last event")

    def handle_failure(self, error: httpx2.TransportError) -> float:
        """Select the next router and return the delay before its attempt. Raise `error` if none may follow."""
        failed_url = self.failover.router_url
        delay_seconds = self.failover.select_next_router(error.status if isinstance(error, _ErrorStatusError) else 0)
        if self._get_remaining_seconds() <= 0:
            self._pool.record_overload(failed_url)  # It may be paused, and the SDK's retry is a new operation.
            if self._owns_key:
                self._retry_entry = self._timed_out_calls.add_call(self._request, self._headers["Idempotency-Key"])
            raise error
        if delay_seconds is None or isinstance(error, _RefusedResumptionError):
            # With the receipt, the application can still resume the stream.
            self.is_finished, self._has_given_up = True, self._receipt is None
            raise self.build_final_error() from error  # The SDK's retries would multiply the retry timeout.
        return delay_seconds

    def record_event(self, block: bytes) -> bool:
        """Return whether `block` is an event for the caller. Raise if its router cannot continue."""
        if not (match := _DATA_PATTERN.search(block)):
            self.is_finished |= block.endswith(_END_COMMENT)
            return False
        event = {} if match[1] == b"[DONE]" else json.loads(match[1])
        error = event.get("error")
        if error and error["code"] in _RESUMABLE_ERROR_CODES:
            self.failover.suggested_urls = error.get("router_urls") or self.failover.suggested_urls
            raise httpx2.ReadError(error["message"])
        self.failover.record_progress()
        self._receipt = event.get("response", event).get("id") or self._receipt
        self._sequence_number = event.get("sequence_number", self._sequence_number)
        self.is_finished = not event or bool(error) or event.get("type") in _LAST_EVENT_TYPES
        return True

    def _hides_earlier_outcome(self, response: httpx2.Response) -> bool:
        """Whether `response` came before the key's lookup, although no close report would end an earlier attempt.

        The SDK would repeat the call with a new key, and start a second stream.
        """
        has_unknown_outcome = self._attempt_count > self._final_error_count + 1
        if response.status_code not in (408, 429) or not has_unknown_outcome:
            return False
        is_after_lookup = _parse_error_code(response) in _WALLET_LIMIT_CODES
        return self._owns_key and not (self._cancels_on_close or is_after_lookup)

    def _get_remaining_seconds(self) -> float:
        """The caller's read timeout bounds the wait for the start of a stream or the whole answer."""
        timeout_seconds: float | None = self._request.extensions.get("timeout", {}).get("read")
        if timeout_seconds is None or self._is_streaming:
            return math.inf
        return self._started_at + timeout_seconds - time.monotonic()

    def _build_request(
        self,
        method: str,
        url: str,
        timeout_seconds: float,
        query: httpx2.QueryParams | None = None,
        body: bytes = b"",
    ) -> httpx2.Request:
        timeout = httpx2.Timeout(timeout_seconds, connect=self._pool.idle_timeout_seconds).as_dict()
        extensions = {"timeout": timeout, "trace": trace_request}
        return httpx2.Request(method, url, params=query, headers=self._headers, content=body, extensions=extensions)


def is_event_stream(response: httpx2.Response) -> bool:
    return response.status_code == 200 and "text/event-stream" in response.headers.get("Content-Type", "")


def _is_redirect(error: object) -> bool:
    return isinstance(error, dict) and error.get("code") == REDIRECT_CODE


def _parse_error_code(response: httpx2.Response) -> object:
    error = _parse_fields(response.content).get("error")
    return error.get("code") if isinstance(error, dict) else None


def _find_router_path(url: httpx2.URL) -> str:
    """Replace the path of the SDK's base URL, which may come from its environment, with /v1."""
    path = url.raw_path.partition(b"?")[0].decode()
    match = _ROUTE_PATTERN.fullmatch(path)
    return "/v1" + (match[1] if match else path.rpartition("/v1")[2])


def _compute_digest(request: httpx2.Request) -> bytes:
    return hashlib.sha256(f"{request.url} {request.headers.get('Authorization')} ".encode() + request.content).digest()


def _parse_fields(body: bytes) -> dict[str, Any]:
    """A body that is no JSON object is sent as it is, and the router refuses it."""
    try:
        fields = json.loads(body)
    except ValueError:
        return {}
    return fields if isinstance(fields, dict) else {}
