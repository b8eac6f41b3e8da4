"""Passes accepted connections to the other processes of a router. See journal/load-balancing.md."""

import socket
from collections.abc import Callable, Sequence
from typing import Any, NamedTuple

_MAX_HOST_BYTES = 128


class Inbox(NamedTuple):
    """The connections that wait for one process. The supervisor creates it, so it outlives that process."""

    sender: socket.socket
    receiver: socket.socket


def create_inboxes(process_count: int) -> list[Inbox]:
    socket_type = socket.SOCK_DGRAM | socket.SOCK_NONBLOCK
    return [Inbox(*socket.socketpair(socket.AF_UNIX, socket_type)) for _ in range(process_count)]


class SiblingExchange:
    """For one port. A connection is passed at most once, and before any of its bytes is read."""

    def __init__(self, inboxes: Sequence[Inbox], process_index: int, select_sibling: Callable[[], int | None]) -> None:
        self.receiver = inboxes[process_index].receiver
        self._inboxes = inboxes
        self._select_sibling = select_sibling
        self._is_inbox_empty = False
        """It is read once in each batch, before the listener."""

    def accept_connection(self, listener: socket.socket) -> tuple[socket.socket, Any]:
        """As `listener.accept`. A connection that went to a sibling raises ConnectionAbortedError."""
        if not self._is_inbox_empty:
            try:
                return self._receive_connection()
            except BlockingIOError:
                self._is_inbox_empty = True
        try:
            connection, address = listener.accept()
        except OSError:  # Also from a closed listener, whose inbox must still be emptied.
            self._is_inbox_empty = False
            raise
        if (index := self._select_sibling()) is not None and self._pass_connection(connection, address[0], index):
            raise ConnectionAbortedError
        return connection, address

    def _receive_connection(self) -> tuple[socket.socket, Any]:
        host, descriptors, _, _ = socket.recv_fds(self.receiver, _MAX_HOST_BYTES, 1)
        if not descriptors:
            raise ConnectionAbortedError  # This process has no free descriptor, so the kernel has closed it.
        return socket.socket(fileno=descriptors[0]), (host.decode(),)

    def _pass_connection(self, connection: socket.socket, host: str, index: int) -> bool:
        """Return False if the sibling's inbox is full."""
        try:
            socket.send_fds(self._inboxes[index].sender, [host.encode()], [connection.fileno()])
        except OSError:
            return False
        connection.close()
        return True
