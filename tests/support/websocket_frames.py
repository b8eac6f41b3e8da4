"""WebSocket frames as a client sends them, built without a library that would refuse invalid ones."""

from itertools import cycle

CONTINUATION, TEXT, BINARY, CLOSE, PING, PONG = 0, 1, 2, 8, 9, 10

_MASK = b"\x11\x22\x44\x88"


def build_websocket_frame(opcode: int, payload: bytes, *, is_final: bool = True) -> bytes:
    size = len(payload)
    if size < 126:
        length = bytes([128 | size])
    else:
        length = b"\xfe" + size.to_bytes(2) if size < 1 << 16 else b"\xff" + size.to_bytes(8)
    return bytes([is_final << 7 | opcode]) + length + _MASK + bytes(map(int.__xor__, payload, cycle(_MASK)))
