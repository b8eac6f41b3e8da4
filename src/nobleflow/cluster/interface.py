"""The view of the cluster that a router process acts on. Safety never depends on it."""

from collections.abc import Sequence
from typing import Protocol

from msgspec import Struct

from nobleflow.cluster.pool_load import PoolLoad as PoolLoad
from nobleflow.protocol.identifiers import ProcessId


class ProcessLoad(Struct, array_like=True, frozen=True, gc=False):
    """What a process advertises about itself."""

    is_serving: bool = False
    """It accepts workers and new streams."""
    accepts_segments: bool = False
    """It may be chosen as a follower: it is not draining and its disk is healthy."""
    stream_count: int = 0
    pools: dict[str, PoolLoad] = {}


class ProcessInfo(Struct, array_like=True, frozen=True, gc=False):
    """What is fixed for one boot of a process."""

    process_id: ProcessId
    router_id: str
    boot_id: int
    zone: str
    peer_address: str
    client_url: str
    worker_url: str
    is_retiring: bool = False
    """It is beyond its router's `processes`, and only keeps its segments."""


class Peer(Protocol):
    @property
    def info(self) -> ProcessInfo: ...

    @property
    def load(self) -> ProcessLoad: ...

    @property
    def is_alive(self) -> bool: ...


class MembershipView(Protocol):
    def list_peers(self) -> Sequence[Peer]:
        """Return every other known process, those of this router and the dead ones included. The call is O(1)."""

    def list_neighbors(self) -> Sequence[Peer]:
        """Return the few live processes to which a message costs no frame of its own. The relation is symmetric.

        The call is O(1), and returns the same object until the neighbors change.
        """

    def list_peers_with_slots(self, model: str) -> Sequence[Peer]:
        """Return every other live process that advertises a free or preemptible slot of `model`."""

    def sum_peer_loads(self, model: str) -> PoolLoad:
        """Return the sum of each field over the pools of all other live processes."""

    def get_peer(self, process_id: ProcessId) -> Peer | None: ...

    def publish_load(self, load: ProcessLoad) -> None: ...
