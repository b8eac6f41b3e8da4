"""One row of the connection table, as its protocol sees it."""

import contextlib
import fcntl
import socket
import struct
import termios
import time
from collections.abc import Callable, Coroutine, Generator
from errno import ECONNRESET, ESHUTDOWN
from os import strerror
from select import EPOLLERR, EPOLLET, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLRDHUP
from typing import Any, Protocol

from nobleflow.connections.causes import CpuUsageBySender
from nobleflow.connections.foreign_calls import EPOLL_CTL_ADD, EPOLL_CTL_DEL, EPOLL_CTL_MOD, free_session, update_epoll
from nobleflow.connections.loops import ConnectionRow
from nobleflow.dataplane.message_queue import MessageQueue
from nobleflow.dataplane.tables import Table

_SEND_FLAGS = socket.MSG_DONTWAIT | socket.MSG_NOSIGNAL
_TCP_ESTABLISHED = 1
_LAST_DATA_AGE = struct.Struct("52xI")
"""The field tcpi_last_data_recv of Linux's struct tcp_info."""
_ACKNOWLEDGED_BYTES = struct.Struct("120xQ")
"""Its field tcpi_bytes_acked."""


class ConnectionProtocol(Protocol):
    """No method is called from inside a method of Connection, so the core may write and close at any time."""

    def data_received(self, data: bytes) -> None: ...

    def eof_received(self, *, is_tls_alert: bool) -> None:
        """No more input follows. The connection stays open until it is closed or reset."""

    def pause_writing(self) -> None: ...

    def resume_writing(self) -> None: ...

    def connection_lost(self, error: OSError | None) -> None:
        """The last call. The socket is closed after it."""

    def handle_excess_work(self) -> None:
        """The debt of the connection's cause has reached its limit."""

    def is_evictable(self) -> bool:
        """Whether a full table may close this connection to admit another."""


class ConnectionOwner(Protocol):
    rows: "Table[ConnectionRow, Connection]"
    causes: CpuUsageBySender
    write_queue: MessageQueue
    batch_epoll_fd: int
    urgent_epoll_fd: int
    is_for_workers: bool

    def request_close(self, connection: "Connection") -> None:
        """Call `finish_output` once the queued writes are sent."""

    def request_read(self, connection: "Connection") -> None: ...

    def charge_task(self, connection: "Connection", cpu_seconds: float) -> None: ...

    def charge_credential(self, connection: "Connection", cpu_seconds: float) -> None:
        """`cpu_seconds` were used before the connection showed its credential."""


