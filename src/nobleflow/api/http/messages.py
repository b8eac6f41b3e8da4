"""Requests and responses as a connection sees them."""

import functools
import time
from dataclasses import dataclass, field
from email.utils import formatdate
from http import HTTPStatus

_REASON_PHRASES = {status.value: status.phrase for status in HTTPStatus}


class HttpError(Exception):
    """A request breaks a rule of HTTP or a limit. The connection closes after the response."""

    def __init__(self, status: int, message: str) -> None:
        super().__init__(message)
        self.status = status
        self.message = message


@dataclass(slots=True)
class RequestHead:
    method: str
    path: str
    """Percent-encoded."""
    query: dict[str, str]
    """The first value of each parameter."""
    headers: dict[str, str]
    """By lowercase name. The values of a repeated header are joined with commas."""
    is_http_1_1: bool
    keeps_connection: bool
    content_length: int | None
    """None if the body is chunked."""
    expects_continue: bool


@dataclass(slots=True)
class Response:
    status: int
    headers: dict[str, str] = field(default_factory=dict)
    body: bytes = b""
    keeps_connection: bool = True


def encode_response_head(status: int, headers: dict[str, str], *, is_http_1_1: bool, keeps_connection: bool) -> bytes:
    """No value in `headers` may contain a line break."""
    lines = [f"HTTP/1.{is_http_1_1:d} {status} {_REASON_PHRASES[status]}", _format_date_header(int(time.time()))]
    lines += map(": ".join, headers.items())
    if not keeps_connection:
        lines.append("Connection: close")
    elif not is_http_1_1:
        lines.append("Connection: keep-alive")
    return "\r\n".join(lines).encode() + b"\r\n\r\n"


@functools.lru_cache(maxsize=1)
def _format_date_header(unix_seconds: int) -> str:
    return f"Date: {formatdate(unix_seconds, usegmt=True)}"
