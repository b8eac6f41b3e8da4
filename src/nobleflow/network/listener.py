"""Listening sockets that cannot exhaust the file descriptors of their process."""

import fcntl
import resource
import socket
from typing import Any

from nobleflow.network.addresses import format_address
from nobleflow.network.errors import ConfigError

PUBLIC_RESERVED_DESCRIPTORS = 512
"""What clients and workers leave for links between nodes, and for files."""
LINK_RESERVED_DESCRIPTORS = 128
MAX_ACCEPTS_PER_POLL = 64
"""The requests of a larger batch would delay tokens and heartbeats. The others wait in the kernel's backlog."""

_CONNECTION_SHARE = 0.8
"""Of the descriptors below a listener's limit. Files and links have some of those too."""
_HIGH_DESCRIPTOR = 16384
"""Above the descriptors of a process at the peak's load. The kernel's table takes 8 bytes for each lower one."""


class _Listener(socket.socket):
    descriptor_limit: int
    _batch_size = 0

    def accept(self) -> tuple[socket.socket, Any]:
        """The event loop calls it until it raises, and again after the next poll if connections remain."""
        batch_size, self._batch_size = self._batch_size, 0
        if batch_size == MAX_ACCEPTS_PER_POLL:
            raise BlockingIOError
        connection, address = super().accept()
        self._batch_size = batch_size + 1
        # The kernel assigns the lowest free descriptor, so its number shows how full the table is.
        if connection.fileno() >= self.descriptor_limit:
            connection.close()
            raise ConnectionAbortedError
        return connection, address


def create_listener(host: str, port: int, reserved_descriptors: int, *, is_shared: bool = False) -> socket.socket:
    """Return a socket that drops new connections while fewer than `reserved_descriptors` are free.

    The kernel spreads connections over the processes whose listeners for a port are shared. The host `::` also
    serves IPv4.
    """
    family = socket.AF_INET6 if ":" in host else socket.AF_INET
    try:
        server = socket.create_server((host, port), family=family, reuse_port=is_shared, dualstack_ipv6=":" in host)
    except OSError as error:
        raise ConfigError(f"cannot listen on {format_address(host, port)}: {error}") from error
    listener = _Listener(fileno=server.detach())
    listener.descriptor_limit = _get_descriptor_limit(reserved_descriptors)
    return listener


def fit_connection_limits(*limits: int) -> list[int]:
    """Lower the public ports' limits in proportion, so that a full port evicts before the descriptors run out."""
    share = min(_CONNECTION_SHARE * _get_descriptor_limit(PUBLIC_RESERVED_DESCRIPTORS) / sum(limits), 1.0)
    return [max(int(share * limit), 1) for limit in limits]


def duplicate_above_connections(descriptor: int) -> int:
    """Return a duplicate with a higher number than those of clients and workers. Raises OSError."""
    lowest_number = min(_get_descriptor_limit(PUBLIC_RESERVED_DESCRIPTORS), _HIGH_DESCRIPTOR)
    return fcntl.fcntl(descriptor, fcntl.F_DUPFD_CLOEXEC, lowest_number)


def _get_descriptor_limit(reserved_descriptors: int) -> int:
    soft_limit, _ = resource.getrlimit(resource.RLIMIT_NOFILE)
    return max(soft_limit - reserved_descriptors, soft_limit // 2)
