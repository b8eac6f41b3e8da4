from collections.abc import AsyncIterator

import pytest

from tests.unit.api.fakes import Api, serve_api


@pytest.fixture
async def api() -> AsyncIterator[Api]:
    async with serve_api() as running_api:
        yield running_api
