"""No wrong wall clock, and no correction of one, affects money or blocks the service."""

import asyncio

from audit.records import MAIN_MODEL
from audit.scenarios.cluster_testbed import ClusterTestbed
from audit.scenarios.testbed import build_body

YEAR_SECONDS = 365 * 86_400


async def check_wrong_clocks(testbed: ClusterTestbed) -> None:
    cluster = testbed.create_cluster(3, "--segment-duration-seconds", 1)
    for node in cluster.nodes:
        node.set_clock_offset(0)
    await testbed.start_cluster()
    await testbed.start_workers(6)
    api_key, router, ledger = await testbed.create_wallet("user"), testbed.routers[0], cluster.ledgers[0]
    receipts: dict[str, str] = {}

    async def post_with_key(url: str, key: str) -> str:
        body = build_body(5, model=MAIN_MODEL)
        _, response = await testbed.post_json(f"{url}/v1/chat/completions", api_key, body, idempotency_key=key)
        return response.get("id", str(response))

    steps = [(router, -5 * 3600), (router, 90 * YEAR_SECONDS), (router, -50 * YEAR_SECONDS), (router, 0)]
    steps += [(ledger, 20 * 86_400), (ledger, 90 * YEAR_SECONDS), (ledger, -50 * YEAR_SECONDS), (ledger, 0)]
    for node, offset_seconds in steps:
        node.set_clock_offset(offset_seconds)
        for is_restarted in (False, True):
            if is_restarted:
                await node.kill()
                await node.start()
                await cluster.wait_for_recovery(cluster.nodes, 30)
            await asyncio.sleep(2.2)
            key = f"{node.node_id} {offset_seconds=} {is_restarted=}"
            receipts[key] = await post_with_key(cluster.router_urls[0], key)
            repeats = {other: await post_with_key(testbed.api.choose_router(), other) for other in receipts}
            is_right = receipts[key].startswith("nf_") and repeats == receipts
            testbed.expect(f"with {key}, a new key is served and all are remembered", is_right, got=receipts[key][:200])
    charge = await testbed.wait_for_charge("user")
    testbed.expect("each key is charged once", charge == (5 * len(receipts), 0), charge=charge)
    testbed.expect("the audit passes", (await testbed.run_cli("ledger", "audit"))[0] == 0)
