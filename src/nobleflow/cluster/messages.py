"""The messages of the membership protocol."""

from msgspec import Struct

from nobleflow.cluster.interface import ProcessInfo
from nobleflow.protocol.identifiers import ProcessId


class Heartbeats(Struct, array_like=True, gc=False):
    """The latest heartbeats of one or more processes, as little-endian arrays with a row for each."""

    process_ids: bytes
    """int64."""
    boot_ids: bytes
    """int64."""
    versions: bytes
    """int64. A higher version replaces a lower one."""
    age_seconds: bytes
    """float32. The age grows at every hop, so no two clocks are ever compared."""
    loads: dict[str, bytes]
    """float32 matrices: that of the processes under "", and that of each model's pools. A release may add columns."""

    def __post_init__(self) -> None:
        column_bytes = len(self.age_seconds)
        sizes = {len(self.process_ids), len(self.boot_ids), len(self.versions), 8 * (column_bytes // 4)}
        if (
            not column_bytes
            or sizes != {2 * column_bytes}
            or any(len(data) % column_bytes for data in self.loads.values())
        ):
            raise ValueError("the arrays of Heartbeats must have the same number of rows, and at least one")


class MemberRecord(Struct, array_like=True, gc=False):
    info: ProcessInfo
    heartbeat: Heartbeats


class Announcement(Struct, array_like=True, gc=False):
    announcement_id: int
    topic: str
    payload: bytes
    hop_limit: int = 64
    """Ends the forwarding even if processes have forgotten the id."""


class Gossip(Struct, array_like=True, gc=False, tag="gossip"):
    heartbeats: Heartbeats
    announcements: list[Announcement] = []
    digest: int | None = None
    """Of the sender's copy of a set that every process must have. Only the periodic rounds carry it."""


class GossipRequest(Struct, array_like=True, gc=False, tag="gossip_request"):
    """Asks for a `Gossip`, because a live process's heartbeat is overdue."""


class MemberQuery(Struct, array_like=True, gc=False, tag="member_query"):
    """Asks for the records of the boots that a `Gossip` named and its receiver does not know."""

    process_ids: list[ProcessId]


class MemberRecords(Struct, array_like=True, gc=False, tag="member_records"):
    infos: list[ProcessInfo]
    heartbeats: Heartbeats


MembershipMessage = Gossip | GossipRequest | MemberQuery | MemberRecords
