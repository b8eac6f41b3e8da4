"""Upgrades from 0.5.0 and 0.6.0 one node at a time under load, turns back halfway, upgrades again and finalizes."""

import asyncio
import contextlib
import itertools
import json
import signal
import subprocess
import sys
import tarfile
import time
import uuid
from functools import partial
from pathlib import Path

import httpx2
import msgspec
import openai
import pytest

import nobleflow
from benchmarks.ledger_load import fetch_node_statuses
from nobleflow.api.operations import ClusterStatus
from nobleflow.ledger.node.server_config import LEDGER_USER
from nobleflow.ledger.storage.postgres_log import HAS_LOG
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.versions import SUPPORTED_VERSIONS
from tests.support.integration.commands import run_command, run_json_command
from tests.support.integration.ledger_scenarios import fetch_value
from tests.support.integration.openai_clients import MESSAGES, read_journal_text
from tests.support.integration.probe import build_done
from tests.support.integration.proxies import build_plaintext_config, run_proxy
from tests.support.later_release import LATER_VERSIONS, build_later_source
from tests.support.waiting import wait_until

TOKEN_COUNT = 60
SMALL_BALANCE = 400
TIMEOUT_SECONDS = 120
MAX_STALL_SECONDS = 2
CURRENT_SOURCE = Path(nobleflow.__file__).parents[1]
CONNECTION_ERRORS = httpx2.TransportError, openai.APIConnectionError
FINGERPRINT_PARTS = {"model_file": "a" * 16, "chat_template": "b" * 16, "sample_prompts": "c" * 16, "context_tokens": 8}

# A group starts before the single tests, and this one takes nearly as long as the whole real-time step.
pytestmark = [pytest.mark.real_time, pytest.mark.xdist_group("upgrade")]


def extract_source(release, directory):
    """Return the release's entry for PYTHONPATH. See scripts/write-upgrade-fixtures."""
    with tarfile.open(Path(__file__).with_name(f"{release}-source.tar.xz")) as archive:
        archive.extractall(directory, filter="data")
    subprocess.run(["env", f"PYTHONPATH={directory}", sys.executable, "-m", "nobleflow", "compile"], check=True)
    return directory


@pytest.fixture
def previous_source(tmp_path):
    return extract_source("0.5.0", tmp_path / "previous-source")


@pytest.fixture
def start_earlier_probe(start_probe, monkeypatch):
    """The model's entry has tables, as one from `nobleflow fingerprint` has."""

    async def start(source, **fields):
        entry = {name: getattr(SIMULATED_MODEL, name) for name in ("name", "fingerprint", "context_tokens")}
        with monkeypatch.context() as patch:
            patch.setenv("PYTHONPATH", str(source))
            return await start_probe(
                ledger="postgres",
                worker_count=3,
                worker_options={"slots": 12, "decode_tokens_per_second": 40},
                router_options={"models": json.dumps([entry | fields]), "simulate": []},
            )

    return start


@pytest.fixture
def later_source(tmp_path):
    return build_later_source(tmp_path / "later-source")


