"""What a stream's leader needs from its process and from its segment."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field
from typing import TYPE_CHECKING, Protocol

from nobleflow.cluster.lease_grants import GrantTable
from nobleflow.cluster.outbox import Outbox
from nobleflow.dataplane.token_store import TokenStore
from nobleflow.dataplane.writers import WriterRow, WriterTable
from nobleflow.protocol.clock import Clock
from nobleflow.protocol.ledger import ClusterMetadata, WalletLedger
from nobleflow.protocol.streams import Assignment, NewStream
from nobleflow.protocol.versions import ClusterVersion
from nobleflow.scheduling.caches.deletions import CacheDeletions
from nobleflow.scheduling.handoff import HandoffContext
from nobleflow.streams.admission.prompt_quota import PromptQuota
from nobleflow.streams.admission.unpaid_work import UnpaidWork
from nobleflow.streams.config import StreamConfig
from nobleflow.streams.metrics import StreamMetrics
from nobleflow.streams.records import Record
from nobleflow.streams.vocabularies import VocabularyCatalog

if TYPE_CHECKING:
    from nobleflow.streams.leader.grammars import GrammarVerification
    from nobleflow.streams.leader.stream_leader import StreamLeader
    from nobleflow.streams.readers.reader import Reader


class RecordSink(Protocol):
    number: int
    is_forced: bool
    """An operator closes the segment, whose journal may have lost committed entries."""
    missed_heartbeat_at: float

    def holds_next_token(self, writer: WriterRow) -> bool:
        """Return whether that token waits before the fence, because a commit is late."""

    def release_early_runs(self, writer: WriterRow) -> bool:
        """Pass them to the fence with the next proposal. Return False if the writer's next token is not among them."""

    def append_record(self, record: Record, size_bytes: int = 0) -> None: ...

    def get_quorum_silence_seconds(self) -> float: ...

    def convert_to_unix_time(self, monotonic_time: float) -> float: ...

    def watch_tokens(self, leader: "StreamLeader") -> None:
        """Call its `announce_committed_tokens` and `handle_delivered_tokens` around each delivery of its tokens."""

    def unwatch_tokens(self, leader: "StreamLeader") -> None: ...


@dataclass(slots=True)
class LeaderContext:
    """What all streams that a process leads share."""

    config: StreamConfig
    clock: Clock
    outbox: Outbox
    ledger: WalletLedger
    metadata: ClusterMetadata
    cluster_version: ClusterVersion
    handoffs: HandoffContext
    metrics: StreamMetrics
    streams: dict[str, "StreamLeader"]
    local_readers: Mapping[int, "Reader"]
    vocabularies: VocabularyCatalog
    token_store: TokenStore
    writers: "WriterTable[StreamLeader]"
    prompt_quota: PromptQuota
    grammars: "GrammarVerification"
    cache_deletions: CacheDeletions
    unpaid_work: UnpaidWork
    reader_grants: GrantTable = field(default_factory=GrantTable)
    handoff_deadlines: dict["StreamLeader", float] = field(default_factory=dict)
    """When to call `advance_handoff`, for the streams that cannot wait for the periodic check."""
    is_stream_revoked: Callable[[NewStream], bool] = lambda _: False
    awaits_revocations: bool = False
    """This process was paused, and may have missed one."""
    is_payee_revoked: Callable[[Assignment, bool], bool] = lambda *_: False
