from collections.abc import AsyncIterator

import pytest

from tests.unit.api.fakes import Api, FakeStreamService, serve_api


@pytest.fixture
def stream_service() -> FakeStreamService:
    return FakeStreamService()


@pytest.fixture
async def routers(stream_service: FakeStreamService) -> AsyncIterator[list[Api]]:
    """Two servers that share their streams."""
    async with serve_api(stream_service) as first_router, serve_api(stream_service) as second_router:
        yield [first_router, second_router]
