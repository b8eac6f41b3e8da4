"""The view of the cluster that a router process acts on. Safety never depends on it."""

from collections.abc import Sequence
from typing import Protocol

from msgspec import Struct

from nobleflow.protocol.identifiers import ProcessId


class PoolLoad(Struct, array_like=True, frozen=True, gc=False):
    worker_count: int
    free_slot_count: int
    spare_slot_count: int
    """Slots that new requests may use: the free and the unread ones, beyond the headroom for handoffs."""
    preemptible_slot_count: int = 0
    used_slot_count: int = 0
    slot_count: int = 0
    loss_score: float = 0.0
    """The number of workers that have left lately, each weighted by how recently."""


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

    def get_peer(self, process_id: ProcessId) -> Peer | None: ...

    def publish_load(self, load: ProcessLoad) -> None: ...
