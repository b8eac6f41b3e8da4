"""A cluster of real processes on this machine, with fault injection."""

from nobleflow.localcluster.config import ClusterConfig, LedgerKind
from nobleflow.localcluster.disk import DiskState
from nobleflow.localcluster.errors import ClusterError, PrivilegeError
from nobleflow.localcluster.local_cluster import LocalCluster, Wallet
from nobleflow.localcluster.network import Isolation, Partition
from nobleflow.localcluster.node import LedgerNode, Node, RouterNode, ServerNode, Usage, WorkerNode
from nobleflow.localcluster.ports import PortAllocator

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
