"""The supervisor, start-up checks and resource limits of `nobleflow router`."""

import asyncio
import contextlib
import json
import os
import signal
import socket
import subprocess
import sys
from pathlib import Path

import psutil

from nobleflow.dataplane.kernels.cache import get_cache_directory
from nobleflow.localcluster import RouterNode
from nobleflow.localcluster.process_tree import has_exited
from tests.conftest import ClusterFactory
from tests.support.integration.commands import NOBLEFLOW, run_command, run_program
from tests.support.integration.probe import ENDLESS, Probe, ProbeFactory
from tests.support.waiting import wait_until


def list_children(router: RouterNode) -> list[psutil.Process]:
    return psutil.Process(router.pid).children()


async def test_killed_processes_are_restarted_and_their_streams_continue(start_probe: ProbeFactory) -> None:
    probe = await start_probe(processes_per_router=2, worker_count=2)
    router = probe.cluster.routers[0]
    stream = await probe.start_stream(ENDLESS, router=router)
    children = list_children(router)
    assert [os.getpgid(child.pid) for child in children] == [router.pid] * 2
    for child in children:
        child.kill()
    await wait_until(lambda: len(set(list_children(router)) - set(children)) == 2)
    await probe.cluster.wait_until_ready([router])
    await stream.wait_for_new_tokens()
    await probe.cancel_stream(stream)
    await probe.verify_streams(stream)
    exits = {(item.process, item.exit_code) for item in router.pop_unplanned_exits()}
    assert exits == {("process 0", -signal.SIGKILL), ("process 1", -signal.SIGKILL)}


async def test_processes_are_pinned_only_with_one_process_for_each_cpu(start_cluster: ClusterFactory) -> None:
    cpus = sorted(os.sched_getaffinity(0))[:2]
    cluster = await start_cluster(processes_per_router=len(cpus), server_cpus=cpus)
    assert sorted(child.cpu_affinity() for child in list_children(cluster.routers[0])) == [[cpu] for cpu in cpus]
    [child] = list_children((await start_cluster(processes_per_router=1)).routers[0])
    assert child.cpu_affinity() == sorted(os.sched_getaffinity(0))


async def test_processes_die_with_their_supervisor(start_cluster: ClusterFactory) -> None:
    router = (await start_cluster(processes_per_router=2)).routers[0]
    children = list_children(router)
    router.send_signal(signal.SIGKILL)
    await wait_until(lambda: all(map(has_exited, children)))


async def test_draining_router_is_unready_but_healthy_and_a_second_signal_ends_it(start_probe: ProbeFactory) -> None:
    probe = await start_probe(router_options={"drain_delay_seconds": 1000, "drain_timeout_seconds": 2000})
    router = probe.cluster.routers[0]
    os.killpg(router.pid, signal.SIGINT)

    async def is_draining() -> bool:
        async with probe.session.get(f"{router.url}/readyz") as response:
            return bool((await response.json())["failed_checks"] == ["not_draining"] and response.status == 503)

    await wait_until(is_draining)
    assert await probe.get_document("/healthz") == {"status": "ok", "failed_checks": []}
    router.send_signal(signal.SIGTERM)
    assert await router.wait_for_exit() == 1


async def test_conflicting_start_is_refused_with_exit_code_2(probe: Probe) -> None:
    cluster = probe.cluster
    running, stopped = cluster.routers[0], cluster.routers[1]
    await cluster.kill([stopped])
    arguments = stopped.command[stopped.command.index("router") :]
    for flags, expected_message in [
        (["--port", running.port], "cannot listen"),
        (["--peer-port", running.peer_port], "cannot listen"),
        (["--data-dir", running.data_directory], "in use by another router"),
        (["--router-id", "renamed"], "belongs to router_id='router-1'"),
        (["--secrets-file", "missing.json"], "cannot read secrets_file"),
    ]:
        assert expected_message in (await run_command(*arguments, *flags, expected_code=2)).stderr
    result = subprocess.run([sys.executable, "-O", "-m", "nobleflow", *arguments], capture_output=True, text=True)
    assert result.returncode == 2 and "python -O" in result.stderr


async def test_every_port_closes_a_connection_that_sends_nothing(start_probe: ProbeFactory) -> None:
    cluster = (await start_probe(router_options={"request_timeout_seconds": 2})).cluster
    router = cluster.routers[0]

    async def wait_for_close(port: int) -> None:
        reader, writer = await asyncio.open_connection(router.host, port)
        with contextlib.closing(writer), contextlib.suppress(ConnectionResetError):
            await reader.read()

    ports = [router.port, router.worker_port, router.peer_port, cluster.ledger_nodes[0].port]
    await asyncio.wait_for(asyncio.gather(*map(wait_for_close, ports)), 60)
    assert "router process failed" not in router.read_log()


