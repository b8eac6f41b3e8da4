"""The operator grants and withdraws the priority tier while routers run, and every API reports the tier."""

import asyncio
import json

from tests.support.integration.probe import ProbeFactory
from tests.support.waiting import wait_until

MESSAGES = [{"role": "user", "content": "Hello"}]
BODIES = {
    "/v1/streams": {"messages": MESSAGES, "max_tokens": 2},
    "/v1/chat/completions": {"messages": MESSAGES, "max_tokens": 2, "stream": True},
    "/v1/responses": {"input": MESSAGES, "max_output_tokens": 16, "stream": True},
}


async def read_tiers(probe, router, requested_tier, idempotency_key=None):
    """Return the set of the tiers in the first events of the three APIs."""
    tiers = set()
    for path, body in BODIES.items():
        headers = {"Authorization": f"Bearer {probe.wallet.api_key}"}
        headers |= {"Idempotency-Key": idempotency_key + path} if idempotency_key else {}
        body = body | {"model": probe.cluster.model, "service_tier": requested_tier}
        async with probe.session.post(router.url + path, json=body, headers=headers) as response:
            text = await response.text()
            assert response.status == 200, text
        event = json.loads(next(line for line in text.splitlines() if line.startswith("data: "))[len("data: ") :])
        tiers.add(event.get("response", event).get("service_tier"))
    return tiers


async def test_permission_is_granted_and_withdrawn_by_a_reload(start_probe: ProbeFactory, tmp_path):
    config_file = tmp_path / "router.toml"
    config_file.write_text('priority_wallet_ids = ["another-wallet"]\n')
    probe = await start_probe(worker_count=2, router_options={"config": config_file})
    routers = probe.cluster.routers

    async def set_wallet_ids(wallet_ids, expected_tier):
        config_file.write_text(f"priority_wallet_ids = {json.dumps(wallet_ids)}\n")

        async def have_all_routers_reloaded():
            tiers = await asyncio.gather(*(read_tiers(probe, router, "priority") for router in routers[:2]))
            return tiers == [{expected_tier}] * 2

        await wait_until(have_all_routers_reloaded, interval_seconds=0.2)

    assert await read_tiers(probe, routers[0], "priority") == {"default"}
    await set_wallet_ids([probe.wallet.wallet_id], "priority")
    assert await read_tiers(probe, routers[0], "priority", "repeated") == {"priority"}
    assert await read_tiers(probe, routers[0], "auto") == {"default"}
    assert await read_tiers(probe, routers[0], None) == {None}

    await set_wallet_ids([], "default")

    assert await read_tiers(probe, routers[1], "priority", "repeated") == {"priority"}
