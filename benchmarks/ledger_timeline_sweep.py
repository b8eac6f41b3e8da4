"""Kills or stops each ledger node at each step of a promotion and of an attachment, for each kind of WAL end.

Usage: python -m benchmarks.ledger_timeline_sweep DIRECTORY [--shard 0 --shard-count 1] [--match TEXT]

After each trial the nodes must recover by themselves, with every acknowledged deposit and without a PANIC.
"""

import argparse
import asyncio
import contextlib
import itertools
import signal
import ssl
import sys
import time
from collections.abc import AsyncIterator
from pathlib import Path
from secrets import token_hex
from typing import NamedTuple

import asyncpg
import psutil

from benchmarks.ledger_faults import get_log_sizes
from benchmarks.ledger_load import TIMEOUT_SECONDS, wait_until_fully_replicated
from nobleflow.ledger.node.certificates import TlsFiles
from nobleflow.localcluster import ClusterConfig, LocalCluster
from nobleflow.localcluster.node import LedgerNode
from nobleflow.localcluster.process_tree import signal_processes
from nobleflow.network.event_loop import run_event_loop
from nobleflow.protocol.ledger import Audit, CreateWallets, Deposit

POSTGRES_PARAMETERS = ("shared_buffers=32MB", "wal_keep_size=128MB", "wal_writer_delay=10ms")
SEGMENT_BYTES, PAGE_BYTES, PAGE_HEADER_BYTES = 16 << 20, 8192, 24

WAL_ENDS = ("shutdown", "inside_record", "segment_boundary")
"""The last one is inside a record too."""
PROMOTION_STEPS = {
    "promote_request": "received promote request",
    "new_timeline": "selected new timeline ID",
    "promoted": "server promoted",
}
ATTACHMENT_STEPS = {
    "attach": "following the primary",
    "shutdown": "database system is shut down",
    "history_file": "",
    "first_segment": "",
    "streaming": "started streaming WAL",
    "commit": "",
}
"""By name, the message in the node's log, if it has one. Only an attachment at a segment's boundary has a shutdown."""
ERROR_MESSAGES = ("PANIC", "database is unreadable", "the standby cannot catch up")
"""No trial damages a disk, or leaves a standby far behind."""


class Trial(NamedTuple):
    wal_end: str
    step: str
    target: str
    """`promoted`, `follower`, `both`, or `returning`: the old primary, whose attachment then has the step."""
    fault: str
    """`kill`, `stop`, `wipe`, which also loses the disk, or `none`."""


def list_trials() -> list[Trial]:
    trials = [
        *itertools.product(WAL_ENDS, [*PROMOTION_STEPS, *ATTACHMENT_STEPS], ["promoted", "follower"], ["kill", "stop"]),
        *itertools.product(WAL_ENDS, ATTACHMENT_STEPS, ["returning"], ["kill", "stop"]),
        *itertools.product(WAL_ENDS, ["first_segment"], ["both"], ["kill", "stop"]),
        *itertools.product(WAL_ENDS, ["commit"], ["promoted"], ["wipe", "none"]),
    ]
    return [Trial(*item) for item in trials if item[1] != "shutdown" or item[0] == "segment_boundary"]


@contextlib.asynccontextmanager
async def connect_server(node: LedgerNode) -> AsyncIterator[asyncpg.Connection]:
    context = TlsFiles(node.data_directory / "servers/tls").create_context(ssl.Purpose.SERVER_AUTH)
    connection = await asyncpg.connect(host=node.host, port=node.port + 1, user="postgres", ssl=context)
    try:
        yield connection
    finally:
        connection.terminate()


async def write_record(connection: asyncpg.Connection, end_offset: int) -> int:
    """Insert a record that ends just after `end_offset` in a segment, and return that position. Nothing flushes it."""
    position = await connection.fetchval("SELECT pg_current_wal_insert_lsn()")
    byte_count = (end_offset - position) % SEGMENT_BYTES
    payload_bytes = byte_count - byte_count // PAGE_BYTES * PAGE_HEADER_BYTES + 1000
    await connection.execute("SELECT pg_logical_emit_message(false, '', repeat('x', $1))", payload_bytes)
    return int(position + byte_count)