class SdkLoad:
    """Unmodified OpenAI SDKs. Every error fails the test, except a lost connection to `crashed_port`."""

    def __init__(self, sdk, model):
        self.texts = {}
        self.crashed_port = None
        self.chat_ports = []
        """That of the router of each open streaming chat call."""
        self.repeated_chat_count = 0
        self.max_stall_seconds = self.max_first_token_seconds = 0.0
        self._sdk, self._model, self._is_running = sdk, model, True
        calls = [*[self._stream_chat] * 5, *[self._stream_response, self._create_completion] * 3]
        self._call_counts = [0] * len(calls)
        self._task = asyncio.gather(*itertools.starmap(self._repeat_call, enumerate(calls)))

    async def wait_for_calls(self):
        """Return once every caller has completed another call."""
        counts = list(self._call_counts)
        await wait_until(lambda: self._task.done() or all(map(int.__gt__, self._call_counts, counts)), TIMEOUT_SECONDS)
        assert not self._task.done(), self._task.result()

    async def stop(self):
        self._is_running = False
        await self._task

    async def _repeat_call(self, index, call):
        while self._is_running:
            receipt, text = await call({"model": self._model, "extra_headers": {"Idempotency-Key": uuid.uuid4().hex}})
            self.texts[receipt] = text
            self._call_counts[index] += 1

    async def _create_completion(self, options):
        completion = await self._sdk.chat.completions.create(messages=MESSAGES, max_tokens=TOKEN_COUNT, **options)
        return completion.id, completion.choices[0].message.content

    async def _stream_chat(self, options):
        """No SDK continues a cut body, so the caller repeats the call with its key, and gets the same answer."""
        text, times = "", [time.monotonic()]
        create = self._sdk.chat.completions.create
        chunks = await create(messages=MESSAGES, max_tokens=TOKEN_COUNT, stream=True, **options)
        self.chat_ports.append(port := get_router_port(chunks))
        try:
            async for chunk in chunks:
                text += self._record_text(chunk.choices[0].delta.content or "", times)
            return chunk.id, text
        except CONNECTION_ERRORS:
            if port != self.crashed_port:
                raise
        finally:
            self.chat_ports.remove(port)
        self.repeated_chat_count += 1
        receipt, whole_text = await self._stream_chat(options)
        assert whole_text.startswith(text)
        return receipt, whole_text

    async def _stream_response(self, options):
        """After a lost connection it continues with `starting_after`, as the SDK's manual describes."""
        receipt, cursor, text, times = None, -1, "", [time.monotonic()]
        responses = self._sdk.responses
        while True:
            if receipt is None:
                events = await responses.create(input=MESSAGES, max_output_tokens=TOKEN_COUNT, stream=True, **options)
            else:
                events = await responses.retrieve(receipt, stream=True, starting_after=cursor)
            try:
                async for event in events:
                    receipt, cursor = receipt or event.response.id, event.sequence_number
                    text += self._record_text(getattr(event, "delta", ""), times)
                return receipt, text
            except CONNECTION_ERRORS:
                if get_router_port(events) != self.crashed_port:
                    raise

    def _record_text(self, text, times):
        if text:
            times.append(time.monotonic())
            self.max_first_token_seconds = max(self.max_first_token_seconds, times[1] - times[0])
            if len(times) > 2:
                self.max_stall_seconds = max(self.max_stall_seconds, times[-1] - times[-2])
        return text


def get_router_port(stream):
    return int(stream.response.headers["Router-Port"])


async def start_release(cluster, node, source, **options):
    command = node.command[2:] if node.command[0] == "env" else node.command
    node.command = ["env", f"PYTHONPATH={source}", *command]
    await cluster.restart(node, **options)


async def stop_node(node):
    node.send_signal(signal.SIGTERM)
    await node.wait_for_exit()


async def wait_for_health(cluster):
    """As the runbook says: until `status` and `ledger status` exit with 0."""
    await cluster.wait_until_ready(timeout_seconds=TIMEOUT_SECONDS)
    headers = {"Authorization": f"Bearer {cluster.admin_token}"}
    async with httpx2.AsyncClient(headers=headers, timeout=TIMEOUT_SECONDS, trust_env=False) as client:

        async def is_healthy(url):
            status = msgspec.json.decode((await client.get(f"{url}/admin/status")).content, type=ClusterStatus)
            assert status.differing_settings == []
            return status.is_healthy()

        for url in cluster.router_urls:
            await wait_until(partial(is_healthy, url), TIMEOUT_SECONDS, interval_seconds=0.2)


