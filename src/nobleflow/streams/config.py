"""Settings of the stream layer."""

from typing import Annotated

from msgspec import Meta

from nobleflow.scheduling.config import PositiveSeconds, SchedulingConfig

MAX_SEGMENT_DURATION_SECONDS = 60


class StreamConfig(SchedulingConfig, kw_only=True, frozen=True):
    resume_window_seconds: PositiveSeconds = 300.0
    """How long a stream without a reader waits before it ends as abandoned."""
    segment_duration_seconds: Annotated[PositiveSeconds, Meta(le=MAX_SEGMENT_DURATION_SECONDS)] = 30.0
    """How long a journal segment receives new streams. A busy process takes up to twice as long."""
    max_wallet_prompt_bytes: Annotated[int, Meta(gt=0)] = 32 << 20
    """Per wallet and process: of streams without a reader, and again of stored prompts.

    All wallets together get 32 times as much. Beyond it, requests get 429.
    """