async def test_more_connections_than_file_descriptors_do_not_disturb_open_streams(start_probe: ProbeFactory) -> None:
    probe = await start_probe(router_options={"segment_duration_seconds": 1})
    router = probe.cluster.routers[0]
    router.command = ["prlimit", "--nofile=200", *router.command]
    await probe.cluster.restart(router)
    await probe.cluster.wait_until_ready()
    await probe.add_scripted_worker(router)
    stream = await probe.start_stream(ENDLESS, router=router)

    with contextlib.ExitStack() as connections:
        for port in [router.port, router.worker_port] * 150:
            connections.enter_context(socket.create_connection((router.host, port)))
            await asyncio.sleep(0)
        await stream.wait_for_new_tokens(50)
    await probe.cancel_stream(stream)
    await probe.verify_streams(stream)
    assert "router process exited" not in router.read_log()


async def test_logs_are_json_lines_without_prompts_tokens_or_secrets(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=1, router_options={"log_level": "debug"})
    cluster = probe.cluster
    messages = [{"role": "user", "content": "confidential prompt"}]
    stream = probe.create_stream(20, messages=messages, prompt_token_ids=None)
    await probe.verify_streams(stream)
    await probe.send_request("GET", f"/v1/streams/nf_unknown?resume_token={stream.resume_token}")

    secrets = [*cluster.secrets.cluster_secrets, *cluster.secrets.signing_secrets, cluster.admin_token]
    for router in cluster.routers:
        log = router.read_log()
        assert {json.loads(line)["router_id"] for line in log.splitlines()} == {router.node_id}
        for text in ["confidential", "".join(stream.texts[:4]), probe.wallet.api_key, stream.resume_token, *secrets]:
            assert text not in log


async def test_process_that_cannot_restart_yet_does_not_stop_its_router(start_cluster: ClusterFactory) -> None:
    cluster = await start_cluster(processes_per_router=2)
    router = cluster.routers[0]
    killed_child, other_child = list_children(router)
    cluster.secrets_file.chmod(0o644)
    killed_child.kill()
    await wait_until(lambda: router.read_log().count("router process cannot start") >= 2)
    cluster.secrets_file.chmod(0o600)
    await cluster.wait_until_ready([router])
    assert other_child in list_children(router)
    assert {item.exit_code for item in router.pop_unplanned_exits()} == {-signal.SIGKILL, 2}


async def test_router_starts_with_an_unreadable_and_an_empty_file_in_its_kernel_cache(
    start_probe: ProbeFactory, tmp_path: Path
) -> None:
    probe = await start_probe(worker_count=1)
    router, cache_directory = probe.cluster.routers[0], tmp_path / "nobleflow"
    cache_directory.mkdir()
    for path in filter(Path.is_file, get_cache_directory().iterdir()):
        if path.name.startswith("_list_spans-"):
            (cache_directory / path.name).mkdir()
        else:
            (cache_directory / path.name).write_bytes(
                b"" if path.name.startswith("_append_runs-") else path.read_bytes()
            )
    environment = ["env", f"XDG_CACHE_HOME={tmp_path}"]
    router.command = [*environment, *router.command]

    await probe.cluster.restart(router)

    await probe.cluster.wait_until_ready()
    await probe.add_scripted_worker(router)
    await probe.verify_streams(await probe.start_stream(20, router=router))
    assert "compiled code is not cached" in router.read_log()
    assert any(path.stat().st_size for path in cache_directory.glob("_append_runs-*"))
    assert "XDG_CACHE_HOME" in (await run_program(*environment, *NOBLEFLOW, "compile", expected_code=2)).stderr


async def test_supervisor_restarts_a_process_and_stops_while_stderr_is_blocked(
    start_cluster: ClusterFactory, tmp_path: Path
) -> None:
    cluster = await start_cluster(processes_per_router=1)
    router, pipe_path = cluster.routers[0], tmp_path / "stderr"
    os.mkfifo(pipe_path)
    with open(os.open(pipe_path, os.O_RDWR | os.O_NONBLOCK), "wb", buffering=0) as pipe:
        while pipe.write(bytes(4096)):
            pass
        router.command = ["sh", "-c", f'exec "$@" 2> {pipe_path}', "sh", *router.command]
        await cluster.restart(router)
        await cluster.wait_until_ready([router])
        [child] = list_children(router)
        child.kill()
        await wait_until(lambda: set(list_children(router)) - {child})
        await cluster.wait_until_ready([router])
        router.send_signal(signal.SIGTERM)
        assert await router.wait_for_exit() == 0
    router.pop_unplanned_exits()


async def test_restarted_routers_report_the_lost_workers_and_export_zero_counters(start_probe: ProbeFactory) -> None:
    probe = await start_probe(worker_count=1)
    cluster = probe.cluster
    await wait_until(lambda: any((router.data_directory / "has-had-workers").exists() for router in cluster.routers))
    await cluster.kill([*cluster.workers, *cluster.routers])
    for router in cluster.routers:
        await cluster.restart(router)
    await cluster.wait_until_ready(cluster.routers)
    assert (await probe.get_document("/admin/status", token=cluster.admin_token))["totals"]["has_lost_all_workers"]

    headers = {"Authorization": f"Bearer {cluster.admin_token}"}
    async with probe.session.get(f"{cluster.router_urls[0]}/metrics", headers=headers) as response:
        lines = (await response.text()).splitlines()
    assert 'nobleflow_stream_ended_total{process="0",reason="no_replacement"} 0.0' in lines
    assert 'nobleflow_stream_refused_total{code="overloaded",process="0"} 0.0' in lines
