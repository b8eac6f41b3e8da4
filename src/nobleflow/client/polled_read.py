"""Lets an application poll a stream with short timeouts. See connectors-13 in journal/bugs."""

import asyncio
from collections.abc import Callable, Coroutine
from typing import Any, Generic

from nobleflow.client.hedging import ValueT, has_succeeded

_MIN_LINGER_SECONDS = 1.0
_MAX_LINGER_SECONDS = 8.0


class PolledRead(Generic[ValueT]):
    """The first cancellation ends a read at once. Later reads outlive theirs, for the next read to continue."""

    def __init__(self, disconnect: Callable[[], object]) -> None:
        self._disconnect = disconnect
        self._linger_seconds = 0.0
        self._task: asyncio.Task[ValueT] | None = None
        self._timer: asyncio.TimerHandle | None = None

    @property
    def is_lingering(self) -> bool:
        return self._timer is not None

    async def read(self, start_read: Callable[[], Coroutine[Any, Any, ValueT]]) -> ValueT:
        self._cancel_timer()
        try:
            return await (self._continue_read(start_read) if self._linger_seconds else start_read())
        except asyncio.CancelledError:
            if self._linger_seconds:
                self._timer = asyncio.get_running_loop().call_later(self._linger_seconds, self.stop)
            else:
                self._linger_seconds = _MIN_LINGER_SECONDS
            raise

    def discard_result(self) -> None:
        """Forget a read that succeeded after its cancellation, and stay connected."""
        if self._task is not None and has_succeeded(self._task):
            self._task = None
            self._cancel_timer()

    def stop(self) -> None:
        """Disconnect. A result that has arrived is kept for the next read."""
        if self._timer is not None:
            self._linger_seconds = min(2 * self._linger_seconds, _MAX_LINGER_SECONDS)
        self._cancel_timer()
        if self._task is None or not self._task.cancel():  # A cancelled read disconnects by itself.
            self._disconnect()

    async def wait_until_stopped(self) -> None:
        if self._task is not None:
            await asyncio.wait([self._task])

    async def _continue_read(self, start_read: Callable[[], Coroutine[Any, Any, ValueT]]) -> ValueT:
        while self._task is None or self._task.cancelled() or not self._task.done():
            if self._task is None or self._task.cancelled():
                self._task = asyncio.create_task(start_read())
                self._task.add_done_callback(has_succeeded)  # Retrieves an error that no read collects.
            await asyncio.wait([self._task])
        task, self._task = self._task, None
        return task.result()

    def _cancel_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
            self._timer = None
