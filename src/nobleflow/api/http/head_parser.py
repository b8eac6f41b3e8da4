"""Parses one request head with llhttp, which checks its syntax and that its framing is unambiguous."""

import functools
import re
from urllib.parse import parse_qsl

import httptools

from nobleflow.api.http.messages import HttpError, RequestHead
from nobleflow.network.websocket_upgrade import has_token

MAX_HEAD_BYTES = 64 << 10
MAX_HEADER_COUNT = 128
MAX_LINE_BYTES = 8 << 10
MAX_QUERY_PARTS = 256
"""Parameters and percent-escapes together. Each costs a Python call before the sender is known."""

_HEAD_END = b"\r\n\r\n"
_REQUEST_LINE_PATTERN = re.compile(rb"[-!#$%&'*+.^`|~\w]+ \S+ HTTP/1\.\d\r\n")
_HOST_PATTERN = re.compile(r"(\[[-\w.:%~]+\]|[-\w.~%!$&'()*+,;=]*)(:\d*)?", re.ASCII)
_match_host = functools.lru_cache(maxsize=8)(_HOST_PATTERN.fullmatch)


class HeadParser:
    """llhttp gets no byte beyond the head: httptools cannot pause it, and would parse every pipelined request."""

    __slots__ = ("_byte_count", "_fields", "_last_bytes", "_parser")

    def __init__(self) -> None:
        self._fields = _HeadFields()
        self._parser = httptools.HttpRequestParser(self._fields)
        self._parser.set_dangerous_leniencies(lenient_version=True)  # `_build_head` checks it.
        self._last_bytes = b""
        self._byte_count = 0

    def parse_data(self, data: bytes) -> tuple[RequestHead | None, bytes]:
        """Return the head if `data` completes it, and the bytes after it. Raise HttpError."""
        if not self._byte_count:
            data = data.lstrip(b"\r\n")
        searched_bytes = self._last_bytes + data
        end_index = searched_bytes.find(_HEAD_END)
        size = len(data) if end_index < 0 else end_index + len(_HEAD_END) - len(self._last_bytes)
        self._last_bytes = searched_bytes[1 - len(_HEAD_END) :]
        self._byte_count += size
        if self._byte_count > MAX_HEAD_BYTES:
            raise HttpError(431, f"the request head exceeds {MAX_HEAD_BYTES} bytes")
        try:
            self._parser.feed_data(data[:size])
        except httptools.HttpParserUpgrade:
            pass  # A server may ignore an offer to upgrade, which Java's client makes with every plaintext request.
        except httptools.HttpParserError as error:
            if isinstance(error.__context__, HttpError):
                raise HttpError(error.__context__.status, error.__context__.message) from None
            if isinstance(error, httptools.HttpParserInvalidMethodError) and _REQUEST_LINE_PATTERN.match(data):
                raise HttpError(501, "the request's method is not implemented") from None
            raise _build_syntax_error(str(error.__context__ or error)) from None
        if self._fields.is_complete != (end_index >= 0):
            raise _build_syntax_error("the head must end with an empty line")
        return (self._build_head() if self._fields.is_complete else None), data[size:]

    def _build_head(self) -> RequestHead:
        headers, version = self._fields.headers, self._parser.get_http_version()
        if not version.startswith("1."):
            raise HttpError(400 if version == "0.9" else 505, f"the request's {version=} must be 1.0 or 1.1")
        is_http_1_1, is_chunked = version != "1.0", "transfer-encoding" in headers
        if (is_http_1_1 and "host" not in headers) or not _match_host(headers.get("host", "")):
            raise _build_syntax_error("the header Host must occur once, with a host and an optional port")
        if is_chunked:
            *other_codings, last_coding = headers["transfer-encoding"].lower().replace(",", " ").split() or [""]
            if not is_http_1_1 or last_coding != "chunked":
                raise _build_syntax_error("Transfer-Encoding must be chunked, and requires HTTP/1.1")
            if other_codings:
                raise HttpError(501, "no Transfer-Encoding but chunked is implemented")
        expects_continue = is_http_1_1 and "expect" in headers
        if expects_continue and headers["expect"].lower() != "100-continue":
            raise HttpError(417, "Expect must be 100-continue")
        try:
            url = httptools.parse_url(self._fields.target)
        except httptools.HttpParserInvalidURLError:
            raise _build_syntax_error("the request target is not a path or a URL") from None
        options = headers.get("connection", "")
        return RequestHead(
            self._parser.get_method().decode(),
            (url.path or b"/").decode(errors="replace"),
            _parse_query(url.query) if url.query else {},
            headers,
            is_http_1_1,
            not has_token(options, "close") and (is_http_1_1 or has_token(options, "keep-alive")),
            None if is_chunked else int(headers.get("content-length", "").lstrip("0") or 0),
            expects_continue,
        )


class _HeadFields:
    """The callbacks of httptools. They are apart from HeadParser, which would form a reference cycle with it."""

    __slots__ = ("_header_count", "headers", "is_complete", "target")

    def __init__(self) -> None:
        self.target = b""
        self.headers: dict[str, str] = {}
        self.is_complete = False
        self._header_count = 0

    def on_url(self, part: bytes) -> None:
        self.target += part
        if self.is_complete:
            raise _build_syntax_error("the head must have one request line")
        if len(self.target) > MAX_LINE_BYTES:
            raise HttpError(414, f"the request target exceeds {MAX_LINE_BYTES} bytes")

    def on_header(self, name: bytes, value: bytes) -> None:
        self._header_count += 1
        if self._header_count > MAX_HEADER_COUNT or len(name) + len(value) > MAX_LINE_BYTES:
            raise HttpError(431, f"the head may have {MAX_HEADER_COUNT} headers of {MAX_LINE_BYTES} bytes each")
        key, text = name.decode().lower(), value.strip().decode("latin-1")
        self.headers[key] = f"{self.headers[key]}, {text}" if key in self.headers else text

    def on_headers_complete(self) -> None:
        self.is_complete = True


def _parse_query(query: bytes) -> dict[str, str]:
    if query.count(b"&") + query.count(b"%") >= MAX_QUERY_PARTS:
        raise HttpError(414, f"the query may have {MAX_QUERY_PARTS} parameters and percent-escapes")
    if not query.isascii():
        raise _build_syntax_error("the query must be percent-encoded")
    return dict(reversed(parse_qsl(query.decode(), keep_blank_values=True)))


def _build_syntax_error(reason: str) -> HttpError:
    return HttpError(400, f"malformed HTTP request: {reason}")
