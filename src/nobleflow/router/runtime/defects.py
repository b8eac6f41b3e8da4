"""An unexpected exception in the core may leave it half updated, so it stops the process, wherever it is raised.

Followers take the streams over, and the supervisor starts a new process.
"""

import asyncio
import contextlib
import logging
import os
import threading
from collections.abc import Callable
from functools import partial
from typing import Any, NoReturn, TypeVar, cast

from nobleflow.streams.readers.reader import Reader

Target = TypeVar("Target")

logger = logging.getLogger(__name__)


def stop_process(error: BaseException | None, reason: str) -> NoReturn:
    logger.critical("router process failed", exc_info=error, extra={"reason": reason})
    logging.shutdown()
    os._exit(os.EX_SOFTWARE)


def call_core(function: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
    try:
        result = function(*arguments, **options)
    except Exception as error:
        stop_process(error, f"{function.__qualname__} failed")
    return guard_methods(result) if isinstance(result, Reader) else result


def guard_methods(target: Target) -> Target:
    """Return a proxy for a part of the core, so that no caller, such as an HTTP handler, can survive its exceptions."""
    return cast(Target, _GuardedObject(target))


class _GuardedObject:
    def __init__(self, target: object) -> None:
        self._target = target

    def __getattr__(self, name: str) -> Any:
        value = getattr(self._target, name)
        if callable(value):
            value = self.__dict__[name] = partial(call_core, value)
        return value


def install_exception_handlers(loop: asyncio.AbstractEventLoop) -> None:
    """A thread that has ended, such as a journal writer, would otherwise leave its work undone without a sign."""

    def handle_thread_exception(arguments: threading.ExceptHookArgs) -> None:
        with contextlib.suppress(RuntimeError):  # The loop is closed, so the process is exiting.
            loop.call_soon_threadsafe(stop_process, arguments.exc_value, "a thread failed")

    loop.set_exception_handler(handle_loop_exception)
    threading.excepthook = handle_thread_exception


def handle_loop_exception(loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    """Outside the core, an error in a client's connection or task costs only that connection."""
    error = context.get("exception")
    # aiofastnet reports a connection that is lost during the TLS handshake with a class, not an instance.
    if not isinstance(error, Exception) or isinstance(error, OSError):
        logger.debug("connection failed", extra={"reason": context.get("message", "")})
    elif "future" in context or "protocol" in context:
        logger.error("connection failed", exc_info=error, extra={"reason": context.get("message", "")})
    elif not loop.is_closed():  # uvloop completes pending name lookups while it closes, and their callbacks then fail.
        stop_process(error, context.get("message", ""))
