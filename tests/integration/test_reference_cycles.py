"""Every life cycle in a server frees its objects without the garbage collector, whose full pass stalls all streams."""

import asyncio
import contextlib
import json
import signal
import sys

import aiohttp
import psutil
import pytest

from nobleflow.localcluster import LocalCluster, ServerNode, node_factory
from nobleflow.network.link import HANDSHAKE_TIMEOUT_SECONDS, UNACKNOWLEDGED_TIMEOUT_SECONDS
from tests.support.integration import cycle_census
from tests.support.integration.probe import ENDLESS, Probe, ProbeFactory
from tests.support.waiting import wait_until

MESSAGES = [{"role": "user", "content": "Why do tides turn?"}]


async def take_census(node: ServerNode) -> dict[str, int]:
    def list_results() -> list[str]:
        return node.read_log().split(cycle_census.PREFIX)[1:]

    previous_count, leader = len(list_results()), psutil.Process(node.pid)
    [process] = leader.children() or [leader]
    process.send_signal(signal.SIGUSR1)
    [result] = await wait_until(lambda: list_results()[previous_count:])
    return json.loads(result.splitlines()[0])


async def run_requests(probe: Probe) -> None:
    """Each API's answer is read whole, left after its first bytes, refused, and read again."""
    cluster, url = probe.cluster, probe.cluster.routers[0].url
    chat = {"model": cluster.model, "messages": MESSAGES, "max_tokens": 8, "stop": ["never"]}
    responses = {"model": cluster.model, "input": MESSAGES, "max_output_tokens": 16}
    empty_wallet = await cluster.create_wallet(0)
    for path, body in [
        ("streams", probe.build_body(8)),
        ("streams", {"model": "unknown"}),
        ("chat/completions", chat),
        ("chat/completions", chat | {"stream": True}),
        ("responses", responses),
        ("responses", responses | {"stream": True}),
        ("responses", responses | {"background": True}),
    ]:
        for api_key, read_bytes in [(cluster.api_key, -1), (cluster.api_key, 1), (empty_wallet.api_key, -1), ("x", -1)]:
            headers = {"Authorization": f"Bearer {api_key}"}
            async with probe.session.post(f"{url}/v1/{path}", json=body, headers=headers) as response:
                await response.content.read(read_bytes)
    stream, duplicate = (probe.create_stream(20, idempotency_key="key", router=item) for item in cluster.routers[:2])
    assert await stream.wait_for_end() == await duplicate.wait_for_end()
    await probe.wait_for_segment_phase(stream, "closed")
    await probe.verify_replay(stream, cluster.routers)
    for path in ("wallet", "models", f"receipts/{stream.receipt}", f"responses/{stream.receipt}", "streams/nf_x", "x"):
        for api_key in (probe.wallet.api_key, empty_wallet.api_key):
            await probe.send_request("GET", f"/v1/{path}", token=api_key)
    for path in ("", "readyz", "metrics", "admin/status", "admin/workers", f"admin/streams/{stream.receipt}"):
        headers = {"Authorization": f"Bearer {cluster.admin_token}"}
        async with probe.session.get(f"{url}/{path}", headers=headers) as response:
            await response.read()


async def break_connections(probe: Probe) -> None:
    """Each port gets a connection that leaves at once, and one that sends half a request."""
    cluster, router = probe.cluster, probe.cluster.routers[0]
    addresses = [(router.host, port) for port in (router.port, router.worker_port, router.peer_port)]
    for host, port in [*addresses, *((node.host, node.port) for node in cluster.ledger_nodes)]:
        for context in {None, cluster.tls_context}:
            for data in (b"", b"POST /v1/streams HTTP/1.1\r\nHost: test\r\nContent-Length: 9\r\n\r\n{"):
                _, writer = await asyncio.open_connection(host, port, ssl=context)
                writer.write(data)
                await asyncio.sleep(0.02)
                writer.transport.abort()
    with contextlib.suppress(aiohttp.WSServerHandshakeError):
        await probe.session.ws_connect(router.worker_url)


async def replace_workers_and_readers(probe: Probe) -> None:
    cluster = probe.cluster
    stream = await probe.start_stream(ENDLESS)
    await stream.disconnect()
    stream = probe.resume_stream(stream.receipt, router=cluster.routers[1])
    for signal_number in (signal.SIGKILL, signal.SIGSTOP, signal.SIGTERM):
        assignments = await probe.list_assignments(stream)
        worker = cluster.get_node(assignments[-1][1])
        worker.send_signal(signal_number)

        async def has_handed_off(epoch: int = len(assignments)) -> bool:
            return len(await probe.list_assignments(stream)) > epoch

        await wait_until(has_handed_off)
        await cluster.kill([worker])
    await probe.cancel_stream(stream)


async def fail_nodes(probe: Probe) -> None:
    """Links and dials time out or are refused, segments change their leader and members, and ledger calls fail."""
    cluster, ledger, router = probe.cluster, probe.cluster.ledger_nodes[0], probe.cluster.routers[-1]
    streams = [await probe.start_stream(ENDLESS, router=item) for item in cluster.routers]
    partition = await cluster.partition([cluster.routers[0]], "all")
    await asyncio.sleep(UNACKNOWLEDGED_TIMEOUT_SECONDS + HANDSHAKE_TIMEOUT_SECONDS + 2)
    await partition.heal()
    await cluster.kill([router, ledger])
    streams.append(probe.create_stream(ENDLESS))
    await streams[-2].wait_for_new_tokens(100)
    for node in (router, ledger):
        await cluster.restart(node)
    await cluster.wait_until_ready()
    for stream in streams:
        await stream.wait_for_new_tokens()
        await probe.cancel_stream(stream)
    for stream in streams:
        await probe.wait_for_settlement(stream.receipt)


@pytest.mark.parametrize("tls", [False, True], ids=["plaintext", "tls"])
async def test_no_life_cycle_leaves_a_reference_cycle(
    start_probe: ProbeFactory, monkeypatch: pytest.MonkeyPatch, tls: bool
) -> None:
    build_command = node_factory.build_command

    def build_census_command(*words: str, **arguments: object) -> list[str]:
        command = build_command(*words, **arguments)
        return [sys.executable, "-P", cycle_census.__file__, *command[command.index(words[0]) :]]

    monkeypatch.setattr(node_factory, "build_command", build_census_command)
    probe = await start_probe(
        router_count=4, worker_count=5, tls=tls, network_faults=True, router_options={"segment_duration_seconds": 1}
    )
    cluster: LocalCluster = probe.cluster
    servers = [*cluster.routers, *cluster.ledger_nodes]
    await asyncio.gather(*map(take_census, servers))

    cycles = {}
    for run_life_cycles in (run_requests, break_connections, replace_workers_and_readers, fail_nodes):
        await run_life_cycles(probe)
        for node in servers:
            if counts := await take_census(node):
                cycles[f"{node.node_id} in {run_life_cycles.__name__}"] = counts

    assert not cycles, json.dumps(cycles, indent=1)
