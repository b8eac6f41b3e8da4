"""Fills a cluster of an earlier release with streams in every state, crashes it, and packs its files.

scripts/write-upgrade-fixtures runs this against that release's source, so every import below is the old code.
"""

import asyncio
import contextlib
import json
import signal
import subprocess
import sys
import tarfile
import time
from pathlib import Path

import aiohttp

from nobleflow.ledger.node.binaries import find_postgres_directory
from nobleflow.protocol.ledger import Deposit, RevokeKey, RevokeWorker, SetConcurrencyLimit
from tests.integration.ledger.standalone_postgres import run_standalone_postgres

IS_FIRST_RELEASE = sys.argv[1] == "0.1.0"
if IS_FIRST_RELEASE:
    from nobleflow.bench.cluster import ClusterConfig, LocalCluster, PortAllocator
else:
    from nobleflow.localcluster import ClusterConfig, LocalCluster, PortAllocator
if sys.argv[1] < "0.5.0":
    from tests.integration.probe import Probe

    from tests.support import wait_until
else:
    from tests.support.integration.probe import Probe
    from tests.support.waiting import wait_until
if sys.argv[1] >= "0.6.0":
    from nobleflow.protocol.keys import KeyLimits
    from nobleflow.protocol.ledger import SetKeyLimits

BALANCE = 100_000
MESSAGES = [{"role": "user", "content": "Tell me about the tide."}]
TOKEN_IDS = list(range(0, 300, 7))
OPEN_MAX_TOKENS = 400
HALF_CHARACTER_TEXT = "" if IS_FIRST_RELEASE else " "


