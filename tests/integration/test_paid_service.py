"""Two models at different prices, through faults. The clients' own record must explain every credit."""

import asyncio
import json
import time
from collections import Counter
from functools import partial
from itertools import count, groupby
from math import ceil

import openai
import pytest

from nobleflow.client.openai import create_async_http_client
from nobleflow.protocol.credentials import sign_api_key
from tests.support.integration.commands import run_command, run_json_command
from tests.support.integration.openai_clients import MESSAGES
from tests.support.integration.operations import call_api, send_request
from tests.support.integration.probe import ENDLESS, Probe, ProbeFactory, build_done, build_refusal
from tests.support.integration.scripted_worker import TOKEN_IDS_PER_WORKER
from tests.support.moderation import serve_moderation
from tests.support.waiting import wait_until

CONFIG = """
[[models]]
name = "cheap"
fingerprint = "simulated-1"
context_tokens = 131072
price.output_credits_per_token = 2
price.priority_output_credits_per_token = 3
price.worker_share_percent = 50

[[models]]
name = "costly"
fingerprint = "simulated-1"
context_tokens = 131072
price.output_credits_per_token = {}
price.prompt_credits_per_thousand_tokens = 1500
price.worker_share_percent = 70
"""
CHEAP, PRIORITY, COSTLY, RAISED = (2, 0, 50), (3, 0, 50), (7, 5, 70), (9, 5, 70)
"""The credits for a token and for the probe's prompt of three tokens, and the share."""
SHARED_CLUSTER_FIELDS = {"worker_count": 2}


def compute_bill(stream, price):
    """Return the charge, the payee and its pay. A scripted worker's token ids name their author."""
    token_credits, prompt_credits, share_percent = price
    authors = groupby(stream.token_ids, lambda token_id: f"scripted-{token_id // TOKEN_IDS_PER_WORKER - 1}")
    payee_id, own_count = [(worker_id, len(list(token_ids))) for worker_id, token_ids in authors][-1]
    payment = (prompt_credits + own_count * token_credits) * share_percent // 100
    return prompt_credits + len(stream.token_ids) * token_credits, payee_id, payment


