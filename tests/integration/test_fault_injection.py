"""The injected faults are real. Most of these tests run small scripts instead of the product."""

import asyncio
import contextlib
import itertools
import json
import os
import signal
import socket
import sys
from collections.abc import AsyncIterator, Callable, Iterator, Sequence
from pathlib import Path

import psutil
import pytest

from nobleflow.localcluster import ClusterError, Isolation, Node, PortAllocator
from nobleflow.localcluster.cleanup_process import CleanupProcess
from nobleflow.localcluster.disk import LoopDisk
from nobleflow.localcluster.network import Network
from nobleflow.localcluster.process_tree import has_exited, list_processes
from nobleflow.localcluster.system import require_privileges, run_program
from tests.support.waiting import wait_until

PORT = 9000
UDP_RECEIVER = f"""
import socket, sys
receiver = socket.socket(type=socket.SOCK_DGRAM)
receiver.bind((sys.argv[1], {PORT}))
print("ready", flush=True)
while True:
    print(receiver.recv(100).decode(), flush=True)
"""
UDP_SENDER = f"""
import socket, sys
for address in sys.argv[2:]:
    socket.socket(type=socket.SOCK_DGRAM).sendto(sys.argv[1].encode(), (address, {PORT}))
"""
TCP_SERVER = f"""
import socket, sys, time
listener = socket.create_server((sys.argv[1], {PORT}))
print("ready", flush=True)
connection, _ = listener.accept()
connection.sendall(b"hello")
time.sleep(300)
"""
PARENT_OF_DETACHED_CHILD = """
import subprocess, time
subprocess.Popen(["sleep", "300"], start_new_session=True)
while time.process_time() < 0.2:
    pass
print("ready", flush=True)
time.sleep(300)
"""
CLUSTER_OWNER = """
import asyncio, pathlib, sys
from nobleflow.localcluster import ClusterConfig, LocalCluster
async def main():
    config = ClusterConfig(directory=pathlib.Path(sys.argv[1]), router_count=0, network_faults=True, disk_faults=True)
    async with LocalCluster(config) as cluster:
        print("ready", cluster.ledger_nodes[0].disk.root_directory, cluster.ledger_nodes[0].host, flush=True)
        await asyncio.sleep(300)
asyncio.run(main())
"""


class ScriptRunner:
    def __init__(self, directory: Path, cleanup_process: CleanupProcess) -> None:
        self._log_files = (directory / f"script-{index}.log" for index in itertools.count())
        self._cleanup_process = cleanup_process

    async def start_script(self, script: str, *arguments: str, command_prefix: Sequence[str] = ()) -> Node:
        command = [sys.executable, "-c", script, *arguments]
        node = Node(
            node_id="script", command=command, log_file=next(self._log_files), cleanup_process=self._cleanup_process
        )
        node.start(command_prefix)
        await wait_until(lambda: "ready" in node.read_log())
        return node


@pytest.fixture
def cleanup_process() -> Iterator[CleanupProcess]:
    with contextlib.closing(CleanupProcess()) as cleanup_process:
        yield cleanup_process


@pytest.fixture
def runner(tmp_path: Path, cleanup_process: CleanupProcess) -> ScriptRunner:
    return ScriptRunner(tmp_path, cleanup_process)


@contextlib.asynccontextmanager
async def open_network() -> AsyncIterator[Network]:
    with contextlib.closing(PortAllocator()) as ports:
        network = Network(ports.lock_block())
        try:
            await network.start()
            yield network
        finally:
            await network.close()


async def test_power_loss_discards_unsynced_writes_and_keeps_synced_ones(
    tmp_path: Path, cleanup_process: CleanupProcess
) -> None:
    disk = LoopDisk(tmp_path)
    cleanup_process.add_mount_point(disk.root_directory)
    await disk.mount()
    log_path = disk.root_directory / "log"
    with log_path.open("wb", buffering=0) as log:
        log.write(b"s" * 8192)
        os.fsync(log.fileno())
        log.write(b"appended")
        os.pwrite(log.fileno(), b"overwritten", 0)
    (disk.root_directory / "unsynced").write_bytes(b"created")

    disk.cut_power()
    await disk.mount()

    assert log_path.read_bytes() == b"s" * 8192
    assert sorted(os.listdir(disk.root_directory)) == ["log", "lost+found"]


async def test_disk_returns_after_power_loss_although_another_mount_namespace_copied_it(
    tmp_path: Path, cleanup_process: CleanupProcess, runner: ScriptRunner
) -> None:
    disk = LoopDisk(tmp_path)
    cleanup_process.add_mount_point(disk.root_directory)
    await disk.mount()
    await runner.start_script(PARENT_OF_DETACHED_CHILD, command_prefix=["unshare", "--mount"])

    disk.cut_power()
    await disk.mount()

    assert (disk.root_directory / "file").write_bytes(b"written") == 7


