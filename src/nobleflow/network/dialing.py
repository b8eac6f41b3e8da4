"""Outgoing TCP connections."""

import asyncio
import socket

from aiohappyeyeballs import start_connection


async def connect_socket(host: str, port: int) -> socket.socket:
    """Return a connected socket for `create_connection(sock=...)`, or raise OSError.

    Given a host and port instead, aiofastnet 1.2 closes the socket if it is cancelled as the TLS handshake ends, while
    the event loop still polls it. The next socket inherits that reader, and libuv can abort the process.
    """
    return await start_connection(await asyncio.get_running_loop().getaddrinfo(host, port, type=socket.SOCK_STREAM))
