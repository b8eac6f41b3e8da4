"""An event loop in a thread of its own, on which the blocking clients run the asynchronous ones."""

import asyncio
import contextlib
import os
import socket
import sys
import threading
from collections.abc import Awaitable, Callable, Coroutine
from functools import partial
from typing import Any, Generic, TypeVar

from nobleflow.client.errors import NobleflowError
from nobleflow.client.greenlets import isolate_greenlet

ResultT = TypeVar("ResultT")

_CLOSED_MESSAGE = "the client is closed, or the stream belongs to the parent of this forked process"


class _LoopTask(Generic[ResultT]):
    """Replaces `concurrent.futures.Future`, whose lock stays acquired if a signal handler raises inside its methods."""

    def __init__(self, signal_completion: Callable[[], object]) -> None:
        self._task: asyncio.Task[ResultT] | None = None
        self._signal_completion = signal_completion

    def start(self, operation: Coroutine[Any, Any, ResultT]) -> None:
        self._task = asyncio.create_task(operation)
        self._task.add_done_callback(lambda _: self._signal_completion())

    def cancel(self) -> None:
        if self._task:
            self._task.cancel()

    def get_result(self) -> ResultT:
        """The only method that runs in the caller's thread."""
        assert self._task is not None, "the task has not started"
        return self._task.result()


class LoopThread:
    def __init__(self) -> None:
        self.loop = asyncio.new_event_loop()
        self.loop.getaddrinfo = partial(_resolve_host, self.loop.getaddrinfo)  # type: ignore[method-assign]
        self._thread = threading.Thread(target=self._run_loop, name="nobleflow-client", daemon=True)
        self._thread.start()
        self._process_id = os.getpid()
        self._is_stopping = False
        self._submission_lock = threading.RLock()
        """No operation may be submitted after `stop` has cancelled the running ones."""

    @property
    def is_running(self) -> bool:
        # Before Python 3.13, `Thread.is_alive` returns False for good once a signal handler has raised inside it.
        return self._process_id == os.getpid() and not self._is_stopping and not sys.is_finalizing()

    def run_operation(self, operation: Coroutine[Any, Any, ResultT]) -> ResultT:
        completion = _create_acquired_lock()
        task: _LoopTask[ResultT] = _LoopTask(completion.release)
        try:
            if self._submit_operation(task, operation):
                completion.acquire()
                return task.get_result()
        except asyncio.CancelledError:
            raise NobleflowError("the client was closed during the operation") from None
        except BaseException:
            with contextlib.suppress(RuntimeError):  # The loop is closed.
                self.loop.call_soon_threadsafe(task.cancel)  # After KeyboardInterrupt the operation is still running.
            raise
        raise NobleflowError(_CLOSED_MESSAGE)

    async def run_operation_from_trio(self, operation: Coroutine[Any, Any, ResultT], *, is_cleanup: bool) -> ResultT:
        """A cancellation does not interrupt a cleanup."""
        import trio

        completion, token = trio.Event(), trio.lowlevel.current_trio_token()

        def signal_completion() -> None:
            with contextlib.suppress(trio.RunFinishedError):
                token.run_sync_soon(completion.set)

        task: _LoopTask[ResultT] = _LoopTask(signal_completion)
        if not self._submit_operation(task, operation):
            raise NobleflowError(_CLOSED_MESSAGE)
        try:
            with trio.CancelScope(shield=is_cleanup):
                await completion.wait()
        except BaseException:
            self.loop.call_soon_threadsafe(task.cancel)
            raise
        return task.get_result()

    def run_cleanup(self, cleanup: Coroutine[Any, Any, None]) -> None:
        """A finalizer may call it from the loop's own thread, or without that thread: at exit, or after a fork."""
        completion = _create_acquired_lock()
        task: _LoopTask[None] = _LoopTask(completion.release)
        if self._submit_operation(task, cleanup) and threading.current_thread() is not self._thread:
            completion.acquire()
            with contextlib.suppress(asyncio.CancelledError):
                task.get_result()

    def stop(self) -> None:
        """Operations that are still running raise in their threads."""
        with self._submission_lock:
            was_running, self._is_stopping = self.is_running, True
        if was_running:
            asyncio.run_coroutine_threadsafe(_cancel_other_tasks(), self.loop).result()
            self.loop.call_soon_threadsafe(self.loop.stop)
            self._thread.join()
            self.loop.close()

    def _run_loop(self) -> None:
        isolate_greenlet()
        self.loop.run_forever()

    def _submit_operation(self, task: _LoopTask[ResultT], operation: Coroutine[Any, Any, ResultT]) -> bool:
        if self.is_running:  # A forked process may have inherited the lock from a thread that it lacks.
            with self._submission_lock:
                if self.is_running:
                    self.loop.call_soon_threadsafe(task.start, operation)
                    return True
        operation.close()
        return False


async def _resolve_host(resolve: Callable[..., Awaitable[Any]], *arguments: Any, **options: Any) -> Any:
    try:
        return await resolve(*arguments, **options)
    except RuntimeError:  # Executors accept no work once the main thread has ended, although other threads continue.
        return socket.getaddrinfo(*arguments, **options)


def _create_acquired_lock() -> "threading.Lock":
    """gevent and eventlet may replace the class after this module's import, with one that blocks only a greenlet."""
    lock = threading.Lock()
    lock.acquire()
    return lock


async def _cancel_other_tasks() -> None:
    while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