async def end_primary(cluster: LocalCluster, primary: LedgerNode, standbys: list[LedgerNode], wal_end: str) -> None:
    """The last checkpoint is late in the last segment. In a transaction, the WAL writer flushes only whole pages."""
    async with contextlib.AsyncExitStack() as stack:
        writer, *readers = [await stack.enter_async_context(connect_server(node)) for node in (primary, *standbys)]

        async def wait_for_standbys(function: str, position: int) -> set[int]:
            while min(positions := {await reader.fetchval(f"SELECT {function}()") for reader in readers}) < position:
                await asyncio.sleep(0.005)
            return positions

        services = [process for process in psutil.Process(primary.pid).children() if "serve" in process.cmdline()]
        while True:
            await write_record(writer, SEGMENT_BYTES - 200 * PAGE_BYTES)
            await writer.execute("CHECKPOINT")
            await wait_for_standbys("pg_last_wal_replay_lsn", await writer.fetchval("SELECT pg_current_wal_lsn()"))
            await asyncio.gather(*(reader.execute("CHECKPOINT") for reader in readers))
            if wal_end == "shutdown":
                primary.send_signal(signal.SIGTERM)
                return
            signal_processes(services, signal.SIGSTOP)
            await writer.execute("BEGIN")
            position = await write_record(writer, 0 if wal_end == "segment_boundary" else -100 * PAGE_BYTES)
            if await wait_for_standbys("pg_last_wal_receive_lsn", position) == {position}:
                primary.pause()
                if await wait_for_standbys("pg_last_wal_receive_lsn", position) == {position}:
                    await cluster.kill([primary])
                    return
                primary.resume()
            await writer.execute("ROLLBACK")
            signal_processes(services, signal.SIGCONT)  # A background process has flushed the rest of the record.


