"""An event loop in a thread of its own, on which the blocking clients run the asynchronous ones."""

import asyncio
import concurrent.futures
import contextlib
import sys
import threading
from collections.abc import Coroutine
from typing import Any, TypeVar

from nobleflow.client.errors import NobleflowError

ResultT = TypeVar("ResultT")


class LoopThread:
    def __init__(self) -> None:
        self.loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self.loop.run_forever, name="nobleflow-client", daemon=True)
        self._thread.start()
        self._is_stopping = False
        self._submission_lock = threading.RLock()
        """No operation may be submitted after `stop` has cancelled the running ones."""

    @property
    def is_running(self) -> bool:
        return self._thread.is_alive() and not self._is_stopping and not sys.is_finalizing()

    def run_operation(self, operation: Coroutine[Any, Any, ResultT]) -> ResultT:
        future = self._submit_operation(operation)
        if future is None:
            raise NobleflowError("the client is closed, or the stream belongs to the parent of this forked process")
        try:
            return future.result()
        except concurrent.futures.CancelledError:
            raise NobleflowError("the client was closed during the operation") from None
        finally:
            future.cancel()  # After KeyboardInterrupt the operation is still running.

    def run_cleanup(self, cleanup: Coroutine[Any, Any, None]) -> None:
        """A finalizer may call it from the loop's own thread, or without that thread: at exit, or after a fork."""
        future = self._submit_operation(cleanup)
        if future and threading.current_thread() is not self._thread:
            with contextlib.suppress(concurrent.futures.CancelledError):
                future.result()

    def stop(self) -> None:
        """Operations that are still running raise in their threads."""
        with self._submission_lock:
            was_running, self._is_stopping = self.is_running, True
        if was_running:
            asyncio.run_coroutine_threadsafe(_cancel_other_tasks(), self.loop).result()
            self.loop.call_soon_threadsafe(self.loop.stop)
            self._thread.join()
            self.loop.close()

    def _submit_operation(self, operation: Coroutine[Any, Any, ResultT]) -> concurrent.futures.Future[ResultT] | None:
        if self.is_running:  # A forked process may have inherited the lock from a thread that it lacks.
            with self._submission_lock:
                if self.is_running:
                    return asyncio.run_coroutine_threadsafe(operation, self.loop)
        operation.close()
        return None


async def _cancel_other_tasks() -> None:
    while tasks := asyncio.all_tasks() - {asyncio.current_task()}:
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
