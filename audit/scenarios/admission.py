"""A stream is accepted only with a slot, a refusal costs almost nothing, and no wallet shuts out the others."""

import asyncio
import contextlib
import signal
from collections import Counter
from pathlib import Path

import aiohttp

from audit.records import JsonObject, Reading
from audit.scenarios.testbed import (
    ROUTER_HOSTS,
    ROUTER_URLS,
    WORKER_URLS,
    Testbed,
    build_body,
    build_headers,
    describe_outcome,
    is_complete,
    measure_longest_stall,
    wait_until,
)

MEBIBYTE = 1 << 20


def start_flood(testbed: Testbed, api_keys: list[str], body: JsonObject, pause_seconds: float) -> Counter[str]:
    """Loop one client for each of `api_keys`. The returned counter fills with their outcomes."""
    outcomes: Counter[str] = Counter()

    async def repeat_request(api_key: str) -> None:
        while True:
            outcomes[describe_outcome(await testbed.read_new_stream(api_key, body))] += 1
            await asyncio.sleep(pause_seconds)

    for api_key in api_keys:
        testbed.start_task(repeat_request(api_key))
    return outcomes


async def expect_light_wallet_served(testbed: Testbed, flood_outcomes: Counter[str]) -> None:
    api_key = await testbed.create_wallet("light")
    await asyncio.sleep(3)
    errors = {}
    for index in range(60):
        reading = await testbed.read_new_stream(api_key, build_body(6, f"Question {index}"))
        if not is_complete(reading, 6):
            errors[index] = reading.error or reading.end
        await asyncio.sleep(0.25)
    testbed.expect("the light wallet is served", not errors, errors=errors, flood=flood_outcomes)
    testbed.expect("the flood is never interrupted", not flood_outcomes["interrupted"])


def measure_disk_bytes(directory: Path) -> int:
    """Ignore the zeros of preallocated files."""
    return sum(len(path.read_bytes().rstrip(b"\0")) for path in directory.glob("router-*/**/*") if path.is_file())


def measure_resident_mebibytes() -> int:
    page_count = sum(int((path / "statm").read_text().split()[1]) for path in list_router_processes())
    return page_count * 4096 // MEBIBYTE


def list_router_processes() -> list[Path]:
    return [path for path in Path("/proc").glob("[0-9]*") if b"router-0" in (path / "cmdline").read_bytes()]


async def check_burst(testbed: Testbed) -> None:
    await testbed.start_agents(7)
    api_keys = [await testbed.create_wallet(f"user-{index}") for index in range(9)]
    for wallet_count in (1, 9):
        requests = [testbed.read_new_stream(api_keys[index % wallet_count], build_body(650)) for index in range(230)]
        outcomes = Counter(map(describe_outcome, await asyncio.gather(*requests)))
        testbed.expect(f"{wallet_count=}: the excess gets 429", outcomes.keys() == {"length", "429"}, outcomes=outcomes)
        testbed.expect("nearly all of 28 slots are used", 24 <= outcomes["length"] <= 28)


async def check_ledger_outage(testbed: Testbed) -> None:
    await testbed.start_agents(6)
    api_keys = [await testbed.create_wallet(f"user-{index}") for index in range(30)]
    outcomes = start_flood(testbed, api_keys * 5, build_body(600), 0.5)
    for outage_seconds in (22, 3):
        await asyncio.sleep(4)
        testbed.send_signal("ledger", signal.SIGSTOP)
        await asyncio.sleep(outage_seconds)
        testbed.send_signal("ledger", signal.SIGCONT)
        completed_count = outcomes["length"]
        await asyncio.sleep(22)
        testbed.expect("streams complete after the outage", outcomes["length"] >= completed_count + 20)
    testbed.expect("none is interrupted", outcomes.keys() <= {"length", "429", "503"}, outcomes=outcomes)


async def check_empty_wallet_flood(testbed: Testbed) -> None:
    await testbed.start_agents(3)
    api_key = await testbed.create_wallet("empty", 0)
    await expect_light_wallet_served(testbed, start_flood(testbed, [api_key] * 140, build_body(300), 0.1))


