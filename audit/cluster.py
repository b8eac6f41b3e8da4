"""Routers and ledger nodes started by their public commands, each with its own network namespace and disk.

The caller runs in private network, mount, IPC and PID namespaces, so that nothing outlives it.
"""

import asyncio
import contextlib
import fcntl
import json
import os
import signal
import ssl
import struct
from dataclasses import dataclass, field
from pathlib import Path

import aiohttp

from audit.certificates import FAKETIME_VARIABLES, create_authority, issue_certificate
from audit.commands import NOBLEFLOW, CommandError, read_admin_token, run_command
from audit.http_api import NETWORK_ERRORS
from audit.records import MODEL_FINGERPRINT, OTHER_FINGERPRINT
from audit.tokens import export_models

REPOSITORY = Path(__file__).resolve().parent.parent
LOAD_HOST = "10.99.0.1"
STATE_DIRECTORY = Path("/run/audit")
RESUME_WINDOW_SECONDS = 30
EXT4_IOC_SHUTDOWN = 0x8004587D
EXT4_GOING_FLAGS_NOLOGFLUSH = 2
AUTHORITY_FILE = STATE_DIRECTORY / "ca.pem"


def build_clock_environment(offset_file: Path) -> dict[str, str]:
    """Return the variables with which a process's wall clock follows the offset in `offset_file`, within 1 s."""
    return FAKETIME_VARIABLES | {
        "FAKETIME_TIMESTAMP_FILE": str(offset_file),
        "FAKETIME_CACHE_DURATION": "1",
        "NO_FAKE_STAT": "1",
    }


@dataclass
class Node:
    node_id: str
    host_number: int
    log_file: Path
    command: list[object] = field(default_factory=list)
    process: asyncio.subprocess.Process | None = None

    def __post_init__(self) -> None:
        self.host = f"10.99.0.{self.host_number}"
        # `ip netns exec` would copy the mount table, and so keep other nodes' disks mounted through a power loss.
        self.namespace_prefix = ["nsenter", f"--net=/run/netns/{self.node_id}"]
        self.mount_directory = STATE_DIRECTORY / self.node_id
        self.image_file = STATE_DIRECTORY / f"{self.node_id}.img"
        self.old_image_file = STATE_DIRECTORY / f"{self.node_id}.old.img"
        self.clock_file = self.log_file.resolve().with_suffix(".clock")
        self.environment: dict[str, str] = {}

    def set_option(self, name: str, value: object) -> None:
        self.command[self.command.index(name) + 1] = value

    def get_option(self, name: str) -> object:
        return self.command[self.command.index(name) + 1]

    def set_clock_offset(self, offset_seconds: int) -> None:
        """A running node follows the change only if this was also called before its start."""
        temporary_file = self.clock_file.with_suffix(".new")
        temporary_file.write_text(f"{offset_seconds:+}\n")
        temporary_file.replace(self.clock_file)
        self.environment |= build_clock_environment(self.clock_file)

    async def connect_network(self) -> None:
        name = self.node_id
        script = f"""netns add {name}
            link add {name} type veth peer name eth0 address 02:00:00:00:00:{self.host_number:02x} netns {name}
            link set {name} master bridge0 up"""
        await run_command("ip", "-batch", "-", input_text=script)
        script = f"address add {self.host}/24 dev eth0\nlink set eth0 up\nlink set lo up"
        await run_command(*self.namespace_prefix, "ip", "-batch", "-", input_text=script)

    async def drop_packets(self, input_match: str | None, output_match: str | None) -> None:
        """Replace this node's filter. Each match is an nftables expression, or None to drop nothing."""
        chains = "".join(
            f'chain {hook} {{ type filter hook {hook} priority 0; {interface} != "lo" {match} drop; }}\n'
            for hook, interface, match in [("input", "iifname", input_match), ("output", "oifname", output_match)]
            if match is not None
        )
        script = f"flush ruleset\ntable ip audit {{\n{chains}}}\n"
        await run_command(*self.namespace_prefix, "nft", "-f", "-", input_text=script)

    async def format_disk(self) -> None:
        self.image_file.unlink(missing_ok=True)
        await run_command("mkfs.ext4", "-q", self.image_file, "3G")

    async def mount_disk(self) -> None:
        self.mount_directory.mkdir(exist_ok=True)
        await run_command("mount", "-o", "loop", self.image_file, self.mount_directory)

    async def set_disk_frozen(self, is_frozen: bool) -> None:
        await run_command("fsfreeze", "--freeze" if is_frozen else "--unfreeze", self.mount_directory)

    async def set_writes_failing(self, is_failing: bool) -> None:
        """ext4 refuses writes to an immutable file, also through open descriptors. Code 1 means a file has vanished."""
        await run_command("chattr", "-R", "+i" if is_failing else "-i", self.mount_directory, allowed_codes=(0, 1))

    async def set_disk_full(self, is_full: bool) -> None:
        filler_file = self.mount_directory / "filler"
        if is_full:
            await run_command("fallocate", "--length", "3G", filler_file, allowed_codes=(1,))
        else:
            filler_file.unlink()

    async def copy_disk(self, target_file: Path) -> None:
        await run_command("cp", "--sparse=always", self.image_file, target_file)

    def discard_unsynced_writes(self) -> None:
        descriptor = os.open(self.mount_directory, os.O_RDONLY)
        fcntl.ioctl(descriptor, EXT4_IOC_SHUTDOWN, struct.pack("I", EXT4_GOING_FLAGS_NOLOGFLUSH))
        os.close(descriptor)

    async def start(self) -> None:
        with self.log_file.open("ab") as log:
            command = map(str, [*self.namespace_prefix, *NOBLEFLOW, *self.command])
            self.process = await asyncio.create_subprocess_exec(
                *command, stdout=log, stderr=log, env=os.environ | self.environment, start_new_session=True
            )

    def list_process_ids(self) -> list[int]:
        namespace_inode = Path("/run/netns", self.node_id).stat().st_ino
        process_ids = []
        for path in Path("/proc").glob("[0-9]*"):
            with contextlib.suppress(OSError):
                if (path / "ns/net").stat().st_ino == namespace_inode:
                    process_ids.append(int(path.name))
        return process_ids

    def list_nobleflow_process_ids(self) -> list[int]:
        """Leave out PostgreSQL, Patroni and etcd."""
        return [key for key in self.list_process_ids() if b"-m\0nobleflow" in Path(f"/proc/{key}/cmdline").read_bytes()]

    def send_signal(self, signal_number: int, process_ids: list[int] | None = None) -> None:
        for process_id in self.list_process_ids() if process_ids is None else process_ids:
            with contextlib.suppress(ProcessLookupError):
                os.kill(process_id, signal_number)

    async def kill(self) -> None:
        while self.list_process_ids():
            self.send_signal(signal.SIGKILL)
            await asyncio.sleep(0.02)
        await self.process.wait()

    async def remount_disk(self) -> None:
        await self.kill()
        await self.unmount_disk()
        await self.mount_disk()

    async def replace_disk(self) -> None:
        await self.kill()
        await self.unmount_disk()
        await self.format_disk()
        await self.copy_disk(self.old_image_file)
        await self.mount_disk()

    async def unmount_disk(self) -> None:
        # A killed process leaves its network namespace before its last thread has closed its files.
        for _ in range(50):
            with contextlib.suppress(CommandError):
                await run_command("umount", self.mount_directory)
                return
            await asyncio.sleep(0.1)
        raise CommandError(f"{self.mount_directory=} is still busy after 5 s")


