"""The changelog's rolling upgrade from release 0.5.0, with faults while both releases run and afterwards."""

import asyncio
import os
import subprocess
import sys
import tarfile
import time
from pathlib import Path

from audit.cluster import REPOSITORY, Node
from audit.faults import RESTART_KINDS, Step
from audit.procedures import ProcedureRunner

# `git archive` of the release's commit, adb07f0e. See scripts/write-upgrade-fixtures.
PREVIOUS_SOURCE_ARCHIVE = REPOSITORY / "tests/integration/upgrade/0.5.0-source.tar.xz"
WEIGHT_OPTIONS = ["--weight-port", 8402]


class Releases:
    """Commands and new worker processes run the release to which the link `installed` points."""

    def __init__(self, output_directory: Path, nodes: list[Node]) -> None:
        directory = output_directory.resolve()
        self.link = directory / "installed"
        self.current_path = os.environ.get("PYTHONPATH", "")
        previous_source = directory / "source-0.5.0/src"
        with tarfile.open(PREVIOUS_SOURCE_ARCHIVE) as archive:
            archive.extractall(previous_source, filter="data")
        (previous_source.parent / ".tools").symlink_to(REPOSITORY / ".tools")
        self.link.symlink_to(previous_source)
        os.environ["PYTHONPATH"] = f"{self.link}:{self.current_path}"
        self.previous_path = str(previous_source)
        for node in nodes:
            self.install_on_node(node, is_current=False)
        subprocess.run([sys.executable, "-m", "nobleflow", "compile"], check=True, stdout=subprocess.DEVNULL)

    def install_on_node(self, node: Node, *, is_current: bool) -> None:
        """Release 0.5.0 has no `weight_port`."""
        node.environment["PYTHONPATH"] = self.current_path if is_current else self.previous_path
        if node.command[0] == "router" and is_current:
            node.command += WEIGHT_OPTIONS
        elif node.command[-2:] == WEIGHT_OPTIONS:
            del node.command[-2:]

    def install_for_commands(self) -> None:
        self.link.unlink()


class UpgradeRunner(ProcedureRunner):
    async def upgrade_cluster(self, releases: Releases) -> None:
        cluster, random = self.cluster, self.random
        await asyncio.sleep(5)
        for node in cluster.nodes:  # So an old disk is one of release 0.5.0.
            await self.save_old_disk(node)
        roles = [status["role"] for status in await self.read_ledger_status()]
        ledgers = sorted(cluster.ledgers, key=lambda node: roles[cluster.ledgers.index(node)] == "primary")
        last_node_before_fault = random.choice(cluster.routers[:-1])
        for node in ledgers + cluster.routers:
            releases.install_on_node(node, is_current=True)
            await self.restart_node_gracefully(node)
            if node is last_node_before_fault:
                await self.run_step(self.plan_fault(cluster.routers, 0))
                await cluster.wait_for_recovery(cluster.routers)
        if random.random() < 0.5:  # One node turns back, and is upgraded again.
            node = random.choice(cluster.nodes)
            for is_current in (False, True):
                releases.install_on_node(node, is_current=is_current)
                await self.restart_node_gracefully(node)
        releases.install_for_commands()
        fault = self.begin_fault("finalize", cluster.ledgers[0], "intact")
        async with asyncio.TaskGroup() as tasks:
            if random.random() < 0.5:
                tasks.create_task(self.run_step(self.plan_fault(cluster.nodes, random.uniform(1, 4))))
            await cluster.repeat_admin_command("upgrade", "finalize", "--force")
        await asyncio.sleep(2)
        await cluster.wait_for_recovery(cluster.nodes)
        self.end_fault(fault)
        self.record.upgrade_time = time.time()

    def plan_fault(self, nodes: list[Node], delay_seconds: float) -> Step:
        kind = self.random.choice(["kill", "power_loss", "pause", "partition_all"])
        disk = self.random.choice(["intact", "old", "empty"]) if kind in RESTART_KINDS else "intact"
        return Step(kind, self.random.choice(nodes), delay_seconds, self.random.uniform(1, 5), disk)