async def test_power_loss_leaves_connections_half_open_until_the_node_is_back(runner: ScriptRunner) -> None:
    async with open_network() as network:
        address = network.allocate_address()
        server = await runner.start_script(TCP_SERVER, address, command_prefix=await network.attach_node(address))
        reader, writer = await asyncio.open_connection(address, PORT)
        assert await reader.readexactly(5) == b"hello"

        await network.detach_node(address)
        server.kill()
        await server.wait_for_exit()
        writer.write(b"unanswered")
        with pytest.raises(TimeoutError):
            await asyncio.wait_for(reader.read(), 1)

        await network.attach_node(address)
        with pytest.raises(ConnectionResetError):
            await reader.read()
        writer.close()


@pytest.mark.parametrize(
    ("isolation", "expected_drops"),
    [
        ("peers_outbound", {"a>c", "b>c"}),
        ("peers", {"a>c", "b>c", "c>a", "c>b"}),
        ("all", {"a>c", "b>c", "c>a", "c>b", "a>host", "b>host", "host>a", "host>b"}),
    ],
)
async def test_partition_drops_exactly_the_isolated_directions(
    runner: ScriptRunner, isolation: Isolation, expected_drops: set[str]
) -> None:
    async with open_network() as network:
        addresses = {name: network.allocate_address() for name in "abc"}
        prefixes = {name: await network.attach_node(address) for name, address in addresses.items()}
        addresses["host"], prefixes["host"] = network.host_address, []
        receivers = {
            name: await runner.start_script(UDP_RECEIVER, address, command_prefix=prefixes[name])
            for name, address in addresses.items()
        }

        async def send_datagrams(phase: str) -> None:
            for name, prefix in prefixes.items():
                await run_program(*prefix, sys.executable, "-c", UDP_SENDER, f"{phase}-{name}", *addresses.values())

        def find_drops(phase: str) -> set[str]:
            pairs = itertools.product(addresses, repeat=2)
            return {
                f"{source}>{name}" for source, name in pairs if f"{phase}-{source}\n" not in receivers[name].read_log()
            }

        partition = await network.partition([addresses["a"], addresses["b"]], isolation)
        await send_datagrams("partitioned")
        await partition.heal()
        await send_datagrams("healed")

        await wait_until(lambda: not find_drops("healed"))
        assert find_drops("partitioned") == expected_drops


async def test_faults_reach_processes_that_left_the_process_group(runner: ScriptRunner) -> None:
    node = await runner.start_script(PARENT_OF_DETACHED_CHILD)
    processes = list_processes(node.pid)
    assert len(processes) == 2

    node.pause()
    await wait_until(lambda: all(process.status() == psutil.STATUS_STOPPED for process in processes))
    node.resume()
    await wait_until(lambda: all(process.status() == psutil.STATUS_SLEEPING for process in processes))
    node.kill()

    assert await node.wait_for_exit() == -9
    assert all(map(has_exited, processes))


async def test_nothing_outlives_the_owner_of_a_cluster(tmp_path: Path, runner: ScriptRunner) -> None:
    require_privileges("network and power loss faults", [])
    owner = await runner.start_script(CLUSTER_OWNER, str(tmp_path / "cluster"))
    _, mount_point, address = owner.read_log().split()
    [route] = json.loads(await run_program("ip", "--json", "route", "get", address))
    processes = list_processes(owner.pid)
    assert os.path.ismount(mount_point)
    assert route["dev"].startswith("nobleflow")

    owner.send_signal(signal.SIGKILL)

    await wait_until(lambda: all(map(has_exited, processes)))
    await wait_until(lambda: route["dev"] not in psutil.net_if_addrs())
    assert not os.path.ismount(mount_point)


async def test_cpu_time_accumulates_over_restarts(runner: ScriptRunner) -> None:
    node = await runner.start_script(PARENT_OF_DETACHED_CHILD)
    node.kill()
    await node.wait_for_exit()
    first_usage = node.read_usage()
    node.start()
    await wait_until(lambda: "ready" in node.read_log())

    # The kernel reports user and system time in ticks of 10 ms, each rounded down.
    assert first_usage.cpu_seconds >= 0.18
    assert first_usage.rss_bytes == 0
    assert node.read_usage().cpu_seconds >= first_usage.cpu_seconds + 0.18
    assert node.read_usage().rss_bytes > 0


def test_allocators_never_share_a_port() -> None:
    with contextlib.closing(PortAllocator()) as first, contextlib.closing(PortAllocator()) as second:
        ports = [allocator.allocate_ports() for _ in range(150) for allocator in (first, second)]
    assert len(set(ports)) == 300


def test_used_base_port_is_reported(allocate_port: Callable[..., int]) -> None:
    port = allocate_port()
    with socket.create_server(("127.0.0.1", port)), pytest.raises(ClusterError, match=f"port {port} is in use"):
        PortAllocator(port).allocate_ports()
