"""Makes a TCP connection look, to its peer, like that of a machine that crashed or vanished. No privileges needed."""

import asyncio
import ctypes
import socket
import struct

HALF_OPEN_SECONDS = 60.0
"""How long a half-open socket is kept before its file descriptor is released."""

_SO_ATTACH_FILTER = 26
_SO_DETACH_FILTER = 27
# The classic BPF program `ret #0`. The kernel drops each segment before TCP sees it, so it sends no ACK or RST.
_DROP_INSTRUCTION = ctypes.create_string_buffer(struct.pack("HBBI", 0x06, 0, 0, 0))
_DROP_PROGRAM = struct.pack("HP", 1, ctypes.addressof(_DROP_INSTRUCTION))


def drop_incoming_packets(transport: asyncio.BaseTransport) -> None:
    _set_socket_option(transport, _SO_ATTACH_FILTER, _DROP_PROGRAM)


def accept_incoming_packets(transport: asyncio.BaseTransport) -> None:
    """Undo `drop_incoming_packets`."""
    _set_socket_option(transport, _SO_DETACH_FILTER, struct.pack("i", 0))


def reset_connection(transport: asyncio.Transport) -> None:
    """Send a TCP reset. It also leaves no TIME_WAIT state, which would exhaust the ephemeral ports."""
    _set_socket_option(transport, socket.SO_LINGER, struct.pack("ii", 1, 0))
    transport.abort()


def _set_socket_option(transport: asyncio.BaseTransport, option: int, value: bytes) -> None:
    if not transport.is_closing():
        transport.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, option, value)
