"""What all replicas of one process share."""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from random import Random

from nobleflow.journal.catch_up_queue import CatchUpQueue
from nobleflow.journal.config import JournalConfig
from nobleflow.journal.consensus.confirmation import GenerationRecorder
from nobleflow.journal.consensus.fences import SegmentFences
from nobleflow.journal.consensus.health import MonitoredStorage, PeerHealth
from nobleflow.journal.consensus.voter_configuration import REPLICA_COUNT, list_holders
from nobleflow.journal.interface import JournalObserver, Member
from nobleflow.journal.messages import JournalMessage
from nobleflow.journal.rate_limit import RateLimit
from nobleflow.journal.statistics import CommitDurations
from nobleflow.protocol.identifiers import ProcessId, SegmentId
from nobleflow.protocol.pauses import RunningClock
from nobleflow.protocol.versions import ARBITRATION_VERSION, ClusterVersion


@dataclass(frozen=True, slots=True, kw_only=True)
class Context:
    member: Member
    config: JournalConfig
    clock: RunningClock
    random: Random
    storage: MonitoredStorage
    peers: PeerHealth
    fences: SegmentFences
    record_generation: GenerationRecorder
    cluster_version: ClusterVersion
    catch_up_limit: RateLimit
    """Of received bytes."""
    catch_up_queue: CatchUpQueue
    observer: JournalObserver
    commit_durations: CommitDurations
    send_message: Callable[[ProcessId, JournalMessage], None]
    request_flush: Callable[[], None]
    get_timeout_factor: Callable[[Iterable[ProcessId]], float]
    """It multiplies a wait for these peers, while their messages or those of several routers are late."""
    expects_slow_commits: Callable[[], bool]
    get_busy_ratio: Callable[[], float]
    added_ids: dict[SegmentId, tuple[ProcessId, ...]] = field(default_factory=dict)
    """The holders that a segment's id does not name. The catalog stores this."""

    def can_arbitrate(self) -> bool:
        return self.cluster_version.value >= ARBITRATION_VERSION

    def get_election_timeout(self, peer_ids: Iterable[ProcessId] = ()) -> float:
        return self.config.election_timeout_seconds * self.get_timeout_factor(peer_ids)

    def list_other_holders(self, segment_id: SegmentId) -> list[ProcessId]:
        """Return the other processes that are or were members, or were given a copy after the close."""
        holder_ids = list_holders(segment_id, self.added_ids.get(segment_id, ()))
        return [holder_id for holder_id in holder_ids if holder_id != self.member.process_id]

    def add_holders(self, segment_id: SegmentId, process_ids: tuple[ProcessId, ...]) -> bool:
        """Return whether one of them is new."""
        known_ids = self.added_ids.get(segment_id, ())
        added_ids = list_holders(segment_id, known_ids + process_ids)[REPLICA_COUNT:] if process_ids else known_ids
        if added_ids != known_ids:
            self.added_ids[segment_id] = added_ids
        return added_ids != known_ids
