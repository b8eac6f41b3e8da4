"""What an operator gets from the moderation hook, from a receipt's diagnosis and from each model's capacity."""

import json

import openai
import pytest

from nobleflow.network.tls import create_server_context
from nobleflow.protocol.generation import ModelConfig
from tests.support.certificates import create_certificates
from tests.support.integration import scripted_worker
from tests.support.integration.commands import run_command, run_json_command
from tests.support.integration.probe import ENDLESS, PROMPT_TOKEN_IDS
from tests.support.moderation import FLAGGED_TEXT, serve_moderation
from tests.support.waiting import wait_until


async def read_metric_lines(probe, router):
    headers = {"Authorization": f"Bearer {probe.cluster.admin_token}"}
    async with probe.session.get(f"{router.url}/metrics", headers=headers) as response:
        return (await response.text()).splitlines()


async def test_moderated_stream_is_diagnosed_after_crashes_of_its_worker_and_its_router(start_probe, tmp_path):
    token_file = tmp_path / "token"
    token_file.write_text("first\n")
    async with serve_moderation() as service:
        options = {"moderation_url": service.url, "moderation_token_file": token_file, "moderation_timeout_seconds": 5}
        probe = await start_probe(worker_count=3, router_options=options)
        cluster, service.delay_seconds = probe.cluster, 0.2
        stream = await probe.start_stream(ENDLESS, idempotency_key="key")
        assert service.headers[0]["Authorization"] == "Bearer first"

        await cluster.kill([cluster.get_node((await probe.list_assignments(stream))[-1][1])])
        await stream.wait_for_new_tokens(30)
        await cluster.kill([await probe.find_leader(stream)])
        await stream.wait_for_new_tokens(30)
        await probe.cancel_stream(stream)

        router = next(router for router in cluster.routers if router.is_running)
        sdk = openai.AsyncOpenAI(base_url=f"{router.url}/v1", api_key=probe.wallet.api_key, max_retries=0)
        token_file.write_text("second\n")

        async def has_new_token():
            with pytest.raises(openai.BadRequestError, match="content_policy_violation"):
                await sdk.responses.create(model=cluster.model, input=FLAGGED_TEXT)
            return service.headers[-1]["Authorization"] == "Bearer second"

        async with sdk:
            await wait_until(has_new_token, 30)
            service.fixed_response = 500, b""
            with pytest.raises(openai.InternalServerError, match="no verdict"):
                await sdk.responses.create(model=cluster.model, input="Hello")
        assert 'nobleflow_moderation_checks_total{outcome="failed",process="0"} 1.0' in await read_metric_lines(
            probe, router
        )

        repeat = probe.create_stream(ENDLESS, idempotency_key="key")
        assert (await repeat.wait_for_end(), repeat.receipt) == (stream.end, stream.receipt)
    await probe.verify_streams(stream)

    assignments = (await probe.inspect_stream(stream.receipt))["assignments"]
    path, token = f"/management/v1/receipts/{stream.receipt}", cluster.secrets.management_tokens[0]
    diagnosis = (await probe.get_document(path, token=token))["diagnosis"]
    assert diagnosis["prompt_token_count"] == len(PROMPT_TOKEN_IDS)
    assert diagnosis["phase_seconds"]["moderation"] > 0.15 and diagnosis["phase_seconds"]["generation"] > 0
    handoffs = [(handoff["offset"], handoff["cause"]) for handoff in diagnosis["handoffs"]]
    assert handoffs == [(entry["start_offset"], entry["cause"]) for entry in assignments[1:]] != []

    await cluster.kill([router for router in cluster.routers if router.is_running])
    [listed] = await run_json_command(cluster, "receipt", "list")
    assert listed["diagnosis"] == diagnosis
    output = (await run_command("receipt", "show", stream.receipt, "--data-dir", cluster.config.directory)).stdout
    rows = [line.split() for line in output.splitlines()]
    assert [
        "prefill",
        f"{diagnosis['phase_seconds']['prefill']:.3f}",
        str(len(PROMPT_TOKEN_IDS)),
        "prompt",
        "tokens",
    ] in rows
    assert [str(handoffs[0][0]), handoffs[0][1]] in [row[-2:] for row in rows]