class Recorder:
    def __init__(self, probe):
        self.probe = probe
        self.streams = {}
        self.cases = {}
        self.accounts = {}

    async def start_native(self, name, max_tokens, **fields):
        fields = {"messages": MESSAGES, "prompt_token_ids": None, **fields}
        stream = self.streams[name] = self.probe.create_stream(max_tokens, idempotency_key=name, **fields)
        self.cases[name] = {"path": "/v1/streams", "body": self.probe.build_body(max_tokens, **fields)}
        await stream.wait_for_new_tokens(min(max_tokens, 10))
        return stream

    async def complete_openai(self, name, path, **fields):
        body = {"model": self.probe.cluster.model, **fields}
        options = {"headers": {"Idempotency-Key": name}, "timeout": aiohttp.ClientTimeout(total=60)}
        response = await self.probe.send_request("POST", path, json=body, **options)
        assert response.status == 200, response
        self.cases[name] = {"path": path, "body": body, "document": response.document}
        self.streams[name] = self.probe.resume_stream(response.document["id"])
        await self.streams[name].wait_for_end()

    async def start_chat(self, name, *, is_keyless=False, **fields):
        path, body = "/v1/chat/completions", {"model": self.probe.cluster.model, "stream": True, **fields}
        headers = {"Authorization": f"Bearer {self.probe.wallet.api_key}"}
        headers |= {"X-Stainless-Retry-Count": "0"} if is_keyless else {"Idempotency-Key": name}
        async with self.probe.session.post(
            self.probe.cluster.router_urls[0] + path, json=body, headers=headers
        ) as reply:
            while not (line := await reply.content.readline()).startswith(b"data: "):
                pass
            self.cases[name] = {"path": path, "body": body, "is_keyless": is_keyless}
            self.streams[name] = self.probe.resume_stream(json.loads(line.removeprefix(b"data: "))["id"])
            await self.streams[name].wait_for_new_tokens()

    async def record_deleted_response(self):
        cluster = self.probe.cluster
        probe = Probe(cluster, await cluster.create_wallet(BALANCE), BALANCE)
        body = {"model": cluster.model, "input": "Forget this.", "max_output_tokens": 16}
        receipt = (await probe.send_request("POST", "/v1/responses", json=body)).document["id"]
        await probe.wait_for_settlement(receipt)
        assert (await probe.send_request("DELETE", f"/v1/responses/{receipt}")).status == 200
        self.accounts["deleted"] = {"receipt": receipt, "api_key": probe.wallet.api_key}
        await probe.close()

    async def record_partial_reservation(self):
        """Its key's budget pays for less than a default answer, so the reservation has been extended."""
        cluster = self.probe.cluster
        probe = Probe(cluster, await cluster.create_wallet(BALANCE), BALANCE)
        limits = KeyLimits(requests_per_minute=60, budget=OPEN_MAX_TOKENS)
        await cluster.ledger_client.execute(SetKeyLimits(probe.wallet.wallet_id, "default", limits))
        stream = await probe.start_stream(None)
        await wait_until(lambda: len(stream.texts) > OPEN_MAX_TOKENS // 4)
        await stream.disconnect()
        self.accounts["partial"] = {"wallet": probe.wallet, "receipt": stream.receipt, "budget": limits.budget}
        await probe.close()

    async def record_finished_streams(self, prefix):
        chat = {"messages": MESSAGES, "max_tokens": 300}
        native, *_ = await asyncio.gather(
            self.start_native(f"{prefix}-native", 300),
            self.start_native(f"{prefix}-one-token", 1),
            self.start_native(f"{prefix}-token-ids", 5, messages=None, prompt_token_ids=TOKEN_IDS, top_p=0.5, seed=7),
            self.complete_openai(f"{prefix}-stop", "/v1/chat/completions", **chat, stop=["e s", "r t", "s t"]),
            self.complete_openai(f"{prefix}-response", "/v1/responses", input="Hello", max_output_tokens=60),
        )
        assert self.cases[f"{prefix}-stop"]["document"]["choices"][0]["finish_reason"] == "stop"
        await self.probe.cancel_stream(await self.start_native(f"{prefix}-cancelled", 1000))
        await native.wait_for_end()
        assert HALF_CHARACTER_TEXT in native.texts, "the answer has no two-token character; run the script again"

    async def record_handoff(self):
        stream = await self.start_native("closed-handoff", 100)
        [(_, worker_id, _)] = await self.probe.list_assignments(stream)
        await self.probe.cluster.restart(self.probe.cluster.get_node(worker_id))
        await stream.wait_for_end()
        assert len(await self.probe.list_assignments(stream)) == 2

    async def record_abandoned_stream(self):
        stream = await self.start_native("closed-abandoned", 1000)
        await stream.disconnect()
        await self.probe.wait_for_settlement(stream.receipt)
        self.streams["closed-abandoned"] = self.probe.resume_stream(stream.receipt)
        assert (await self.streams["closed-abandoned"].wait_for_end())["reason"] == "abandoned"

    async def record_member_changes(self):
        """A drain while a router is down removes that router from the stream's segment, and its return adds it.

        Since 0.3.0, that takes a drain of both other routers.
        """
        cluster = self.probe.cluster
        stream = await self.start_native("open-after-member-changes", OPEN_MAX_TOKENS)
        await stream.disconnect()
        await cluster.kill(cluster.routers[2:])
        drained_routers = cluster.routers[1:2] if sys.argv[1] == "0.2.0" else cluster.routers[:2]
        for router in drained_routers:
            router.send_signal(signal.SIGTERM)
        for router in drained_routers:
            await router.wait_for_exit()
        for router in (*drained_routers, cluster.routers[2]):
            await cluster.restart(router)
        await cluster.wait_until_ready(cluster.routers)
        await self.probe.wait_for_segment_phase(stream, "active")
        assert any("segment changes its members" in router.read_log() for router in cluster.routers)
        await asyncio.sleep(3)  # The workers reconnect.

    async def record_settlements(self):
        for name, stream in self.streams.items():
            if stream.end is None:
                continue
            self.cases[name]["settlement"] = await self.probe.wait_for_settlement(stream.receipt)
            self.cases[name]["assignments"] = await self.probe.list_assignments(stream)

    async def record_accounts(self):
        """Return the probe of a second wallet, which has a deposit and a limit. A third has a revoked key."""
        cluster = self.probe.cluster
        wallet, revoked_wallet = await cluster.create_wallet(0), await cluster.create_wallet(BALANCE)
        for operation in (
            Deposit(wallet.wallet_id, "payment", BALANCE),
            SetConcurrencyLimit(wallet.wallet_id, 2),
            RevokeKey(revoked_wallet.wallet_id, revoked_wallet.api_key.split(".")[2]),
            RevokeWorker("revoked-worker"),
        ):
            await cluster.ledger_client.execute(operation)
        self.accounts = {"wallet": wallet, "revoked_api_key": revoked_wallet.api_key}
        return Probe(cluster, wallet, BALANCE)

    async def record_all_streams(self):
        probe, cluster = self.probe, self.probe.cluster
        await self.record_finished_streams("closed")
        await self.record_handoff()
        await self.record_abandoned_stream()
        for stream in self.streams.values():
            await probe.wait_for_segment_phase(stream, "closed")
        await asyncio.sleep(3)
        for router in cluster.routers:
            router.command += ["--segment-duration-seconds", "60", "--resume-window-seconds", "300"]
            await cluster.restart(router)
        await cluster.wait_until_ready(cluster.routers)
        await asyncio.sleep(3)  # The workers reconnect.
        if not IS_FIRST_RELEASE:
            await self.record_member_changes()
        await self.record_finished_streams("settled")
        await self.record_settlements()

        other_probe = await self.record_accounts()
        if sys.argv[1] >= "0.4.0":
            await self.record_deleted_response()
        if sys.argv[1] >= "0.6.0":
            await self.record_partial_reservation()
        unread = await other_probe.start_stream(1000)
        await unread.disconnect()
        self.accounts["unread"] = {"receipt": unread.receipt, "texts": unread.texts}
        await (await self.start_native("open-without-reader", OPEN_MAX_TOKENS)).disconnect()
        reading = await self.start_native("open-with-reader", OPEN_MAX_TOKENS)
        await wait_until(lambda: HALF_CHARACTER_TEXT in reading.texts or len(reading.texts) > 250)
        await self.start_native("open-background", OPEN_MAX_TOKENS, background=True)
        await self.start_chat("open-stop", messages=MESSAGES, max_tokens=150, stop=["never written"])
        if sys.argv[1] >= "0.4.0":
            await self.start_chat("open-keyless", is_keyless=True, messages=MESSAGES, max_tokens=150)
        unsettled = await self.start_native("ended-unsettled", 40)
        await cluster.kill(cluster.ledger_nodes)
        other_probe.create_stream(9, idempotency_key="unaccepted")
        await unsettled.wait_for_end()
        await other_probe.close()
        await cluster.kill(cluster.routers)
        assert reading.end is None and HALF_CHARACTER_TEXT in reading.texts, "run the script again"

    def build_document(self):
        for name, stream in self.streams.items():
            fields = ("receipt", "resume_token", "token_ids", "texts", "end")
            self.cases[name] |= {field: getattr(stream, field) for field in fields}
        document = {"unix_time": time.time(), "wallet": self.probe.wallet, "balance": BALANCE, "cases": self.cases}
        return document | {"accounts": self.accounts}


async def record_cluster(directory, dsn):
    config = ClusterConfig(
        directory=directory,
        processes_per_router=2,
        worker_count=3,
        router_options={"segment_duration_seconds": 2, "resume_window_seconds": 1},
        ledger_options={"dsn": dsn, "data_dir": []} if dsn else {},
    )
    async with LocalCluster(config) as cluster:
        recorder = Recorder(Probe(cluster, await cluster.create_wallet(BALANCE), BALANCE))
        await recorder.record_all_streams()
        await recorder.probe.close()
    (directory / "expected.json").write_text(json.dumps(recorder.build_document()))


def dump_database(dsn):
    """Return plain SQL, without the meta-commands and settings that depend on the version of pg_dump."""
    command = [find_postgres_directory() / "pg_dump", "--inserts", "--no-owner", "--no-privileges", dsn]
    lines = subprocess.run(command, check=True, capture_output=True, text=True).stdout.splitlines(keepends=True)
    return "".join(line for line in lines if not line.startswith(("\\", "SET ")))


def write_fixture(ledger, directory, output_file):
    with contextlib.ExitStack() as resources:
        dsn = None
        if ledger == "postgres":
            port = resources.enter_context(contextlib.closing(PortAllocator())).allocate_ports(1)
            dsn = resources.enter_context(run_standalone_postgres(directory.with_name("server"), port))
        asyncio.run(record_cluster(directory, dsn))
        if dsn:
            (directory / "ledger.sql").write_text(dump_database(dsn))
    with tarfile.open(output_file, "w:xz") as archive:
        for pattern in ("expected.json", "secrets.json", "ledger.sql", "nodes/*/disk/data"):
            for path in sorted(directory.glob(pattern)):
                archive.add(path, path.relative_to(directory))


if __name__ == "__main__":
    write_fixture(sys.argv[2], Path(sys.argv[3]), Path(sys.argv[4]))
