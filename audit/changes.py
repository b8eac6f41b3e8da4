"""Adds a change of models, wall clocks, disks or members to each episode of faults."""

import asyncio
import time

from audit.commands import CommandError
from audit.faults import RESTART_KINDS, FaultInjector, Step

CLOCK_OFFSETS_SECONDS = [0, 0, 700, -700, 7200, -7200, 90_000, -90_000, 300 * 86_400, -300 * 86_400]
DISK_KINDS = ["failing_writes", "full_disk", "broken_disk"]
MEMBER_KINDS = ["retire", "replace_dead"]


class ChangeInjector(FaultInjector):
    def plan_episode(self) -> list[Step]:
        random, routers = self.random, self.cluster.routers
        steps = super().plan_episode()
        for step in steps:
            if step.kind in RESTART_KINDS and "--models" in step.node.command:
                step.node.set_option("--models", random.choice(self.cluster.model_settings))
        for node in random.sample(routers, 2):
            if all(step.node is not node for step in steps):
                can_lose_disk = all(step.disk == "intact" for step in steps if step.node in routers)
                can_remove = can_lose_disk and len(routers) > 3 and all(s.kind not in MEMBER_KINDS for s in steps)
                kind = random.choice([*DISK_KINDS, "frozen_disk", *(MEMBER_KINDS * 2 if can_remove else [])])
                disk = {"retire": random.choice(["intact", "empty"]), "replace_dead": "empty"}.get(kind, "intact")
                steps.append(Step(kind, node, random.uniform(0, 4), random.choice([0.7, 3, 7, 14]), disk))
        clock_steps = [
            Step("clock_step", node, random.uniform(0, 4), 0, choice=random.choice(CLOCK_OFFSETS_SECONDS))
            for node in random.sample(self.cluster.nodes, 2)
        ]
        return steps + clock_steps

    async def run_step(self, step: Step) -> None:
        node = step.node
        if step.kind not in ["clock_step", *DISK_KINDS, *MEMBER_KINDS]:
            await super().run_step(step)
            return
        await asyncio.sleep(step.delay_seconds)
        if step.kind == "clock_step":  # It is not recorded as a fault, because it excuses no delay.
            node.set_clock_offset(step.choice)
            if node in self.cluster.routers:
                self.record.router_clock_offsets.append(step.choice)
            else:
                self.record.ledger_clock_step_times.append(time.time())
            print(f"{time.time():.2f} clock_step {node.node_id} offset_seconds={step.choice}", flush=True)
            return
        fault = self.begin_fault(step.kind, node, step.disk)
        if step.kind in MEMBER_KINDS:
            await self.replace_router(step)
        elif step.kind == "broken_disk":  # Every read and write fails until the machine is restarted.
            node.discard_unsynced_writes()
            await asyncio.sleep(step.duration_seconds)
            await node.remount_disk()
            await node.start()
        else:
            set_fault = node.set_disk_full if step.kind == "full_disk" else node.set_writes_failing
            await set_fault(True)
            await asyncio.sleep(step.duration_seconds)
            await set_fault(False)
        self.end_fault(fault)

    async def replace_router(self, step: Step) -> None:
        """Remove a router as the runbook says. It then returns, or one with a new id and disk takes its address."""
        node = step.node
        if step.kind == "replace_dead":
            await node.kill()
        router_id = node.get_option("--router-id")
        arguments = ["drain", router_id, "--force", "--timeout-seconds", 90]
        try:
            await self.cluster.run_admin_command(*arguments)
        except CommandError:  # Some segment still needs it, or no router answered. The runbook says to start it again.
            await node.kill()
            await node.start()
            return
        await node.kill()
        if step.disk == "empty":
            await node.replace_disk()
            node.set_option("--router-id", f"{node.node_id}-{len(self.record.faults)}")
        await asyncio.sleep(step.duration_seconds)
        await node.start()
