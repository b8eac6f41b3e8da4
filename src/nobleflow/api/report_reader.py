"""Reads the sockets of all workers together. Without TLS, a compiled loop takes their reports past the library."""

import asyncio
from collections.abc import Callable
from io import BytesIO
from typing import Protocol, cast

import numpy as np

from nobleflow.api.report_frames import read_reports
from nobleflow.network.event_loop import move_reader
from nobleflow.network.reader_batch import ReaderBatch

FRAME_ALLOWANCE = 250
"""After this many reports the library gets one, so that the connection's frame rate is checked."""


class WorkerSocket(Protocol):
    def charge_frames(self, frame_count: int) -> None: ...

    def take_report_handle(self) -> int:
        """Return the worker's handle if the library's last input ended a message, and otherwise 0. Then forget it."""


class ReportReader(ReaderBatch):
    def __init__(self, receive_reports: Callable[[list[int], list[bytes]], None]) -> None:
        self._receive_reports = receive_reports
        self._plaintext_sockets: dict[int, tuple[asyncio.Transport, WorkerSocket]] = {}
        self._worker_handles = np.zeros(0, np.int64)
        self._frame_allowances = np.zeros(0, np.int64)
        """By descriptor. It is 0 while the library may hold a part of a message."""
        super().__init__()

    def add_socket(self, transport: asyncio.Transport, worker_socket: WorkerSocket) -> None:
        move_reader(transport, self)
        fd = transport.get_extra_info("socket").fileno()
        if fd in self._readers and transport.get_extra_info("sslcontext") is None:
            self._plaintext_sockets[fd] = transport, worker_socket
            if fd >= len(self._worker_handles):
                self._worker_handles = np.pad(self._worker_handles, (0, fd + 1))
                self._frame_allowances = np.pad(self._frame_allowances, (0, fd + 1))
            self._worker_handles[fd] = self._frame_allowances[fd] = 0

    def remove_reader(self, fd: int) -> None:
        self._plaintext_sockets.pop(fd, None)
        super().remove_reader(fd)

    def read_sockets(self) -> None:
        if not self._plaintext_sockets:
            super().read_sockets()
            return
        assert len(self._plaintext_sockets) == self.reader_count, "a listener uses TLS for all connections or none"
        if not (ready := dict(self._epoll.poll(0, self.reader_count))):
            return
        fds = np.fromiter(ready, np.int64, len(ready))
        handles, sizes, payloads, remainders, unparsed = read_reports(fds, self._worker_handles, self._frame_allowances)
        if len(handles):
            self._receive_reports(handles.tolist(), list(map(BytesIO(payloads.data).read, sizes.tolist())))
        for fd, start, end, needs_read in remainders.tolist():
            self._pass_to_library(fd, unparsed.data[start:end], needs_read=needs_read)

    def _pass_to_library(self, fd: int, data: memoryview, *, needs_read: bool) -> None:
        if fd not in self._plaintext_sockets:  # A frame of one connection can close another.
            return
        transport, worker_socket = self._plaintext_sockets[fd]
        if self._worker_handles[fd]:
            worker_socket.charge_frames(FRAME_ALLOWANCE - int(self._frame_allowances[fd]))
        protocol = cast("asyncio.BufferedProtocol", transport.get_protocol())
        while data and not transport.is_closing():
            buffer = memoryview(protocol.get_buffer(len(data)))
            size = min(len(buffer), len(data))
            buffer[:size], data = data[:size], data[size:]
            worker_socket.take_report_handle()
            protocol.buffer_updated(size)
        handle = 0 if needs_read else worker_socket.take_report_handle()
        self._worker_handles[fd], self._frame_allowances[fd] = handle, FRAME_ALLOWANCE if handle else 0
        if needs_read and (reader := self._readers.get(fd)):
            reader()
