"""Follows the runbooks' procedures literally, instead of injecting faults."""

import asyncio
import signal
import time
from functools import partial

from audit.certificates import issue_certificate
from audit.cluster import STATE_DIRECTORY, Node
from audit.commands import NOBLEFLOW, LedgerCommands, run_command
from audit.faults import FaultInjector, Step

RELOAD_SECONDS = 2


class ProcedureRunner(FaultInjector):
    async def inject_faults(self, end_time: float) -> None:
        procedures = {
            "rolling restart": partial(self.restart_routers, None),
            "more processes": partial(self.restart_routers, 2),
            "fewer processes": partial(self.restart_routers, 1),
            "full disk": self.replace_full_disk,
            "new router": self.replace_router,
            "cluster secret": partial(self.rotate_secret, "cluster"),
        }
        if self.cluster.has_tls:
            procedures["certificates"] = self.renew_certificates
        if len(self.cluster.ledgers) > 1:
            procedures["ledger restart"] = self.restart_ledger_nodes
            procedures["ledger machine"] = self.replace_ledger_machine
            procedures["ledger secret"] = partial(self.rotate_secret, "ledger")
        names = list(procedures)
        first_index = self.random.randrange(len(names))
        for name in names[first_index:] + names[:first_index]:
            await asyncio.sleep(3)
            print(f"{time.time():.2f} {name}{': skipped' * (time.time() > end_time)}", flush=True)
            if time.time() <= end_time:
                await procedures[name]()

    async def stop_node(self, node: Node) -> None:
        node.send_signal(signal.SIGTERM, [node.process.pid])
        if exit_code := await node.process.wait():
            self.record.failures.append(f"SIGTERM ended {node.node_id} with {exit_code=}")

    async def restart_node_gracefully(self, node: Node, disk: str = "intact") -> None:
        fault = self.begin_fault("drain", node, disk)
        await self.stop_node(node)
        if disk == "empty":
            await node.replace_disk()
        await node.start()
        self.end_fault(fault)
        await self.wait_for_status(node)

    async def wait_for_status(self, node: Node) -> None:
        if node in self.cluster.routers:
            await self.cluster.repeat_admin_command("status")
        else:
            await self.cluster.wait_for_recovery([node])

    async def restart_routers(self, process_count: int | None) -> None:
        for node in self.cluster.routers:
            node.set_option("--processes", process_count or node.get_option("--processes"))
            await self.restart_node_gracefully(node)

    async def replace_full_disk(self) -> None:
        node = self.random.choice(self.cluster.routers)
        fault = self.begin_fault("full_disk", node, "intact")
        await node.set_disk_full(True)
        await asyncio.sleep(5)
        await self.restart_node_gracefully(node, "empty")
        self.end_fault(fault)

    async def replace_router(self) -> None:
        node = self.random.choice(self.cluster.routers)
        fault = self.begin_fault("retire", node, "empty")
        await self.cluster.run_admin_command("drain", node.get_option("--router-id"), "--force")
        await node.replace_disk()
        node.set_option("--router-id", f"{node.node_id}-new")
        await node.start()
        self.end_fault(fault)
        await self.wait_for_status(node)

    async def renew_certificates(self) -> None:
        for node in self.cluster.nodes:
            await issue_certificate(STATE_DIRECTORY, node.host)

    async def rotate_secret(self, kind: str) -> None:
        for step in ("add", "promote", "retire"):
            await run_command(
                *NOBLEFLOW, "secrets", "rotate", self.cluster.secrets_file, "--kind", kind, "--step", step, "--force"
            )
            await asyncio.sleep(RELOAD_SECONDS)
            while kind == "ledger" and any(node["pending_rotations"] for node in await self.read_ledger_status()):
                await asyncio.sleep(1)

    async def read_ledger_status(self) -> list[dict[str, object]]:
        commands = LedgerCommands(self.cluster.ledger_addresses, self.cluster.secrets_file)
        return (await commands.run("ledger", "status", timeout_seconds=120))["nodes"]

    async def restart_ledger_nodes(self) -> None:
        roles = [status["role"] for status in await self.read_ledger_status()]
        for index in sorted(range(len(roles)), key=lambda index: roles[index] == "primary"):
            await self.restart_node_gracefully(self.cluster.ledgers[index])

    async def replace_ledger_machine(self) -> None:
        node = self.random.choice(self.cluster.ledgers)
        await self.run_step(Step("power_loss", node, 0, 5, "empty"))
        await self.wait_for_status(node)
