"""The server's side of RFC 6455, without extensions or subprotocols: the opening handshake, and binary messages."""

import base64
import hashlib
import re
from enum import IntEnum

from nobleflow.api.http.messages import HttpError, RequestHead
from nobleflow.connections import websocket_frames as frames
from nobleflow.network.websocket_upgrade import UPGRADE_TOKENS, has_token
from nobleflow.protocol.worker import MAX_WORKER_FRAME_BYTES

UPGRADE_HEADERS = {"Connection": "Upgrade", "Upgrade": "websocket"}
VERSION = "13"

_KEY_PATTERN = re.compile(r"[A-Za-z0-9+/]{22}==")
_KEY_SUFFIX = b"258EAFA5-E914-47DA-95CA-C5AB0DC85B11"
_SENDABLE_CLOSE_CODES = frozenset((*range(1000, 1004), *range(1007, 1015), *range(3000, 5000)))


class CloseCode(IntEnum):
    NORMAL = 1000
    PROTOCOL_ERROR = 1002
    UNSUPPORTED_DATA = 1003
    INVALID_PAYLOAD = 1007
    MESSAGE_TOO_BIG = 1009


class WebSocketError(Exception):
    def __init__(self, message: str, close_code: CloseCode = CloseCode.PROTOCOL_ERROR) -> None:
        super().__init__(message)
        self.close_code = close_code


def build_upgrade_headers(head: RequestHead) -> dict[str, str]:
    """Return the headers of the 101 response, or raise HttpError (section 4.2)."""
    is_upgrade = all(has_token(head.headers.get(name, ""), token) for name, token in UPGRADE_TOKENS.items())
    if not is_upgrade or head.headers.get("sec-websocket-version") != VERSION:
        message = f"a proxy must pass on Connection: Upgrade, Upgrade: websocket and Sec-WebSocket-Version: {VERSION}"
        raise HttpError(426, message)
    if head.method != "GET" or not head.is_http_1_1 or head.content_length != 0:
        raise HttpError(400, "an upgrade must be a GET request of HTTP/1.1 without a body")
    if not _KEY_PATTERN.fullmatch(key := head.headers.get("sec-websocket-key", "")):
        raise HttpError(400, "Sec-WebSocket-Key must be 16 bytes in base64")
    digest = hashlib.sha1(key.encode() + _KEY_SUFFIX, usedforsecurity=False).digest()
    return {**UPGRADE_HEADERS, "Sec-WebSocket-Accept": base64.b64encode(digest).decode()}


class MessageParser:
    __slots__ = ("_fragments", "_input")

    def __init__(self) -> None:
        self._input = bytearray()
        self._fragments: bytearray | None = None

    @property
    def is_between_messages(self) -> bool:
        return not self._input and self._fragments is None

    def add_data(self, data: bytes) -> None:
        self._input += data

    def take_message(self) -> tuple[int, bytes] | None:
        """Return the opcode and payload of the next binary message or control frame. Raise WebSocketError."""
        while frame := self._take_frame():
            opcode, is_final, payload = frame
            if opcode in (frames.CLOSE, frames.PING, frames.PONG):
                _check_control_frame(opcode, payload, is_final=is_final)
                return opcode, payload
            if opcode == frames.TEXT and self._fragments is None:
                raise WebSocketError("messages must be binary, not text", CloseCode.UNSUPPORTED_DATA)
            if opcode != (expected_opcode := frames.BINARY if self._fragments is None else frames.CONTINUATION):
                raise WebSocketError(f"a frame has {opcode=} instead of {expected_opcode} or that of a control frame")
            fragments = self._fragments or bytearray()
            fragments += payload
            if len(fragments) > MAX_WORKER_FRAME_BYTES:
                raise _build_size_error()
            self._fragments = None if is_final else fragments
            if is_final:
                return frames.BINARY, bytes(fragments)
        return None

    def _take_frame(self) -> tuple[int, bool, bytes] | None:
        if not self._input:
            return None
        first_byte = self._input[0]
        if first_byte & frames.RESERVED_FLAGS:
            raise WebSocketError("a frame has an RSV bit, but no extension was negotiated")
        start, size = frames.unmask_first_frame(self._input)
        if size == frames.UNMASKED:
            raise WebSocketError("a client's frames must be masked")
        if size == frames.OVERSIZED:
            raise _build_size_error()
        if size == frames.INCOMPLETE:
            return None
        payload = bytes(self._input[start : start + size])
        del self._input[: start + size]
        return first_byte & frames.OPCODE_MASK, bool(first_byte & frames.FINAL_FLAG), payload


def _check_control_frame(opcode: int, payload: bytes, *, is_final: bool) -> None:
    if not is_final or len(payload) > frames.MAX_SHORT_PAYLOAD_BYTES:
        raise WebSocketError(f"a control frame must be final, with at most {frames.MAX_SHORT_PAYLOAD_BYTES} bytes")
    if opcode != frames.CLOSE or not payload:
        return
    if (close_code := int.from_bytes(payload[:2])) not in _SENDABLE_CLOSE_CODES:
        raise WebSocketError(f"{close_code=} is not valid in a frame")
    try:
        payload[2:].decode()
    except UnicodeDecodeError:
        raise WebSocketError("the reason of a close frame must be UTF-8", CloseCode.INVALID_PAYLOAD) from None


def _build_size_error() -> WebSocketError:
    return WebSocketError(f"a message exceeds {MAX_WORKER_FRAME_BYTES} bytes", CloseCode.MESSAGE_TOO_BIG)
