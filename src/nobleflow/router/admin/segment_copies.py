"""What each process holds of a segment, and what the copies of all processes add up to.

A process with an empty disk does not know what it lacks, so only the comparison shows a missing copy.
"""

from collections.abc import Iterable, Mapping
from typing import Literal, NamedTuple

from msgspec import Struct

from nobleflow.journal.consensus.terms import is_forced_term
from nobleflow.journal.consensus.voter_configuration import REPLICA_COUNT, VoterConfiguration
from nobleflow.journal.interface import LogPosition, SegmentPhase
from nobleflow.journal.journal import Journal
from nobleflow.protocol.identifiers import ProcessId, SegmentId, count_routers, get_segment_members

CopyState = Literal[
    "lagging", "following", "stalled", "leading", "repairing", "fetching", "writing", "closed", "deleted"
]
"""The first five are of an open segment. A `stalled` leader cannot commit, and a `repairing` one lacks a voter.

A copy that is `lagging` or `fetching` is incomplete. So is a `writing` one, which is served partly from memory.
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
    leader_id: ProcessId | None = None
    has_archive: bool = False
    """It has all items of the closed segment, even if it does not serve them yet."""

    def is_forced_leader(self) -> bool:
        """A leader's log ends with an entry of its own term."""
        return self.is_leader and self.log_position is not None and is_forced_term(self.log_position.last_term)


class SegmentFaults(NamedTuple):
    unavailable_ids: set[SegmentId]
    """Open segments in which no leader commits, and closed ones that no holder serves."""
    degraded_ids: dict[SegmentId, list[ProcessId]]
    """Segments of which fewer than three routers have a complete copy, each with the processes that have one."""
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
        leader_id=journal.get_leader(segment_id),
        has_archive=journal.has_closed_archive(segment_id),
    )


def list_copy_states(journal: Journal, queried_ids: Iterable[SegmentId]) -> dict[SegmentId, CopyState]:
    """Cover all open and closed segments, and the deleted ones among `queried_ids`."""
    states: dict[SegmentId, CopyState] = {key: "deleted" for key in queried_ids if journal.get_phase(key) == "deleted"}
    for segment_id in journal.list_closed_segments():
        if journal.get_phase(segment_id) != "closed":
            states[segment_id] = "fetching"
        else:
            states[segment_id] = "writing" if journal.is_archive_write_stalled(segment_id) else "closed"
    for segment_id in journal.list_open_segments():
        voter_count = len(journal.find_members(segment_id))
        if journal.can_commit(segment_id):
            states[segment_id] = "leading" if journal.count_serving_members(segment_id) == voter_count else "repairing"
        elif journal.is_leading(segment_id):
            states[segment_id] = "stalled"
        else:
            is_following = journal.get_phase(segment_id) == "active" and journal.get_leader(segment_id) is not None
            states[segment_id] = "following" if is_following else "lagging"
    return states


def find_segment_faults(states_by_process: Mapping[ProcessId, Mapping[SegmentId, CopyState]]) -> SegmentFaults:
    copies: dict[SegmentId, dict[ProcessId, CopyState]] = {}
    for process_id, states in states_by_process.items():
        for segment_id, state in states.items():
            copies.setdefault(segment_id, {})[process_id] = state
    faults = SegmentFaults(set(), {}, set())
    for segment_id, holders in copies.items():
        present_states = set(holders.values())
        if present_states <= {"lagging", "following", "stalled", "fetching"}:
            # A follower proves that a leader runs, although that one did not report the state of its voters.
            has_silent_leader = "following" in present_states and "stalled" not in present_states
            (faults.repairing_ids if has_silent_leader else faults.unavailable_ids).add(segment_id)
        if "repairing" in present_states:
            faults.repairing_ids.add(segment_id)
        complete_ids = [
            process_id for process_id, state in holders.items() if state not in ("lagging", "fetching", "writing")
        ]
        if count_routers(complete_ids) < REPLICA_COUNT and "deleted" not in present_states:
            faults.degraded_ids[segment_id] = complete_ids
    return faults


def select_member_copies(
    segment_id: SegmentId, answers: Mapping[ProcessId, SegmentCopy]
) -> dict[ProcessId, SegmentCopy | None]:
    """Return what each present member holds, or None for one that is not among `answers`."""
    copies = {key: copy for key, copy in answers.items() if key in copy.holder_ids}
    configurations = [copy.configuration for copy in copies.values() if copy.configuration]
    if configurations and not any(copy.has_archive or copy.phase == "deleted" for copy in copies.values()):
        member_ids = max(configurations, key=lambda configuration: configuration.generation).member_ids
    else:
        member_ids = get_segment_members(segment_id) + tuple(key for copy in copies.values() for key in copy.holder_ids)
    return {member_id: copies.get(member_id) for member_id in member_ids}


def select_best_copy(copies: Mapping[ProcessId, SegmentCopy]) -> ProcessId | None:
    """Return the member that can close the segment by force and loses the least. Another may store its entries."""
    ranks = {key: (copy.log_position, copy.can_write) for key, copy in copies.items() if copy.log_position}
    return max(ranks, key=ranks.__getitem__) if any(can_write for _, can_write in ranks.values()) else None
