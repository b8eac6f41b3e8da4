from collections.abc import AsyncIterator

import pytest

from tests.unit.api.fakes import Api, FakeGateway, serve_api


@pytest.fixture
def gateway() -> FakeGateway:
    return FakeGateway()


@pytest.fixture
async def routers(gateway: FakeGateway) -> AsyncIterator[list[Api]]:
    """Two servers that share their streams."""
    async with serve_api(gateway) as first_router, serve_api(gateway) as second_router:
        yield [first_router, second_router]
