"""Admission and the billing of undelivered answers, on real processes with the fleet of `nobleflow dev`."""

import asyncio
import contextlib
import re
from collections import Counter
from collections.abc import AsyncIterator

import aiohttp
import pytest

from nobleflow.localcluster import RouterNode
from nobleflow.scheduling.workers.rebalancing import REBALANCE_INTERVAL_SECONDS
from tests.support.integration.probe import ENDLESS, Document, Probe, ProbeFactory
from tests.support.waiting import wait_until

WORKER_COUNT = 8
SLOT_COUNT = 32
MESSAGES = [{"role": "user", "content": "Hello"}]
LARGE_PROMPT = "word " * 2000
LARGE_PROMPT_FIELDS = {"prompt_token_ids": None, "messages": [{"role": "user", "content": LARGE_PROMPT}]}


@contextlib.asynccontextmanager
async def post_request(
    probe: Probe, router: RouterNode, path: str, body: Document, timeout_seconds: float = 60
) -> AsyncIterator[aiohttp.ClientResponse]:
    """One attempt, without an idempotency key."""
    headers = {"Authorization": f"Bearer {probe.wallet.api_key}"}
    timeout = aiohttp.ClientTimeout(total=timeout_seconds)
    async with probe.session.post(router.url + path, json=body, headers=headers, timeout=timeout) as response:
        yield response


async def send_request(probe: Probe, index: int, max_tokens: int, *, until: bytes = b"", **fields: object) -> str:
    """Return the status of a refusal, or the name of the last event. With `until`, close after that text."""
    router = probe.cluster.routers[index % len(probe.cluster.routers)]
    async with post_request(probe, router, "/v1/streams", probe.build_body(max_tokens, **fields)) as response:
        data = await (response.content.readuntil(until) if until and response.ok else response.read())
        return data.rpartition(b"event: ")[2].split()[0].decode() if response.ok else str(response.status)


async def start_full_fleet(start_probe: ProbeFactory) -> Probe:
    """Return when no worker has moved lately, or will: a pool that one joins keeps a further slot for new wallets."""
    probe = await start_probe(worker_count=WORKER_COUNT)

    async def list_worker_counts() -> list[int]:
        status = await probe.get_document("/admin/status", token=probe.cluster.admin_token)
        return [router["worker_count"] for router in status["routers"]]

    async def is_balanced() -> bool:
        counts = await list_worker_counts()
        await asyncio.sleep(2 * REBALANCE_INTERVAL_SECONDS)
        is_unchanged = counts == await list_worker_counts()
        return is_unchanged and sum(counts) == WORKER_COUNT and min(counts) == WORKER_COUNT // len(counts)

    await wait_until(is_balanced, 120)
    return probe


@pytest.mark.real_time
async def test_burst_beyond_the_fleet_is_refused_and_the_slots_of_closed_streams_are_reused(
    start_probe: ProbeFactory,
) -> None:
    probe = await start_full_fleet(start_probe)

    outcomes = await asyncio.gather(*(send_request(probe, index, 500) for index in range(100)))
    assert Counter(outcomes) == {"done": SLOT_COUNT - 1, "429": 100 - SLOT_COUNT + 1}

    for index in range(2 * SLOT_COUNT):
        assert await send_request(probe, index, 20_000, until=b"event: tokens") == "tokens"


@pytest.mark.real_time
@pytest.mark.parametrize(("flood_balance", "refusal"), [(0, "402"), (10_000_000, "429")])
async def test_flooding_wallet_does_not_shut_out_another(
    start_probe: ProbeFactory, flood_balance: int, refusal: str
) -> None:
    probe = await start_full_fleet(start_probe)
    flooder = await start_probe(probe.cluster, balance=flood_balance)
    flood_outcomes: Counter[str] = Counter()

    async def flood_router(index: int) -> None:
        while True:
            flood_outcomes[await send_request(flooder, index, 2000)] += 1
            await asyncio.sleep(0.1)

    tasks = [asyncio.create_task(flood_router(index)) for index in range(100)]
    try:
        await wait_until(lambda: flood_outcomes.total() > 300)
        outcomes = [await send_request(probe, index, 2) for index in range(50)]
    finally:
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    assert Counter(outcomes) == {"done": 50}
    assert flood_outcomes.most_common(1)[0][0] == refusal


async def test_many_empty_wallets_that_start_together_take_no_slot(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=3)
    empty_probes = await asyncio.gather(*(start_probe(probe.cluster, balance=2) for _ in range(140)))
    for router in probe.cluster.routers:
        await probe.create_stream(1, router=router).wait_for_end()

    refusals = asyncio.gather(*(send_request(empty, index, 300) for index, empty in enumerate(empty_probes)))
    outcomes = await asyncio.gather(*(send_request(probe, index, 2) for index in range(3)))

    assert (Counter(outcomes), Counter(await refusals)) == ({"done": 3}, {"402": 140})