class Cluster:
    def __init__(
        self,
        output_directory: Path,
        router_count: int,
        process_count: int,
        ledger: str,
        *,
        has_tls: bool = False,
        has_prices: bool = False,
    ) -> None:
        def create_node(node_id: str, host_number: int) -> Node:
            return Node(node_id, host_number, output_directory / f"{node_id}.log")

        self.has_tls = has_tls
        self.secrets_file = STATE_DIRECTORY / "secrets.json"
        self.routers = [create_node(f"router-{index}", 10 + index) for index in range(router_count)]
        self.ledgers = [create_node(f"ledger-{index}", 50 + index) for index in range(3 if ledger == "postgres" else 1)]
        self.nodes = self.routers + self.ledgers
        self.ledger_addresses = ",".join(f"{node.host}:8430" for node in self.ledgers)
        scheme_suffix = "s" if has_tls else ""
        self.router_urls = [f"http{scheme_suffix}://{node.host}:8400" for node in self.routers]
        self.worker_urls = [f"ws{scheme_suffix}://{node.host}:8401/v1/worker" for node in self.routers]
        self.model_settings = [
            export_models(output_directory.resolve() / "vocabulary.json", fingerprint, has_prices=has_prices)
            for fingerprint in (MODEL_FINGERPRINT, OTHER_FINGERPRINT)
        ]
        for node in self.routers:
            node.command = [
                *("router", "--router-id", node.node_id, "--host", node.host, "--processes", process_count),
                *("--seeds", ",".join(f"{router.host}:8500" for router in self.routers)),
                *("--ledger-addresses", self.ledger_addresses, "--models", self.model_settings[0]),
                *("--resume-window-seconds", RESUME_WINDOW_SECONDS, "--segment-duration-seconds", 10),
            ]
        for node in self.ledgers:
            node.command = ["ledger", "serve", "--host", node.host]
            if ledger == "postgres":
                node.command = ["ledger", "node", "--address", f"{node.host}:8430", "--members", self.ledger_addresses]
        for node in self.nodes:
            node.command += ["--data-dir", node.mount_directory / "data", "--secrets-file", self.secrets_file]

    async def start(self) -> None:
        # This namespace's private copies of loop mounts would keep other programs' disks busy.
        for line in reversed(Path("/proc/self/mounts").read_text().splitlines()):
            if line.startswith("/dev/loop") and " ext4 " in line and not REPOSITORY.is_relative_to(line.split()[1]):
                await run_command("umount", "--lazy", line.split()[1], allowed_codes=(0, 32))
        for directory in ("/run", "/dev/shm"):
            await run_command("mount", "-t", "tmpfs", "-o", "mode=1777", "tmpfs", directory)
        STATE_DIRECTORY.mkdir()
        script = f"""link set lo up
            link add bridge0 address 02:00:00:00:00:01 type bridge
            address add {LOAD_HOST}/24 dev bridge0
            link set bridge0 up"""
        await run_command("ip", "-batch", "-", input_text=script)
        await run_command(*NOBLEFLOW, "secrets", "generate", self.secrets_file)
        await create_authority(STATE_DIRECTORY)
        self.ssl_context = ssl.create_default_context(cafile=AUTHORITY_FILE)
        if self.has_tls:  # Nodes, commands and load processes inherit these.
            os.environ["NOBLEFLOW_TLS_CA_FILE"] = os.environ["SSL_CERT_FILE"] = str(AUTHORITY_FILE)
        for node in self.nodes:
            node.command += (
                await issue_certificate(STATE_DIRECTORY, node.host) if self.has_tls else ["--allow-plaintext"]
            )
            await node.connect_network()
            await node.format_disk()
            await node.copy_disk(node.old_image_file)
            await node.mount_disk()
            await node.start()

    async def has_recovered(self, node: Node) -> bool:
        """Apply the documented condition for losing the next disk."""
        if node in self.routers:
            headers = {"Authorization": f"Bearer {read_admin_token(self.secrets_file)}"}
            url = self.router_urls[self.routers.index(node)]
            try:
                async with aiohttp.ClientSession(raise_for_status=True, timeout=aiohttp.ClientTimeout(3)) as session:
                    await session.get(f"{url}/readyz", ssl=self.ssl_context)
                    metrics = await (await session.get(f"{url}/metrics", headers=headers, ssl=self.ssl_context)).text()
            except NETWORK_ERRORS:
                return False
            return all(float(line.split()[-1]) == 0 for line in metrics.splitlines() if 'phase="recovering"' in line)
        options = ["--ledger-addresses", self.ledger_addresses, "--secrets-file", self.secrets_file]
        try:
            await run_command(*NOBLEFLOW, "ledger", "status" if len(self.ledgers) > 1 else "audit", *options)
        except CommandError:
            return False
        return True

    async def run_admin_command(self, *arguments: object, allowed_codes: tuple[int, ...] = (0,)) -> str:
        options = ["--router-url", ",".join(self.router_urls), "--secrets-file", self.secrets_file]
        options += [] if self.has_tls else ["--allow-plaintext"]
        return await run_command(*NOBLEFLOW, *arguments, *options, allowed_codes=allowed_codes)

    async def repeat_admin_command(self, *arguments: object, timeout_seconds: float = 120) -> None:
        """Repeat a command until it exits with 0."""
        deadline = asyncio.get_running_loop().time() + timeout_seconds
        while True:
            try:
                await self.run_admin_command(*arguments)
                return
            except CommandError as error:
                if asyncio.get_running_loop().time() > deadline:
                    raise TimeoutError(f"after {timeout_seconds=}: {error}") from error
            await asyncio.sleep(0.5)

    async def wait_for_recovery(self, nodes: list[Node], timeout_seconds: float = 120) -> None:
        deadline = asyncio.get_running_loop().time() + timeout_seconds
        for node in nodes:
            while not await self.has_recovered(node):
                if asyncio.get_running_loop().time() > deadline:
                    raise TimeoutError(f"{node.node_id} has not recovered after {timeout_seconds=}")
                await asyncio.sleep(0.5)
        if all(node in nodes for node in self.routers):
            while problems := await self.find_segment_problems():
                if asyncio.get_running_loop().time() > deadline:
                    raise TimeoutError(f"`status` reports {problems} after {timeout_seconds=}")
                await asyncio.sleep(0.5)

    async def find_segment_problems(self) -> dict[str, int]:
        """`status` also exits with 4 once the workers have left, so its totals decide."""
        totals = json.loads(await self.run_admin_command("status", "--json", allowed_codes=(0, 4)))["totals"]
        names = ("unavailable_segment_count", "degraded_segment_count", "missing_copy_count")
        return {name: totals[name] for name in names if totals[name]}
