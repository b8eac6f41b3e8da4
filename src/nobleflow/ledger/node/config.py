"""The addresses, ports and files of a ledger node."""

import re
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from pathlib import Path

from nobleflow.ledger.node.postgres_settings import validate_overrides
from nobleflow.network.addresses import format_address, parse_address
from nobleflow.network.errors import ConfigError

MEMBER_COUNT = 3
PORT_COUNT = 6
"""A node listens on this many consecutive ports, starting at the port of its ledger service."""

SINGLE_COPY_FILE_NAME = "accept-single-copy"

_MAX_NAME_LENGTH = 63  # PostgreSQL truncates a longer application_name, which identifies a synchronous standby.


@dataclass(frozen=True, order=True)
class Member:
    host: str
    port: int

    @property
    def name(self) -> str:
        """Identifies the node to its peers."""
        return re.sub(r"[^a-z0-9]", "_", f"node_{self.host}_{self.port}")

    @property
    def service_address(self) -> str:
        return format_address(self.host, self.port)

    @property
    def postgres_port(self) -> int:
        return self.port + 1

    @property
    def patroni_address(self) -> str:
        return format_address(self.host, self.port + 2)

    @property
    def etcd_client_port(self) -> int:
        return self.port + 3

    @property
    def etcd_peer_port(self) -> int:
        return self.port + 4

    @property
    def status_port(self) -> int:
        return self.port + 5

    def build_url(self, port: int) -> str:
        return f"https://{format_address(self.host, port)}"


def parse_members(addresses: Sequence[str]) -> tuple[Member, ...]:
    """Return the members in sorted order, so that the order of `addresses` may differ between nodes."""
    members = tuple(sorted(Member(*parse_address(address)) for address in addresses))
    if len(members) != MEMBER_COUNT or len({member.name for member in members}) != MEMBER_COUNT:
        raise ConfigError(f"members={list(addresses)} must be {MEMBER_COUNT} different addresses")
    for previous, member in zip((None, *members), members, strict=False):
        if len(member.name) > _MAX_NAME_LENGTH:
            raise ConfigError(f"host={member.host!r} is too long: {member.name!r} exceeds {_MAX_NAME_LENGTH} bytes")
        overlaps = previous and previous.host == member.host and member.port < previous.port + PORT_COUNT
        if overlaps or member.status_port > 65535:
            raise ConfigError(f"member={member.service_address} needs {PORT_COUNT} consecutive ports of its own")
    return members


@dataclass(frozen=True, kw_only=True)
class NodeConfig:
    member: Member
    members: tuple[Member, ...]
    data_directory: Path
    secrets_file: Path
    postgres_parameters: Mapping[str, str] = field(default_factory=dict)
    service_arguments: Sequence[str] = ()
    """Additional arguments of `nobleflow ledger serve`."""

    def __post_init__(self) -> None:
        validate_overrides(self.postgres_parameters)
        if self.member not in self.members:
            addresses = [member.service_address for member in self.members]
            raise ConfigError(f"address={self.member.service_address} must be one of members={addresses}")

    @property
    def peers(self) -> list[Member]:
        return [member for member in self.members if member != self.member]

    @property
    def server_directory(self) -> Path:
        """Holds every file of PostgreSQL, and belongs to the user that runs it."""
        return self.data_directory / "servers"

    @property
    def postgres_directory(self) -> Path:
        return self.server_directory / "postgres"

    @property
    def staging_directory(self) -> Path:
        """A new database is written here and then renamed, so that a crash never leaves part of one."""
        return self.server_directory / "postgres.new"

    @property
    def single_copy_file(self) -> Path:
        """While it exists, the ledger may start from this node's database although the other two nodes are empty."""
        return self.server_directory / SINGLE_COPY_FILE_NAME

    @property
    def damage_file(self) -> Path:
        """It exists if the database has had a damaged page. It is outside that database, so no clone copies it."""
        return self.server_directory / "has-damaged-page"

    @property
    def tls_directory(self) -> Path:
        return self.server_directory / "tls"
