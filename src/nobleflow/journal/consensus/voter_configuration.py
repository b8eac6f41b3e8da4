"""Who the members of an open segment are. The log decides each change; see journal/member-replacement.md."""

from typing import Annotated

import msgspec

from nobleflow.journal.interface import LogPosition, Member
from nobleflow.protocol.identifiers import ProcessId, SegmentId, get_segment_members

REPLICA_COUNT = 3

ProcessIdField = Annotated[ProcessId, msgspec.Meta(ge=0, lt=1 << 40)]


class VoterConfiguration(msgspec.Struct, array_like=True, frozen=True, gc=False):
    """This is a stored format. A configuration outside a log entry is always committed."""

    generation: Annotated[int, msgspec.Meta(ge=0, lt=1 << 62)]
    member_ids: Annotated[tuple[ProcessIdField, ...], msgspec.Meta(min_length=2, max_length=REPLICA_COUNT)]
    added_ids: tuple[ProcessIdField, ...] = ()
    """The present and former members that the segment id does not name."""
    added_boot_id: int | None = None
    """If this generation adds a member, which is the last: its boot at the time of the proposal."""
    retained_boot_ids: tuple[int, ...] = ()
    """The same for the two members that it keeps, of which the first is the proposer."""
    is_arbitrated: bool = False
    """A recovery needs the ledger, because it has decided this generation or may decide the next one."""
    sealed_position: tuple[int, int] | None = None
    """If the ledger has decided this generation: a term and an index after which no earlier one has a commit.

    Its boot ids then only identify the members' disks.
    """

    def has_vacancy(self) -> bool:
        return len(self.member_ids) < REPLICA_COUNT

    def get_named_boot_id(self, process_id: ProcessId, header_boot_ids: tuple[int, ...]) -> int | None:
        """That boot is older than the generation, so it has lost nothing of it and need not recover."""
        boot_ids = (*self.retained_boot_ids, self.added_boot_id) if self.generation else header_boot_ids
        return dict(zip(self.member_ids, boot_ids, strict=False)).get(process_id)

    def is_valid(self, segment_id: SegmentId) -> bool:
        if self.generation == 0 and self != build_first_configuration(segment_id):
            return False
        return len(set(self.member_ids).intersection(list_holders(segment_id, self.added_ids))) == len(self.member_ids)

    def build_successor(
        self,
        segment_id: SegmentId,
        retained: tuple[Member, Member],
        added: Member | None,
        *,
        can_arbitrate: bool = False,
        sealed_position: LogPosition | None = None,
    ) -> "VoterConfiguration":
        """With `sealed_position`, `added` may be the present third member."""
        member_ids = tuple(member.process_id for member in (*retained, added) if member)
        kept_ids = set(member_ids[: 2 if sealed_position else REPLICA_COUNT]) & set(self.member_ids)
        assert kept_ids == set(member_ids[:2]), f"{member_ids=} must keep two of {self}"
        return VoterConfiguration(
            self.generation + 1,
            member_ids,
            list_holders(segment_id, self.added_ids + member_ids)[REPLICA_COUNT:],
            added.boot_id if added else None,
            tuple(member.boot_id for member in retained),
            is_arbitrated=sealed_position is not None or (can_arbitrate and added is None),
            sealed_position=(sealed_position.last_term, sealed_position.last_index) if sealed_position else None,
        )


def build_first_configuration(segment_id: SegmentId) -> VoterConfiguration:
    return VoterConfiguration(0, get_segment_members(segment_id))


def list_holders(segment_id: SegmentId, added_ids: tuple[ProcessId, ...]) -> tuple[ProcessId, ...]:
    """Return the named members and then the added ones, each once. All of them keep the segment once it is closed."""
    return tuple(dict.fromkeys(get_segment_members(segment_id) + added_ids))


encode_configuration = msgspec.msgpack.Encoder().encode
decode_configuration = msgspec.msgpack.Decoder(VoterConfiguration).decode
