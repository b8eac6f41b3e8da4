"""One network namespace per node, joined by a bridge on which partitions drop real packets.

The bridge and the nftables rules live in a namespace of their own, so the host only gains one veth device. All
addresses are in 127.0.0.0/8: a packet that is sent after that device is gone still cannot leave the machine.
"""

import asyncio
import itertools
import secrets
import subprocess
from dataclasses import dataclass
from typing import Literal

from nobleflow.localcluster.errors import ClusterError, PrivilegeError
from nobleflow.localcluster.system import require_privileges, run_program

Isolation = Literal["peers", "peers_outbound", "all", "inbound"]

_LAST_HOST_NUMBER = 254


class Namespace:
    """An anonymous network namespace. A child process holds it until this process closes it or exits."""

    def __init__(self) -> None:
        self._holder = subprocess.Popen(
            ["unshare", "--net", "sh", "-c", "echo ready && exec cat"],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            start_new_session=True,
        )
        assert self._holder.stdout is not None
        if (output := self._holder.stdout.readline().strip()) != "ready":
            self.close()
            raise PrivilegeError(f"network faults need the privilege to create network namespaces: {output}")
        self.pid = self._holder.pid
        self.command_prefix = ["nsenter", f"--net=/proc/{self.pid}/ns/net"]

    async def run_script(self, script: str) -> None:
        await run_program(*self.command_prefix, "sh", "-ec", script)

    def close(self) -> None:
        self._holder.communicate()


@dataclass
class Partition:
    """An nftables table of its own, so that partitions can overlap and heal independently."""

    switch: Namespace
    table_name: str

    async def heal(self) -> None:
        await self.switch.run_script(f"nft delete table bridge {self.table_name}")


class Network:
    def __init__(self, subnet_index: int) -> None:
        require_privileges("network faults", ["ip", "nft", "nsenter", "unshare"])
        self._prefix = f"127.77.{subnet_index}."
        self.host_address = f"{self._prefix}1"
        self._host_numbers = iter(range(2, _LAST_HOST_NUMBER + 1))
        self._partition_numbers = itertools.count()
        self._namespaces: dict[str, Namespace] = {}
        self._switch = Namespace()

    async def start(self) -> None:
        host_device = f"nobleflow{secrets.token_hex(3)}"
        await self._switch.run_script("ip link add bridge0 up type bridge")
        await run_program(
            *("sh", "-ec"),
            f"ip link add {host_device} type veth peer name host netns {self._switch.pid}\n"
            + _build_address_script(host_device, self.host_address),
        )
        await self._switch.run_script("ip link set host master bridge0 up")

    def allocate_address(self) -> str:
        if (host_number := next(self._host_numbers, None)) is None:
            raise ClusterError(f"network faults support at most {_LAST_HOST_NUMBER - 1} nodes")
        return f"{self._prefix}{host_number}"

    async def attach_node(self, address: str) -> list[str]:
        """Create the namespace of `address` unless it exists. Return the command prefix that enters it."""
        if address not in self._namespaces:
            namespace = self._namespaces[address] = await asyncio.to_thread(Namespace)
            # The same MAC address after a power loss keeps the other nodes' ARP entries valid.
            mac_address = "02:00:" + bytes(map(int, address.split("."))).hex(":")
            await self._switch.run_script(
                f"ip link add {address} master bridge0 up type veth"
                f" peer name eth0 address {mac_address} netns {namespace.pid}"
            )
            await namespace.run_script("ip link set lo up\n" + _build_address_script("eth0", address))
        return self._namespaces[address].command_prefix

    async def detach_node(self, address: str) -> None:
        """Discard the node's TCP state without a packet. The next `attach_node` starts with none, as after a boot."""
        if namespace := self._namespaces.pop(address, None):
            await self._switch.run_script(f"ip link delete {address}")
            namespace.close()

    async def partition(self, addresses: list[str], isolation: Isolation) -> Partition:
        inside = "{" + ", ".join(addresses) + "}"
        exempt = inside if isolation in ("all", "inbound") else "{" + ", ".join([*addresses, self.host_address]) + "}"
        rules = [] if isolation == "inbound" else [f"ip saddr {inside} ip daddr != {exempt} drop"]
        if isolation != "peers_outbound":
            rules.append(f"ip daddr {inside} ip saddr != {exempt} drop")
        table_name = f"partition{next(self._partition_numbers)}"
        chain = "; ".join(["type filter hook forward priority 0", *rules])
        await self._switch.run_script(f"nft 'table bridge {table_name} {{ chain forward {{ {chain}; }}; }}'")
        return Partition(self._switch, table_name)

    async def close(self) -> None:
        try:
            # The kernel deletes a namespace's devices asynchronously, and the subnet may be reused at once.
            await self._switch.run_script("ip link delete host")
        finally:
            for namespace in [*self._namespaces.values(), self._switch]:
                namespace.close()


def _build_address_script(device: str, address: str) -> str:
    return (
        f"echo 1 > /proc/sys/net/ipv4/conf/{device}/route_localnet\n"
        f"ip address add {address}/24 dev {device} scope link\n"
        f"ip link set {device} up"
    )
