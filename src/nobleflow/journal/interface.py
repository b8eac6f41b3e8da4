"""What the journal offers to the stream layer, and what it asks of it. Entries and archive items are opaque."""

from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass
from typing import Literal, Protocol

from nobleflow.protocol.identifiers import ProcessId, SegmentId

SegmentPhase = Literal["unknown", "recovering", "active", "closed", "deleted"]
ItemState = Literal["absent", "present", "expired", "deleted", "nonexistent"]
"""An `absent` item may still arrive. A `nonexistent` one is lacking in a closed segment."""


@dataclass(frozen=True, slots=True)
class Member:
    process_id: ProcessId
    boot_id: int


@dataclass(frozen=True, slots=True, order=True)
class LogPosition:
    """The end of one member's copy of a log. The greatest position is the most complete copy."""

    last_term: int
    last_index: int


class JournalObserver(Protocol):
    """The replicated state machine. Its methods may only add archive items and call the journal's getters."""

    def apply_entry(self, segment_id: SegmentId, payload: bytes) -> None:
        """Receive each committed entry once per boot, in order, unless a restored snapshot covers it."""

    def build_snapshot(self, segment_id: SegmentId) -> list[bytes]:
        """Return the result of the applied entries, without the archive items. Each part must fit in a frame."""

    def restore_snapshot(self, segment_id: SegmentId, parts: list[bytes]) -> None:
        """Replace the segment's state by one that any member built. This process does not lead the segment."""

    def find_entry_prompts(self, payload: bytes) -> Iterable[tuple[int, range]]:
        """Return the item index and the offsets of each prompt in an entry, in order. It may run on any thread.

        The journal overwrites a prompt once its item needs it no more. The entry may be applied again after that.
        """

    def find_snapshot_prompts(self, part_count: int, read_part: Callable[[int], bytes]) -> Iterable[tuple[int, int]]:
        """The same for a snapshot, which may be corrupt. Return item indexes, each with the part that is its prompt."""

    def inspect_items(self, segment_id: SegmentId, items: Iterable[bytes]) -> None:
        """Receive items of a peer or an earlier boot, so that whatever else their reading needs can be fetched."""

    def fetch_dependencies(self) -> int:
        """Continue those fetches, and return how many are incomplete. It is called periodically."""

    def fetch_deletions(self, segment_id: SegmentId, callback: Callable[[list[int]], None]) -> None:
        """Call back once, later, with the item indexes whose deletion the ledger had recorded before this call."""

    def record_deletion(self, segment_id: SegmentId, item_index: int) -> None:
        """Give the ledger a deletion that it lacks."""

    def start_leading(self, segment_id: SegmentId, leaderless_seconds: float) -> None:
        """This process took the segment over, or can commit again, and every earlier entry has been applied.

        Not called for the term that `open_segment` starts. `leaderless_seconds` have passed since the previous
        leader's next heartbeat was due; infinite if this member has heard no leader.
        """

    def stop_leading(self, segment_id: SegmentId) -> None:
        """Entries that were proposed and not yet applied may or may not commit."""

    def release_segment(self, segment_id: SegmentId) -> None:
        """The segment is closed or deleted, and no further entry will be applied."""


