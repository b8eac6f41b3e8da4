"""What the handoff may read of a stream. It changes nothing through this view."""

from collections.abc import Sequence

from nobleflow.dataplane.tables import RowField
from nobleflow.dataplane.writers import WriterRow
from nobleflow.protocol.streams import Assignment
from nobleflow.protocol.worker import is_long_request
from nobleflow.streams.leader.context import RecordSink
from nobleflow.streams.leader.grammars import GrammarVerification
from nobleflow.streams.state import StreamState


class StreamView:
    """Implements ManagedStream. It is valid until the writer's row is released."""

    __slots__ = ("_grammars", "_has_long_request", "_segment", "_state", "receipt", "request", "row")

    max_tokens = RowField[int]()
    next_offset = RowField[int]()
    last_token_at = RowField[float]()
    holds_early_runs = RowField[bool]()

    def __init__(self, segment: RecordSink, state: StreamState, row: WriterRow, grammars: GrammarVerification) -> None:
        self._grammars = grammars
        self._segment = segment
        self._state = state
        self._has_long_request: bool | None = None
        self.row = row
        self.receipt = state.opening.receipt
        self.request = state.opening.request

    @property
    def writer_handle(self) -> int:
        return self.row.handle

    @property
    def awaits_verdict(self) -> bool:
        row = self.row
        return self._segment.holds_next_token(row) or (row.matcher_index != 0 and self._grammars.awaits_verdict(row))

    @property
    def has_long_request(self) -> bool:
        """It is computed at the first use, which most streams of a takeover never have."""
        if self._has_long_request is None:
            self._has_long_request = is_long_request(self.request.generation_request)
        return self._has_long_request

    @property
    def missed_heartbeat_at(self) -> float:
        return self._segment.missed_heartbeat_at

    @property
    def is_accepted(self) -> bool:
        return self._state.info is not None

    @property
    def assignments(self) -> Sequence[Assignment]:
        return self._state.assignments

    @property
    def has_lent_slot(self) -> bool:
        return self._state.has_lent_slot

    @property
    def prompt_token_count(self) -> int:
        return self._state.prompt_token_count or self.request.prompt_token_estimate

    @property
    def context_token_count(self) -> int:
        return self.prompt_token_count + self._state.token_count

    def get_quorum_silence_seconds(self) -> float:
        return self._segment.get_quorum_silence_seconds()

    def release_early_runs(self) -> bool:
        return self.row.holds_early_runs and self._segment.release_early_runs(self.row)

    def read_token_ids(self, start_offset: int) -> list[int]:
        if start_offset >= self._state.token_count:
            return []
        token_ids: list[int] = self._state.token_log.get_view().token_ids[start_offset:].tolist()
        return token_ids
