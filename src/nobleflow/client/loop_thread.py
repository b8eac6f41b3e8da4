"""An event loop in a thread of its own, on which the blocking clients run the asynchronous ones."""

import asyncio
import sys
import threading
from collections.abc import Awaitable, Coroutine
from typing import Any, TypeVar

ResultT = TypeVar("ResultT")


class LoopThread:
    def __init__(self) -> None:
        self.loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self.loop.run_forever, name="nobleflow-client", daemon=True)
        self._thread.start()

    def run_operation(self, operation: Awaitable[ResultT]) -> ResultT:
        async def await_operation() -> ResultT:
            return await operation

        future = asyncio.run_coroutine_threadsafe(await_operation(), self.loop)
        try:
            return future.result()
        finally:
            future.cancel()  # After KeyboardInterrupt the operation is still running.

    def run_cleanup(self, cleanup: Coroutine[Any, Any, None]) -> None:
        """A finalizer may call it from the loop's own thread, or without that thread: at exit, or after a fork."""
        if sys.is_finalizing() or not self._thread.is_alive():
            cleanup.close()
        elif threading.current_thread() is self._thread:
            asyncio.run_coroutine_threadsafe(cleanup, self.loop)
        else:
            self.run_operation(cleanup)

    def stop(self) -> None:
        self.loop.call_soon_threadsafe(self.loop.stop)
        self._thread.join()
        self.loop.close()
