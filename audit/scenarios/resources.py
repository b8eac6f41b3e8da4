"""One wallet cannot fill the routers' memory or disks with prompts that cost it nothing."""

import asyncio
import contextlib
import json
import re
import time
from collections import Counter
from pathlib import Path

from audit.http_api import NETWORK_ERRORS
from audit.records import MAIN_MODEL
from audit.scenarios.cluster_testbed import ClusterTestbed
from audit.scenarios.floods import MAX_STALL_SECONDS, start_sender
from audit.scenarios.testbed import (
    SIMULATED_MODEL,
    build_body,
    build_headers,
    describe_outcome,
    is_complete,
    measure_longest_stall,
)

PROMPT = "tide " * 90_000
FLOOD_SECONDS = 25
MAX_GROWTH_MEGABYTES = 200


def measure_memory_megabytes(testbed: ClusterTestbed) -> int:
    statuses = [Path(f"/proc/{key}/status").read_text() for key in testbed.routers[0].list_process_ids()]
    return sum(int(re.search(r"VmRSS:\s+(\d+)", status)[1]) for status in statuses) // 1000


def measure_archive_megabytes(testbed: ClusterTestbed) -> int:
    return sum(path.stat().st_size for path in testbed.routers[0].mount_directory.rglob("*.archive")) // 10**6


async def send_prompts(testbed: ClusterTestbed, path: str, body: object, *, cancels: bool) -> None:
    """Close each request as soon as it has a receipt."""
    api_key = await testbed.start_service(3, "--simulate", worker_count=0)
    await testbed.start_agents(6, "--allow-plaintext")
    headers, content = build_headers(await testbed.create_wallet("greedy", 100_000)), json.dumps(body).encode()
    start_megabytes, end_time, statuses = measure_memory_megabytes(testbed), time.time() + FLOOD_SECONDS, Counter()

    async def repeat_request(url: str) -> None:
        while time.time() < end_time:
            with contextlib.suppress(*NETWORK_ERRORS):
                async with testbed.session.post(url + path, headers=headers, data=content) as response:
                    receipt = re.search(rb"nf_\w+", await response.content.readany())
                statuses[response.status] += 1
                if receipt and cancels:
                    await testbed.session.post(f"{url}/v1/streams/{receipt[0].decode()}/cancel", headers=headers)
                await asyncio.sleep(0 if receipt else 0.1)

    await asyncio.gather(*map(repeat_request, testbed.api.router_urls))
    growth = {"memory": measure_memory_megabytes(testbed) - start_megabytes, "disk": measure_archive_megabytes(testbed)}
    wallet = await testbed.get_wallet("greedy")
    evidence = {"megabytes": growth, "statuses": statuses, "charged": wallet["deposited"] - wallet["balance"]}
    testbed.expect("a router's growth is bounded", max(growth.values()) < MAX_GROWTH_MEGABYTES, **evidence)
    outcome = describe_outcome(await testbed.read_new_stream(api_key, build_body(3)))
    testbed.expect("another wallet is served", outcome == "length", outcome=outcome)


async def check_prompts_without_readers(testbed: ClusterTestbed) -> None:
    await send_prompts(testbed, "/v1/streams", build_body(1, PROMPT), cancels=False)


async def check_cancelled_stored_prompts(testbed: ClusterTestbed) -> None:
    body = {"model": SIMULATED_MODEL, "input": PROMPT, "max_output_tokens": 16, "background": True}
    await send_prompts(testbed, "/v1/responses", body, cancels=True)


async def check_references_to_large_prompt(testbed: ClusterTestbed) -> None:
    """Each request has a body of 150 bytes that stands for the whole of PROMPT, and is refused for lack of credits."""
    api_key = await testbed.start_service(3, "--simulate")
    await testbed.start_agents(1, "--allow-plaintext")
    greedy_key, url = await testbed.create_wallet("greedy", 16), f"{testbed.api.router_urls[0]}/v1/responses"
    body = {"model": SIMULATED_MODEL, "input": "x", "max_output_tokens": 16, "background": True}
    _, first = await testbed.post_json(url, greedy_key, body | {"input": PROMPT})
    await testbed.post_json(f"{url}/{first['id']}/cancel", greedy_key, {})
    reading, task = testbed.open_stream(
        api_key, build_body(300, model=MAIN_MODEL), router_url=testbed.api.router_urls[0]
    )
    samples = [measure_memory_megabytes(testbed)]
    await start_sender(testbed, "conversation_references", greedy_key, "", first["id"])
    while not task.done():
        await asyncio.sleep(0.2)
        samples.append(measure_memory_megabytes(testbed))
    growth = max(samples) - samples[0]
    testbed.expect("a router's growth is bounded", growth < MAX_GROWTH_MEGABYTES, megabytes=growth)
    testbed.expect("another stream completes", is_complete(reading, 300), outcome=describe_outcome(reading))
    testbed.expect_stall("another stream", measure_longest_stall(reading), MAX_STALL_SECONDS)
