"""The data directories and ledgers of earlier releases open whole. See scripts/write-upgrade-fixtures."""

import asyncio
import contextlib
import json
import tarfile
import time
from pathlib import Path

import asyncpg
import pytest

from nobleflow.localcluster import Wallet
from nobleflow.protocol.ledger import Deposit, ListRevocations
from nobleflow.protocol.versions import SUPPORTED_VERSIONS
from tests.conftest import ClusterFactory
from tests.integration.ledger.standalone_postgres import run_standalone_postgres
from tests.integration.ledger.support import SMALL_SERVER
from tests.support.integration.clocks import set_clock_offset
from tests.support.integration.probe import Document, Probe, Stream, build_done
from tests.support.waiting import wait_until

TIMEOUT_SECONDS = 60


async def repeat_request(probe: Probe, name: str, case: Document) -> None:
    """The key, which is the case's name, still names the same stream and refuses another request."""
    headers = {"Authorization": f"Bearer {probe.wallet.api_key}", "Idempotency-Key": name}
    url = probe.cluster.router_urls[0] + case["path"]
    async with probe.session.post(url, json=case["body"], headers=headers) as response:
        text = await response.text()
        assert response.status == 200 and case["receipt"] in text, name
    if document := case.get("document"):
        usage = document["usage"]  # Before 0.6.0 it named no charge, which was one credit for each token.
        usage["charged_credits"] = usage.get("completion_tokens", usage.get("output_tokens"))
        usage.setdefault(
            "prompt_tokens_details" if "prompt_tokens" in usage else "input_tokens_details", {"cached_tokens": 0}
        )
        fields = ("choices", "output", "usage", "status", "created", "created_at")
        assert [json.loads(text).get(field) for field in fields] == [document.get(field) for field in fields], name
    other_body = case["body"] | {"max_output_tokens" if "input" in case["body"] else "max_tokens": 77}
    conflict = await probe.send_request("POST", case["path"], json=other_body, headers={"Idempotency-Key": name})
    assert conflict.status == 409, name


async def verify_case(probe: Probe, name: str, case: Document) -> Stream:
    stream = probe.resume_stream(case["receipt"])
    end = await stream.wait_for_end()
    token_count = len(case["token_ids"])
    assert (stream.token_ids[:token_count], stream.texts[:token_count]) == (case["token_ids"], case["texts"]), name
    if case["end"]:
        assert end == case["end"], name
    else:
        assert end == {"event": "done", "reason": "length", "token_count": case["body"]["max_tokens"]}, name
    if "settlement" in case:
        assert (await probe.wait_for_settlement(stream.receipt)).items() >= case["settlement"].items(), name
        assert list(map(list, await probe.list_assignments(stream))) == case["assignments"], name
    for half_character in {"", " "}.intersection(case["texts"]):
        await probe.verify_replay(stream, probe.cluster.routers, first_offset=case["texts"].index(half_character) + 1)
    if case["resume_token"]:
        url = f"{probe.cluster.router_urls[1]}/v1/streams/{stream.receipt}"
        async with probe.session.get(url, params={"resume_token": case["resume_token"]}) as response:
            assert response.status == 200 and "event: done" in await response.text(), name
    if not case.get("is_keyless"):
        await repeat_request(probe, name, case)
    return stream


async def verify_accounts(probe: Probe, accounts: Document) -> Stream:
    """The wallet has a stream whose reader never returns, and a request that the ledger never saw."""
    ledger = probe.cluster.ledger_client
    wallet = await ledger.execute(Deposit(probe.wallet.wallet_id, "payment", probe.initial_balance))
    assert (wallet.deposited, wallet.concurrency_limit) == (probe.initial_balance, 2)
    assert (await ledger.execute(ListRevocations())).worker_ids == ["revoked-worker"]
    assert (await probe.send_request("GET", "/v1/wallet", token=accounts["revoked_api_key"])).status == 401
    if deleted := accounts.get("deleted"):
        for path in (f"/v1/responses/{deleted['receipt']}", f"/v1/streams/{deleted['receipt']}"):
            assert (await probe.send_request("GET", path, token=deleted["api_key"])).status == 404

    receipt, texts = accounts["unread"]["receipt"], accounts["unread"]["texts"]
    await probe.wait_for_settlement(receipt)
    abandoned = probe.resume_stream(receipt)
    assert (await abandoned.wait_for_end())["reason"] == "abandoned" and abandoned.texts[: len(texts)] == texts
    unaccepted = probe.create_stream(9, idempotency_key="unaccepted")
    assert await unaccepted.wait_for_end() == build_done(9)
    await probe.verify_streams(abandoned, unaccepted)
    return abandoned


async def verify_stored_prompts(probe: Probe, cases: Document) -> None:
    """The next turn of a stored response gets that response's prompt and answer."""
    for name in ("closed-response", "settled-response"):
        case = cases[name]
        body = case["body"] | {"previous_response_id": case["receipt"], "max_output_tokens": 16}
        async with asyncio.timeout(60):  # No stream has needed a worker since the restart, so none may be back yet.
            while (response := await probe.send_request("POST", case["path"], json=body)).status == 429:
                await asyncio.sleep(0.1)
        assert response.status == 200, response
        assert response.document["usage"]["input_tokens"] > case["document"]["usage"]["input_tokens"] + 30, name


