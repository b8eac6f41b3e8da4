"""A new leader has only the journal, so these scenarios change the leader while the old one knows more."""

import asyncio
import signal
from collections import Counter

import aiohttp

from audit.http_api import NETWORK_ERRORS
from audit.records import Reading
from audit.scenarios.billing import CHAT_PATH
from audit.scenarios.testbed import (
    ROUTER_URLS,
    WORKER_URLS,
    Testbed,
    build_body,
    build_headers,
    describe_outcome,
    is_complete,
)


async def open_unread_stream(testbed: Testbed, api_key: str) -> Reading:
    """Its leader is router-0."""
    return await testbed.read_new_stream(api_key, build_body(900), router_url=ROUTER_URLS[0], close_after_tokens=5)


async def check_preempted_worker_is_idle(testbed: Testbed) -> None:
    """The only worker loses a stream that has no reader, and is idle when the reader returns after a drain."""
    await testbed.start_agents(1, router_url=WORKER_URLS[1])
    api_key = await testbed.create_wallet("user")
    unread = await open_unread_stream(testbed, api_key)
    await asyncio.sleep(12)
    await testbed.stop_process("router-0")
    reading = await testbed.resume_stream(api_key, unread.receipt, ROUTER_URLS[1])
    testbed.expect("the idle worker continues", is_complete(reading, 900), end=reading.end)


async def check_preempted_stream_waits_for_slot(testbed: Testbed) -> None:
    """Accepted requests take the slots of streams without readers, and hold them for 20 s beyond a drain."""
    await testbed.start_agents(2, router_url=WORKER_URLS[1])
    api_key, other_key = [await testbed.create_wallet(name) for name in ("user", "other")]
    unread_streams = [await open_unread_stream(testbed, api_key) for _ in range(3)]
    await asyncio.sleep(5)  # Until then, a slot is left for their wallet.
    streams = [testbed.open_stream(other_key, build_body(1000), router_url=ROUTER_URLS[1]) for _ in range(8)]
    await asyncio.sleep(2)
    testbed.expect("all slots are lent", {reading.status for reading, _ in streams} == {200})
    await testbed.stop_process("router-0")
    readings = await asyncio.gather(
        *(testbed.resume_stream(api_key, r.receipt, ROUTER_URLS[2]) for r in unread_streams)
    )
    outcomes = [describe_outcome(reading) for reading in readings]
    testbed.expect("the streams wait and complete", all(is_complete(r, 900) for r in readings), outcomes=outcomes)


async def check_cancelling_close(testbed: Testbed) -> None:
    """The leader drains, and the next one is killed, within the 2 s between a Stop button and its cancellation."""
    await testbed.start_agents(2, router_url=WORKER_URLS[2])
    for index, signal_number in enumerate([signal.SIGTERM, signal.SIGKILL]):
        wallet_id = f"user-{index}"
        api_key = await testbed.create_wallet(wallet_id, 1234)
        url, body = ROUTER_URLS[index] + CHAT_PATH, build_body(1234) | {"stream": True}
        async with testbed.session.post(url, headers=build_headers(api_key), json=body) as response:
            await response.content.readexactly(1000)
            response.close()
        await asyncio.sleep(0.5)
        await testbed.stop_process(f"router-{index}", signal_number)
        _, reserved = await testbed.wait_for_charge(wallet_id)
        testbed.expect(f"the reservation is released after {signal_number.name}", not reserved, reserved=reserved)
        await testbed.start_router(index)
        await testbed.wait_for_health()


async def run_openai_user(testbed: Testbed, behavior: str, stop_event: asyncio.Event, index: int) -> None:
    """Repeat one kind of Chat request on any router, and compare its wallet with the complete answers."""
    wallet_id = f"{behavior}-{index}"
    api_key = await testbed.create_wallet(wallet_id)
    received_count, outcomes = 0, Counter()
    while not stop_event.is_set():
        max_tokens = 2000 if behavior == "closing" else testbed.random.randint(1, 250)
        body = build_body(max_tokens) | {"stream": behavior in ("streaming", "closing")}
        try:
            url = testbed.api.choose_router() + CHAT_PATH
            async with testbed.session.post(url, headers=build_headers(api_key), json=body) as response:
                if response.status != 200:
                    outcomes["refused"] += 1
                elif behavior == "closing":
                    await response.content.readexactly(testbed.random.randint(1, 9000))
                    response.close()
                else:
                    content = await response.read()
                    is_whole = b'"finish_reason":"length"' in content
                    outcomes["whole" if is_whole else "cut"] += 1
                    received_count += max_tokens * is_whole
        except aiohttp.ClientConnectorError:
            outcomes["refused"] += 1
        except (*NETWORK_ERRORS, asyncio.IncompleteReadError) as error:
            # A listener that closes resets the connections in its backlog, whose requests were never read.
            outcomes[
                "cut" if isinstance(error, aiohttp.ClientPayloadError | asyncio.IncompleteReadError) else "reset"
            ] += 1
        await asyncio.sleep(0.1)
    charged, reserved = await testbed.wait_for_charge(wallet_id)
    is_fair = (charged == received_count or behavior == "closing") and not reserved and not outcomes["cut"]
    evidence = {"charged": charged, "received_count": received_count, "reserved": reserved, "outcomes": outcomes}
    testbed.expect(f"{wallet_id} loses no answer and no credit", is_fair, **({} if is_fair else evidence))


async def check_openai_clients_through_rolling_restarts(testbed: Testbed) -> None:
    await testbed.start_agents(4, "--slots", 16)
    stop_event = asyncio.Event()
    behaviors = ["whole", "streaming", "closing"] * 8
    users = [run_openai_user(testbed, behavior, stop_event, index) for index, behavior in enumerate(behaviors)]
    tasks = list(map(testbed.start_task, users))
    exit_codes = []
    for index in [0, 1, 2] * 2:
        await asyncio.sleep(3)
        exit_codes.append(await testbed.stop_process(f"router-{index}"))
        await testbed.start_router(index)
        await testbed.wait_for_health()
    stop_event.set()
    await asyncio.gather(*tasks)
    testbed.expect("every drain completes", not any(exit_codes), exit_codes=exit_codes)
    volunteers = (await testbed.manage("/volunteers", method="GET"))[1]["volunteers"]
    handoff_counts = [row["handoff_count"] for row in volunteers]
    testbed.expect("no worker is replaced", volunteers and not any(handoff_counts), handoff_counts=handoff_counts)