class Connection:
    """The methods that asyncio's transports also have mean the same. None of them raises a socket's error."""

    __slots__ = (
        "_batch_mask",
        "_error",
        "_is_aborted",
        "_is_closing",
        "_is_input_ended",
        "_is_queued",
        "_is_reading_paused",
        "_is_urgent",
        "_is_writing_paused",
        "_omits_alert",
        "_owner",
        "_source_name",
        "_unsent_bytes",
        "_urgent_mask",
        "anonymous_seconds",
        "cause",
        "earliest_data_time",
        "earliest_input_time",
        "handle",
        "has_buffered_input",
        "has_received_fin",
        "max_unsent_bytes",
        "protocol",
        "read_count",
        "row",
        "socket",
        "used_seconds",
        "write_queue",
    )

    def __init__(self, owner: ConnectionOwner, accepted_socket: socket.socket, source_name: str) -> None:
        self._owner = owner
        self._source_name = source_name
        self.socket = accepted_socket
        self.write_queue = owner.write_queue
        self.row = owner.rows.allocate_row(self)
        self.handle = self.row.handle
        self.cause = owner.causes.acquire_cause(source_name)
        self.row.fd, self.row.cause_handle = accepted_socket.fileno(), self.cause.handle
        self.protocol: ConnectionProtocol | None = None
        """None once the connection is lost."""
        self.read_count = 0
        self.used_seconds = 0.0
        """The CPU time since its handshake or its last authentication."""
        self.anonymous_seconds: float | None = 0.0
        """The CPU time since its cause became the source address, or None while its cause is a credential."""
        self.earliest_input_time = self.earliest_data_time = 0.0
        """Lower bounds for the arrival of the unread input, and of the last data that the protocol received."""
        self.max_unsent_bytes = 64 << 10
        """Beyond it the protocol is told to pause."""
        self.has_buffered_input = self.has_received_fin = False
        self._unsent_bytes = bytearray()
        self._error: OSError | None = None
        self._batch_mask = self._urgent_mask = 0
        self._is_urgent = owner.is_for_workers
        self._is_closing = self._is_aborted = self._is_input_ended = self._omits_alert = False
        self._is_reading_paused = self._is_writing_paused = self._is_queued = False

    # The protocol's calls.

    def write(self, data: bytes) -> None:
        """A protocol must not write before its first input, which shows that the TLS handshake is complete."""
        if not (self._is_closing or self.row.is_output_ended):
            self.write_queue.add_message(self.handle, data)

    def write_eof(self) -> None:
        """End the output after what was written, and discard further input."""
        if not self.row.is_output_ended:
            if not self._omits_alert:
                self.write(b"")
            self.row.is_output_ended, self.row.worker_handle = True, 0
            self._owner.request_close(self)

    def close(self) -> None:
        if not self._is_closing:
            self.write_eof()
            self._is_closing = True
            self._owner.request_close(self)

    def abort(self, error: OSError | None = None) -> None:
        if not self._is_aborted:
            self._is_aborted = self._is_closing = True
            self._error, self.row.worker_handle = error, 0
            self._owner.request_close(self)

    def is_closing(self) -> bool:
        return self._is_closing

    def is_established(self) -> bool:
        """Return False once the kernel has received a FIN or a reset, even behind unread data."""
        return self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, 1)[0] == _TCP_ESTABLISHED

    def count_acknowledged_bytes(self) -> int:
        tcp_info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _ACKNOWLEDGED_BYTES.size)
        return int(_ACKNOWLEDGED_BYTES.unpack(tcp_info)[0])

    def count_written_bytes(self) -> int:
        """Omit those in `write_queue`. An acknowledgement that arrives during the call can only lower the result."""
        acknowledged_bytes = self.count_acknowledged_bytes()
        kernel_bytes: int = struct.unpack("i", fcntl.ioctl(self.socket, termios.TIOCOUTQ, bytes(4)))[0]
        return acknowledged_bytes + kernel_bytes + len(self._unsent_bytes)

    def measure_alert_delay(self) -> float:
        """Return an upper bound for the seconds between the arrivals of the last data and of close_notify."""
        tcp_info = self.socket.getsockopt(socket.IPPROTO_TCP, socket.TCP_INFO, _LAST_DATA_AGE.size)
        age_milliseconds: int = _LAST_DATA_AGE.unpack(tcp_info)[0]
        return abs(time.monotonic() - age_milliseconds / 1000 - self.earliest_data_time)

    def get_write_buffer_size(self) -> int:
        """Return the number of bytes that the socket has refused."""
        return len(self._unsent_bytes)

    def set_reading_paused(self, is_paused: bool) -> None:
        if is_paused != self._is_reading_paused:
            self._is_reading_paused = is_paused
            self.update_registration()

    def queue_buffered_input(self) -> None:
        """Have `data_received(b"")` called in this connection's next turn, for input that the protocol has kept."""
        self.has_buffered_input = True
        self._owner.request_read(self)

    def set_urgent(self, is_urgent: bool) -> None:
        """The input of an urgent connection is read at once, also while the table is deferred."""
        if is_urgent != self._is_urgent:
            self._is_urgent = is_urgent
            self.update_registration()

    def set_cause(self, name: str | None) -> None:
        """Charge further work to the credential `name`, or with None to the source address again."""
        if self.row.handle:
            self.cause.connection_count -= 1
            self.cause = self._owner.causes.acquire_cause(name or self._source_name)
            self.row.cause_handle = self.cause.handle
            if name and self.anonymous_seconds:
                self._owner.charge_credential(self, self.anonymous_seconds)
        self.anonymous_seconds = None if name else 0.0
        if name:
            self.used_seconds = 0.0

    def charge_coroutine(self, coroutine: Coroutine[Any, Any, None]) -> Coroutine[Any, Any, None]:
        """Return a wrapper that charges each step of `coroutine` to this connection."""
        return _ChargedCoroutine(coroutine, self, self._owner.charge_task)

    # The table's calls.

    def is_reading(self) -> bool:
        """A TLS session answers some input by itself, so a full write buffer also pauses the reads."""
        return not (self._is_closing or self._is_reading_paused or self._is_writing_paused or self._is_input_ended)

    def set_queued(self, is_queued: bool) -> None:
        """Further polls skip a connection that has waited in the read queue since an earlier one."""
        if is_queued != self._is_queued:
            self._is_queued = is_queued
            self.update_registration()

    def handle_poll_result(self, mask: int) -> bool:
        """Return whether the connection needs a read."""
        if mask & EPOLLOUT:
            self.send_unsent_bytes()
        if self.is_reading():
            self.has_received_fin = mask & EPOLLRDHUP != 0
            return mask != EPOLLOUT
        if mask & (EPOLLERR | EPOLLHUP):
            self.end_input(self.socket.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR) or ECONNRESET)
        return False

    def update_registration(self) -> None:
        """Errors need no mask, so a connection that is not being read stays in the urgent set to learn of a reset."""
        if self._is_aborted:
            return
        batch_mask, urgent_mask = 0, EPOLLOUT if self._unsent_bytes else 0
        if not self.is_reading():
            urgent_mask |= EPOLLERR
        elif not self._is_queued:
            # A level-triggered socket is examined once more after each read, when it has left the CPU cache.
            batch_mask = EPOLLIN | EPOLLRDHUP | EPOLLET * self._owner.is_for_workers
            urgent_mask |= EPOLLIN * self._is_urgent | EPOLLRDHUP * self._owner.is_for_workers
        try:
            self._batch_mask = self._register(self._owner.batch_epoll_fd, self._batch_mask, batch_mask)
            self._urgent_mask = self._register(self._owner.urgent_epoll_fd, self._urgent_mask, urgent_mask)
        except OSError as error:
            self.abort(error.with_traceback(None))

    def end_input(self, error_number: int) -> None:
        """`error_number` is that of a SocketEvent.ENDED."""
        if error_number not in (0, ESHUTDOWN):
            self.abort(OSError(error_number, strerror(error_number)))
        elif self.protocol is not None and not self._is_closing:
            self._is_input_ended, self.row.worker_handle = True, 0
            # A protocol that closes at once has nothing left to send. The peer would answer close_notify with a reset.
            self._omits_alert = error_number != ESHUTDOWN
            self.protocol.eof_received(is_tls_alert=error_number == ESHUTDOWN)
            self._omits_alert = False
            if not self._is_closing:
                self.update_registration()

    def send_unsent_bytes(self, data: bytes = b"") -> None:
        """Append `data`, which is already encrypted, and send as much as the socket takes."""
        if self._is_aborted or self.protocol is None:
            return
        self._unsent_bytes += data
        try:
            del self._unsent_bytes[: self.socket.send(self._unsent_bytes, _SEND_FLAGS)]
        except BlockingIOError:
            pass
        except OSError as error:
            self.abort(error.with_traceback(None))
            return
        unsent_size = len(self._unsent_bytes)
        was_paused = self._is_writing_paused
        self._is_writing_paused = unsent_size > self.max_unsent_bytes // (4 if was_paused else 1)
        self.row.has_unsent_bytes = unsent_size > 0
        self.update_registration()
        if self.row.is_output_ended and not unsent_size:
            self._owner.request_close(self)
        if self._is_writing_paused and not was_paused:
            self.protocol.pause_writing()
        elif was_paused and not self._is_writing_paused:
            self.protocol.resume_writing()

    def finish_output(self) -> None:
        if self._is_aborted or (self._is_closing and not self._unsent_bytes):
            self._release()
        elif self._unsent_bytes:
            self.update_registration()
        else:
            with contextlib.suppress(OSError):  # The next poll reports a reset.
                self.socket.shutdown(socket.SHUT_WR)

    def _register(self, epoll_fd: int, previous_mask: int, mask: int) -> int:
        if mask != previous_mask:
            operation = EPOLL_CTL_ADD if not previous_mask else EPOLL_CTL_MOD if mask else EPOLL_CTL_DEL
            update_epoll(epoll_fd, operation, self.row.fd, mask, self.handle)
        return mask

    def _release(self) -> None:
        """The row is freed before the session and the descriptor, so no handle can reach their next owners."""
        protocol, self.protocol, self._is_aborted = self.protocol, None, True
        if protocol is None:
            return
        self.row = self._owner.rows.release_row(self.row)
        self.cause.connection_count -= 1
        free_session(self.row.session)
        with self.socket:
            protocol.connection_lost(self._error)


class _ChargedCoroutine(Coroutine[Any, Any, None]):
    __slots__ = ("_charge", "_connection", "_coroutine")

    def __init__(
        self, coroutine: Coroutine[Any, Any, None], connection: Connection, charge: Callable[[Connection, float], None]
    ) -> None:
        self._coroutine, self._connection, self._charge = coroutine, connection, charge

    def send(self, value: Any) -> Any:
        start_cpu_seconds = time.thread_time()
        try:
            return self._coroutine.send(value)
        finally:
            self._charge(self._connection, time.thread_time() - start_cpu_seconds)

    def throw(self, *error: Any) -> Any:
        try:
            return self._coroutine.throw(*error)
        finally:
            del error  # Its traceback refers to this frame.

    def close(self) -> None:
        self._coroutine.close()

    def __await__(self) -> Generator[Any, Any, None]:
        return self._coroutine.__await__()
