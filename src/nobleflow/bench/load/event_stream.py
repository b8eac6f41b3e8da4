"""A minimal parser of one HTTP/1.1 response that holds server-sent events. It shares no code with the product."""

import re
from collections.abc import Iterator

MAX_BUFFERED_BYTES = 16 << 20

_STATUS_LINE = re.compile(rb"HTTP/1\.[01] (\d{3})")
_CONTENT_LENGTH = re.compile(rb"\r\ncontent-length: *(\d+)")


class EventStreamParser:
    """Raises ValueError for a malformed response."""

    __slots__ = ("_body", "_buffer", "_content_length", "_is_chunked", "is_at_boundary", "is_complete", "status")

    def __init__(self) -> None:
        self.status = 0
        self.is_complete = False
        self.is_at_boundary = False
        """The next byte starts both a chunk and an event."""
        self._buffer = b""
        self._body = b""
        self._is_chunked = False
        self._content_length: int | None = None

    def parse_events(self, data: bytes) -> Iterator[tuple[bytes, bytes | None, bytes]]:
        """Yield (name, id, data) of each event that `data` completes. An error status yields its body as `error`."""
        self._buffer += data
        if len(self._buffer) + len(self._body) > MAX_BUFFERED_BYTES:
            raise ValueError(f"an event exceeds {MAX_BUFFERED_BYTES=}")
        if not self.status and not self._parse_head():
            return
        self._parse_body()
        if self.status != 200:
            if self.is_complete:
                yield b"error", None, self._body
            return
        *blocks, self._body = self._body.split(b"\n\n")
        self.is_at_boundary = self._is_chunked and not self._buffer and not self._body
        for block in blocks:
            fields = {name: value for name, _, value in (line.partition(b": ") for line in block.split(b"\n"))}
            if b"data" in fields:
                yield fields.get(b"event", b"message"), fields.get(b"id"), fields[b"data"]
            elif block.startswith(b": move "):
                yield b"move", None, block.removeprefix(b": move ")

    def _parse_head(self) -> bool:
        head, separator, rest = self._buffer.partition(b"\r\n\r\n")
        if not separator:
            return False
        status_line = _STATUS_LINE.match(head)
        if status_line is None:
            raise ValueError(f"invalid status line: {head[:40]!r}")
        self.status, self._buffer = int(status_line[1]), rest
        self._is_chunked = b"\r\ntransfer-encoding: chunked" in head.lower()
        if content_length := _CONTENT_LENGTH.search(head.lower()):
            self._content_length = int(content_length[1])
        return True

    def _parse_body(self) -> None:
        buffer = self._buffer
        if not self._is_chunked:
            self._body, self._buffer = self._body + buffer, b""
            if self._content_length is not None:
                self._content_length -= len(buffer)
                self.is_complete = self._content_length <= 0
            return
        position, chunks = 0, [self._body]
        while (line_end := buffer.find(b"\r\n", position)) >= 0:
            size = int(buffer[position:line_end], 16)
            chunk_end = line_end + 2 + size
            if size < 0:
                raise ValueError(f"chunk {size=} is negative")
            if chunk_end + 2 > len(buffer):
                break
            chunks.append(buffer[line_end + 2 : chunk_end])
            position = chunk_end + 2
            self.is_complete = size == 0
        self._body, self._buffer = b"".join(chunks), buffer[position:]