class JournalPort(Protocol):
    def open_segment(
        self, followers: tuple[Member, Member], unix_time: float, *, has_vacancy: bool = False
    ) -> SegmentId:
        """Start a segment that this process leads, at once. `unix_time` only becomes part of its id.

        With `has_vacancy`, so does the second follower, which starts as a removed member.
        """

    def propose_entry(self, segment_id: SegmentId, payload: bytes) -> None:
        """Append an entry. Allowed only between the start of leadership and `stop_leading`."""

    def confirm_leadership(self, segment_id: SegmentId, callback: Callable[[], None]) -> None:
        """Run `callback` once the observer has every entry that any leader had committed before this call.

        That takes the commit of a later entry. If the leadership ends first, `callback` is dropped.
        """

    def close_segment(self, segment_id: SegmentId) -> None:
        """Append the last entry. Each member that applies it makes its archive durable and drops the log."""

    def transfer_leadership(self, segment_id: SegmentId, excluded_ids: Collection[ProcessId] = ()) -> None:
        """Hand the segment to a caught-up follower outside `excluded_ids`, if any. Repeat until `stop_leading`."""

    def force_leadership(self, segment_id: SegmentId) -> None:
        """Lead with the local copy and commit without a quorum, which loses the entries that this copy lacks.

        `start_leading` follows. The segment never holds an election again, so the call must be repeated if this
        process restarts before the segment is closed. Raises ValueError if `get_log_position` returns None.
        """

    def is_log_unverified(self, segment_id: SegmentId) -> bool:
        """Return whether two members have recovered together, and no leader has called `mark_log_verified` since."""

    def mark_log_verified(self, segment_id: SegmentId) -> None:
        """The ledger has finished none of the open streams. The followers learn that with the next `Append`."""

    def mark_obsolete(self, segment_id: SegmentId) -> None:
        """The open segment has continued beyond this log. This boot then neither votes nor leads, except by force."""

    def get_log_position(self, segment_id: SegmentId) -> LogPosition | None:
        """Return None unless this member holds a log of the segment with which it could lead."""

    def write_archive_item(
        self, segment_id: SegmentId, item_index: int, data: bytes, *, has_prompt: bool = True
    ) -> None:
        """Store a result of `apply_entry`, the same on every member. It outlives the log by the retention period.

        Each item is written once. Indexes should be dense, because each index up to the highest takes memory.
        """

    def expect_archive_item(self, segment_id: SegmentId, item_index: int) -> None:
        """Replaces `write_archive_item` if the item needs an overwritten prompt. Peers have the item or its erasure."""

    def get_item_state(self, segment_id: SegmentId, item_index: int) -> ItemState: ...

    def read_archive_item(
        self, segment_id: SegmentId, item_index: int, callback: Callable[[bytes | None], None]
    ) -> None:
        """Call back, possibly at once, with the item, or with None if this member cannot supply an intact copy."""

    def delete_archive_item(self, segment_id: SegmentId, item_index: int) -> bool:
        """Erase the item on all holders, also if it is written later. Return whether two routers have stored that."""

    def is_closed_by_force(self, segment_id: SegmentId) -> bool:
        """Return whether `force-close` has revoked the segment in the ledger, as far as this process knows."""

    def get_phase(self, segment_id: SegmentId) -> SegmentPhase: ...

    def get_leader(self, segment_id: SegmentId) -> ProcessId | None: ...

    def get_quorum_silence_seconds(self, segment_id: SegmentId) -> float:
        """Return the time since a follower of a segment that is led here last answered."""

    def is_repairing(self) -> bool:
        """Return whether an open segment has a leader and fewer than three serving members, so it needs each."""

    def would_restart_lose_quorum(self, draining_ids: set[ProcessId], overlapping_ids: set[ProcessId]) -> bool:
        """Return whether one voter of a segment is absent, and the other drains or has not recovered from a drain.

        `overlapping_ids` drained at the same time as this process and have not restarted. If both followers are among
        them and have resigned, the cluster is shutting down, and no restart is expected.
        """

    def list_election_peers(self) -> set[ProcessId]:
        """Return the other members of the leaderless segments in which a restart would weaken this process's vote."""

    def list_open_segments(self) -> list[SegmentId]: ...

    def list_peers_needed_after_restart(self, *, includes_recovering: bool) -> dict[SegmentId, list[ProcessId]]:
        """Return the peers in those segments of three members in which no leader holds or can take a resignation.

        `includes_recovering` adds the segments in which this member is recovering and has no leader.
        """

    def resign(self, *, keeps_leadership: bool = False) -> None:
        """Call this before a graceful exit. A leader can then recover the next boot without the third member."""

    def has_unconfirmed_resignation(self) -> bool: ...

    def has_preceding_follower(self, process_ids: Collection[ProcessId]) -> bool: ...

    def is_peer_failing(self, process_id: ProcessId) -> bool:
        """Return whether that process recently failed to acknowledge entries in time, or its link was reset."""

    def is_storage_healthy(self) -> bool:
        """Return False while the local disk is nearly full or failing, or is slow and the cluster has quick ones."""

    def is_recovered(self) -> bool:
        """Return whether this process has recovered in every open segment and has verified its archives.

        An item that no peer can supply does not count, because waiting would not help.
        """
