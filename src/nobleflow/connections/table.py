"""A listening socket and its connections. See journal/connection-table.md."""

import asyncio
import logging
import math
import select
import socket
import time
from collections import Counter
from collections.abc import Callable, Sequence
from functools import partial
from random import Random
from struct import Struct
from typing import Protocol

import numpy as np

from nobleflow.connections import loops
from nobleflow.connections.batch_budget import BatchBudget
from nobleflow.connections.causes import CpuUsageBySender, build_source_name, charge_cause, is_over_share
from nobleflow.connections.connection import Connection, ConnectionProtocol
from nobleflow.connections.eviction import select_evicted_connections
from nobleflow.connections.foreign_calls import (
    EPOLL_CTL_ADD,
    SO_TIMESTAMPNS,
    EpollEvent,
    ReceivedMessage,
    create_bio,
    create_session,
    free_bio,
    update_epoll,
)
from nobleflow.connections.loops import ConnectionRow, Events, SocketEvent
from nobleflow.connections.read_queue import ReadQueue
from nobleflow.connections.siblings import SiblingExchange
from nobleflow.connections.tls_context import TlsContext
from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.dataplane.message_queue import MessageQueue
from nobleflow.dataplane.tables import Table, reserve_memory, view_rows
from nobleflow.network.listener import MAX_ACCEPTS_PER_POLL

CHECK_INTERVAL_SECONDS = 0.5
BACKLOG_SECONDS = 0.4
"""A longer wait in the read queue is an overload."""
EVICTION_SHARE = 0.02
"""Of `max_connections`. Selecting them takes a pass over all connections."""

_LISTEN_BACKLOG = 4096
_MAX_READY_COUNT = 4096
_LISTENER_HANDLE = 0
_HANDLE = Struct("q")
_ACCEPT_SECONDS = 50e-6
_NEW_CONNECTION_READ_COUNT = 3
"""Two for a TLS handshake, and one for the request head."""
_MAX_FLOOD_USER_SHARE = 0.1
_FLOOD_HALF_LIFE_SECONDS = 0.05
"""Of the queue's CPU time."""
_MIN_TASK_SECONDS = 100e-6
_BATCH_DECAY = 0.95
_PRIORITY_SECONDS = 0.002
"""A connection that has used less than this is read before its cause's new handshakes."""
_NO_WORKERS = view_rows(WorkerRow, bytearray(WorkerRow.dtype.itemsize))

logger = logging.getLogger(__name__)


class WorkerInput(Protocol):
    def receive_reports(self, headers: bytearray, data: bytearray) -> None:
        """The arguments are those of `MessageQueue.add_messages`."""

    def parse_reports(self) -> None:
        """Do the work of the received reports now, so that it can be measured."""

    def handle_urgent_input(self) -> None:
        """Follows the input that was read outside a call of `poll`, while the table was deferred."""


