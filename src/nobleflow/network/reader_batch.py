"""Sockets that are read together when their owner asks, so that an arriving frame does not wake the process."""

import asyncio
import select
from collections.abc import Callable

_MAX_READS_PER_POLL = 4096


class ReaderBatch:
    """A private epoll instance. See journal/data-plane.md."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._epoll = select.epoll()
        self._readers: dict[int, Callable[[], object]] = {}
        self.is_deferred = True
        self.set_deferred(False)

    @property
    def reader_count(self) -> int:
        return len(self._readers)

    def add_reader(self, fd: int, reader: Callable[[], object]) -> None:
        self._readers[fd] = reader
        self._epoll.register(fd, select.EPOLLIN)

    def remove_reader(self, fd: int) -> None:
        del self._readers[fd]
        self._epoll.unregister(fd)

    def run_reader(self, fd: int) -> None:
        self._readers[fd]()

    def set_deferred(self, is_deferred: bool) -> None:
        """While the batch is not deferred, it reads as data arrives."""
        if is_deferred and not self.is_deferred:
            self._loop.remove_reader(self._epoll.fileno())
        elif self.is_deferred and not is_deferred:
            self._loop.add_reader(self._epoll.fileno(), self.read_sockets)
        self.is_deferred = is_deferred

    def has_input(self) -> bool:
        return bool(self._epoll.poll(0, 1))

    def read_sockets(self) -> None:
        get_reader = self._readers.get
        for fd, _ in self._epoll.poll(0, _MAX_READS_PER_POLL):
            # One read can close another connection.
            if reader := get_reader(fd):
                reader()


class BatchedProtocol(asyncio.Protocol):
    """Under `run_event_loop`, `reader_batch` reads this protocol's socket, from its TLS handshake on."""

    __slots__ = ("reader_batch",)

    def __init__(self, reader_batch: ReaderBatch | None) -> None:
        self.reader_batch = reader_batch