async def check_many_empty_wallets_flood(testbed: Testbed) -> None:
    await testbed.start_agents(3)
    api_keys = [await testbed.create_wallet(f"empty-{index}", 2) for index in range(140)]
    await expect_light_wallet_served(testbed, start_flood(testbed, api_keys, build_body(300), 0.1))


async def check_funded_flood(testbed: Testbed) -> None:
    await testbed.start_agents(6)
    api_key = await testbed.create_wallet("heavy")
    await expect_light_wallet_served(testbed, start_flood(testbed, [api_key] * 120, build_body(900), 0.1))


async def check_funded_background_flood(testbed: Testbed) -> None:
    await testbed.start_agents(6)
    api_key = await testbed.create_wallet("heavy")
    body = build_body(15_000) | {"background": True}
    outcomes = start_flood(testbed, [api_key] * 120, body, 0.1)
    for url in WORKER_URLS:
        await testbed.start_agents(1, router_url=url)  # Each changes which pool is the largest.
    await expect_light_wallet_served(testbed, outcomes)


async def check_two_funded_floods(testbed: Testbed) -> None:
    await testbed.start_agents(6)
    api_keys = [await testbed.create_wallet(f"heavy-{index}") for index in range(2)]
    await expect_light_wallet_served(testbed, start_flood(testbed, api_keys * 60, build_body(900), 0.1))


async def check_refusals_store_little(testbed: Testbed) -> None:
    await testbed.start_agents(3)
    api_keys = [await testbed.create_wallet(f"empty-{index}", index) for index in range(10)]
    initial_bytes = measure_disk_bytes(testbed.directory)
    outcomes = start_flood(testbed, api_keys, build_body(300, testbed.random.randbytes(170_000).hex()), 0.1)
    await asyncio.sleep(15)
    bytes_per_refusal = (measure_disk_bytes(testbed.directory) - initial_bytes) // outcomes.total()
    testbed.expect("at most 1 KiB per refusal", bytes_per_refusal <= 1024, size=bytes_per_refusal, outcomes=outcomes)


async def check_streams_without_readers(testbed: Testbed) -> None:
    await testbed.start_agents(5)
    closing_key, other_key = [await testbed.create_wallet(name) for name in ("closing", "other")]
    closed = [await testbed.read_new_stream(closing_key, build_body(900), close_after_tokens=2) for _ in range(30)]
    await asyncio.sleep(0.5)
    readings = await asyncio.gather(*(testbed.read_new_stream(other_key, build_body(120)) for _ in range(15)))
    outcomes = Counter(map(describe_outcome, readings))
    testbed.expect("others are served", outcomes["length"] == 15, ends=outcomes)
    testbed.expect_stall("other streams", max(map(measure_longest_stall, readings)), 2)
    await asyncio.sleep(12)
    resumed = await asyncio.gather(*(testbed.resume_stream(closing_key, r.receipt) for r in closed if r.receipt))
    outcomes = Counter(map(describe_outcome, resumed))
    testbed.expect(
        "all resume, though they outnumber the slots", all(is_complete(r, 900) for r in resumed), ends=outcomes
    )
    charge = await testbed.wait_for_charge("closing")
    testbed.expect("each is charged once", charge == (900 * len(resumed), 0), charge=charge)


async def check_long_prompts(testbed: Testbed) -> None:
    await testbed.start_agents(7)
    short_key, long_key = [await testbed.create_wallet(name) for name in ("short", "long")]
    streams = []
    for _ in range(3):
        streams.append(testbed.open_stream(short_key, build_body(2000)))
        await asyncio.sleep(0.3)
    token_prompt = {"model": "nobleflow-sim", "prompt_token_ids": [11] * 117_000, "max_tokens": 1}
    for body in (token_prompt, build_body(1, "tide turns " * 40_000), token_prompt):
        streams.append(testbed.open_stream(long_key, body))
    await asyncio.sleep(2)
    initial_counts = [reading.get_next_offset() for reading, _ in streams[:3]]
    await asyncio.sleep(10)
    rates = [
        (reading.get_next_offset() - count) / 10 for (reading, _), count in zip(streams, initial_counts, strict=False)
    ]
    statuses = [reading.status for reading, _ in streams]
    testbed.expect("running streams keep their speed", min(rates) > 36, rates=rates, statuses=statuses)
    await expect_light_wallet_served(testbed, start_flood(testbed, [long_key] * 20, token_prompt, 0.5))


