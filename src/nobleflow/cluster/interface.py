"""The view of the cluster that a router process acts on. Safety never depends on it."""

from collections.abc import Callable, Sequence
from typing import TYPE_CHECKING, Protocol

from msgspec import Struct

from nobleflow.cluster.congestion import CongestionMonitor
from nobleflow.cluster.pool_load import PoolLoad as PoolLoad
from nobleflow.protocol.identifiers import ProcessId
from nobleflow.protocol.versions import SUPPORTED_VERSIONS, VersionRange

if TYPE_CHECKING:
    from nobleflow.cluster.load_balancing import LoadBalancer
    from nobleflow.cluster.slowness import SlownessMonitor


class ProcessLoad(Struct, array_like=True, frozen=True, gc=False):
    """What a process advertises about itself."""

    is_serving: bool = False
    """It accepts workers and readers. For new streams, another router must also have `accepts_segments`."""
    accepts_segments: bool = False
    """It may be chosen as a follower: it is not draining and its disk is healthy."""
    stream_count: int = 0
    pools: dict[str, PoolLoad] = {}
    is_draining: bool = False
    """It is about to exit. For a dead process, this tells a graceful stop from a failure."""
    busy_ratio: float = 0.0
    """The share of the time in which its event loop runs or waits for a CPU; above 1 with a backlog, 0 if unknown."""
    mean_shed_share: float = 0.0
    """The share of its new clients that it has lately sent to other processes."""
    mean_reader_count: float = 0.0
    has_slow_disk: bool = False
    """It may still have `accepts_segments`, if most disks are slow."""
    late_score: float = 0.0
    is_slow: bool = False
    """Its `late_score` is far above the others'. It gets no workers, jobs or segments that another can take."""
    has_long_syncs: bool = False
    """Its slow disk has just completed a sync, and so is not frozen."""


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
    versions: VersionRange = SUPPORTED_VERSIONS


class Peer(Protocol):
    @property
    def info(self) -> ProcessInfo: ...

    @property
    def load(self) -> ProcessLoad: ...

    @property
    def is_alive(self) -> bool: ...

    @property
    def is_retired(self) -> bool:
        """An operator has removed its router for good."""

    @property
    def heartbeat_time(self) -> float:
        """When it was last known to run, on the local monotonic clock."""


class MembershipView(Protocol):
    congestion: CongestionMonitor
    balancer: "LoadBalancer"
    slowness: "SlownessMonitor"

    def list_peers(self) -> Sequence[Peer]:
        """Return every other known process, those of this router and the dead ones included.

        They are in the ring's order from this process on, so the nearest are at both ends. The call is O(1), and
        returns the same object until a process joins, dies, returns or is forgotten.
        """

    def list_neighbors(self) -> Sequence[Peer]:
        """Return the few live processes to which a message costs no frame of its own. The relation is symmetric.

        The call is O(1), and returns the same object until the neighbors change.
        """

    def list_serving_peers(self, model: str | None = None) -> Sequence[Peer]:
        """Return the live processes that accept workers, of `model` if given: the same object until they change."""

    def list_preferred_peers(self, model: str | None = None) -> Sequence[Peer]:
        """Like `list_serving_peers`, but without the slow ones unless all are."""

    def list_peers_with_slots(self, model: str) -> Sequence[Peer]:
        """Return every other live process that advertises a free or preemptible slot of `model`."""

    def sum_peer_loads(self, model: str) -> PoolLoad:
        """Return the sum of each field over the pools of all other live processes."""

    def get_peer(self, process_id: ProcessId) -> Peer | None: ...

    def take_introducer_ids(self) -> list[ProcessId]:
        """Return the live peers that have introduced themselves since the last call: they may not hear this process."""

    def publish_load(self, load: ProcessLoad) -> None: ...

    def announce_to_peers(self, topic: str, payload: bytes) -> None:
        """Deliver `payload` to the subscriber of `topic` in every reachable peer, within about a second."""

    def subscribe_to_topic(self, topic: str, receive_payload: Callable[[bytes], None]) -> None: ...
