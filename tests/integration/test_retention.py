"""What stays readable, and what leaves the disks, while a stream stays open."""

import asyncio
import contextlib
import os
import sys
from pathlib import Path

import openai
import pytest
from aiohttp import web
from aiohttp.test_utils import RawTestServer

from nobleflow.protocol.identifiers import parse_receipt
from tests.support.integration.clocks import set_clock_offset
from tests.support.integration.commands import run_json_command
from tests.support.integration.probe import ENDLESS, Probe, ProbeFactory, Response, build_done, build_refusal
from tests.support.waiting import wait_until


async def test_open_stream_outlives_a_thousand_segments_and_a_clock_correction(
    start_probe: ProbeFactory, tmp_path, monkeypatch
) -> None:
    set_clock_offset(120, tmp_path / "clock", monkeypatch)
    options = {"segment_duration_seconds": 0.001, "retention_seconds": 0.5}
    probe = await start_probe(worker_count=4, router_options=options)
    cluster = probe.cluster
    open_stream = await probe.start_stream(ENDLESS)
    streams = {}

    async def open_segments(router) -> None:
        while len(streams) < 1100:
            stream = probe.create_stream(1, router=router)
            await stream.wait_for_end()
            streams[parse_receipt(stream.receipt).segment_id] = stream

    await asyncio.gather(*map(open_segments, cluster.routers * 4))
    monkeypatch.delenv("PYTHONPATH")
    await cluster.restart(cluster.routers[0])
    await cluster.wait_until_ready(cluster.routers)
    await cluster.add_router()

    new_stream = await probe.start_stream(100, router=cluster.routers[0])
    assert await probe.find_leader(new_stream) is cluster.routers[0]
    assert await new_stream.wait_for_end() == build_done(100)
    for router in cluster.routers:
        await probe.resume_stream(open_stream.receipt, router=router).wait_for_new_tokens()
        expired = probe.resume_stream(next(iter(streams.values())).receipt, router=router)
        assert await expired.wait_for_end() == build_refusal(410, "expired")


def list_files_with_text(probe: Probe, text: str) -> list[str]:
    names = []
    for path in (path for router in probe.cluster.routers for path in router.data_directory.glob("*/journal/*")):
        with contextlib.suppress(FileNotFoundError):
            names += [path.name] * (text.encode() in path.read_bytes())
    return names


async def store_response(probe: Probe, text: str, **fields) -> Response:
    body = {"model": probe.cluster.model, "input": text, "max_output_tokens": 16, **fields}
    return await probe.send_request("POST", "/v1/responses", json=body)


async def test_open_stream_keeps_no_other_prompt_and_survives_the_loss_of_its_log(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=2, router_options={"retention_seconds": 5})
    cluster = probe.cluster
    open_stream = await probe.start_stream(ENDLESS)
    receipt = (await store_response(probe, "a stored password")).document["id"]
    await store_response(probe, "an unstored password", store=False)
    assert parse_receipt(receipt).segment_id == parse_receipt(open_stream.receipt).segment_id
    assert list_files_with_text(probe, "password")

    await wait_until(lambda: not list_files_with_text(probe, "password"), 60, interval_seconds=0.5)
    assert (await probe.send_request("GET", f"/v1/responses/{receipt}")).status == 410
    await cluster.kill(cluster.routers)
    for router, disk in zip(cluster.routers, ("empty", "intact", "intact"), strict=True):
        await cluster.restart(router, disk=disk)
    await probe.wait_for_segment_phase(open_stream, "active")
    assert "segment snapshot installed" in cluster.routers[0].read_log()
    await cluster.kill(cluster.routers[1:2])
    await open_stream.wait_for_new_tokens()
    await probe.cancel_stream(open_stream)
    await probe.verify_replay(open_stream, cluster.routers[::2])
    assert (await probe.wait_for_settlement(open_stream.receipt))["charged"] == len(open_stream.token_ids)


async def test_deleted_responses_are_unreadable_at_once_and_leave_every_disk(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=2)
    cluster, other_probe = probe.cluster, await start_probe(probe.cluster)
    await other_probe.start_stream(ENDLESS)  # It keeps the segment open.
    kept = (await store_response(probe, "a kept prompt")).document
    finished = (await store_response(probe, "a finished password", metadata={"note": "password"})).document
    fields = {"background": True, "max_output_tokens": ENDLESS, "ignore_eos": True}
    running = (await store_response(probe, "a running password", **fields)).document
    await probe.wait_for_settlement(finished["id"])
    assert (await other_probe.send_request("DELETE", f"/v1/responses/{kept['id']}")).status == 404
    await cluster.kill(cluster.routers[2:])

    async with openai.AsyncOpenAI(base_url=f"{cluster.router_urls[1]}/v1", api_key=probe.wallet.api_key) as sdk:
        for receipt in (finished["id"], running["id"]):
            await sdk.responses.delete(receipt)
            for method in (sdk.responses.retrieve, sdk.responses.delete):
                with pytest.raises(openai.NotFoundError):
                    await method(receipt)
            assert await probe.resume_stream(receipt).wait_for_end() == build_refusal(404, "not_found")
            assert (await store_response(probe, "Go on", previous_response_id=receipt)).status == 400
    await cluster.restart(cluster.routers[2])
    await wait_until(lambda: not list_files_with_text(probe, "password"), 60, interval_seconds=0.5)

    for router in cluster.routers:
        assert (await probe.send_request("GET", f"/v1/responses/{finished['id']}", router=router)).status == 404
    assert (await probe.get_document(f"/v1/responses/{kept['id']}"))["output"] == kept["output"]
    await probe.verify_balance(32 + (await probe.wait_for_settlement(running["id"]))["charged"])


