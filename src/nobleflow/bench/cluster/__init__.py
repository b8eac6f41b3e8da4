"""A cluster of real processes on this machine, with fault injection."""

from nobleflow.bench.cluster.config import ClusterConfig, LedgerKind
from nobleflow.bench.cluster.disk import DiskState
from nobleflow.bench.cluster.errors import ClusterError, PrivilegeError
from nobleflow.bench.cluster.local_cluster import LocalCluster, Wallet
from nobleflow.bench.cluster.network import Isolation, Partition
from nobleflow.bench.cluster.node import LedgerNode, Node, RouterNode, ServerNode, Usage, WorkerNode
from nobleflow.bench.cluster.ports import PortAllocator

__all__ = [
    "ClusterConfig",
    "ClusterError",
    "DiskState",
    "Isolation",
    "LedgerKind",
    "LedgerNode",
    "LocalCluster",
    "Node",
    "Partition",
    "PortAllocator",
    "PrivilegeError",
    "RouterNode",
    "ServerNode",
    "Usage",
    "Wallet",
    "WorkerNode",
]
