"""Free TCP ports that stay reserved while their node is down, also against other processes that use this module."""

import random
import socket
from pathlib import Path

from nobleflow.localcluster.errors import ClusterError

_FIRST_PORT = 10_000
_BLOCK_SIZE = 100
# Below the ephemeral range, so that no outgoing connection takes the port of a node that is restarting.
_FIRST_EPHEMERAL_PORT = int(Path("/proc/sys/net/ipv4/ip_local_port_range").read_text().split()[0])
_BLOCK_COUNT = min(max((_FIRST_EPHEMERAL_PORT - _FIRST_PORT) // _BLOCK_SIZE, 20), 220)


class PortAllocator:
    """Hands out consecutive ports from `base_port` if given, otherwise from blocks that it locks.

    A block is locked by listening on its first port. The kernel releases the lock when this process exits.
    """

    def __init__(self, base_port: int | None = None) -> None:
        self._locks: list[socket.socket] = []
        self._is_fixed = base_port is not None
        self._remaining_ports = range(0) if base_port is None else range(base_port, 65_536)

    def allocate_ports(self, port_count: int = 1) -> int:
        """Return the first of `port_count` consecutive free ports."""
        if port_count >= _BLOCK_SIZE:
            raise ClusterError(f"{port_count=} must be less than {_BLOCK_SIZE}")
        while True:
            if len(self._remaining_ports) < port_count:
                if self._is_fixed:
                    raise ClusterError("base_port is too high: the cluster needs ports above 65535")
                lock_port = _FIRST_PORT + self.lock_block() * _BLOCK_SIZE
                self._remaining_ports = range(lock_port + 1, lock_port + _BLOCK_SIZE)
            ports, self._remaining_ports = self._remaining_ports[:port_count], self._remaining_ports[port_count:]
            used_ports = [port for port in ports if not _is_port_free(port)]
            if not used_ports:
                return ports[0]
            if self._is_fixed:
                raise ClusterError(f"port {used_ports[0]} is in use; stop its process or choose another --base-port")

    def lock_block(self) -> int:
        """Return an index below 256 that no other allocator on this machine holds."""
        # Not the global generator: test runners seed it identically in every process.
        for block_index in random.Random().sample(range(_BLOCK_COUNT), _BLOCK_COUNT):
            try:
                self._locks.append(socket.create_server(("127.0.0.1", _FIRST_PORT + block_index * _BLOCK_SIZE)))
            except OSError:
                continue
            return block_index
        raise ClusterError(f"all {_BLOCK_COUNT} port blocks from port {_FIRST_PORT} are locked")

    def close(self) -> None:
        while self._locks:
            self._locks.pop().close()


def _is_port_free(port: int) -> bool:
    try:
        socket.create_server(("127.0.0.1", port)).close()
    except OSError:
        return False
    return True