async def run_erasure_commands(probe: Probe, router_url: str) -> int:
    runbook = (Path(__file__).parents[2] / "docs/runbook.md").read_text()
    script = runbook.split("### Erase a wallet's prompts and answers\n\n```sh")[1].split("```")[0]
    variables = {
        "PATH": f"{Path(sys.executable).parent}:{os.environ['PATH']}",
        "NOBLEFLOW_DATA_DIR": str(probe.cluster.config.directory),
        "ROUTER_URL": router_url,
        "WALLET": probe.wallet.wallet_id,
    }
    process = await asyncio.create_subprocess_exec("bash", "-c", script, env=os.environ | variables)
    return await process.wait()


async def test_runbook_erases_a_wallet(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=1, router_options={"segment_duration_seconds": 1})
    probe.wallet = await probe.cluster.create_wallet(wallet_id="DAVID", balance=10**6)
    await store_response(probe, "a stored password")
    await probe.start_stream(ENDLESS, prompt_token_ids=None, messages=[{"role": "user", "content": "an open password"}])

    assert await run_erasure_commands(probe, f"{probe.cluster.router_urls[1]}/wrong-prefix") != 0
    for _ in range(2):
        assert await run_erasure_commands(probe, probe.cluster.router_urls[1]) == 0
    await wait_until(lambda: not list_files_with_text(probe, "password"), 60, interval_seconds=0.5)


async def test_erasure_commands_repeat_each_request_after_a_503(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=1)
    await store_response(probe, "a stored password")
    methods = []

    async def refuse_first_attempt(request):
        methods.append(request.method)
        return web.json_response({}, status=503 if methods.count(request.method) == 1 else 200)

    async with RawTestServer(refuse_first_attempt) as server:
        assert await run_erasure_commands(probe, f"http://{server.host}:{server.port}") == 0
    assert methods == ["GET", "GET", "DELETE", "DELETE"]


async def test_response_of_two_forgotten_routers_is_deleted_and_they_can_be_drained(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=1, router_options={"member_retention_seconds": 5})
    cluster = probe.cluster
    stream = await probe.start_stream(ENDLESS, router=cluster.routers[0])
    for router in cluster.routers[1:]:
        await cluster.add_router()
        await cluster.kill([router])

        async def is_replaced_and_forgotten(router=router) -> bool:
            status = await probe.get_document("/admin/status", token=cluster.admin_token)
            totals, router_ids = status["totals"], [item["router_id"] for item in status["routers"]]
            if router.node_id in router_ids or totals["repairing_segment_count"]:
                return False
            return router.node_id not in (await probe.inspect_stream(stream.receipt))["replica_router_ids"]

        await wait_until(is_replaced_and_forgotten, 90, interval_seconds=0.5)
    await probe.cancel_stream(stream)

    async with openai.AsyncOpenAI(base_url=f"{cluster.routers[0].url}/v1", api_key=probe.wallet.api_key) as client:
        await client.responses.delete(stream.receipt)
        with pytest.raises(openai.NotFoundError):
            await client.responses.retrieve(stream.receipt)
    for router_id in ("router-1", "router-2"):
        await run_json_command(cluster, "drain", router_id, "--force")


@pytest.mark.parametrize("header", ["X-Stainless-Retry-Count", "Nobleflow-Attempt"])
async def test_automatic_repeat_of_a_deletion_succeeds_only_if_the_response_is_gone(
    start_probe: ProbeFactory, header: str
) -> None:
    probe = await start_probe(worker_count=1)
    url = f"{probe.cluster.router_urls[0]}/v1/responses/{(await store_response(probe, 'text')).document['id']}"
    other_wallet = await probe.cluster.create_wallet(100)

    async def delete_response(wallet, attempt_index: int) -> int:
        headers = {"Authorization": f"Bearer {wallet.api_key}", header: str(attempt_index)}
        async with probe.session.delete(url, headers=headers) as response:
            return response.status

    assert await delete_response(other_wallet, 1) == 404
    assert [await delete_response(probe.wallet, index) for index in (0, 1, 0)] == [200, 200, 404]
