"""One call of the OpenAI SDK, as attempts on several routers. It does no I/O; openai.py drives it."""

import json
import random
import re
import time
import uuid
from collections.abc import Iterator, Sequence
from typing import Any

import httpx2

from nobleflow.client.attempts import RESPONSE_TIMEOUT_SECONDS

WHOLE_ANSWER_TIMEOUT_SECONDS = 10.0
"""A request that does not stream is silent until its end, like a paused router. After this it attaches elsewhere."""

_BACKOFF_SECONDS = 0.5
_RESUMABLE_ERROR_CODES = ("unavailable", "concurrency_limit")
_LAST_EVENT_TYPES = ("response.completed", "response.incomplete")
_DATA_PATTERN = re.compile(rb"^data: (.*)", re.MULTILINE)


class RouterList:
    def __init__(self, router_urls: Sequence[str], idle_timeout_seconds: float, retry_timeout_seconds: float) -> None:
        self.urls = [url.rstrip("/") for url in ([router_urls] if isinstance(router_urls, str) else router_urls)]
        if not self.urls or not all(url.startswith(("http://", "https://")) for url in self.urls):
            raise ValueError(f"{router_urls=} must hold at least one URL, each with the scheme http or https")
        self.idle_timeout_seconds = idle_timeout_seconds
        self.retry_timeout_seconds = retry_timeout_seconds
        self.preferred_index = 0
        """The router that answered last. New calls start there."""


class OpenAiCall:
    def __init__(self, routers: RouterList, request: httpx2.Request) -> None:
        """The body of `request` must have been read."""
        _, prefix, route = request.url.path.partition("/v1/")
        if not prefix:
            raise ValueError(f"the path={request.url.path!r} must contain /v1/; leave the SDK's base_url unset")
        self.is_finished = False
        """No further attempt is needed, or will be made."""
        self._routers = routers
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
        self._router_index = routers.preferred_index
        self._suggested_indexes: Iterator[int] = iter(())
        """Of the configured routers that the last error event named. Each is tried once."""
        self._failure_count = 0
        self._started_at = self._first_failure_at = time.monotonic()
        self._is_streaming = False
        self._receipt: str | None = None
        self._sequence_number: int | None = None
        self._buffer = b""

    def build_attempt(self) -> httpx2.Request:
        method, path, query, body = self._request.method, self._path, self._request.url.params, self._request.content
        timeout_seconds = WHOLE_ANSWER_TIMEOUT_SECONDS if self._awaits_whole_answer else RESPONSE_TIMEOUT_SECONDS
        if self._sequence_number is not None:
            timeout_seconds = self._routers.idle_timeout_seconds
            query = query.merge({"stream": True, "starting_after": self._sequence_number})
            if method == "POST":
                method, path, body = "GET", f"{path}/{self._receipt}", b""
                includes_usage = bool((self._fields.get("stream_options") or {}).get("include_usage"))
                query = query.set("include_usage", includes_usage)
        else:
            timeout_seconds = max(min(timeout_seconds, self._get_remaining_seconds()), 0.001)
        self._buffer = b""
        self._attempt = self._build_request(method, self._router_index, path, timeout_seconds, query, body)
        return self._attempt

    def list_cancellations(self) -> Iterator[httpx2.Request]:
        """Closing cancels a request only if it has no key, so the close of one whose key was added here must."""
        if self._cancels_on_close and self._receipt and not self.is_finished:
            self.is_finished = True
            path, timeout_seconds = f"/v1/streams/{self._receipt}/cancel", self._routers.idle_timeout_seconds
            for index in range(self._router_index, self._router_index + len(self._routers.urls)):
                yield self._build_request("POST", index, path, timeout_seconds)

    def check_response(self, response: httpx2.Response) -> None:
        """Raise TransportError if another attempt must follow. An error response must have been read."""
        status, is_resuming = response.status_code, self._is_streaming
        is_retryable = status >= 500 and response.headers.get("X-Should-Retry") != "false"
        if is_retryable or (is_resuming and not is_event_stream(response)):
            self.is_finished = not is_retryable and status != 429
            raise httpx2.RemoteProtocolError(f"{status=} with body={response.content[:400]!r}")
        self._routers.preferred_index = self._router_index
        self._is_streaming = is_event_stream(response)
        # The connection reads this value again when the body starts.
        self._attempt.extensions["timeout"]["read"] = self._routers.idle_timeout_seconds

    def receive_data(self, data: bytes) -> Iterator[bytes]:
        """Yield each complete event, so that a cut one is never passed on. Raise if the router cannot continue."""
        *events, self._buffer = (self._buffer + data).split(b"\n\n")
        for event in events:
            if match := _DATA_PATTERN.search(event):
                self._record_event(match[1])
                yield event + b"\n\n"

    def receive_end_of_body(self) -> None:
        # A caller that resumes after the last event gets no event.
        self.is_finished |= self._request.method == "GET" and self._sequence_number is None
        if not self.is_finished:
            raise httpx2.RemoteProtocolError("the response ended before its last event")

    def handle_failure(self, error: httpx2.TransportError) -> float:
        """Select the next router and return the delay before its attempt. Raise `error` if none may follow."""
        now, router_count = time.monotonic(), len(self._routers.urls)
        if self._failure_count == 0 or (self._awaits_whole_answer and isinstance(error, httpx2.ReadTimeout)):
            self._failure_count, self._first_failure_at = 0, now
        self._failure_count += 1
        self._router_index = next(self._suggested_indexes, (self._router_index + 1) % router_count)
        is_round_complete = self._failure_count % router_count == 0
        if (
            self.is_finished
            or (is_round_complete and now - self._first_failure_at >= self._routers.retry_timeout_seconds)
            or (self._sequence_number is None and self._get_remaining_seconds() <= 0)
        ):
            self.is_finished = True
            raise error
        return _BACKOFF_SECONDS * random.uniform(0.5, 1) if is_round_complete else 0.0

    def _record_event(self, data: bytes) -> None:
        event = {} if data == b"[DONE]" else json.loads(data)
        error = event.get("error")
        if error and error["code"] in _RESUMABLE_ERROR_CODES:
            urls = self._routers.urls
            self._suggested_indexes = (urls.index(url) for url in error.get("router_urls", ()) if url in urls)
            raise httpx2.ReadError(error["message"])
        self._failure_count = 0
        self._receipt = self._receipt or event.get("response", event).get("id")
        self._sequence_number = event.get("sequence_number", self._sequence_number)
        self.is_finished = not event or bool(error) or event.get("type") in _LAST_EVENT_TYPES

    def _get_remaining_seconds(self) -> float:
        """The caller's read timeout bounds the wait for the first event or the whole answer."""
        timeout_seconds: float | None = self._request.extensions.get("timeout", {}).get("read")
        return float("inf") if timeout_seconds is None else self._started_at + timeout_seconds - time.monotonic()

    def _build_request(
        self,
        method: str,
        router_index: int,
        path: str,
        timeout_seconds: float,
        query: httpx2.QueryParams | None = None,
        body: bytes = b"",
    ) -> httpx2.Request:
        url = self._routers.urls[router_index % len(self._routers.urls)] + path
        timeout = httpx2.Timeout(timeout_seconds, connect=self._routers.idle_timeout_seconds).as_dict()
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