async def check_incomplete_bodies(testbed: Testbed) -> None:
    await testbed.start_agents(2)
    api_keys = [await testbed.create_wallet(f"uploader-{index}") for index in range(3)]
    other_key = await testbed.create_wallet("other")
    initial_mebibytes, content = measure_resident_mebibytes(), b" " * 1_700_000
    outcomes: Counter[bytes] = Counter()

    async def send_incomplete_body(api_key: str) -> None:
        reader, writer = await asyncio.open_connection(ROUTER_HOSTS[0], 8400)
        head = f"POST /v1/streams HTTP/1.1\r\nHost: a\r\nAuthorization: Bearer {api_key}\r\nContent-Length: 1800000"
        writer.write(head.encode() + b"\r\n\r\n" + content)
        with contextlib.suppress(OSError):
            outcomes[(await reader.read(12))[-3:]] += 1

    for index in range(900):
        testbed.start_task(send_incomplete_body(api_keys[index % 3]))
    await asyncio.sleep(5)
    growth = measure_resident_mebibytes() - initial_mebibytes
    testbed.expect("memory is bounded", growth < 300, growth_mebibytes=growth, early_statuses=outcomes)
    reading = await testbed.read_new_stream(other_key, build_body(5), router_url=ROUTER_URLS[0])
    testbed.expect("another wallet is served", is_complete(reading, 5), outcome=describe_outcome(reading))


async def read_paths(paths: list[str], api_key: str, measured_tasks: list[asyncio.Task]) -> Counter[int]:
    """Start 800 readers a second, read until `measured_tasks` are done, and return the statuses."""
    statuses: Counter[int] = Counter()

    async def read_path(index: int) -> None:
        await asyncio.sleep(index / 800)
        async with session.get(ROUTER_URLS[index % 3] + paths[index]) as response:
            statuses[response.status] += 1
            while await response.content.readany():
                pass

    async with aiohttp.ClientSession(
        connector=aiohttp.TCPConnector(limit=0), headers=build_headers(api_key)
    ) as session:
        readers = [asyncio.create_task(read_path(index)) for index in range(len(paths))]
        await wait_until(lambda: all(task.done() for task in measured_tasks), 200)
        for reader in readers:
            reader.cancel()
        await asyncio.gather(*readers, return_exceptions=True)
    return statuses


async def check_many_readers(testbed: Testbed) -> None:
    await testbed.start_agents(2, "--decode-tokens-per-second", 900)
    reader_key, other_key = [await testbed.create_wallet(name) for name in ("reader", "other")]
    body = build_body(12_000) | {"stop": ["a" * 100 + "b", "zzzzq", " the the the the x", "qqq"]}
    ended = await testbed.read_new_stream(reader_key, body)
    running, _ = testbed.open_stream(reader_key, body)
    witnesses = [testbed.open_stream(other_key, build_body(14_000), router_url=url) for url in ROUTER_URLS]
    await asyncio.sleep(1)
    paths = [f"/v1/{route}/{ended.receipt}?stream=true" for route in ("responses", "chat/completions")] * 45
    paths += [f"/v1/streams/{running.receipt}"] * 2400
    tasks = [task for _, task in witnesses]
    # On this event loop, the readers would delay the measured streams in the client.
    statuses = await asyncio.to_thread(asyncio.run, read_paths(paths, reader_key, tasks))
    readings: list[Reading] = [reading for reading, _ in witnesses]
    testbed.expect("other streams complete", all(is_complete(r, 14_000) for r in readings), statuses=statuses)
    testbed.expect_stall("other streams", max(map(measure_longest_stall, readings)), 1)
    authors = [await testbed.list_authors(reading.receipt) for reading in readings]
    testbed.expect("no worker is replaced", all(len(worker_ids) == 1 for worker_ids in authors))
