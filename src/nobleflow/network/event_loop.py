"""The event loop of every command, and the process settings of servers."""

import asyncio
import ctypes
import gc
import resource
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

import aiofastnet
import uvloop
from aiofastnet.selector_transport import SelectorSocketTransport  # type: ignore[import-not-found]

from nobleflow.network.errors import ConfigError

Result = TypeVar("Result")

_M_TRIM_THRESHOLD = -1
_M_MMAP_THRESHOLD = -3


class _EventLoop(uvloop.Loop):
    def add_reader(self, fd: Any, callback: Callable[..., Any], *args: Any) -> None:  # type: ignore[override]
        """Skip a plaintext transport that is already closing.

        aiofastnet 1.2 registers its reader after `connection_made` even if that closed the transport, as a failed
        first write does. The registration would outlive the socket and break the next one with the same descriptor.
        """
        transport = getattr(callback, "__self__", None)
        if not (isinstance(transport, SelectorSocketTransport) and transport.is_closing()):
            super().add_reader(fd, callback, *args)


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
    # aiofastnet allocates 256 KiB for each read. Above glibc's default thresholds, each would cost system calls.
    libc = ctypes.CDLL(None)
    libc.mallopt(_M_MMAP_THRESHOLD, 4 << 20)
    libc.mallopt(_M_TRIM_THRESHOLD, 32 << 20)
    gc.collect()
    gc.freeze()
    gc.set_threshold(20_000, 5, 100)
