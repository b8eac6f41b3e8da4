"""An unmodified SDK's chat through HAProxy keeps its cache while another wallet shares its worker's only slot."""

import itertools

import openai

from tests.support.integration.proxies import build_plaintext_config, run_proxy
from tests.support.waiting import wait_until

TIMEOUT_SECONDS = 60
WORKER_OPTIONS = {"slots": 1, "context_cache_mib": 8192, "prefill_tokens_per_second": 1000}


async def test_chat_keeps_its_cache_and_rebuilds_it_after_a_routers_and_a_workers_crash(
    start_probe, allocate_port, tmp_path
):
    probe, port = await start_probe(worker_count=0), allocate_port()
    cluster = probe.cluster
    other_api_key = (await start_probe(cluster, balance=100_000)).wallet.api_key
    worker = await cluster.add_worker([0], WORKER_OPTIONS)
    config_file = tmp_path / "haproxy.cfg"
    config_file.write_text(build_plaintext_config(port, [router.address for router in cluster.routers]))
    sdk = openai.AsyncOpenAI(base_url=f"http://127.0.0.1:{port}/v1", api_key=probe.wallet.api_key, max_retries=8)

    other_sdk, topics = sdk.with_options(api_key=other_api_key), itertools.count()

    async def run_turn(client, messages):
        completion = await client.chat.completions.create(model=cluster.model, messages=messages, max_tokens=3)
        answer = {"role": "assistant", "content": completion.choices[0].message.content}
        return completion.usage, [*messages, answer, {"role": "user", "content": "Why?"}]

    async def keeps_cache():
        """A stall of the machine makes the worker reconnect, which empties its cache, so the chat may be repeated."""
        opening = [{"role": "user", "content": f"Tell me about topic {next(topics)}. " * 50}]
        first, messages = await run_turn(sdk, opening)
        other, other_messages = await run_turn(other_sdk, opening)
        second, messages = await run_turn(sdk, messages)
        await run_turn(other_sdk, other_messages)
        third = (await sdk.responses.create(model=cluster.model, input=messages, max_output_tokens=16)).usage
        cached_counts = [usage.prompt_tokens_details.cached_tokens for usage in (other, second)]
        cached_counts.append(third.input_tokens_details.cached_tokens)
        return cached_counts[0] < first.prompt_tokens / 2 and cached_counts[1:] == [
            first.prompt_tokens,
            second.prompt_tokens,
        ]

    async with run_proxy(port, "/usr/sbin/haproxy", "-db", "-f", config_file), sdk:
        await wait_until(keeps_cache, TIMEOUT_SECONDS)
        await cluster.kill([cluster.routers[0]])
        await wait_until(keeps_cache, TIMEOUT_SECONDS)
        await cluster.kill([worker])
        await cluster.add_worker([1], WORKER_OPTIONS)
        await wait_until(keeps_cache, TIMEOUT_SECONDS)
