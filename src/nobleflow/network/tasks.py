"""Background tasks whose failure is never unnoticed."""

import asyncio
import contextlib
import logging
from collections.abc import Awaitable, Callable, Iterable, Iterator

MIN_RETRY_DELAY_SECONDS = 1.0
MAX_RETRY_DELAY_SECONDS = 60.0

logger = logging.getLogger(__name__)


@contextlib.contextmanager
def run_background_tasks(
    functions: Iterable[Callable[[], Awaitable[None]]], handle_defect: Callable[[Exception], object] | None = None
) -> Iterator[None]:
    """Run each function in a task until it returns or the block ends. After an exception, log it and call it again.

    `handle_defect` first gets each exception other than an OSError, such as a full disk, and may end the process.
    """

    async def run_function(function: Callable[[], Awaitable[None]]) -> None:
        delay_seconds = MIN_RETRY_DELAY_SECONDS
        while True:
            try:
                return await function()
            except Exception as error:
                if handle_defect and not isinstance(error, OSError):
                    handle_defect(error)
                logger.exception("background task failed", extra={"retry_delay_seconds": delay_seconds})
            await asyncio.sleep(delay_seconds)
            delay_seconds = min(2 * delay_seconds, MAX_RETRY_DELAY_SECONDS)

    tasks = [asyncio.create_task(run_function(function)) for function in functions]
    try:
        yield
    finally:
        for task in tasks:
            task.cancel()
