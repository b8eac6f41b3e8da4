"""Settings of the sans-I/O core."""

from typing import Annotated

from msgspec import Meta

from nobleflow.journal.config import JournalConfig
from nobleflow.protocol.timeouts import MAX_TICK_SECONDS
from nobleflow.scheduling.config import PositiveSeconds
from nobleflow.streams.config import StreamConfig

_JOURNAL_DEFAULTS = JournalConfig()


class CoreConfig(StreamConfig, kw_only=True, frozen=True):
    retention_seconds: PositiveSeconds = _JOURNAL_DEFAULTS.retention_seconds
    """How long a stream's tokens stay readable after it has ended, at least."""
    election_timeout_seconds: Annotated[PositiveSeconds, Meta(le=1)] = _JOURNAL_DEFAULTS.election_timeout_seconds
    """Silence after which followers replace a segment's leader."""
    journal_min_free_bytes: Annotated[int, Meta(gt=0)] = _JOURNAL_DEFAULTS.journal_min_free_bytes
    """With less free disk space, the router takes no new streams."""
    max_flush_interval_seconds: Annotated[float, Meta(ge=0, le=MAX_TICK_SECONDS)] = 0.05
    """Time between two journal batches under load. It is half as long again while the CPU is nearly full."""

    def build_journal_config(self) -> JournalConfig:
        return JournalConfig(
            retention_seconds=self.retention_seconds,
            election_timeout_seconds=self.election_timeout_seconds,
            journal_min_free_bytes=self.journal_min_free_bytes,
        )
