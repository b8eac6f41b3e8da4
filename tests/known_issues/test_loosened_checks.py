"""Open bugs that a loosened test had hidden. journal/bugs/ has the causes."""

import asyncio

import pytest

from tests.integration.conftest import start_probe  # noqa: F401
from tests.integration.test_floods import send_delayed_request


@pytest.mark.xfail(
    strict=True,
    raises=(ConnectionError, asyncio.IncompleteReadError),
    reason="test-7: a full port evicts the oldest connections of the flood's source address",
)
async def test_7_delayed_request_from_the_address_of_a_flood_is_served(start_probe):  # noqa: F811
    assert (await send_delayed_request(start_probe, "127.0.0.1")).startswith(b"HTTP/1.1 200")