async def test_refused_prompts_are_not_stored(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=1, balance=0)
    await asyncio.sleep(1)

    def count_stored_bytes() -> int:
        """Log files are preallocated with zeros."""
        paths = [path for router in probe.cluster.routers for path in router.data_directory.rglob("*")]
        return sum(len(path.read_bytes().rstrip(b"\0")) for path in paths if path.is_file())

    stored_bytes = count_stored_bytes()
    fields = {"prompt_token_ids": None, "messages": [{"role": "user", "content": "word " * 100_000}]}
    outcomes = [await send_request(probe, index, 10, **fields) for index in range(30)]

    assert Counter(outcomes) == {"402": 30}
    assert count_stored_bytes() - stored_bytes < 30 * 1024


async def test_wallet_is_refused_while_its_unread_prompts_exceed_the_quota(start_probe: ProbeFactory) -> None:
    probe = await start_probe(router_options={"max_wallet_prompt_bytes": 45_000})
    other_probe = await start_probe(probe.cluster)
    await probe.add_scripted_worker()
    streams = []
    for _ in range(3):
        streams.append(await probe.start_stream(ENDLESS, router=probe.cluster.routers[0], **LARGE_PROMPT_FIELDS))
    assert await send_request(probe, 0, 1) == "done"

    for stream in streams:
        await stream.disconnect()
    await asyncio.sleep(0.5)

    assert [await send_request(item, 0, 1) for item in (probe, other_probe)] == ["429", "done"]
    stored_count = (await probe.inspect_stream(streams[0].receipt))["token_count"]
    resumed_stream = probe.resume_stream(streams[0].receipt)
    await resumed_stream.wait_for_new_tokens(stored_count + 10)  # Stored tokens precede the reader's verification.
    assert await send_request(probe, 0, 1) == "done"
    await resumed_stream.disconnect()
    await asyncio.sleep(0.5)
    await probe.send_request("POST", f"/v1/streams/{streams[1].receipt}/cancel")
    assert await send_request(probe, 0, 1) == "done"


async def test_wallet_stores_no_prompt_while_its_free_ones_exceed_the_quota(start_probe: ProbeFactory) -> None:
    probe = await start_probe(router_options={"max_wallet_prompt_bytes": 25_000, "retention_seconds": 5})
    worker = await probe.add_scripted_worker()
    worker.offset_limit = 0

    async def create_and_cancel_response(*, stores_prompt: bool = True) -> int:
        body = {"model": probe.cluster.model, "input": LARGE_PROMPT, "stream": True, "store": stores_prompt}
        async with post_request(probe, probe.cluster.routers[0], "/v1/responses", body) as response:
            if response.ok:
                [receipt, *_] = re.findall(r"nf_\w+", (await response.content.readuntil(b"}\n")).decode())
                await probe.send_request("POST", f"/v1/streams/{receipt}/cancel")
            return response.status

    assert [await create_and_cancel_response() for _ in range(4)] == [200, 200, 200, 429]
    assert await create_and_cancel_response(stores_prompt=False) == 200
    await asyncio.sleep(5.5)
    assert await create_and_cancel_response() == 200


async def test_keyless_repeats_of_a_whole_answer_are_charged_once(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=3)
    first, second, _ = probe.cluster.routers
    body = {"model": probe.cluster.model, "messages": MESSAGES, "max_tokens": 100, "ignore_eos": True}

    async def request_answer(router: RouterNode, timeout_seconds: float = 60) -> int:
        async with post_request(probe, router, "/v1/chat/completions", body, timeout_seconds) as response:
            return int((await response.json())["usage"]["completion_tokens"])

    await asyncio.sleep(1)
    with pytest.raises(TimeoutError):
        await request_answer(first, timeout_seconds=1)
    attempt = asyncio.create_task(request_answer(first))
    await asyncio.sleep(1)
    await probe.cluster.kill([first])
    with pytest.raises(aiohttp.ClientError):
        await attempt

    assert await request_answer(second) == 100
    await probe.cluster.kill([second])
    for router in (first, second):
        await probe.cluster.restart(router)

    await wait_until(lambda: has_no_reservation(probe), 30, interval_seconds=0.2)
    await probe.verify_balance(100)


async def test_closing_a_chat_stream_frees_the_wallet(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=3, balance=1500)
    router = probe.cluster.routers[0]
    body = {"model": probe.cluster.model, "messages": MESSAGES, "stream": True, "ignore_eos": True}
    await asyncio.sleep(1)
    async with post_request(probe, router, "/v1/chat/completions", body | {"max_tokens": 1500}) as response:
        await response.content.readuntil(b"\n\n")
        assert (await probe.get_document("/v1/wallet"))["available"] == 0

    await wait_until(lambda: has_no_reservation(probe), 15, interval_seconds=0.2)

    async with post_request(probe, router, "/v1/chat/completions", body) as response:
        assert response.status == 200


async def has_no_reservation(probe: Probe) -> bool:
    return bool((await probe.get_document("/v1/wallet"))["reserved"] == 0)
