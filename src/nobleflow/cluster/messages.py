"""The messages of the membership protocol."""

from msgspec import Struct

from nobleflow.cluster.interface import ProcessInfo
from nobleflow.protocol.identifiers import ProcessId

Heartbeat = tuple[ProcessId, int, int, float, bytes]
"""Process id, version, boot id, age in seconds, and ProcessLoad in MessagePack.

A higher version replaces a lower one. The age grows at every hop, so no two clocks are ever compared.
"""


class MemberRecord(Struct, array_like=True, gc=False):
    info: ProcessInfo
    heartbeat: Heartbeat


class Gossip(Struct, array_like=True, gc=False, tag="gossip"):
    heartbeats: list[Heartbeat]


class MemberQuery(Struct, array_like=True, gc=False, tag="member_query"):
    """Asks for the records of the boots that a `Gossip` named and its receiver does not know."""

    process_ids: list[ProcessId]


class MemberRecords(Struct, array_like=True, gc=False, tag="member_records"):
    records: list[MemberRecord]


MembershipMessage = Gossip | MemberQuery | MemberRecords
