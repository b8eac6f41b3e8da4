"""Slow links, slow standbys and pauses at a promotion, for tests and benchmarks of the replicated ledger."""

import asyncio
import contextlib
import ctypes
import fcntl
import itertools
import os
import struct
from collections import defaultdict, deque
from collections.abc import AsyncIterator, Sequence
from concurrent.futures import ThreadPoolExecutor

import psutil

from nobleflow.localcluster.node import LedgerNode
from nobleflow.localcluster.system import run_program

_TUNSETIFF, _IFF_TUN, _IFF_NO_PI, _CLONE_NEWNET = 0x400454CA, 0x0001, 0x1000, 0x40000000
_DEVICE_NAME = "delay0"
_PROMOTION_MESSAGE = "selected new timeline ID"


class LinkDelays:
    """Carries the packets between ledger nodes through TUN devices, because not every kernel has netem."""

    def __init__(self, descriptors: dict[str, int]) -> None:
        self._descriptors = descriptors
        self._delay_seconds: dict[tuple[str, str], float] = {}
        self._queues: defaultdict[tuple[str, float], deque[bytes]] = defaultdict(deque)

    def set_round_trip(self, node: LedgerNode, others: Sequence[LedgerNode], seconds: float) -> None:
        for other in others:
            self._delay_seconds[node.host, other.host] = self._delay_seconds[other.host, node.host] = seconds / 2

    def forward_packets(self, source: str) -> None:
        with contextlib.suppress(BlockingIOError):
            while packet := os.read(self._descriptors[source], 2**16):
                if (target := ".".join(map(str, packet[16:20]))) in self._descriptors:
                    self._schedule_packet(self._delay_seconds.get((source, target), 0.0), target, packet)

    def _schedule_packet(self, delay_seconds: float, target: str, packet: bytes) -> None:
        # uvloop does not keep the order of timers that expire together, and TCP takes reordering for loss.
        queue = self._queues[target, delay_seconds]
        queue.append(packet)
        asyncio.get_running_loop().call_later(delay_seconds, lambda: self._write_packet(target, queue.popleft()))

    def _write_packet(self, target: str, packet: bytes) -> None:
        if target in self._descriptors:
            os.write(self._descriptors[target], packet)


@contextlib.asynccontextmanager
async def delay_links(nodes: Sequence[LedgerNode]) -> AsyncIterator[LinkDelays]:
    """The nodes must run, in a cluster with `network_faults`. Their links have no delay at first."""
    descriptors: dict[str, int] = {}
    delays, loop = LinkDelays(descriptors), asyncio.get_running_loop()
    try:
        for node in nodes:
            assert not os.path.samefile(f"/proc/{node.pid}/ns/net", "/proc/self/ns/net"), "network_faults is not set"
            with ThreadPoolExecutor(1) as executor:  # The thread stays in the namespace until it ends.
                descriptors[node.host] = executor.submit(_create_device, node.pid).result()
            loop.add_reader(descriptors[node.host], delays.forward_packets, node.host)
        settings = f"cd /proc/sys/net/ipv4/conf; echo 1 > {_DEVICE_NAME}/route_localnet; echo 0 > all/rp_filter"
        for node in nodes:
            await _run_in_namespace(node, f"{settings}; ip link set {_DEVICE_NAME} up txqueuelen 10000")
        for node, other in itertools.permutations(nodes, 2):
            await _run_in_namespace(node, f"ip route add {other.host} dev {_DEVICE_NAME} src {node.host}")
        yield delays
    finally:
        while descriptors:
            _, descriptor = descriptors.popitem()
            loop.remove_reader(descriptor)
            os.close(descriptor)  # That removes the device and its routes.


def _create_device(pid: int) -> int:
    with open(f"/proc/{pid}/ns/net") as namespace:
        if ctypes.CDLL(None, use_errno=True).setns(namespace.fileno(), _CLONE_NEWNET):
            raise OSError(ctypes.get_errno(), f"cannot enter the network namespace of {pid=}")
    descriptor = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(descriptor, _TUNSETIFF, struct.pack("16sH", _DEVICE_NAME.encode(), _IFF_TUN | _IFF_NO_PI))
    return descriptor


async def _run_in_namespace(node: LedgerNode, script: str) -> None:
    await run_program("nsenter", f"--net=/proc/{node.pid}/ns/net", "sh", "-ec", script)


def find_postgres_process(node: LedgerNode, title: str) -> psutil.Process:
    """`title` is, for example, walreceiver or startup."""
    for process in psutil.Process(node.pid).children(recursive=True):
        with contextlib.suppress(psutil.NoSuchProcess):
            if f"postgres: {title}" in " ".join(process.cmdline()):
                return process
    raise LookupError(f"node_id={node.node_id} has no PostgreSQL process with {title=}")


@contextlib.asynccontextmanager
async def slow_down_standby(node: LedgerNode, sync_seconds: float) -> AsyncIterator[None]:
    """Let the WAL receiver run only briefly in each `sync_seconds`, as if each of its syncs took that long."""
    receiver = find_postgres_process(node, "walreceiver")

    async def throttle_receiver() -> None:
        with contextlib.suppress(psutil.NoSuchProcess):
            while True:
                receiver.suspend()
                try:
                    await asyncio.sleep(sync_seconds)
                finally:
                    receiver.resume()
                await asyncio.sleep(0.002)

    task = asyncio.create_task(throttle_receiver())
    try:
        yield
    finally:
        task.cancel()
        await asyncio.wait([task])


async def wait_for_promotion(nodes: Sequence[LedgerNode], log_sizes: Sequence[int]) -> LedgerNode:
    """Return the first node whose server begins a timeline, before it has a standby. Its log is read from that size."""
    while True:
        for node, log_size in zip(nodes, log_sizes, strict=True):
            with node.log_file.open(errors="replace") as log:
                log.seek(log_size)
                if _PROMOTION_MESSAGE in log.read():
                    return node
        await asyncio.sleep(0.003)


def get_log_sizes(nodes: Sequence[LedgerNode]) -> list[int]:
    return [node.log_file.stat().st_size for node in nodes]
