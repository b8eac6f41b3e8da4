"""What all replicas of one process share."""

from collections.abc import Callable
from dataclasses import dataclass
from random import Random

from nobleflow.journal.config import JournalConfig
from nobleflow.journal.health import MonitoredStorage, PeerHealth, RunningClock
from nobleflow.journal.interface import JournalObserver, Member
from nobleflow.journal.messages import JournalMessage
from nobleflow.journal.statistics import CommitDurations
from nobleflow.protocol.identifiers import ProcessId, SegmentId, get_segment_members


@dataclass(frozen=True, slots=True, kw_only=True)
class Context:
    member: Member
    config: JournalConfig
    clock: RunningClock
    random: Random
    storage: MonitoredStorage
    peers: PeerHealth
    observer: JournalObserver
    commit_durations: CommitDurations
    send_message: Callable[[ProcessId, JournalMessage], None]
    request_flush: Callable[[], None]

    def list_peers(self, segment_id: SegmentId) -> list[ProcessId]:
        return [member_id for member_id in get_segment_members(segment_id) if member_id != self.member.process_id]