@contextlib.asynccontextmanager
async def run_load(probe, config_file, port, record_property):
    """Yield an SdkLoad through HAProxy. Afterwards, check that each call was exact and charged once."""
    config = build_plaintext_config(port, [router.address for router in probe.cluster.routers])
    config_file.write_text(config + "    http-response set-header Router-Port %sp\n")
    sdk = openai.AsyncOpenAI(base_url=f"http://127.0.0.1:{port}/v1", api_key=probe.wallet.api_key, max_retries=8)
    async with run_proxy(port, "/usr/sbin/haproxy", "-db", "-f", config_file), sdk:
        load = SdkLoad(sdk, probe.cluster.model)
        try:
            await load.wait_for_calls()
            yield load
        finally:
            await load.stop()

    for name in ("max_stall_seconds", "max_first_token_seconds", "repeated_chat_count"):
        record_property(name, getattr(load, name))
        print(f"{name}={getattr(load, name):.2f} in {len(load.texts)} calls")
    assert load.max_stall_seconds < MAX_STALL_SECONDS
    await probe.verify_balance(TOKEN_COUNT * len(load.texts))
    for receipt, text in load.texts.items():
        assert text == await read_journal_text(probe, receipt)


async def restart_in_turn(cluster, load, nodes, source):
    for node in nodes:
        await stop_node(node)
        await start_release(cluster, node, source)
        await wait_for_health(cluster)
        await load.wait_for_calls()


async def finalize_upgrade(cluster, expected_code=0):
    options = ["--force", "--data-dir", cluster.config.directory]
    return await run_command("upgrade", "finalize", *options, expected_code=expected_code)


async def close_key(probe):
    """Return whether the report has closed the key, which takes a ledger operation of version 2.

    The wallet has no credits, so a request with an open key is refused for that reason.
    """
    token, headers = (await probe.cluster.create_wallet(0)).api_key, {"Idempotency-Key": "key"}
    report_headers = headers | {"Authorization": f"Bearer {token}", "Nobleflow-Attempt": "0"}

    async def send_report():
        async with probe.session.post(
            f"{probe.cluster.router_urls[0]}/v1/streams/close", headers=report_headers
        ) as reply:
            assert reply.status in (204, 503)
            return reply.status == 204

    await wait_until(send_report, TIMEOUT_SECONDS, interval_seconds=0.2)
    body = {"model": probe.cluster.model, "messages": MESSAGES, "max_tokens": 1}
    response = await probe.send_request("POST", "/v1/streams", token=token, json=body, headers=headers)
    return {409: True, 402: False}[response.status]


async def has_ledger_log(node):
    return await fetch_value(node, f"SELECT {HAS_LOG}", LEDGER_USER)


def read_files(directory):
    return {path: (path.stat().st_mtime_ns, path.is_file() and path.read_bytes()) for path in directory.rglob("*")}


