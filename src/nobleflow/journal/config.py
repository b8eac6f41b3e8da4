"""Settings of the journal."""

import msgspec


class JournalConfig(msgspec.Struct, kw_only=True, frozen=True):
    retention_seconds: float = 600.0
    """How long the archive of a closed segment stays readable."""
    election_timeout_seconds: float = 0.5
    """The silence after which followers replace a leader. A leader without a quorum steps down after 1.5 times this."""
    journal_file_bytes: int = 16 << 20
    """The size at which the write-ahead log starts a new file."""
    journal_window_bytes: int = 4 << 20
    """The most entry bytes that a follower may leave unacknowledged in one segment."""
    journal_catch_up_bytes_per_second: int = 8 << 20
    """The rate at which a process fetches the snapshots and archives that it lacks, and at which it sends them."""
    journal_buffer_bytes: int = 16 << 20
    """The unwritten bytes, of the log or of archives, above which a follower stops taking more.

    A leader keeps as many bytes of a segment's entries for a follower that is behind.
    """
    journal_slow_write_seconds: float = 0.5
    """A log write that takes longer marks the disk as unhealthy."""
    journal_min_free_bytes: int = 256 << 20
    """Less free space marks the disk as unhealthy."""

    def __post_init__(self) -> None:
        for name in JournalConfig.__struct_fields__:
            if not getattr(self, name) > 0:
                raise ValueError(f"{name}={getattr(self, name)} must be greater than 0")
        if self.journal_file_bytes > 1 << 30:
            raise ValueError(f"journal_file_bytes={self.journal_file_bytes} must be at most {1 << 30}")
