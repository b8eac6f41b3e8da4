"""Other users are served while one sender floods their router. benchmarks/floods.py measures their stalls."""

import pytest

from benchmarks.flood_senders import FLOODS
from tests.support.integration.floods import FLOOD_GROUP, send_delayed_request, verify_service_during_flood
from tests.support.integration.probe import ProbeFactory

pytestmark = [pytest.mark.real_time, FLOOD_GROUP]


@pytest.mark.parametrize("name", FLOODS)
async def test_streams_continue_and_requests_are_served(start_probe: ProbeFactory, name: str) -> None:
    """tests/known_issues/test_loosened_checks.py has this test with the probe's usual timeout."""
    await verify_service_during_flood(start_probe, name, request_timeout_seconds=30)


async def test_delayed_request_from_another_address_is_served_during_a_flood(start_probe):
    assert (await send_delayed_request(start_probe, "127.0.0.2")).startswith(b"HTTP/1.1 200")