@pytest.mark.timeout(1200)
async def test_rolling_upgrade_fails_no_call_and_can_turn_back(
    start_probe, start_earlier_probe, previous_source, tmp_path, allocate_port, record_property
):
    probe = await start_earlier_probe(previous_source, fingerprint_parts=FINGERPRINT_PARTS)
    cluster = probe.cluster
    routers, ledger_nodes = cluster.routers, cluster.ledger_nodes

    async def replace_releases(nodes, source):
        await restart_in_turn(cluster, load, nodes, source)

    async def crash_router(candidates, source):
        """SIGKILL a router that serves chat calls, and a stream without max_tokens of a small wallet.

        Return the router and that stream's first reservation. From version 2 on, that is a partial one, and the crash
        follows an EXTEND record, which release 0.5.0 could not read.
        """
        router, *_ = await wait_until(lambda: [item for item in candidates if item.port in load.chat_ports])
        small_probe = await start_probe(cluster, balance=SMALL_BALANCE)
        stream = await small_probe.start_stream(None, router=router)
        reserved_credits = (await small_probe.get_document("/v1/wallet"))["reserved"]

        async def has_extend_record():
            return (await small_probe.inspect_stream(stream.receipt))["reserved_token_count"] > SMALL_BALANCE // 4

        if reserved_credits < SMALL_BALANCE:
            await wait_until(has_extend_record, TIMEOUT_SECONDS, interval_seconds=0.1)
        load.crashed_port = router.port
        await start_release(cluster, router, source)
        await wait_for_health(cluster)
        await load.wait_for_calls()
        load.crashed_port = None
        assert await stream.wait_for_end() == build_done(SMALL_BALANCE)
        await small_probe.verify_streams(stream)
        return router, reserved_credits

    async def find_primary():
        roles = await asyncio.gather(*map(cluster.get_ledger_role, ledger_nodes))
        return ledger_nodes[roles.index("primary")] if "primary" in roles else None

    async def have_ledger_nodes_left_patroni():
        statuses = (await fetch_node_statuses(cluster)).values()
        return [status.has_left_patroni and not status.is_patroni_running for status in statuses] == [True] * 3

    async with run_load(probe, tmp_path / "haproxy.cfg", allocate_port(), record_property) as load:
        # The primary is last, so an upgraded node is promoted and expands the schema.
        primary = await wait_until(find_primary, TIMEOUT_SECONDS)
        standbys = [node for node in ledger_nodes if node is not primary]
        await replace_releases([*standbys, primary, *routers[:2]], CURRENT_SOURCE)
        assert routers[2].node_id in (await finalize_upgrade(cluster, expected_code=1)).stderr

        crashed_router, reserved_credits = await crash_router(routers[:2], previous_source)
        assert reserved_credits == SMALL_BALANCE
        await replace_releases([*{*routers[:2]} - {crashed_router}, *ledger_nodes], previous_source)

        await replace_releases([*routers, *ledger_nodes[:2]], CURRENT_SOURCE)
        status = await run_json_command(cluster, "status")
        ranges = [node["versions"] for node in status["routers"] + status["ledger_nodes"]]
        assert (status["cluster_version"], ranges) == (1, [list(SUPPORTED_VERSIONS)] * 5 + [[1, 1]])
        assert ledger_nodes[2].address in (await finalize_upgrade(cluster, expected_code=1)).stderr
        await replace_releases(ledger_nodes[2:], CURRENT_SOURCE)

        assert not any(status.has_left_patroni for status in (await fetch_node_statuses(cluster)).values())
        assert not await close_key(probe) and not await has_ledger_log(ledger_nodes[0])
        await finalize_upgrade(cluster)
        await wait_until(have_ledger_nodes_left_patroni, TIMEOUT_SECONDS, interval_seconds=0.2)
        await wait_for_health(cluster)
        assert (await run_json_command(cluster, "status"))["cluster_version"] == SUPPORTED_VERSIONS.newest
        assert await close_key(probe)
        await wait_until(lambda: has_ledger_log(ledger_nodes[0]), TIMEOUT_SECONDS, interval_seconds=0.2)
        _, reserved_credits = await crash_router(routers, CURRENT_SOURCE)
        assert 0 < reserved_credits < SMALL_BALANCE
        await replace_releases([routers[0], await wait_until(find_primary, TIMEOUT_SECONDS)], CURRENT_SOURCE)

    await stop_node(ledger_nodes[0])
    await start_release(cluster, ledger_nodes[0], previous_source)
    assert await ledger_nodes[0].wait_for_exit() == 2
    assert f"cluster_version={SUPPORTED_VERSIONS.newest}" in ledger_nodes[0].read_log()
    await cluster.restart(ledger_nodes[0], disk="empty")

    async def has_service_refused():
        await probe.get_document("/admin/status?ledger_nodes=true", token=cluster.admin_token)
        return f"has cluster_version={SUPPORTED_VERSIONS.newest}" in ledger_nodes[0].read_log()

    await wait_until(has_service_refused, TIMEOUT_SECONDS)
    await probe.verify_balance(TOKEN_COUNT * len(load.texts))
    await cluster.kill(ledger_nodes[:1])
    ledger_nodes[0].pop_unplanned_exits()


