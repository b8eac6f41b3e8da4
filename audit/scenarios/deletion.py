"""A deleted response is unreadable everywhere, and leaves the disks."""

import asyncio
import itertools
import json
import re
import signal

from audit.cluster import REPOSITORY
from audit.commands import NOBLEFLOW, run_command
from audit.records import MAIN_MODEL
from audit.scenarios.answers import build_responses_body
from audit.scenarios.cluster_testbed import ClusterTestbed
from audit.scenarios.flood_senders import build_receipt, parse_stream_key
from audit.scenarios.testbed import ROUTER_URLS, Testbed, build_body, build_headers, is_complete, wait_until

SECRET_TEXT = "my diagnosis is confidential"


async def check_runbook_erases_wallet(testbed: ClusterTestbed) -> None:
    """Another wallet's streams keep the segments open, and one router is down during the procedure."""
    other_key = await testbed.start_service(3)
    api_key, url = await testbed.create_wallet("erased"), testbed.api.router_urls[0]
    await asyncio.gather(*(testbed.follow_new_stream(other_key, 7000) for _ in range(6)))
    for fields in [{}, {"store": False}, {"background": True, "max_output_tokens": 5000}]:
        await testbed.post_json(f"{url}/v1/responses", api_key, build_responses_body(16, SECRET_TEXT) | fields)

    async def list_files_with_text() -> list[str]:
        directories = [node.mount_directory for node in testbed.cluster.nodes]
        return (await run_command("grep", "-rl", SECRET_TEXT, *directories, allowed_codes=(0, 1, 2))).split()

    async def is_erased() -> bool:
        return not await list_files_with_text()

    testbed.expect("the text is on the disks at first", not await is_erased())
    await testbed.routers[2].kill()
    script = re.search(r"### Erase a wallet.*?```sh\n(.*?)```", (REPOSITORY / "docs/runbook.md").read_text(), re.DOTALL)
    testbed.environment |= {"WALLET": "erased", "ROUTER_URL": url}
    function = f'nobleflow() {{ {" ".join(NOBLEFLOW)} "$@"; }}'
    process = await testbed.start_process("erase", "bash", "-eo", "pipefail", "-c", f"{function}\n{script[1]}")
    testbed.expect("the procedure succeeds", await process.wait() == 0, output=testbed.read_log("erase")[-300:])
    await testbed.routers[2].start()
    has_left = await wait_until(is_erased, 60)
    testbed.expect("the text leaves all disks within a minute", has_left, files=await list_files_with_text())


async def check_router_returns_after_retention(testbed: ClusterTestbed) -> None:
    """The routers that stored the deletion have expired the segment by the time the third one returns."""
    api_key = await testbed.start_service(3, "--retention-seconds", 25, "--segment-duration-seconds", 1)
    first, _, absent = testbed.routers
    _, response = await testbed.post_json(f"{testbed.get_url(first)}/v1/responses", api_key, build_responses_body(16))
    path = f"/v1/responses/{response['id']}"
    await asyncio.sleep(3)
    await absent.kill()
    status, _ = await testbed.send_request(first, "DELETE", path, api_key)
    testbed.expect("the deletion succeeds", status == 200, status=status)
    await asyncio.sleep(27)
    await absent.start()
    await testbed.cluster.wait_for_recovery(testbed.routers)
    await asyncio.sleep(4)
    statuses = [(await testbed.send_request(node, "GET", path, api_key))[0] for node in testbed.routers * 3]
    testbed.expect("no router serves the deleted response", {*statuses} <= {404, 410}, statuses=statuses)


async def check_absent_router_asks_the_ledger(testbed: ClusterTestbed) -> None:
    """Of the routers that run afterwards, none was there when the deletion succeeded."""
    api_key = await testbed.start_service(3)
    (first, second, absent), ledger = testbed.routers, testbed.cluster.ledgers[0]
    url, body = f"{testbed.get_url(first)}/v1/responses", build_responses_body(16)
    paths = [f"/v1/responses/{(await testbed.post_json(url, api_key, body))[1]['id']}" for _ in range(2)]
    await testbed.wait_for_charge("user")
    await asyncio.sleep(3)

    async def read_statuses() -> list[int]:
        return [(await testbed.send_request(absent, "GET", path, api_key))[0] for path in paths]

    absent.send_signal(signal.SIGSTOP)
    status, _ = await testbed.send_request(first, "DELETE", paths[0], api_key)
    testbed.expect("the deletion succeeds", status == 200, status=status)
    await asyncio.gather(first.kill(), second.kill())
    ledger.send_signal(signal.SIGSTOP)
    absent.send_signal(signal.SIGCONT)
    statuses = await read_statuses()
    testbed.expect("nothing is served without the ledger", statuses in ([503, 503], [404, 503]), statuses=statuses)
    ledger.send_signal(signal.SIGCONT)

    async def is_only_the_kept_one_served() -> bool:
        statuses = await read_statuses()
        testbed.expect("the deleted response is never served", statuses[0] != 200, statuses=statuses)
        return statuses == [404, 200]

    testbed.expect("with the ledger, the other one is", await wait_until(is_only_the_kept_one_served, 30))


async def check_only_the_owner_deletes(testbed: Testbed) -> None:
    await testbed.start_workers(2)
    api_key, other_key = [await testbed.create_wallet(wallet_id) for wallet_id in ("user", "other")]
    body = build_body(70, model=MAIN_MODEL) | {"background": True}
    async with testbed.session.post(f"{ROUTER_URLS[0]}/v1/streams", headers=build_headers(api_key), json=body) as reply:
        accepted = json.loads((await reply.content.readuntil(b"}")).partition(b"data: ")[2])
    receipt = accepted["receipt"]
    attempts = [
        (receipt, build_headers(other_key)),
        (build_receipt(parse_stream_key(receipt), "other"), build_headers(other_key)),
        (f"{receipt}?resume_token={accepted['resume_token']}", {}),
    ]
    for state in ("running", "ended"):
        statuses = []
        for url, (path, headers) in itertools.product(ROUTER_URLS, attempts):
            async with testbed.session.delete(f"{url}/v1/responses/{path}", headers=headers) as reply:
                statuses.append(reply.status)
        is_intact = is_complete(await testbed.resume_stream(api_key, receipt), 70)
        testbed.expect(f"the {state} stream stays", is_intact and {*statuses} <= {401, 404, 503}, statuses=statuses)