class TrialRun:
    def __init__(self, cluster: LocalCluster, trial: Trial) -> None:
        self._cluster, self._trial = cluster, trial
        self._wallet_id = token_hex(8)
        self._deposit_times: list[float] = []
        self._old_deposit_count = 0
        """Those that the old primary has acknowledged."""
        self._is_complete = False
        self._log_sizes: dict[LedgerNode, int] = {}
        self._last_timeline = ""
        self.failover_seconds: float | None = None
        """From the end of the primary to the first deposit, if that came before the fault."""

    async def find_violations(self) -> list[str]:
        cluster, client, nodes = self._cluster, self._cluster.ledger_client, self._cluster.ledger_nodes
        await client.execute(CreateWallets([self._wallet_id], 0), TIMEOUT_SECONDS)
        primary, *standbys = await wait_until_fully_replicated(cluster)
        self._log_sizes = dict(zip(nodes, get_log_sizes(nodes), strict=True))
        self._last_timeline = max(path.stem for path in self._list_wal_files(primary, "*.history"))
        async with asyncio.timeout(2 * TIMEOUT_SECONDS), asyncio.TaskGroup() as group:
            await end_primary(cluster, primary, standbys, self._trial.wal_end)
            start_time = time.monotonic()
            group.create_task(self._send_deposits())
            targets = await self._wait_for_targets(primary, standbys)
            if new_times := self._deposit_times[self._old_deposit_count :]:
                self.failover_seconds = round(new_times[0] - start_time, 2)
            await self._inject_fault(primary, targets)
            await wait_until_fully_replicated(cluster)
            self._is_complete = True
        violations = (await client.execute(Audit(), TIMEOUT_SECONDS)).violations
        (wallet,), deposit_count = await client.get_wallets([self._wallet_id]), len(self._deposit_times)
        if not wallet or wallet.balance != deposit_count:
            violations.append(f"{wallet=} after {deposit_count=}")
        pairs = itertools.product(nodes, ERROR_MESSAGES)
        return violations + [f"{node.node_id} logged {text!r}" for node, text in pairs if text in self._read_log(node)]

    async def _send_deposits(self) -> None:
        while not self._is_complete:
            await self._cluster.ledger_client.execute(Deposit(self._wallet_id, token_hex(8), 1), timeout_seconds=None)
            self._deposit_times.append(time.monotonic())

    async def _wait_for_targets(self, primary: LedgerNode, standbys: list[LedgerNode]) -> list[LedgerNode]:
        """Return at the trial's step."""
        step, target = self._trial.step, self._trial.target
        promoted = await self._wait_for_step(standbys, "promote_request")
        self._old_deposit_count = len(self._deposit_times)
        (follower,) = set(standbys) - {promoted}
        if target == "returning":
            await self._wait_for_step([follower], "commit")
            await primary.wait_for_exit()
            await self._restart_node(primary)
            return [await self._wait_for_step([primary], step)]
        await self._wait_for_step([promoted if step in PROMOTION_STEPS else follower], step)
        return {"promoted": [promoted], "follower": [follower], "both": standbys}[target]

    async def _wait_for_step(self, nodes: list[LedgerNode], step: str) -> LedgerNode:
        while not (node := next((node for node in nodes if self._has_reached_step(node, step)), None)):
            await asyncio.sleep(0.002)
        return node

    def _has_reached_step(self, node: LedgerNode, step: str) -> bool:
        if step in ("history_file", "first_segment"):
            paths = self._list_wal_files(node, "*.history" if step == "history_file" else "?" * 24)
            return any(path.name[:8] > self._last_timeline for path in paths)
        log = self._read_log(node)
        if step in PROMOTION_STEPS:
            return PROMOTION_STEPS[step] in log
        _, attach_message, log = log.partition(ATTACHMENT_STEPS["attach"])
        if ATTACHMENT_STEPS["streaming"] in log:  # Also if the attachment has skipped `step`.
            return step != "commit" or len(self._deposit_times) > self._old_deposit_count
        return step != "commit" and bool(attach_message) and ATTACHMENT_STEPS[step] in attach_message + log

    async def _inject_fault(self, primary: LedgerNode, targets: list[LedgerNode]) -> None:
        fault = self._trial.fault
        if fault == "stop":
            for node in targets:
                node.send_signal(signal.SIGTERM)
        elif fault == "none":
            targets = []
        else:
            await self._cluster.kill(targets)
        for node in (nodes := {primary, *targets} if self._trial.target != "returning" else {primary}):
            await node.wait_for_exit()
        for node in nodes:
            await self._restart_node(node, is_empty=fault == "wipe" and node in targets)

    async def _restart_node(self, node: LedgerNode, *, is_empty: bool = False) -> None:
        await self._cluster.restart(node, disk="empty" if is_empty else "intact")

    def _read_log(self, node: LedgerNode) -> str:
        with node.log_file.open(errors="replace") as log:
            log.seek(self._log_sizes[node])
            return log.read()

    def _list_wal_files(self, node: LedgerNode, pattern: str) -> list[Path]:
        return list((node.data_directory / "servers/postgres/pg_wal").glob(pattern))


async def run_sweep(directory: Path, trials: list[Trial]) -> int:
    """Return the number of violations. A trial from which the nodes do not recover raises TimeoutError."""
    options = {"postgres_parameter": list(POSTGRES_PARAMETERS)}
    config = ClusterConfig(directory=directory, ledger="postgres", router_count=0, ledger_options=options)
    violation_count = 0
    async with LocalCluster(config) as cluster:
        for trial in trials:
            print(*trial, end=": ", flush=True)
            start_time, run = time.monotonic(), TrialRun(cluster, trial)
            violation_count += len(violations := await run.find_violations())
            print(f"{time.monotonic() - start_time:.1f} s, failover_seconds={run.failover_seconds}, {violations=}")
    return violation_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--shard", type=int, default=0)
    parser.add_argument("--shard-count", type=int, default=1)
    parser.add_argument("--match", default="", help="run only the trials whose printed name contains it")
    arguments = parser.parse_args()
    trials = [trial for trial in list_trials() if arguments.match in " ".join(trial)]
    trials = trials[arguments.shard :: arguments.shard_count]
    violation_count = run_event_loop(run_sweep(arguments.directory, trials))
    print(f"trial_count={len(trials)}, {violation_count=}")
    sys.exit(bool(violation_count))


if __name__ == "__main__":
    main()
