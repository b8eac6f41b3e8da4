"""An event loop in a thread of its own, on which the blocking clients run the asynchronous ones."""

import asyncio
import contextlib
import os
import queue
import sys
import threading
from collections.abc import Coroutine
from typing import Any, Generic, TypeVar

from nobleflow.client.errors import NobleflowError

ResultT = TypeVar("ResultT")


class _LoopTask(Generic[ResultT]):
    """Replaces `concurrent.futures.Future`, whose lock stays acquired if a signal handler raises inside its methods."""

    def __init__(self) -> None:
        self._task: asyncio.Task[ResultT] | None = None
        # gevent may replace the class after this module's import.
        self._completion: queue.SimpleQueue[asyncio.Task[ResultT]] = queue.SimpleQueue()

    def start(self, operation: Coroutine[Any, Any, ResultT]) -> None:
        self._task = asyncio.create_task(operation)
        self._task.add_done_callback(self._completion.put)

    def cancel(self) -> None:
        if self._task:
            self._task.cancel()

    def wait_for_result(self) -> ResultT:
        """The only method that runs in the caller's thread."""
        return self._completion.get().result()


class LoopThread:
    def __init__(self) -> None:
        self.loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self.loop.run_forever, name="nobleflow-client", daemon=True)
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
        task: _LoopTask[ResultT] = _LoopTask()
        try:
            if self._submit_operation(task, operation):
                return task.wait_for_result()
        except asyncio.CancelledError:
            raise NobleflowError("the client was closed during the operation") from None
        except BaseException:
            with contextlib.suppress(RuntimeError):  # The loop is closed.
                self.loop.call_soon_threadsafe(task.cancel)  # After KeyboardInterrupt the operation is still running.
            raise
        raise NobleflowError("the client is closed, or the stream belongs to the parent of this forked process")

    def run_cleanup(self, cleanup: Coroutine[Any, Any, None]) -> None:
        """A finalizer may call it from the loop's own thread, or without that thread: at exit, or after a fork."""
        task: _LoopTask[None] = _LoopTask()
        if self._submit_operation(task, cleanup) and threading.current_thread() is not self._thread:
            with contextlib.suppress(asyncio.CancelledError):
                task.wait_for_result()

    def stop(self) -> None:
        """Operations that are still running raise in their threads."""
        with self._submission_lock:
            was_running, self._is_stopping = self.is_running, True
        if was_running:
            asyncio.run_coroutine_threadsafe(_cancel_other_tasks(), self.loop).result()
            self.loop.call_soon_threadsafe(self.loop.stop)
            self._thread.join()
            self.loop.close()

    def _submit_operation(self, task: _LoopTask[ResultT], operation: Coroutine[Any, Any, ResultT]) -> bool:
        if self.is_running:  # A forked process may have inherited the lock from a thread that it lacks.
            with self._submission_lock:
                if self.is_running:
                    self.loop.call_soon_threadsafe(task.start, operation)
                    return True
        operation.close()
        return False


async def _cancel_other_tasks() -> None:
    while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
