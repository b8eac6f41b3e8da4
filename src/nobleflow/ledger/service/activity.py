"""What a ledger service tells the node that supervises it."""

import asyncio
import contextlib
import os
from collections.abc import Callable

import msgspec
from msgspec import Struct

REPORT_INTERVAL_SECONDS = 0.25


class ServiceActivity(Struct):
    is_active: bool = False
    is_migrating: bool = False
    """Also during a repair."""
    commit_count: int = 0
    """Batches that were committed for clients. Each router sends four heartbeats per second."""
    refused_request_count: int = 0
    """A client asks a standby's service only while it gets no response from the primary's."""
    failure_count: int = 0
    """Times that a failed batch made the service inactive."""
    has_damaged_page: bool = False
    """Whether the service has repaired a table, or has found damage that it cannot repair."""
    is_replaying: bool = False
    """It reads the log from its start, so it could not take over at once."""


async def report_activity(descriptor: int, get_activity: Callable[[], ServiceActivity]) -> None:
    """Write one JSON line per interval to the pipe `descriptor`, until cancelled. A full pipe delays nothing."""
    os.set_blocking(descriptor, False)
    while True:
        with contextlib.suppress(BlockingIOError):
            os.write(descriptor, msgspec.json.encode(get_activity()) + b"\n")
        await asyncio.sleep(REPORT_INTERVAL_SECONDS)
