from collections.abc import AsyncIterator

import pytest

from tests.unit.api.fakes import Api, FakeStreamService, serve_api


@pytest.fixture
def gateway() -> FakeStreamService:
    return FakeStreamService()


@pytest.fixture
async def routers(gateway: FakeStreamService) -> AsyncIterator[list[Api]]:
    """Two servers that share their streams."""
    async with serve_api(gateway) as first_router, serve_api(gateway) as second_router:
        yield [first_router, second_router]