class ConnectionTable:
    """Implements ConnectionOwner.

    Workers within their share are read together. Every other read is measured, and takes its turn in the read queue.
    """

    def __init__(self, budget: BatchBudget, worker_input: WorkerInput | None = None) -> None:
        """With `worker_input`, a close is always read at once, and a new connection is urgent."""
        self.rows: Table[ConnectionRow, Connection] = Table(ConnectionRow, Random())
        self.causes = CpuUsageBySender()
        self.write_queue = MessageQueue(self._request_flush)
        self.is_for_workers = worker_input is not None
        self.tls_context: TlsContext | None = None
        """For new handshakes. None means plaintext."""
        self.is_startup_delayed: Callable[[], bool] = lambda: False
        """While it holds during the startup, other work is more urgent than the read queue."""
        self.is_deferred = True
        self.excess_seconds = 0.0
        """The CPU time of causes that were over their share."""
        self.queue_seconds = self.user_seconds = 0.0
        """All measured CPU time, and the part for credentials within their share, their handshakes included."""
        self._checked_seconds = self._batched_seconds = 0.0, 0.0
        self._backlog_user_share = self._recent_user_seconds = 0.0
        self.drop_counts: Counter[str] = Counter()
        self._budget = budget
        self._worker_input = worker_input
        self._loop = asyncio.get_running_loop()
        self._connections: dict[Connection, int] = {}
        """With their descriptors."""
        self._clients_by_fd: dict[int, Connection] = {}
        self._ending_connections: dict[Connection, None] = {}
        self._queued_new_connections: set[Connection] = set()
        self._read_queue: ReadQueue[Connection] = ReadQueue(serves_newest_first=self.is_for_workers)
        self._epolls = select.epoll(), select.epoll()
        self._hangup_epoll = select.epoll()
        """Has every client's socket, also one that is queued or not being read."""
        self.batch_epoll_fd, self.urgent_epoll_fd = (epoll.fileno() for epoll in self._epolls)
        self._ready_events = view_rows(EpollEvent, bytearray(_MAX_READY_COUNT * EpollEvent.dtype.itemsize))
        self._received_messages = view_rows(ReceivedMessage, bytearray(ReceivedMessage.dtype.itemsize))
        self._postponed_handles = bytearray()
        self._bios = create_bio(), create_bio()
        self._input_buffer = np.frombuffer(reserve_memory(loops.INPUT_BUFFER_BYTES), np.uint8)
        self._plaintext_buffer = np.frombuffer(reserve_memory(loops.PLAINTEXT_BUFFER_BYTES), np.uint8)
        self._is_flush_scheduled = self._is_batch_scheduled = False
        self._may_have_evictable_connection = True
        self._other_seconds = self._task_seconds = self._polled_at = 0.0
        self._batch_size = 1
        self._batch_elapsed_seconds = self._batch_cpu_seconds = _MIN_TASK_SECONDS
        """Decaying sums over the batches. Their ratio is 2 if other tasks or the hypervisor take half of the CPU."""
        self._loop.add_reader(self.urgent_epoll_fd, self._poll_urgent_connections)
        self.set_deferred(False)

    def __len__(self) -> int:
        return len(self._connections)

    @property
    def queued_count(self) -> int:
        return len(self._read_queue)

    def compute_queue_wait(self) -> float:
        """Return the seconds for which the oldest connection in the read queue has waited."""
        return self._read_queue.compute_wait(time.monotonic())

    def listen(
        self,
        listener: socket.socket,
        create_protocol: Callable[[Connection], ConnectionProtocol],
        max_connections: int,
        siblings: SiblingExchange | None = None,
    ) -> None:
        """Take ownership of `listener`, a bound TCP socket."""
        self._listener, self._create_protocol, self._max_connections = listener, create_protocol, max_connections
        listener.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        listener.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, self.is_for_workers)
        listener.setblocking(False)
        listener.listen(_LISTEN_BACKLOG)
        epoll_fd = self.urgent_epoll_fd if self.is_for_workers else self.batch_epoll_fd
        update_epoll(epoll_fd, EPOLL_CTL_ADD, listener.fileno(), select.EPOLLIN, _LISTENER_HANDLE)
        self._accept_connection = partial(siblings.accept_connection, listener) if siblings else listener.accept
        if siblings:
            update_epoll(epoll_fd, EPOLL_CTL_ADD, siblings.receiver.fileno(), select.EPOLLIN, _LISTENER_HANDLE)
        self._check_timeouts()

    def stop_accepting(self) -> None:
        """Closing the listener resets the connections in its backlog, so those are accepted first."""
        while self._accept_connections():
            pass
        self._listener.close()
        self.poll()

    def close(self) -> None:
        """Send what the sockets still take, and close them all."""
        if self._epolls[0].closed:
            return
        self._listener.close()
        self._check_timer.cancel()
        for connection in self._connections:
            connection.abort()
        self._flush_output()
        for epoll, bio in zip(self._epolls, self._bios, strict=True):
            self._loop.remove_reader(epoll.fileno())
            epoll.close()
            free_bio(bio)
        self._hangup_epoll.close()
        self.batch_epoll_fd = self.urgent_epoll_fd = -1  # A later poll finds nothing.

    def set_deferred(self, is_deferred: bool) -> None:
        """While the table is deferred, input that is not urgent waits in its socket for `poll`."""
        if self.batch_epoll_fd < 0:
            return
        if is_deferred and not self.is_deferred:
            self._loop.remove_reader(self.batch_epoll_fd)
        elif self.is_deferred and not is_deferred:
            self._loop.add_reader(self.batch_epoll_fd, self.poll)
        self.is_deferred = is_deferred
        if self._postponed_handles and not is_deferred:
            self._loop.call_soon(self.poll)

    def poll(self, workers: Sequence[WorkerRow] = _NO_WORKERS) -> None:
        """Read the ready sockets, except those of `workers` whose read is postponed, and date the others' input.

        The queued writes go first, so that they carry the TCP acknowledgements which the reads would send.
        """
        self._write_messages()
        self._poll_connections(self.batch_epoll_fd, workers)

    def poll_without_accepting(self) -> None:
        self._poll_connections(self.batch_epoll_fd, accepts=False)

    def list_disconnected_protocols(self) -> list[ConnectionProtocol]:
        """Return those that are closing, and the clients whose FIN or reset the kernel has, even behind unread data."""
        events = [] if self._hangup_epoll.closed else self._hangup_epoll.poll(0, len(self) + 1)
        connections = [self._clients_by_fd[fd] for fd, _ in events if fd in self._clients_by_fd]
        connections += [connection for connection in self._ending_connections if connection.is_closing()]
        return [connection.protocol for connection in connections if connection.protocol is not None]

    # The connections' calls.

    def request_close(self, connection: Connection) -> None:
        self._ending_connections[connection] = None
        self._request_flush()

    def request_read(self, connection: Connection) -> None:
        self._queue_connection(connection)
        self._schedule_batch()

    def charge_task(self, connection: Connection, cpu_seconds: float) -> None:
        self._task_seconds += cpu_seconds
        self._charge_connection(connection, cpu_seconds)

    def charge_credential(self, connection: Connection, cpu_seconds: float) -> None:
        if not is_over_share(connection.cause, now := time.monotonic()):
            self.user_seconds += cpu_seconds
            charge_cause(connection.cause, cpu_seconds, now)

    # Input.

    def _poll_urgent_connections(self) -> None:
        self._poll_connections(self.urgent_epoll_fd)
        self._report_urgent_input()

    def _report_urgent_input(self) -> None:
        if self._worker_input is not None and self.is_deferred:
            self._worker_input.handle_urgent_input()

    def _poll_connections(
        self, epoll_fd: int, workers: Sequence[WorkerRow] = _NO_WORKERS, *, accepts: bool = True
    ) -> None:
        previous_poll_time, self._polled_at = self._polled_at, time.monotonic()
        handles, others, ready_count = self._find_ready_connections(epoll_fd, workers)
        if accepted_count := self._accept_connections() if accepts and _LISTENER_HANDLE in others else 0:
            # The first bytes have usually arrived with a connection.
            handles, others, ready_count = self._find_ready_connections(epoll_fd, workers)
        has_backlog = accepted_count >= MAX_ACCEPTS_PER_POLL or ready_count == _MAX_READY_COUNT
        if has_backlog and epoll_fd == self.batch_epoll_fd:
            self.set_deferred(False)
        chunk_bytes = loops.MAX_READ_COUNT * _HANDLE.size
        for start in range(0, len(handles), chunk_bytes):
            events = self._read_sockets(handles[start : start + chunk_bytes], loops.REPORT_SECONDS_PER_BYTE, workers)
            for event in events:
                start_cpu_seconds = time.thread_time()
                if connection := self._handle_event(*event):
                    self._charge_connection(connection, time.thread_time() - start_cpu_seconds)
        waiting_connections = []
        for handle, mask in others.items():
            if (connection := self.rows.find_owner(handle)) and connection.handle_poll_result(mask):
                if connection in self._read_queue:
                    waiting_connections.append(connection)
                else:
                    connection.earliest_input_time = previous_poll_time
                    self._queue_connection(connection)
        if self._read_queue and not self._is_batch_scheduled:
            self._serve_batch(follows_poll=True)
        for connection in waiting_connections:
            connection.set_queued(connection in self._read_queue)

    def _find_ready_connections(
        self, epoll_fd: int, workers: Sequence[WorkerRow]
    ) -> tuple[bytearray, dict[int, int], int]:
        tables = self.rows.rows, self.causes.table.rows, workers
        previous_handles = self._postponed_handles if epoll_fd == self.batch_epoll_fd else bytearray()
        handles, postponed_handles, others, ready_count = loops.poll_connections(
            epoll_fd, self._ready_events, previous_handles, *tables, time.monotonic()
        )
        previous_handles[:] = postponed_handles
        return handles, dict(others), ready_count

    def _read_sockets(
        self, handles: bytearray, seconds_per_byte: float, workers: Sequence[WorkerRow] = _NO_WORKERS
    ) -> Events:
        """Pass the reports on, and return the events."""
        tables = self.rows.rows, self.causes.table.rows, workers, self._received_messages
        buffers = self._input_buffer, self._plaintext_buffer
        events, headers, data = loops.read_connections(
            handles, *tables, *self._bios, *buffers, seconds_per_byte, time.monotonic(), time.time()
        )
        if self._worker_input is not None and data:
            self._worker_input.receive_reports(headers, data)
        return events

    def _handle_event(self, kind: int, handle: int, error_number: int, data: bytes) -> Connection | None:
        connection = self.rows.find_owner(handle)
        if connection is None or connection.protocol is None:
            return None
        try:
            if kind == SocketEvent.DATA:
                if not connection.is_closing():
                    if data:
                        connection.earliest_data_time = connection.earliest_input_time
                    connection.protocol.data_received(data)
            elif kind == SocketEvent.ENDED:
                connection.end_input(error_number)
            elif kind == SocketEvent.UNSENT:
                connection.send_unsent_bytes(data)
            else:
                self._queue_connection(connection)
        except Exception as error:
            context = {"message": "protocol failed", "exception": error, "protocol": connection.protocol}
            self._loop.call_exception_handler(context)
            connection.abort()
        return connection

    # The read queue.

    def _queue_connection(self, connection: Connection) -> None:
        rank = _PRIORITY_SECONDS if self._awaits_handshake(connection) else connection.used_seconds
        self._read_queue.add_item(connection, connection.cause, rank, time.monotonic())
        if connection.read_count < _NEW_CONNECTION_READ_COUNT:
            self._queued_new_connections.add(connection)

    def _awaits_handshake(self, connection: Connection) -> bool:
        return self.tls_context is not None and not connection.row.session

    def _schedule_batch(self) -> None:
        if not self._is_batch_scheduled:
            self._is_batch_scheduled = True
            self._loop.call_soon(self._serve_scheduled_batch)

    def _serve_scheduled_batch(self) -> None:
        self._is_batch_scheduled = False
        self._serve_batch(follows_poll=False)
        self._report_urgent_input()

    def _serve_batch(self, *, follows_poll: bool) -> None:
        """A read can wake a task, which runs after the batch. The previous batch predicts the cost of those."""
        cpu_seconds = first_cpu_seconds = time.thread_time()
        started_at = now = time.monotonic()
        end_time = self._choose_batch_end(cpu_seconds, now)
        seconds_per_task = max(self._task_seconds / self._batch_size, _MIN_TASK_SECONDS)
        size = 1
        for size, connection in enumerate(self._read_queue.take_items(), 1):
            starts_handshake = self._awaits_handshake(connection)
            if starts_handshake and (connection.has_received_fin if follows_poll else not connection.is_established()):
                connection.abort()  # The client has stopped waiting.
            self._serve_connection(connection)
            start_cpu_seconds, cpu_seconds = cpu_seconds, time.thread_time()
            self._charge_connection(connection, cpu_seconds - start_cpu_seconds)
            if starts_handshake:
                connection.used_seconds = 0.0
            if (now := time.monotonic()) + size * seconds_per_task >= end_time:
                break
        self._batch_elapsed_seconds = _BATCH_DECAY * self._batch_elapsed_seconds + now - started_at
        self._batch_cpu_seconds = _BATCH_DECAY * self._batch_cpu_seconds + cpu_seconds - first_cpu_seconds
        self._batch_size, self._task_seconds = size, 0.0
        if self._read_queue:
            self._schedule_batch()

    def _choose_batch_end(self, cpu_seconds: float, now: float) -> float:
        """The limit is in elapsed time, because peers also wait while interrupts or other processes have the CPU.

        So the other work is converted to elapsed time too, or a contended CPU would lower the queue's share.
        """
        other_seconds = self._budget.measure_other_work(cpu_seconds)
        new_seconds, self._other_seconds = other_seconds - self._other_seconds, other_seconds
        new_seconds *= max(self._batch_elapsed_seconds / max(self._batch_cpu_seconds, _MIN_TASK_SECONDS), 1.0)
        return now + self._budget.choose_batch_seconds(
            new_seconds, now, self.is_startup_delayed, self._backlog_user_share, is_flood=self._detect_flood()
        )

    def _detect_flood(self) -> bool:
        """Return whether the latest work, of about _FLOOD_HALF_LIFE_SECONDS, was hardly for any user."""
        queue_seconds, user_seconds = self._batched_seconds
        self._batched_seconds = self.queue_seconds, self.user_seconds
        self._recent_user_seconds *= math.pow(0.5, (self.queue_seconds - queue_seconds) / _FLOOD_HALF_LIFE_SECONDS)
        self._recent_user_seconds += self.user_seconds - user_seconds
        return self._recent_user_seconds < _MAX_FLOOD_USER_SHARE * _FLOOD_HALF_LIFE_SECONDS

    def _serve_connection(self, connection: Connection) -> None:
        connection.set_queued(False)
        connection.read_count += 1
        self._queued_new_connections.discard(connection)
        if connection.has_buffered_input:
            connection.has_buffered_input = False
            self._handle_event(SocketEvent.DATA, connection.handle, 0, b"")
            return
        if not connection.is_reading():
            return
        if self.tls_context is not None and not connection.row.session:
            connection.row.session = create_session(self.tls_context.pointer, *self._bios)
        handles = bytearray(_HANDLE.pack(connection.handle))
        # With the second read, a request's handler knows from its start that the client may have left.
        for _ in range(1 + connection.has_received_fin):
            for event in self._read_sockets(handles, 0.0) if connection.is_reading() else ():
                self._handle_event(*event)
        if self._worker_input is not None and is_over_share(connection.cause, time.monotonic()):
            self._worker_input.parse_reports()

    def _charge_connection(self, connection: Connection, cpu_seconds: float) -> None:
        self._budget.record_queue_work(cpu_seconds)
        self.queue_seconds += cpu_seconds
        if connection.protocol is None:
            return
        now = time.monotonic()
        connection.used_seconds += cpu_seconds
        if is_excess := is_over_share(connection.cause, now):
            self.excess_seconds += cpu_seconds
        if connection.anonymous_seconds is not None:
            connection.anonymous_seconds += cpu_seconds
        elif not is_excess:
            self.user_seconds += cpu_seconds
        if charge_cause(connection.cause, cpu_seconds, now):
            connection.protocol.handle_excess_work()

    def _check_timeouts(self) -> None:
        self._check_timer = self._loop.call_later(CHECK_INTERVAL_SECONDS, self._check_timeouts)
        now = time.monotonic()
        self._backlog_user_share = self._measure_user_share() * (self._read_queue.compute_wait(now) > BACKLOG_SECONDS)
        is_flood = self._backlog_user_share < _MAX_FLOOD_USER_SHARE
        has_resumes = self._budget.expects_resumes(now)
        expired_connections = self._read_queue.take_expired_items(now, is_flood=is_flood, has_resumes=has_resumes)
        self._drop_connections(expired_connections, "queue_timeout")
        self.causes.remove_unused_causes(now)
        self._may_have_evictable_connection = True

    def _measure_user_share(self) -> float:
        """Return the users' share of the CPU time since the previous call."""
        queue_seconds, user_seconds = self._checked_seconds
        self._checked_seconds = self.queue_seconds, self.user_seconds
        return min((self.user_seconds - user_seconds) / max(self.queue_seconds - queue_seconds, _MIN_TASK_SECONDS), 1.0)

    # Admission.

    def _accept_connections(self) -> int:
        """Return their number, which the listener limits."""
        accepted_count = 0
        # A full table of mostly new connections reads those first, or it would evict them before they authenticate.
        while len(self) < self._max_connections or len(self._queued_new_connections) + accepted_count < len(self) / 2:
            try:
                accepted_socket, address = self._accept_connection()
            except ConnectionAbortedError:
                continue
            except OSError:
                break
            accepted_count += 1
            if len(self._connections) >= self._max_connections and self._may_have_evictable_connection:
                self._evict_connections()
            if len(self._connections) >= self._max_connections:
                self.drop_counts["refused"] += 1
                accepted_socket.close()
                continue
            connection = Connection(self, accepted_socket, build_source_name(address[0]))
            self._connections[connection] = accepted_socket.fileno()
            connection.protocol = self._create_protocol(connection)
            connection.update_registration()
            if not self.is_for_workers:
                self._register_hangup(connection)
            self._charge_connection(connection, _ACCEPT_SECONDS)
        return accepted_count

    def _register_hangup(self, connection: Connection) -> None:
        self._clients_by_fd[connection.row.fd] = connection
        try:
            self._hangup_epoll.register(connection.row.fd, select.EPOLLRDHUP)
        except OSError as error:
            connection.abort(error.with_traceback(None))

    def _evict_connections(self) -> None:
        count = max(int(EVICTION_SHARE * self._max_connections), 1)
        evicted_connections = select_evicted_connections(self._connections, count)
        self._may_have_evictable_connection = len(evicted_connections) == count
        if not evicted_connections:
            logger.warning("connections are refused", extra={"max_connections": self._max_connections})
        self._drop_connections(evicted_connections, "evicted")
        self._flush_output()

    def _drop_connections(self, connections: list[Connection], reason: str) -> None:
        self.drop_counts[reason] += len(connections)
        for connection in connections:
            connection.abort(TimeoutError(reason))

    # Output.

    def _request_flush(self) -> None:
        if not self._is_flush_scheduled:
            self._is_flush_scheduled = True
            self._loop.call_soon(self._run_scheduled_flush)

    def _run_scheduled_flush(self) -> None:
        self._is_flush_scheduled, connection_count = False, len(self._connections)
        self._flush_output()
        if len(self._connections) < connection_count:
            self._report_urgent_input()

    def _write_messages(self) -> None:
        if self.write_queue:
            for event in loops.write_messages(*self.write_queue.take_messages(), self.rows.rows, self._bios[1]):
                self._handle_event(*event)

    def _flush_output(self) -> None:
        """A connection that ends during this call may have new messages, so it waits for the next one."""
        ending_connections, self._ending_connections = self._ending_connections, {}
        self._write_messages()
        for connection in ending_connections:
            connection.finish_output()
            if connection.protocol is None:
                self._clients_by_fd.pop(self._connections.pop(connection, -1), None)
                self._read_queue.remove_item(connection)
                self._queued_new_connections.discard(connection)
