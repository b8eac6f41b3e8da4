import asyncio
from collections.abc import AsyncIterator, Callable

import aiofastnet
import pytest
import uvloop

from tests.unit.api.fakes import Api, serve_api


def pytest_asyncio_loop_factories() -> dict[str, Callable[[], asyncio.AbstractEventLoop]]:
    """Use the routers' event loop."""
    return {"aiofastnet": aiofastnet.loop_factory(uvloop.new_event_loop)}


@pytest.fixture
async def api() -> AsyncIterator[Api]:
    async with serve_api() as running_api:
        yield running_api
