"""Decodes a request body in the chunked transfer encoding, with llhttp."""

import httptools

from nobleflow.api.http.messages import HttpError

_CHUNKED_HEAD = b"POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n"


class ChunkParser:
    def __init__(self, max_request_bytes: int) -> None:
        self._max_request_bytes = max_request_bytes
        self._chunks = _Chunks()
        self._parser = httptools.HttpRequestParser(self._chunks)
        self._parser.feed_data(_CHUNKED_HEAD)
        self._byte_count = 0
        self.has_excess_data = False
        """Whether bytes followed the body. They are lost, because httptools does not tell where a message ends."""

    def parse_data(self, data: bytes) -> bytes | None:
        """Return the body if `data` completes it. Raise HttpError."""
        chunks = self._chunks
        try:
            self._parser.feed_data(data)
        except httptools.HttpParserError:
            if not chunks.is_complete:
                raise HttpError(400, "the chunked encoding of the body is malformed") from None
            self.has_excess_data = True
        check_body_size(len(chunks.content), self._max_request_bytes)
        self._byte_count += len(data)
        if self._byte_count - len(chunks.content) > self._max_request_bytes and not chunks.is_complete:
            raise HttpError(413, f"the chunks' sizes, extensions and trailers exceed {self._max_request_bytes} bytes")
        return bytes(chunks.content) if chunks.is_complete else None


class _Chunks:
    """The callbacks of httptools. An exception is the only way to stop it."""

    def __init__(self) -> None:
        self.content = bytearray()
        self.on_body = self.content.extend
        self.is_complete = False

    def on_message_complete(self) -> None:
        self.is_complete = True

    def on_message_begin(self) -> None:
        if self.is_complete:
            raise ValueError("another request follows the body")


def check_body_size(body_bytes: int, max_request_bytes: int) -> None:
    if body_bytes > max_request_bytes:
        raise HttpError(413, f"the body exceeds {max_request_bytes=}")