async def verify_partial_reservation(probe: Probe, case: Document) -> None:
    """The open answer runs to the end of its key's budget, which then refuses another."""
    stream = probe.resume_stream(case["receipt"])
    assert await stream.wait_for_end() == build_done(case["budget"])
    await probe.verify_streams(stream)
    response = await probe.send_request("POST", "/v1/streams", json=probe.build_body(1))
    assert (response.status, response.document["error"]["code"]) == (402, "budget_exceeded")


async def has_all_copies(probe: Probe) -> bool:
    totals = (await probe.get_document("/admin/status", token=probe.cluster.admin_token))["totals"]
    return not (
        totals["unavailable_segment_count"] or totals["repairing_segment_count"] or totals["missing_copy_count"]
    )


async def finalize_upgrade(probe: Probe, stored_version: int) -> None:
    """A router refuses that until all others have answered it, which may take a moment after their restart."""
    token = probe.cluster.admin_token
    assert (await probe.get_document("/admin/status", token=token))["cluster_version"] == stored_version

    async def is_finalized() -> bool:
        return (await probe.send_request("POST", "/admin/upgrade/finalize", token=token)).status == 200

    await wait_until(is_finalized, TIMEOUT_SECONDS, interval_seconds=0.2)
    assert (await probe.get_document("/admin/status", token=token))["cluster_version"] == SUPPORTED_VERSIONS.newest
    if stored_version == 1:
        await wait_until(lambda: "switched to the log" in probe.cluster.ledger_nodes[0].read_log(), TIMEOUT_SECONDS)


@pytest.mark.parametrize(("ledger", "process_count"), [("sqlite", 1), ("postgres", 2)])
@pytest.mark.parametrize("release", ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0", "0.6.0"])
async def test_data_of_an_earlier_release_opens_whole(
    start_cluster: ClusterFactory, allocate_port, tmp_path, monkeypatch, release: str, ledger: str, process_count: int
) -> None:
    """The old routers had two processes each, so one run also lowers that number."""
    directory = tmp_path / "cluster"
    with tarfile.open(Path(__file__).with_name(f"{release}-{ledger}.tar.xz")) as archive:
        archive.extractall(directory, filter="tar")
    expected = json.loads((directory / "expected.json").read_text())
    # The ledger's migration ages the stored keys by the wall clock, so the nodes start when the old ones stopped.
    set_clock_offset(expected["unix_time"] - time.time(), tmp_path / "clock", monkeypatch)
    async with contextlib.AsyncExitStack() as resources:
        ledger_options = {}
        if ledger == "postgres":
            dsn = resources.enter_context(run_standalone_postgres(tmp_path / "server", allocate_port(), SMALL_SERVER))
            connection = await asyncpg.connect(dsn)
            await connection.execute((directory / "ledger.sql").read_text())
            await connection.close()
            ledger_options = {"dsn": dsn, "data_dir": []}
        cluster = await start_cluster(
            directory=directory,
            processes_per_router=2,
            worker_count=2,
            router_options={"processes": process_count},
            ledger_options=ledger_options,
        )
        probe = Probe(cluster, Wallet(*expected["wallet"]), expected["balance"])
        resources.push_async_callback(probe.close)

        streams = await asyncio.gather(*(verify_case(probe, *item) for item in expected["cases"].items()))
        await probe.verify_streams(*streams)
        if partial := expected["accounts"].get("partial"):
            limited_probe = Probe(cluster, Wallet(*partial["wallet"]), expected["balance"])
            resources.push_async_callback(limited_probe.close)
            await verify_partial_reservation(limited_probe, partial)

        await cluster.kill(cluster.routers)
        for router in cluster.routers:
            router.command += ["--resume-window-seconds", "5"]
            await cluster.restart(router)
        await cluster.wait_until_ready(cluster.routers)
        other_probe = Probe(cluster, Wallet(*expected["accounts"]["wallet"]), expected["balance"])
        resources.push_async_callback(other_probe.close)
        abandoned = await verify_accounts(other_probe, expected["accounts"])
        await other_probe.wait_for_segment_phase(abandoned, "closed")

        # Streams that hold tokens of both formats survive another restart, and the loss of a disk.
        await cluster.kill(cluster.routers)
        for router, disk in zip(cluster.routers, ("intact", "intact", "empty"), strict=True):
            await cluster.restart(router, disk=disk)
        await cluster.wait_until_ready(cluster.routers)
        await probe.verify_streams(*streams)
        await wait_until(lambda: has_all_copies(probe), TIMEOUT_SECONDS, interval_seconds=0.5)

        # From version 1, finalizing moves the wallets from the ledger's tables to its log.
        await finalize_upgrade(probe, stored_version=2 if release == "0.6.0" else 1)
        await asyncio.gather(*(verify_case(probe, *item) for item in expected["cases"].items()))
        await probe.verify_streams(*streams)
        await verify_accounts(other_probe, expected["accounts"])
        if release != "0.1.0":
            await verify_stored_prompts(probe, expected["cases"])
