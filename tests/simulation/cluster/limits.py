"""Random values for the product's internal thresholds, so that a small cluster reaches what only a large one would.

No promise may depend on any of them. A name that no longer exists fails every seed.
"""

from contextlib import ExitStack, contextmanager
from unittest.mock import patch

_ALTERNATIVES = [
    # From this many readers on, a process is in the batched mode.
    [
        {"router.core_load._IDLE_STREAM_COUNT": -1, "router.core_load._BUSY_STREAM_COUNT": 0},
        {"router.core_load._IDLE_STREAM_COUNT": 0, "router.core_load._BUSY_STREAM_COUNT": 3},
    ],
    [{"streams.segments._MAX_ENTRY_BYTES": 1}, {"streams.segments._MAX_ENTRY_BYTES": 200}],
    [{"streams.subscriptions._BACKLOG_TOKENS": 3}, {"streams.subscriptions._BACKLOG_TOKENS": 16}],
    [{"streams.dispatcher._CACHED_STREAM_COUNT": 1}],
    [{"journal.leadership.MAX_APPEND_BYTES": 300}],
    [{"journal.segment_log.MAX_CACHED_DURABLE_ENTRIES": 2}],
    [{"journal.journal.MAX_EAGER_APPLY_COUNT": 1}],
    [{"journal.anti_entropy.MAX_REQUESTED_ITEMS": 2}],
    [{"journal.write_ahead_log.MAX_FILE_AGE_SECONDS": 2.0}],
    [{"worker.job.MAX_RUN_TOKENS": 2}],
]


@contextmanager
def randomize_limits(random):
    """Each group keeps its production values in half of the runs."""
    with ExitStack() as patches:
        for alternatives in _ALTERNATIVES:
            if random.random() < 0.5:
                for name, value in random.choice(alternatives).items():
                    patches.enter_context(patch(f"nobleflow.{name}", value))
        yield
