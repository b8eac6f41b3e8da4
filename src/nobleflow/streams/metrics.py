"""Counters of one process since its start."""

from bisect import bisect_left
from typing import TYPE_CHECKING

from msgspec import Struct, field

from nobleflow.streams.leader.stalls import measure_first_token

if TYPE_CHECKING:
    from nobleflow.streams.state import StreamState

STALL_BUCKET_SECONDS = (0.05, 0.1, 0.2, 0.3, 0.45, 0.6, 0.8, 0.9, 1.0, 1.25, 1.5, 2.0, 3.0, 5.0, 10.0, 20.0)


class Histogram(Struct):
    bucket_counts: list[int] = field(default_factory=lambda: [0] * (len(STALL_BUCKET_SECONDS) + 1))
    """Not cumulative. One count for each upper bound in STALL_BUCKET_SECONDS, then one for greater values."""
    sum_seconds: float = 0.0

    def record_value(self, seconds: float) -> None:
        self.bucket_counts[bisect_left(STALL_BUCKET_SECONDS, seconds)] += 1
        self.sum_seconds += seconds

    def record_infinity(self) -> None:
        """The sum stays finite, so that its rate remains usable."""
        self.bucket_counts[-1] += 1


class StreamMetrics(Struct):
    accepted_stream_count: int = 0
    """Streams whose reservation committed."""
    delivered_token_count: int = 0
    """Tokens committed to the journal."""
    takeover_count: int = 0
    """Segments taken over from another leader."""
    settlement_conflict_count: int = 0
    """Settlements that contradicted the ledger. Any value above 0 needs an operator."""
    pending_settlement_count: int = 0
    """Ended streams whose settlement is not confirmed yet."""
    completed_stream_seconds: float = 0.0
    refusal_counts: dict[str, int] = {}
    """Refused requests for a new stream, by error code."""
    handoff_counts: dict[str, int] = {}
    """Handoffs, by the condition of the replaced worker."""
    invalid_output_counts: dict[str, int] = {}
    """Workers that were replaced for output that cannot be true, by violation."""
    end_counts: dict[str, int] = {}
    """Ended streams, by reason."""
    stall: Histogram = field(default_factory=Histogram)
    """Each ended stream's longest wait between two tokens, across leaders. An interruption is infinite."""
    handoff_stall: Histogram = field(default_factory=Histogram)
    """The same, for the streams that were handed off or interrupted."""
    first_token: Histogram = field(default_factory=Histogram)
    """The time from a stream's acceptance to its first token."""
    denial_counts: dict[str, int] = {}
    """Requests that found no slot, by model."""
    prompt_token_count: int = 0
    cached_prompt_token_count: int = 0
    """Both are of the ended streams."""

    def count_accepted_stream(self) -> None:
        self.accepted_stream_count += 1

    def count_pending_settlement(self, change: int) -> None:
        self.pending_settlement_count += change

    def count_settlement_conflict(self) -> None:
        self.settlement_conflict_count += 1

    def record_end(self, state: "StreamState") -> None:
        assert state.end is not None
        increment_count(self.end_counts, state.end.reason)
        self.prompt_token_count += state.prompt_token_count
        self.cached_prompt_token_count += state.cached_token_count
        if (seconds := measure_first_token(state.token_log.row, state.accepted_at)) is not None:
            self.first_token.record_value(seconds)
            if state.end.reason in ("stop", "length"):
                self.completed_stream_seconds += max(seconds, state.token_log.row.waiting_since - state.accepted_at)
        if state.end.is_interrupted:
            self.stall.record_infinity()
            self.handoff_stall.record_infinity()
        elif state.end.token_count > 1:
            self.stall.record_value(state.token_log.row.stall_seconds)
            if state.epoch > 1:
                self.handoff_stall.record_value(state.token_log.row.stall_seconds)


def increment_count(counts: dict[str, int], label: str) -> None:
    counts[label] = counts.get(label, 0) + 1
