"""What a caller was told stays true, whichever node is paused or cut off."""

import asyncio
import signal
from collections import Counter

from audit.cluster import LOAD_HOST
from audit.records import MAIN_MODEL, JsonObject
from audit.responses_client import extract_text
from audit.scenarios.cluster_testbed import ClusterTestbed
from audit.scenarios.testbed import build_body

FROM_PEERS, TO_PEERS = f"ip saddr != {LOAD_HOST}", f"ip daddr != {LOAD_HOST}"


def build_responses_body(max_tokens: int, text: str = "Hi") -> JsonObject:
    return {"model": MAIN_MODEL, "input": text, "max_output_tokens": max_tokens}


async def check_partition_during_responses(testbed: ClusterTestbed) -> None:
    """Requests start and end every few milliseconds, so each partition meets some of them."""
    api_key = await testbed.start_service(3, worker_count=20)
    results: list[tuple[int, JsonObject]] = []

    async def post_after(delay_seconds: float, url: str, body: JsonObject) -> None:
        await asyncio.sleep(delay_seconds)
        results.append(await testbed.post_json(f"{url}/v1/responses", api_key, body))

    for node, matches in zip(
        testbed.routers, [(FROM_PEERS, TO_PEERS), (None, TO_PEERS), (FROM_PEERS, None)], strict=True
    ):
        bodies = [build_responses_body(16) | {"background": index % 3 == 0} for index in range(90)]
        posts = asyncio.gather(*(post_after(i / 80, testbed.get_url(node), body) for i, body in enumerate(bodies)))
        await asyncio.sleep(0.95)
        await node.drop_packets(*matches)
        await asyncio.sleep(6)
        await node.drop_packets(None, None)
        await posts
        await testbed.cluster.wait_for_recovery(testbed.routers)
    _, reserved = await testbed.wait_for_charge("user")
    answers = [response for status, response in results if status == 200]
    changed = []
    for answer in answers:
        _, later = await testbed.api.fetch_json(f"/v1/responses/{answer['id']}", api_key)
        is_whole = (later.get("usage") or {}).get("output_tokens") == 16
        if not is_whole or (not answer["background"] and extract_text(answer) != extract_text(later)):
            changed.append((answer["status"], later))
    statuses = Counter(status for status, _ in results)
    testbed.expect("later reads agree with each answer", answers and not changed, changed=changed[:2])
    testbed.expect("every failure is retryable", statuses.keys() <= {200, 429, 503}, statuses=statuses)
    testbed.expect("nothing stays reserved", not reserved, reserved=reserved)


async def check_unsent_background_receipts(testbed: ClusterTestbed) -> None:
    """The followers get the stream's acceptance, but its leader never learns that, and so sends no receipt."""
    api_key = await testbed.start_service(3)
    (router, *peers), ledger = testbed.routers, testbed.cluster.ledgers[0]
    url, body = f"{testbed.get_url(router)}/v1/responses", build_responses_body(900) | {"background": True}
    ledger.send_signal(signal.SIGSTOP)
    request = testbed.start_task(testbed.post_json(url, api_key, body))
    await asyncio.sleep(0.3)
    await router.drop_packets(f"ip saddr {{ {peers[0].host}, {peers[1].host} }}", None)
    ledger.send_signal(signal.SIGCONT)
    status, _ = await request
    charge = await testbed.wait_for_charge("user")
    testbed.expect("a caller without a receipt has nothing reserved", (status, charge) == (503, (0, 0)), charge=charge)


async def check_pause_without_streaming(testbed: ClusterTestbed) -> None:
    await testbed.start_service(3, worker_count=8)
    for node, pause_seconds in zip(testbed.routers, [1.2, 3.5, 8], strict=True):
        api_key, url = await testbed.create_wallet(node.node_id), testbed.get_url(node)
        requests = [(f"{url}/v1/responses", build_responses_body(count), count) for count in (40, 90, 250)]
        requests += [(f"{url}/v1/chat/completions", build_body(n, model=MAIN_MODEL), n) for n in (40, 90, 250)]
        posts = asyncio.gather(*(testbed.post_json(url, api_key, body) for url, body, _ in requests))
        await asyncio.sleep(0.8)
        node.send_signal(signal.SIGSTOP)
        await asyncio.sleep(pause_seconds)
        node.send_signal(signal.SIGCONT)
        results = await posts
        usages = [response.get("usage") or {} for _, response in results]
        counts = [usage.get("output_tokens", usage.get("completion_tokens", 0)) for usage in usages]
        outcomes = [(status, count) for (status, _), count in zip(results, counts, strict=True)]
        is_right = all(got in [(200, request[2]), (503, 0)] for got, request in zip(outcomes, requests, strict=True))
        testbed.expect(f"{pause_seconds=} gives the answer or 503", is_right, outcomes=outcomes)
        charge = await testbed.wait_for_charge(node.node_id)
        testbed.expect("only the answers are charged", charge == (sum(counts), 0), charge=charge)


async def check_workers_keep_epoch_in_one_way_partition(testbed: ClusterTestbed) -> None:
    api_key = await testbed.start_service(4, worker_count=12)
    for node, matches in zip(testbed.routers, [(FROM_PEERS, None), ("", None), (None, TO_PEERS)], strict=False):
        followers = await asyncio.gather(*(testbed.follow_new_stream(api_key, 220) for _ in range(20)))
        testbed.exclude_routers(node)
        await node.drop_packets(*matches)
        await asyncio.gather(*(follower.task for follower in followers))
        authors = [await testbed.list_authors(follower.receipt) for follower in followers]
        replaced = [worker_ids for worker_ids in authors if len(set(worker_ids)) > 1]
        stall_seconds = max(follower.measure_longest_stall() for follower in followers)
        testbed.expect(f"no worker is replaced with {matches=}", not replaced, replaced=replaced, stall=stall_seconds)
        await node.drop_packets(None, None)
        testbed.exclude_routers()
        await testbed.cluster.wait_for_recovery(testbed.routers)


async def check_refusal_is_final(testbed: ClusterTestbed) -> None:
    """A copy of a refund waits in a paused ledger node or router, and finds the wallet funded when that resumes."""
    cluster = testbed.create_cluster(3, ledger="postgres")
    await testbed.start_cluster()
    for node in [*cluster.ledgers, testbed.routers[0]]:
        wallet_id, refund = node.node_id, {"refund_id": "r1", "amount": 700}
        testbed.exclude_routers(node)
        await testbed.create_wallet(wallet_id, 100)
        node.send_signal(signal.SIGSTOP, None if node in testbed.routers else node.list_nobleflow_process_ids())
        url = f"{cluster.router_urls[0]}/management/v1/wallets/{wallet_id}/refunds"
        first_attempt = testbed.start_task(testbed.post_json(url, testbed.management_token, refund))
        while (status := (await testbed.manage(f"/wallets/{wallet_id}/refunds", refund))[0]) in (0, 503):
            pass
        while (await testbed.manage(f"/wallets/{wallet_id}/deposits", {"deposit_id": "d1", "amount": 900}))[0] != 200:
            pass
        node.send_signal(signal.SIGCONT)
        first_status, _ = await first_attempt
        await cluster.wait_for_recovery(cluster.nodes)
        outcome = (status, first_status != 200, (await testbed.get_wallet(wallet_id))["balance"])
        testbed.expect(
            f"a refund stays refused after a pause of {wallet_id}", outcome == (402, True, 1000), got=outcome
        )