@pytest.mark.timeout(900)
@pytest.mark.xdist_group("from version 2")
async def test_rolling_upgrade_from_version_2_fails_no_call_and_can_turn_back(
    start_earlier_probe, tmp_path, allocate_port, record_property
):
    source = extract_source("0.6.0", tmp_path / "previous-source")
    probe = await start_earlier_probe(
        source,
        fingerprint_parts=FINGERPRINT_PARTS | {"tool_prompts": "d" * 16},
        sampling={"top_p": 0.9},
        price={"worker_share_percent": 70},
    )
    cluster = probe.cluster
    routers, ledger_nodes = cluster.routers, cluster.ledger_nodes
    async with run_load(probe, tmp_path / "haproxy.cfg", allocate_port(), record_property) as load:
        await restart_in_turn(cluster, load, [*ledger_nodes, routers[0]], CURRENT_SOURCE)
        await restart_in_turn(cluster, load, [routers[0], ledger_nodes[0]], source)
        await restart_in_turn(cluster, load, [ledger_nodes[0], *routers[:2]], CURRENT_SOURCE)
        assert routers[2].node_id in (await finalize_upgrade(cluster, expected_code=1)).stderr
        await restart_in_turn(cluster, load, routers[2:], CURRENT_SOURCE)
        assert (await run_json_command(cluster, "status"))["cluster_version"] == 2

        await finalize_upgrade(cluster)

        await wait_for_health(cluster)
        await load.wait_for_calls()
        assert (await run_json_command(cluster, "status"))["cluster_version"] == SUPPORTED_VERSIONS.newest
    await stop_node(routers[0])
    await start_release(cluster, routers[0], source)
    assert await routers[0].wait_for_exit() == 2
    assert f"cluster_version={SUPPORTED_VERSIONS.newest}" in routers[0].read_log()
    routers[0].pop_unplanned_exits()


async def test_raised_version_outlasts_restarts_old_disks_and_a_restored_ledger(start_cluster, later_source):
    cluster = await start_cluster()
    routers, (ledger,) = cluster.routers, cluster.ledger_nodes
    for node in (ledger, *routers):
        await start_release(cluster, node, later_source)
        await cluster.wait_until_ready(timeout_seconds=TIMEOUT_SECONDS)
        await cluster.save_snapshot(node)
    await wait_for_health(cluster)
    await cluster.kill([routers[2]])
    assert routers[2].node_id in (await finalize_upgrade(cluster, expected_code=1)).stderr, "it may return unchanged"
    await cluster.restart(routers[2])
    await wait_for_health(cluster)
    await finalize_upgrade(cluster)

    await cluster.kill([ledger, routers[2]])
    for disk in ("intact", "snapshot", "empty"):
        files = read_files(routers[2].data_directory)
        await start_release(cluster, routers[2], CURRENT_SOURCE, disk=disk)
        assert await routers[2].wait_for_exit() == 2
        assert f"cluster_version={LATER_VERSIONS.newest}, but this release supports" in routers[2].read_log()
        assert disk != "intact" or read_files(routers[2].data_directory) == files
        routers[2].pop_unplanned_exits()

    await cluster.kill(routers)
    await cluster.restart(ledger, disk="snapshot")
    await cluster.restart(routers[0])
    await wait_until(lambda: "ledger service selected" in routers[0].read_log(), TIMEOUT_SECONDS)
    await cluster.kill([ledger, routers[0]])
    await start_release(cluster, ledger, CURRENT_SOURCE)
    assert await ledger.wait_for_exit() == 2
    assert f"the ledger has cluster_version={LATER_VERSIONS.newest}" in ledger.read_log()
    ledger.pop_unplanned_exits()
