"""The time to a response counts from the request's arrival."""

import asyncio
import time

import pytest

from nobleflow.api.authentication import CONFIRMATION_TIMEOUT_SECONDS
from nobleflow.protocol.revocations import CONFIRMATION_LIFETIME_SECONDS
from nobleflow.protocol.timeouts import START_TIMEOUT_SECONDS


@pytest.mark.real_time
async def test_wait_for_the_revocations_counts_toward_the_response_time(start_probe):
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
