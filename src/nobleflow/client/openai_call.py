"""One call of the OpenAI SDK, as attempts on several routers. It does no I/O; openai.py drives it."""

import json
import re
import time
import uuid
from collections.abc import Iterator
from typing import Any

import httpx2

from nobleflow.client.attempts import RESPONSE_TIMEOUT_SECONDS
from nobleflow.client.failover import Failover, RouterPool

WHOLE_ANSWER_TIMEOUT_SECONDS = 10.0
"""A request that does not stream is silent until its end, like a paused router. After this it attaches elsewhere."""

_RESUMABLE_ERROR_CODES = ("unavailable", "concurrency_limit")
_LAST_EVENT_TYPES = ("response.completed", "response.incomplete")
_DATA_PATTERN = re.compile(rb"^data: (.*)", re.MULTILINE)


class _RefusalError(httpx2.RemoteProtocolError):
    """A router refused to resume the stream, and every other would too."""


class OpenAiCall:
    def __init__(self, pool: RouterPool, request: httpx2.Request) -> None:
        """The body of `request` must have been read."""
        _, prefix, route = request.url.path.partition("/v1/")
        if not prefix:
            raise ValueError(f"the path={request.url.path!r} must contain /v1/; leave the SDK's base_url unset")
        self.is_finished = False
        """No further attempt is needed, or will be made."""
        self.failover = Failover(pool)
        self._pool = pool
        self._request = request
        self._path = prefix + route
        self._fields = _parse_fields(request.content)
        self._headers = request.headers.copy()
        for name in ("Host", "Content-Length", "Transfer-Encoding"):
            self._headers.pop(name, None)
        self._headers.update({"Nobleflow-Resumable": "true", "Accept-Encoding": "identity"})
        adds_key = request.method == "POST" and "Idempotency-Key" not in request.headers
        if adds_key:
            self._headers["Idempotency-Key"] = str(uuid.uuid4())
        self._cancels_on_close = adds_key and not self._fields.get("background")
        self._awaits_whole_answer = bool(self._fields) and not (
            self._fields.get("stream") or self._fields.get("background")
        )
        self._started_at = time.monotonic()
        self._is_streaming = False
        self._receipt: str | None = None
        self._sequence_number: int | None = None

    @property
    def hedge_after_seconds(self) -> float | None:
        """Only a stream that has begun is hedged, because a second request for a new one would hold a second slot."""
        return None if self._sequence_number is None or self.is_finished else self._pool.hedge_after_seconds

    def build_attempt(self, router_url: str) -> httpx2.Request:
        method, path, query, body = self._request.method, self._path, self._request.url.params, self._request.content
        timeout_seconds = WHOLE_ANSWER_TIMEOUT_SECONDS if self._awaits_whole_answer else RESPONSE_TIMEOUT_SECONDS
        if self._sequence_number is not None:
            timeout_seconds = self._pool.idle_timeout_seconds
            query = query.merge({"stream": True, "starting_after": self._sequence_number})
            if method == "POST":
                method, path, body = "GET", f"{path}/{self._receipt}", b""
                includes_usage = bool((self._fields.get("stream_options") or {}).get("include_usage"))
                query = query.set("include_usage", includes_usage)
        else:
            timeout_seconds = max(min(timeout_seconds, self._get_remaining_seconds()), 0.001)
        return self._build_request(method, router_url + path, timeout_seconds, query, body)

    def list_cancellations(self) -> Iterator[httpx2.Request]:
        """Closing cancels a request only if it has no key, so the close of one whose key was added here must."""
        if self._cancels_on_close and self._receipt and not self.is_finished:
            self.is_finished = True
            for url in dict.fromkeys([self.failover.router_url, *self._pool.urls]):
                cancel_url = f"{url}/v1/streams/{self._receipt}/cancel"
                yield self._build_request("POST", cancel_url, self._pool.idle_timeout_seconds)

    def check_response(self, attempt: httpx2.Request, response: httpx2.Response) -> None:
        """Raise TransportError if the caller cannot use `response`. An error response must have been read."""
        status = response.status_code
        is_retryable = status >= 500 and response.headers.get("X-Should-Retry") != "false"
        if is_retryable or (self._is_streaming and not is_event_stream(response)):
            error_type = httpx2.RemoteProtocolError if is_retryable or status == 429 else _RefusalError
            raise error_type(f"{status=} with body={response.content[:400]!r}")
        # The connection reads this value again when the body starts.
        attempt.extensions["timeout"]["read"] = self._pool.idle_timeout_seconds

    def record_response(self, response: httpx2.Response) -> None:
        self.failover.record_progress()
        self._is_streaming = is_event_stream(response)

    def receive_end_of_body(self) -> None:
        # A caller that resumes after the last event gets no event.
        self.is_finished |= self._request.method == "GET" and self._sequence_number is None
        if not self.is_finished:
            raise httpx2.RemoteProtocolError("the response ended before its last event")

    def handle_failure(self, error: httpx2.TransportError) -> float:
        """Select the next router and return the delay before its attempt. Raise `error` if none may follow."""
        if self._awaits_whole_answer and isinstance(error, httpx2.ReadTimeout):
            self.failover.forget_failures()
        delay_seconds = self.failover.select_next_router()
        has_timed_out = self._sequence_number is None and self._get_remaining_seconds() <= 0
        if delay_seconds is None or has_timed_out or isinstance(error, _RefusalError):
            self.is_finished = True
            raise error
        return delay_seconds

    def record_event(self, block: bytes) -> bool:
        """Return whether `block` is an event for the caller. Raise if its router cannot continue."""
        if not (match := _DATA_PATTERN.search(block)):
            return False
        event = {} if match[1] == b"[DONE]" else json.loads(match[1])
        error = event.get("error")
        if error and error["code"] in _RESUMABLE_ERROR_CODES:
            self.failover.suggested_urls = error.get("router_urls") or self.failover.suggested_urls
            raise httpx2.ReadError(error["message"])
        self.failover.record_progress()
        self._receipt = self._receipt or event.get("response", event).get("id")
        self._sequence_number = event.get("sequence_number", self._sequence_number)
        self.is_finished = not event or bool(error) or event.get("type") in _LAST_EVENT_TYPES
        return True

    def _get_remaining_seconds(self) -> float:
        """The caller's read timeout bounds the wait for the first event or the whole answer."""
        timeout_seconds: float | None = self._request.extensions.get("timeout", {}).get("read")
        return float("inf") if timeout_seconds is None else self._started_at + timeout_seconds - time.monotonic()

    def _build_request(
        self,
        method: str,
        url: str,
        timeout_seconds: float,
        query: httpx2.QueryParams | None = None,
        body: bytes = b"",
    ) -> httpx2.Request:
        timeout = httpx2.Timeout(timeout_seconds, connect=self._pool.idle_timeout_seconds).as_dict()
        return httpx2.Request(
            method, url, params=query, headers=self._headers, content=body, extensions={"timeout": timeout}
        )


def is_event_stream(response: httpx2.Response) -> bool:
    return response.status_code == 200 and "text/event-stream" in response.headers.get("Content-Type", "")


def _parse_fields(body: bytes) -> dict[str, Any]:
    """A body that is no JSON object is sent as it is, and the router refuses it."""
    try:
        fields = json.loads(body)
    except ValueError:
        return {}
    return fields if isinstance(fields, dict) else {}
