"""Detection of half-open client connections, which would otherwise be billed for tokens that nobody receives."""

import socket

from nobleflow.api.connection import WRITE_BUFFER_BYTES

HALF_OPEN_TIMEOUT_MILLISECONDS = 5_000


def configure_listener(listener: socket.socket) -> None:
    """Set the options that accepted sockets inherit, which saves five system calls per connection."""
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, HALF_OPEN_TIMEOUT_MILLISECONDS)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, WRITE_BUFFER_BYTES)
    # A non-streaming request writes nothing until its end, so only keepalive probes can go unacknowledged.
    listener.setsockopt(socket.SOL_SOCKET, socket.SO_KEEPALIVE, 1)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPIDLE, 2)
    listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_KEEPINTVL, 1)
