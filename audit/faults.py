"""Seeded episodes of single, overlapping and whole-cluster faults, within the documented assumptions."""

import asyncio
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from audit.cluster import LOAD_HOST, STATE_DIRECTORY, Cluster, Node
from audit.commands import run_command
from audit.records import Fault, FaultRecord

RESTART_KINDS = ["kill", "power_loss", "frozen_power_loss", "drain"]
PARTITION_KINDS = ["partition_all", "partition_peers", "partition_in", "partition_out", "partition_link", "packet_loss"]
FAULT_KINDS = [*RESTART_KINDS, "kill", "power_loss", "pause", "pause", "frozen_disk", *PARTITION_KINDS]
PROCESS_KINDS = ["kill_process", "pause_process"]


@dataclass
class Step:
    kind: str
    node: Node
    delay_seconds: float
    duration_seconds: float
    disk: str = "intact"
    choice: int = 0


class FaultInjector:
    def __init__(self, cluster: Cluster, seed: int, crash_workers: Callable[[], None]) -> None:
        self.cluster = cluster
        self.random = Random(seed)
        self.crash_workers = crash_workers
        self.record = FaultRecord(ledger_node_count=len(cluster.ledgers))

    async def inject_faults(self, end_time: float) -> None:
        await asyncio.sleep(5)
        while time.time() < end_time:
            steps = self.plan_episode()
            for group in (self.cluster.routers, self.cluster.ledgers):
                if any(step.disk != "intact" and step.node in group for step in steps):
                    await self.cluster.wait_for_recovery(group if group is self.cluster.routers else group[:1])
            if time.time() > end_time:
                return
            if self.random.random() < 0.5:
                asyncio.get_running_loop().call_later(steps[0].delay_seconds + 0.3, self.crash_workers)
            await asyncio.gather(*map(self.run_step, steps))
            await asyncio.sleep(self.random.choice([0.5, 2, 4, 6, 10]))
            await self.save_old_disk(self.random.choice(self.cluster.nodes))
            await self.restart_exited_nodes()

    def plan_episode(self) -> list[Step]:
        random, cluster = self.random, self.cluster
        scope = random.choice(["single", "single", "overlapping", "overlapping", "overlapping", "whole", "stale"])
        if scope == "stale":
            return self.plan_stale_majority()
        if scope == "whole":
            nodes = random.choice([cluster.routers, cluster.nodes, cluster.ledgers])
            kind = random.choice(["kill", "power_loss", "frozen_power_loss", "pause", "partition_peers"])
            steps = [Step(kind, node, 0, random.uniform(1, 6)) for node in nodes]
        else:
            nodes = random.sample(cluster.nodes, 1 if scope == "single" else random.randint(2, 3))
            steps = [
                Step(
                    kind=random.choice(FAULT_KINDS + (PROCESS_KINDS if node in cluster.routers else ["kill_process"])),
                    node=node,
                    delay_seconds=random.choice([0, random.uniform(0, 1), random.uniform(0, 4)]),
                    duration_seconds=random.choice([0.3, 0.7, 1.5, 3, 6, 12]) * random.uniform(0.8, 1.2),
                    choice=random.getrandbits(16),
                )
                for node in nodes
            ]
        # At most one router and one replicated ledger node lose data. SQLite has one copy, so it loses none.
        for group in (cluster.routers, cluster.ledgers):
            candidates = [step for step in steps if step.node in group and step.kind in RESTART_KINDS]
            if candidates and len(group) > 1:
                random.choice(candidates).disk = random.choice(["intact", "old", "empty"])
        return steps

    def plan_stale_majority(self) -> list[Step]:
        """Leave a lagging node and one that lost its disk as a majority, while the only current copy is away."""
        random, cluster = self.random, self.cluster
        group = random.choice([nodes for nodes in (cluster.routers, cluster.ledgers) if len(nodes) > 1])
        lagging_node, erased_node, current_node = random.sample(group, 3)
        lag_seconds = random.uniform(2, 6)
        return [
            Step(random.choice(["kill", "power_loss"]), erased_node, lag_seconds, 0, random.choice(["old", "empty"])),
            Step("partition_peers", lagging_node, 0, lag_seconds + 0.3),
            Step(random.choice(["pause", "partition_all", "power_loss"]), current_node, lag_seconds, 12),
        ]

    async def save_old_disk(self, node: Node) -> None:
        fault = self.begin_fault("snapshot", node, "intact")
        await node.set_disk_frozen(True)
        await node.copy_disk(node.old_image_file)
        await node.set_disk_frozen(False)
        fault.end_time = time.time()

    async def restart_exited_nodes(self) -> None:
        for node in self.cluster.nodes:
            if node.process.returncode is not None:
                self.record.failures.append(f"{node.node_id} exited with code {node.process.returncode}")
                fault = self.begin_fault("kill", node, "intact")
                await node.kill()
                await node.start()
                fault.end_time = time.time()

    def begin_fault(self, kind: str, node: Node, disk: str) -> Fault:
        fault = Fault(kind, node.node_id, node.host, disk, time.time())
        self.record.faults.append(fault)
        return fault

    async def run_step(self, step: Step) -> None:
        await asyncio.sleep(step.delay_seconds)
        node = step.node
        fault = self.begin_fault(step.kind, node, step.disk)
        if step.kind in RESTART_KINDS:
            await self.restart_node(step)
        elif step.kind in PARTITION_KINDS:
            await node.drop_packets(*self.build_packet_matches(step))
            await asyncio.sleep(step.duration_seconds)
            await node.drop_packets(None, None)
        elif step.kind == "frozen_disk":
            await node.set_disk_frozen(True)
            await asyncio.sleep(step.duration_seconds)
            await node.set_disk_frozen(False)
        else:
            process_ids = node.list_process_ids()
            if step.kind in PROCESS_KINDS:
                children = [process_id for process_id in process_ids if process_id != node.process.pid]
                process_ids = [children[step.choice % len(children)]] if children else []
            node.send_signal(signal.SIGKILL if step.kind == "kill_process" else signal.SIGSTOP, process_ids)
            await asyncio.sleep(step.duration_seconds)
            node.send_signal(signal.SIGCONT)
            # A service manager restarts a ledger node that exits because one of its processes died.
            if step.kind == "kill_process" and node in self.cluster.ledgers:
                await asyncio.sleep(3)
                if node.process.returncode is not None:
                    await node.kill()
                    await node.start()
        self.end_fault(fault)

    def end_fault(self, fault: Fault) -> None:
        fault.end_time = time.time()
        timeline = f"{fault.start_time:.2f} to {fault.end_time:.2f}"
        print(f"{timeline} {fault.kind} {fault.node_id} disk={fault.disk}", flush=True)

    def build_packet_matches(self, step: Step) -> tuple[str | None, str | None]:
        others = [node.host for node in self.cluster.nodes if node is not step.node]
        other_host = others[step.choice % len(others)]
        from_peers, to_peers = f"ip saddr != {LOAD_HOST}", f"ip daddr != {LOAD_HOST}"
        return {
            "partition_all": ("", ""),
            "partition_peers": (from_peers, to_peers),
            "partition_in": (from_peers, None),
            "partition_out": (None, to_peers),
            "partition_link": (f"ip saddr {other_host}", f"ip daddr {other_host}"),
            "packet_loss": (f"{from_peers} numgen random mod 100 < 25", None),
        }[step.kind]

    async def restart_node(self, step: Step) -> None:
        node = step.node
        frozen_image_file = STATE_DIRECTORY / f"{node.node_id}.frozen.img"
        is_power_loss = step.kind.endswith("power_loss")
        if step.kind == "drain":
            node.send_signal(signal.SIGTERM, [node.process.pid])
            await asyncio.wait([asyncio.create_task(node.process.wait())], timeout=35)
        if step.kind == "frozen_power_loss":
            # Whatever the node acknowledges during this second cannot be on its disk.
            await node.set_disk_frozen(True)
            await asyncio.sleep(1)
            await node.copy_disk(frozen_image_file)
        if is_power_loss:
            await run_command("ip", "link", "delete", node.node_id)
        node.send_signal(signal.SIGKILL)
        if step.kind == "frozen_power_loss":
            await node.set_disk_frozen(False)
        if is_power_loss:
            node.discard_unsynced_writes()
        await node.kill()
        if is_power_loss or step.disk != "intact":
            await node.unmount_disk()
            if step.kind == "frozen_power_loss":
                frozen_image_file.replace(node.image_file)
            if step.disk == "old":
                node.image_file.unlink()
                await run_command("cp", "--sparse=always", node.old_image_file, node.image_file)
            elif step.disk == "empty":
                await node.format_disk()
            await node.mount_disk()
        await asyncio.sleep(step.duration_seconds)
        if is_power_loss:
            await run_command("ip", "netns", "delete", node.node_id)
            await node.connect_network()
        await node.start()
