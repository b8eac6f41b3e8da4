"""What each process holds of a segment, and what the copies of all processes add up to.

A process with an empty disk does not know what it lacks, so only the comparison shows a missing copy.
"""

from collections.abc import Iterable, Mapping
from typing import Literal, NamedTuple

from msgspec import Struct

from nobleflow.journal.interface import LogPosition, SegmentPhase
from nobleflow.journal.journal import Journal
from nobleflow.journal.terms import is_forced_term
from nobleflow.journal.voter_configuration import REPLICA_COUNT, VoterConfiguration
from nobleflow.protocol.identifiers import ProcessId, SegmentId, count_routers

CopyState = Literal["lagging", "following", "leading", "repairing", "fetching", "closed", "deleted"]
"""The first four are of an open segment. `repairing` is a leader of which a voter does not serve.

A copy that is `lagging` or `fetching` is incomplete.
"""


class SegmentCopy(Struct, tag=True):
    """What one member holds of a segment. The answer to both segment requests."""

    phase: SegmentPhase
    is_leader: bool
    """It leads, and its entries commit."""
    can_write: bool
    log_position: LogPosition | None
    """The greatest is the best copy."""
    configuration: VoterConfiguration | None
    holder_ids: list[ProcessId]
    """The processes that hold the segment or have held it."""

    def is_forced_leader(self) -> bool:
        """A leader's log ends with an entry of its own term."""
        return self.is_leader and self.log_position is not None and is_forced_term(self.log_position.last_term)


class SegmentFaults(NamedTuple):
    unavailable_ids: set[SegmentId]
    """Open segments in which no leader commits."""
    degraded_ids: set[SegmentId]
    """Segments of which fewer than three routers have a complete copy."""
    repairing_ids: set[SegmentId]
    """Open segments that commit without one of their voters, and would need it after the crash of another."""


def describe_copy(journal: Journal, segment_id: SegmentId) -> SegmentCopy:
    return SegmentCopy(
        phase=journal.get_phase(segment_id),
        is_leader=journal.can_commit(segment_id),
        can_write=journal.can_write_log(),
        log_position=journal.get_log_position(segment_id),
        configuration=journal.get_configuration(segment_id),
        holder_ids=list(journal.list_holders(segment_id)),
    )


def list_copy_states(journal: Journal, queried_ids: Iterable[SegmentId]) -> dict[SegmentId, CopyState]:
    """Cover all open and closed segments, and the deleted ones among `queried_ids`."""
    states: dict[SegmentId, CopyState] = {key: "deleted" for key in queried_ids if journal.get_phase(key) == "deleted"}
    for segment_id in journal.list_closed_segments():
        states[segment_id] = "closed" if journal.get_phase(segment_id) == "closed" else "fetching"
    for segment_id in journal.list_open_segments():
        voter_count = len(journal.find_members(segment_id))
        if journal.can_commit(segment_id):
            states[segment_id] = "leading" if journal.count_serving_members(segment_id) == voter_count else "repairing"
        else:
            is_following = journal.get_phase(segment_id) == "active" and journal.get_leader(segment_id) is not None
            states[segment_id] = "following" if is_following else "lagging"
    return states


def find_segment_faults(states_by_process: Mapping[ProcessId, Mapping[SegmentId, CopyState]]) -> SegmentFaults:
    copies: dict[SegmentId, dict[ProcessId, CopyState]] = {}
    for process_id, states in states_by_process.items():
        for segment_id, state in states.items():
            copies.setdefault(segment_id, {})[process_id] = state
    faults = SegmentFaults(set(), set(), set())
    for segment_id, holders in copies.items():
        if set(holders.values()) <= {"lagging", "following"}:
            faults.unavailable_ids.add(segment_id)
        if "repairing" in holders.values():
            faults.repairing_ids.add(segment_id)
        complete_ids = [process_id for process_id, state in holders.items() if state not in ("lagging", "fetching")]
        if count_routers(complete_ids) < REPLICA_COUNT and "deleted" not in holders.values():
            faults.degraded_ids.add(segment_id)
    return faults


def select_best_copy(copies: Mapping[ProcessId, SegmentCopy]) -> ProcessId | None:
    """Return the member that can close the segment by force and loses the least. Another may store its entries."""
    ranks = {key: (copy.log_position, copy.can_write) for key, copy in copies.items() if copy.log_position}
    return max(ranks, key=ranks.__getitem__) if any(can_write for _, can_write in ranks.values()) else None