async def test_usage_wallets_and_earnings_agree_with_the_clients_through_crashes(start_probe: ProbeFactory, tmp_path):
    config_file = tmp_path / "router.toml"
    config_file.write_text(CONFIG.format(7))
    probe = await start_probe(router_options={"config": config_file, "priority_wallet_ids": "*"})
    cluster, routers = probe.cluster, probe.cluster.routers
    small_probe = await start_probe(cluster, balance=1405)
    limits_path = f"/wallets/{probe.wallet.wallet_id}/keys/default"
    await call_api(probe, "PUT", f"{limits_path}/limits", {"budget": 5_000_000})
    workers = [await probe.add_scripted_worker(routers[2], 16, model) for model in ("cheap", "costly") * 4]
    for worker in workers:
        worker.prompt_token_count, worker.offset_limit = 20, 100  # The prompt's real length is 3.
    requests = [
        (probe, CHEAP, 200, {"model": "cheap", "user": "ann"}),
        (probe, PRIORITY, 200, {"model": "cheap", "user": "bob", "service_tier": "priority"}),
        (probe, COSTLY, 200, {"model": "costly", "user": "ann"}),
        (small_probe, COSTLY, None, {"model": "costly", "user": "cat"}),
    ]

    def create_stream(request):
        return request[0].create_stream(request[2], router=routers[0], **request[3])

    streams = list(map(create_stream, requests))
    await asyncio.gather(*(stream.wait_for_new_tokens() for stream in streams))

    for model, stream in ("cheap", streams[0]), ("costly", streams[2]):
        worker_id = (await probe.list_assignments(stream))[-1][1]
        await next(
            item for item in workers if (item.worker_id, item.model_name) == (worker_id, model)
        ).close_connection()
    await cluster.kill([routers[0], cluster.ledger_nodes[0]])
    config_file.write_text(CONFIG.format(9))
    for worker in workers:
        worker.offset_limit = None
    await asyncio.gather(cluster.restart(routers[0]), cluster.restart(cluster.ledger_nodes[0]))

    async def has_new_price() -> bool:
        responses = [await probe.send_request("GET", "/v1/models/costly", router=router) for router in routers]
        return all(response.document["price"]["output_credits_per_token"] == 9 for response in responses)

    await wait_until(has_new_price, interval_seconds=0.1)
    requests.append((probe, RAISED, 20, {"model": "costly", "user": "bob"}))
    streams.append(create_stream(requests[-1]))
    assert [await stream.wait_for_end() for stream in streams] == [*[build_done(200)] * 4, build_done(20)]

    charges, earnings, usage = Counter(), Counter(), set()
    for (owner, price, _, fields), stream in zip(requests, streams, strict=True):
        charge, payee_id, payment = compute_bill(stream, price)
        charges[owner] += charge
        earnings[payee_id] += payment
        usage.add((owner.wallet.wallet_id, fields["user"], fields["model"], 3, len(stream.token_ids), charge, payment))
        receipt = await owner.wait_for_settlement(stream.receipt)
        assert (receipt["token_count"], receipt["charged"], receipt["paid_amount"]) == (
            len(stream.token_ids),
            charge,
            payment,
        )
        assert (
            receipt["output_credits_per_token"],
            receipt["prompt_credits"],
            receipt["worker_share_percent"],
        ) == price
        payee = next(worker for worker in workers if worker.worker_id == payee_id)
        assert await payee.claim_payment(stream.receipt, len(await probe.list_assignments(stream))) == ("paid", payment)
    assert all(len({token_id // TOKEN_IDS_PER_WORKER for token_id in streams[index].token_ids}) > 1 for index in (0, 2))
    for owner in probe, small_probe:
        await owner.verify_balance(charges[owner])
    worker_ids = [worker.worker_id for worker in workers]
    assert await probe.get_earnings(*worker_ids) == [earnings[worker_id] for worker_id in worker_ids]
    assert (await call_api(probe, "GET", limits_path))["spent"] == charges[probe]
    names = "wallet_id", "user", "model", "prompt_token_count", "token_count", "charged", "paid_amount"
    for report in await run_json_command(cluster, "usage"), await call_api(probe, "GET", "/usage"):
        assert {tuple(map(row.get, names)) for row in report["rows"]} == usage
        assert (report["total"]["charged"], report["total"]["paid_amount"]) == (charges.total(), earnings.total())

    balances = await run_json_command(cluster, "volunteer", "balances")
    (payouts_file := tmp_path / "payouts.json").write_text(
        json.dumps([*balances, {"worker_id": "nobody", "amount": 1}])
    )
    results = await run_json_command(
        cluster, "volunteer", "payouts", payouts_file, "--payout-id", "week-1", expected_code=1
    )
    assert {row["worker_id"]: row["amount"] for row in results if row["status"] == "paid"} == earnings
    repeat = await call_api(probe, "POST", "/payouts", {"payout_id": "week-1", "payouts": balances})
    assert repeat["payouts"] == results[:-1]
    assert (await call_api(probe, "GET", f"/volunteers/{payee_id}"))["paid_out"] == earnings[payee_id]


async def test_sdk_sees_the_limits_that_the_commands_set(shared_probe: Probe):
    cluster, wallet_id = shared_probe.cluster, shared_probe.wallet.wallet_id
    run = partial(run_json_command, cluster)
    key = await run("key", "create", wallet_id, "--budget", 12, "--requests-per-minute", 1, "--models", cluster.model)
    async with openai.AsyncOpenAI(
        base_url=f"{cluster.routers[0].url}/v1", api_key=key["api_key"], max_retries=0
    ) as sdk:
        create = partial(sdk.responses.with_raw_response.create, model=cluster.model, input="Hello", user="é" * 200)
        create = partial(create, extra_body={"ignore_eos": True})
        response = await create(max_output_tokens=5)
        assert (response.parse().usage.charged_credits, response.headers["x-ratelimit-limit-requests"]) == (5, "1")
        with pytest.raises(openai.RateLimitError, match="requests_per_minute=1"):
            await create(max_output_tokens=5)

        changed = await run("key", "limit", wallet_id, key["key_id"], "--requests-per-minute", "unlimited")
        assert changed["limits"] == {
            "requests_per_minute": None,
            "tokens_per_minute": None,
            "budget": 12,
            "models": [cluster.model],
        }
        last_response = (await create()).parse()
        await shared_probe.wait_for_settlement(last_response.id)
        assert last_response.usage.output_tokens == 7
        with pytest.raises(openai.APIStatusError, match="402 - the rest of the API key"):
            await create()

    keys = await run("key", "list", "--wallet-id", wallet_id)
    assert [(row["key_id"], row["spent"]) for row in keys] == [("default", None), (key["key_id"], 12)]
    assert (await run("usage", "--user", "é" * 200, "--group-by", "key"))["rows"][0]["charged"] == 12
    assert wallet_id in [row["wallet_id"] for row in await run("wallet", "list")]


async def test_only_a_known_key_is_revoked_without_allow_unknown(shared_probe: Probe):
    probe, wallet_id = shared_probe, shared_probe.wallet.wallet_id
    path, options = f"/wallets/{wallet_id}/keys", ("--force", "--data-dir", probe.cluster.config.directory)
    assert (await send_request(probe, "DELETE", f"{path}/typo")).get_error() == (404, "not_found")
    assert (await send_request(probe, "PUT", f"{path}/typo/limits", {"budget": 1})).status == 404
    assert (
        "has no key_id='typo'"
        in (await run_command("key", "revoke", wallet_id, "typo", *options, expected_code=1)).stderr
    )
    await call_api(probe, "DELETE", f"{path}/lost?allow_unknown=true")

    # As after a restore, only the receipt of an open stream names this key.
    probe.wallet = probe.wallet._replace(api_key=sign_api_key(probe.cluster.secrets, wallet_id, "unregistered"))
    stream = await probe.start_stream(ENDLESS)
    await call_api(probe, "DELETE", f"{path}/unregistered")

    assert (await stream.wait_for_end())["reason"] == "cancelled"
    assert [row["key_id"] for row in (await call_api(probe, "GET", path))["keys"]] == ["default"]


async def test_refused_wallet_causes_no_further_moderation_calls(start_probe: ProbeFactory):
    async with serve_moderation() as service:
        options = {"moderation_url": service.url, "moderation_timeout_seconds": 5}
        probe = await start_probe(worker_count=1, balance=0, router_options=options)

        async def is_refused_without_call() -> bool:
            call_count = len(service.inputs)
            assert await probe.create_stream(5).wait_for_end() == build_refusal(402, "insufficient_balance")
            return len(service.inputs) == call_count

        await wait_until(is_refused_without_call)
        await call_api(probe, "POST", f"/wallets/{probe.wallet.wallet_id}/deposits", {"deposit_id": "a", "amount": 5})
        call_count = len(service.inputs)

        assert await probe.create_stream(5).wait_for_end() == build_done(5)
        assert len(service.inputs) > call_count


async def read_chat_answer(sdk, texts, **request):
    options = {"stream": True, "stream_options": {"include_usage": True}, "messages": MESSAGES}
    async for chunk in await sdk.chat.completions.create(**request, **options):
        texts += [choice.delta.content for choice in chunk.choices if choice.delta.content]
    return chunk.id, chunk.usage.charged_credits


async def read_response_answer(sdk, texts, *, max_tokens, **request):
    async for event in await sdk.responses.create(**request, stream=True, input=MESSAGES, max_output_tokens=max_tokens):
        texts += [event.delta] if event.type == "response.output_text.delta" else []
    return event.response.id, event.response.usage.charged_credits


async def test_sdk_keeps_its_price_and_limits_through_crashes_of_workers_and_a_router(start_probe, tmp_path):
    (config_file := tmp_path / "router.toml").write_text(CONFIG.format(7))
    probe = await start_probe(router_options={"config": config_file})
    cluster, wallet_id = probe.cluster, probe.wallet.wallet_id
    workers = [await probe.add_scripted_worker(cluster.routers[2], model=name) for name in ("costly", "cheap")]

    async def wait_for_capacity(**expected):
        async def has_capacity():
            models = (await probe.get_document("/admin/status", token=cluster.admin_token))["models"]
            return {row["model"]: (row["state"], row["worker_count"]) for row in models}.items() >= expected.items()

        await wait_until(has_capacity, 30, interval_seconds=0.1)

    async def add_costly_worker():
        workers.append(worker := await probe.add_scripted_worker(cluster.routers[2], model="costly"))
        worker.text = text
        return worker

    text = workers[0].text = b"The tide turns. " * 10
    workers[0].offset_limit = 80
    await wait_for_capacity(costly=("serving", 1), cheap=("serving", 1))
    prompt_token_count = 9
    limits = {"requests_per_minute": 1, "tokens_per_minute": prompt_token_count + len(text)}
    create_key = partial(run_json_command, cluster, "key", "create", wallet_id, "--budget", 9999, "--models", "costly")
    keys = [await create_key(f"--{name.replace('_', '-')}", limit) for name, limit in limits.items()]
    request = {"model": "costly", "max_tokens": len(text), "extra_body": {"ignore_eos": True}}
    async with create_async_http_client(cluster.router_urls) as http_client:
        sdks = [openai.AsyncOpenAI(api_key=key["api_key"], http_client=http_client, max_retries=0) for key in keys]
        texts, started_at = ([], []), time.monotonic()
        answers = asyncio.gather(
            read_chat_answer(sdks[0], texts[0], **request), read_response_answer(sdks[1], texts[1], **request)
        )
        await wait_until(lambda: answers.done() or all(len("".join(parts)) == 80 for parts in texts), 60)
        (await add_costly_worker()).offset_limit = 120
        await wait_for_capacity(costly=("serving", 2))
        await workers[0].close_connection()
        await wait_until(lambda: answers.done() or all(len("".join(parts)) == 120 for parts in texts), 60)
        await cluster.kill([cluster.routers[0]])
        workers[-1].offset_limit = None

        charge = ceil(1.5 * prompt_token_count) + 7 * len(text)
        assert [charged_credits for _, charged_credits in await answers] == [charge] * 2
        assert ["".join(parts).encode() for parts in texts] == [text] * 2
        for key, (receipt, _) in zip(keys, await answers, strict=True):
            assert (await probe.wait_for_settlement(receipt))["charged"] == charge
            assert (await call_api(probe, "GET", f"/wallets/{wallet_id}/keys/{key['key_id']}"))["spent"] == charge
        await probe.verify_balance(2 * charge)
        assert await probe.get_earnings(workers[0].worker_id) == [0]
        await wait_for_capacity(costly=("serving", 1), cheap=("serving", 1))

        for sdk, (name, limit) in zip(sdks, limits.items(), strict=True):
            with pytest.raises(openai.PermissionDeniedError, match="may not use model='cheap'"):
                await sdk.chat.completions.create(messages=MESSAGES, model="cheap")
            with pytest.raises(openai.RateLimitError, match=f"{name}={limit}"):
                for elapsed_minutes in count(1):  # Each limit allows one such request a minute.
                    await sdk.chat.completions.create(messages=MESSAGES, **request)
                    assert time.monotonic() - started_at >= 60 * elapsed_minutes

    await workers[-1].close_connection()
    await wait_for_capacity(costly=("down", 0), cheap=("serving", 1))
