"""Parses one request head with llhttp, which checks its syntax and that its framing is unambiguous."""

from urllib.parse import parse_qsl

import httptools

from nobleflow.api.http.messages import HttpError, RequestHead

MAX_HEAD_BYTES = 64 << 10
MAX_HEADER_COUNT = 128
MAX_LINE_BYTES = 8 << 10

_HEAD_END = b"\r\n\r\n"


class HeadParser:
    """llhttp gets no byte beyond the head: httptools cannot pause it, and would parse every pipelined request."""

    __slots__ = ("_byte_count", "_fields", "_last_bytes", "_parser")

    def __init__(self) -> None:
        self._fields = _HeadFields()
        self._parser = httptools.HttpRequestParser(self._fields)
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
            raise _build_syntax_error(str(error.__context__ or error)) from None
        if self._fields.is_complete != (end_index >= 0):
            raise _build_syntax_error("the head must end with an empty line")
        return (self._build_head() if self._fields.is_complete else None), data[size:]

    def _build_head(self) -> RequestHead:
        headers, version = self._fields.headers, self._parser.get_http_version()
        is_http_1_1, is_chunked = version == "1.1", "transfer-encoding" in headers
        if not is_http_1_1 and version != "1.0":
            raise _build_syntax_error(f"{version=} must be 1.0 or 1.1")
        if is_http_1_1 and "host" not in headers:
            raise _build_syntax_error("the header Host is missing")
        if is_chunked and not (is_http_1_1 and headers["transfer-encoding"].lower() == "chunked"):
            raise _build_syntax_error("Transfer-Encoding must be chunked, and requires HTTP/1.1")
        expects_continue = is_http_1_1 and "expect" in headers
        if expects_continue and headers["expect"].lower() != "100-continue":
            raise HttpError(417, "Expect must be 100-continue")
        try:
            url = httptools.parse_url(self._fields.target)
        except httptools.HttpParserInvalidURLError:
            raise _build_syntax_error("the request target is not a path or a URL") from None
        options = headers.get("connection", "").lower()
        return RequestHead(
            self._parser.get_method().decode(),
            (url.path or b"/").decode(errors="replace"),
            _parse_query(url.query) if url.query else {},
            headers,
            is_http_1_1,
            "close" not in options and (is_http_1_1 or "keep-alive" in options),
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
        if self.is_complete or len(self.target) > MAX_LINE_BYTES:
            raise ValueError(f"the head must have one request line, of at most {MAX_LINE_BYTES} bytes")

    def on_header(self, name: bytes, value: bytes) -> None:
        self._header_count += 1
        if self._header_count > MAX_HEADER_COUNT or len(name) + len(value) > MAX_LINE_BYTES:
            raise ValueError(f"the head may have {MAX_HEADER_COUNT} headers of {MAX_LINE_BYTES} bytes each")
        key, text = name.decode().lower(), value.strip().decode("latin-1")
        self.headers[key] = f"{self.headers[key]}, {text}" if key in self.headers else text

    def on_headers_complete(self) -> None:
        self.is_complete = True


def _parse_query(query: bytes) -> dict[str, str]:
    return dict(reversed(parse_qsl(query.decode(errors="replace"), keep_blank_values=True)))


def _build_syntax_error(reason: str) -> HttpError:
    return HttpError(400, f"malformed HTTP request: {reason}")