async def test_loss_of_one_models_last_worker_is_reported_by_name(start_probe, monkeypatch):
    models = [{"name": name, "fingerprint": "simulated-1", "context_tokens": 131_072} for name in ("second", "unused")]
    probe = await start_probe(
        worker_count=1, worker_options={"slots": 1}, router_options={"models": json.dumps(models)}
    )
    cluster, router = probe.cluster, probe.cluster.routers[0]

    async def wait_for_state(expected_state):
        async def has_state():
            status = await probe.get_document("/admin/status", token=cluster.admin_token)
            states = {model["model"]: model["state"] for model in status["models"]}
            return states == {cluster.model: expected_state, "second": "serving", "unused": "new"}

        await wait_until(has_state, 30, interval_seconds=0.1)

    monkeypatch.setattr(scripted_worker, "SIMULATED_MODEL", ModelConfig(**models[0]))
    await probe.add_scripted_worker()
    await wait_for_state("serving")
    stream = await probe.start_stream(ENDLESS)
    await wait_for_state("full")
    await probe.cancel_stream(stream)
    await wait_until(lambda: len(list(router.data_directory.glob("served-models/*"))) == 2, 30)
    await cluster.kill([*cluster.workers, *cluster.routers])
    for node in cluster.routers:
        await cluster.restart(node)
    await cluster.wait_until_ready(cluster.routers)
    await probe.add_scripted_worker()
    await wait_for_state("down")

    refusal = await probe.send_request("POST", "/v1/streams", router=router, json=probe.build_body(1))
    assert (refusal.status, refusal.document["error"]["message"]) == (
        429,
        f"no worker of model={cluster.model!r} is connected",
    )
    output = (await run_command("status", "--data-dir", cluster.config.directory, expected_code=4)).stdout
    assert [cluster.model, "down", "0", "0", "0", "0", "1"] in [line.split() for line in output.splitlines()]
    lines = await read_metric_lines(probe, router)
    for name, model, value in [
        ("workers", cluster.model, 0),
        ("has_had_workers", cluster.model, 1),
        ("has_had_workers", "unused", 0),
    ]:
        assert f'nobleflow_pool_{name}{{model="{model}",process="0"}} {value}.0' in lines


async def send_prompt(probe, router, text="Hello", api_key=None):
    """Unlike `probe.send_request`, it returns a 503."""
    body = {"model": probe.cluster.model, "input": text, "max_output_tokens": 16}
    headers = {"Authorization": f"Bearer {api_key or probe.wallet.api_key}"}
    async with probe.session.post(f"{router.url}/v1/responses", json=body, headers=headers) as response:
        return response.status


async def test_router_is_unready_only_while_its_service_fails_and_another_routers_may_work(start_probe):
    async def fetch_failed_checks(router):
        async with probe.session.get(f"{router.url}/readyz") as response:
            return (await response.json())["failed_checks"]

    async def wait_for_checks(expected):
        async def has_checks():
            return [await fetch_failed_checks(router) for router in probe.cluster.routers] == expected

        await wait_until(has_checks, 30, interval_seconds=0.1)

    async with serve_moderation() as service:
        probe = await start_probe(worker_count=1, router_options={"moderation_url": service.url})
        first_router, *other_routers = probe.cluster.routers
        service.fixed_response = 500, b""
        assert await send_prompt(probe, first_router) == 503
        await wait_for_checks([["moderation"], [], []])

        service.fixed_response = None
        await wait_for_checks([[], [], []])

        service.fixed_response = 500, b""
        assert await send_prompt(probe, first_router) == 503
        await wait_for_checks([["moderation"], [], []])
        assert [await send_prompt(probe, router) for router in other_routers] == [503, 503]
        await wait_for_checks([[], [], []])


async def test_flagged_prompts_of_an_empty_wallet_stop_reaching_the_service(start_probe):
    async with serve_moderation() as service:
        options = {"moderation_url": service.url, "moderation_timeout_seconds": 5}
        probe = await start_probe(worker_count=1, router_options=options)
        router, wallet = probe.cluster.routers[0], await probe.cluster.create_wallet(0)

        async def is_refused_for_its_balance():
            return await send_prompt(probe, router, FLAGGED_TEXT, wallet.api_key) == 402

        assert await send_prompt(probe, router, FLAGGED_TEXT, wallet.api_key) == 400
        await wait_until(is_refused_for_its_balance, 10, interval_seconds=0.5)


async def test_router_trusts_a_new_authority_for_its_moderation_service(start_probe, tmp_path):
    (authority_directory := tmp_path / "new-authority").mkdir()
    ca_file, cert_file, key_file = create_certificates(authority_directory)
    async with serve_moderation(create_server_context(cert_file, key_file)) as service:
        probe = await start_probe(worker_count=1, tls=True, router_options={"moderation_url": service.url})
        router = probe.cluster.routers[0]
        assert await send_prompt(probe, router) == 503

        with (probe.cluster.directory.tls_directory / "ca.pem").open("a") as file:
            file.write(ca_file.read_text())

        async def is_served():
            return await send_prompt(probe, router) == 200

        await wait_until(is_served, 30, interval_seconds=0.2)


async def test_refusal_of_one_wallet_leaves_all_routers_ready(start_probe):
    async with serve_moderation() as service:
        probe = await start_probe(worker_count=1, router_options={"moderation_url": service.url})
        routers, refused_wallet = probe.cluster.routers, await probe.cluster.create_wallet(1000)
        service.refused_wallet_id = refused_wallet.wallet_id
        assert [await send_prompt(probe, router, api_key=refused_wallet.api_key) for router in routers] == [503] * 3

        assert await send_prompt(probe, routers[0]) == 200

        await wait_until(lambda: all("moderation service answers again" in router.read_log() for router in routers), 60)
        await probe.cluster.wait_until_ready(routers)
