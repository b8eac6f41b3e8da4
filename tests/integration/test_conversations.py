"""An unmodified SDK's chat through HAProxy keeps its cache while another wallet shares its worker's only slot."""

import openai

from tests.support.integration.proxies import build_plaintext_config, run_proxy

WORKER_OPTIONS = {"slots": 1, "context_cache_mib": 8192, "prefill_tokens_per_second": 1000}


async def test_chat_keeps_its_cache_through_a_routers_crash_and_continues_after_its_workers(
    start_probe, allocate_port, tmp_path
):
    probe, port = await start_probe(worker_count=0), allocate_port()
    cluster = probe.cluster
    other_api_key = (await start_probe(cluster, balance=1000)).wallet.api_key
    worker = await cluster.add_worker([0], WORKER_OPTIONS)
    messages = [{"role": "user", "content": "Tell me about tides. " * 60}]
    config_file = tmp_path / "haproxy.cfg"
    config_file.write_text(build_plaintext_config(port, [router.address for router in cluster.routers]))
    sdk = openai.AsyncOpenAI(base_url=f"http://127.0.0.1:{port}/v1", api_key=probe.wallet.api_key, max_retries=8)

    async def ask_as_other_wallet():
        completions = sdk.with_options(api_key=other_api_key).chat.completions
        return (await completions.create(model=cluster.model, messages=messages, max_tokens=3)).usage

    async def run_turn():
        completion = await sdk.chat.completions.create(model=cluster.model, messages=messages, max_tokens=3)
        messages.append({"role": "assistant", "content": completion.choices[0].message.content})
        messages.append({"role": "user", "content": "Why?"})
        return completion.usage

    async with run_proxy(port, "/usr/sbin/haproxy", "-db", "-f", config_file), sdk:
        first = await run_turn()
        other = await ask_as_other_wallet()
        second = await run_turn()
        assert [usage.prompt_tokens_details.cached_tokens for usage in (first, other, second)] == [
            0,
            0,
            first.prompt_tokens,
        ]

        await ask_as_other_wallet()
        await cluster.kill([cluster.routers[0]])
        response = await sdk.responses.create(model=cluster.model, input=messages, max_output_tokens=16)
        assert response.usage.input_tokens_details.cached_tokens >= second.prompt_tokens

        await cluster.kill([worker])
        await cluster.add_worker([1], WORKER_OPTIONS)
        assert (await run_turn()).prompt_tokens_details.cached_tokens == 0
