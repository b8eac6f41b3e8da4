"""The event loop of every command, and the process settings of servers."""

import asyncio
import ctypes
import gc
import resource
import weakref
from collections.abc import Callable, Coroutine
from functools import partial
from typing import Any, TypeVar

import aiofastnet
import uvloop
from aiofastnet.selector_transport import SelectorSocketTransport  # type: ignore[import-not-found]

from nobleflow.network.errors import ConfigError

Result = TypeVar("Result")

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3


class _EventLoop(uvloop.Loop):
    """Repairs two ways in which aiofastnet 1.2 on uvloop 0.24 leaves a dead registration behind.

    Either one breaks the next connection that gets the same descriptor.
    """

    def __init__(self) -> None:
        super().__init__()
        self._readers: dict[int, weakref.ref[Callable[[], object]]] = {}

    def add_reader(self, fd: Any, callback: Callable[..., Any], *args: Any) -> None:  # type: ignore[override]
        # aiofastnet registers a plaintext reader even if `connection_made` closed the transport.
        transport = getattr(callback, "__self__", None)
        if isinstance(transport, SelectorSocketTransport) and transport.is_closing():
            return

        # On a socket error, uvloop calls the reader once and silently drops it. If data came before the reset, that
        # call reads only the data. The weak reference notices the drop, and the next call then reads the error.
        def restore_reader(reference: object) -> None:
            if self._readers.get(fd) is reference:
                self.remove_reader(fd)
                self.add_reader(fd, callback, *args)

        reader = partial(callback, *args)
        self._readers[fd] = weakref.ref(
            reader, lambda dropped: self.is_closed() or self.call_soon(restore_reader, dropped)
        )
        super().add_reader(fd, reader)

    def remove_reader(self, fd: Any) -> bool:  # type: ignore[override]
        self._readers.pop(fd, None)
        return bool(super().remove_reader(fd))


def run_event_loop(main: Coroutine[Any, Any, Result]) -> Result:
    """Run `main` on uvloop with aiofastnet's transports, which keep accepting connections when saturated."""
    with asyncio.Runner(loop_factory=aiofastnet.loop_factory(_EventLoop)) as runner:
        return runner.run(main)


def configure_server_process() -> None:
    """Prepare this Linux process for many connections. Call it after the imports."""
    if not __debug__:
        raise ConfigError("python -O and PYTHONOPTIMIZE remove the invariant assertions; start the server without them")
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    # Above glibc's default thresholds, aiofastnet's 256 KiB for each read from PostgreSQL would cost system calls.
    libc = ctypes.CDLL(None)
    libc.mallopt(_M_MMAP_THRESHOLD, 4 << 20)
    libc.mallopt(_M_TRIM_THRESHOLD, 4 << 20)
    gc.freeze()
    gc.set_threshold(20_000, 5, 100)
