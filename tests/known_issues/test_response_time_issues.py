"""Open bugs in the time to a response. journal/bugs/ has the causes."""

import asyncio
import time

import pytest

from nobleflow.api.authentication import CONFIRMATION_TIMEOUT_SECONDS
from nobleflow.protocol.revocations import CONFIRMATION_LIFETIME_SECONDS
from nobleflow.protocol.timeouts import START_TIMEOUT_SECONDS
from tests.integration.conftest import start_probe  # noqa: F401
from tests.known_issues.setup_checks import check_setup


@pytest.mark.xfail(strict=False, raises=AssertionError, reason="responses-1: the wait for revocations does not count")
async def test_responses_1_wait_for_the_revocations_counts_toward_the_response_time(start_probe):  # noqa: F811
    """It is not strict, because on a slow machine the first wait times out, and the 503 is in time."""
    with check_setup():
        probe = await start_probe(worker_count=1)
        stream = probe.create_stream(5)
        await probe.wait_for_settlement(await stream.wait_for_receipt())
    router, *peers = probe.cluster.routers
    for node in (*peers, *probe.cluster.ledger_nodes):
        node.pause()
    await asyncio.sleep(CONFIRMATION_LIFETIME_SECONDS + 0.2)
    for peer in peers:
        asyncio.get_running_loop().call_later(CONFIRMATION_TIMEOUT_SECONDS * 0.6, peer.resume)

    start_time, headers = time.monotonic(), {"Authorization": f"Bearer {probe.wallet.api_key}"}
    async with probe.session.get(f"{router.url}/v1/streams/{stream.receipt}", headers=headers, timeout=30) as response:
        response_seconds = time.monotonic() - start_time
        probe.cluster.ledger_nodes[0].resume()
        assert response_seconds < START_TIMEOUT_SECONDS + 0.4, await response.text()
