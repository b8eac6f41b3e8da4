"""The files of a local cluster, other than its nodes' disks."""

import fcntl
import os
from pathlib import Path
from typing import BinaryIO

import msgspec

from nobleflow.localcluster.config import ClusterConfig
from nobleflow.localcluster.errors import ClusterError
from nobleflow.network.errors import ConfigError
from nobleflow.network.secrets_file import get_ledger_secrets_file, read_secrets, write_secrets
from nobleflow.protocol.credentials import LedgerSecrets, Secrets, generate_secret, generate_secrets


class ClusterDirectory:
    def __init__(self, path: Path) -> None:
        self.path = path.resolve()
        self.cluster_file = self.path / "cluster.json"
        self.secrets_file = self.path / "secrets.json"
        self.tls_directory = self.path / "tls"
        self.logs_directory = self.path / "logs"

    def lock(self) -> BinaryIO:
        """Create the directory and keep other clusters out of it until the returned file is closed."""
        self.logs_directory.mkdir(parents=True, exist_ok=True)
        lock_file = (self.path / "lock").open("wb")
        try:
            fcntl.flock(lock_file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            lock_file.close()
            raise ClusterError(f"another cluster is running in directory={self.path}") from None
        return lock_file

    def check_topology(self, config: ClusterConfig) -> None:
        """Refuse a restart that would lose sight of stored data: another ledger, or journals without their process."""
        topology_file = self.path / "topology.json"
        topology: dict[str, object] = {"ledger": config.ledger, "processes_per_router": config.processes_per_router}
        if config.ledger == "postgres":
            # etcd stores its members' addresses.
            topology |= {"base_port": config.base_port, "router_count": config.router_count}
        if topology_file.exists():
            stored = msgspec.json.decode(topology_file.read_bytes())
            if config.router_count < stored["router_count"]:
                topology["router_count"] = config.router_count
            for name, value in topology.items():
                if stored[name] != value:
                    raise ConfigError(
                        f"directory={self.path} holds a cluster with {name}={stored[name]}, not {value};"
                        " restart with the same value, or use another directory"
                    )
        write_private_file(topology_file, msgspec.json.encode(topology | {"router_count": config.router_count}))

    def load_secrets(self) -> Secrets:
        """Generate the secrets on the first start."""
        if not self.secrets_file.exists():
            write_secrets(self.secrets_file, generate_secrets())
        if not (ledger_secrets_file := get_ledger_secrets_file(self.secrets_file)).exists():
            write_secrets(ledger_secrets_file, LedgerSecrets([generate_secret()]))
        return read_secrets(self.secrets_file)

    def create_node_directory(self, node_id: str) -> Path:
        node_directory = self.path / "nodes" / node_id
        node_directory.mkdir(parents=True, exist_ok=True)
        return node_directory

    def get_log_file(self, node_id: str) -> Path:
        return self.logs_directory / f"{node_id}.log"


def write_private_file(path: Path, content: bytes) -> None:
    """Replace `path` atomically, with mode 0600."""
    temporary_path = path.with_suffix(".tmp")
    with open(temporary_path, "wb", opener=lambda name, flags: os.open(name, flags, 0o600)) as file:
        file.write(content)
    temporary_path.replace(path)
