"""Random values for the product's internal thresholds, so that a small cluster reaches what only a large one would.

No promise may depend on any of them. A name that no longer exists fails every seed.
"""

from contextlib import ExitStack, contextmanager
from random import Random
from unittest.mock import patch

from nobleflow.protocol.simulated_model import FIRST_BYTE_TOKEN_ID
from nobleflow.worker.simulated_text import generate_tokens

_UNUSUAL_TEXTS = ['"', "\\", "\n\n", "\r", "\0", "\x1b", "\u2028", "\x85", "data: ", "é", "🌊", "s t", "eeex"]
_UNUSUAL_BYTES = [*(text.encode() for text in _UNUSUAL_TEXTS), b"\xff", b"\x80", b"\xc0\xaf", b"\xe2\x82", b"\xf4\x90"]


def generate_mixed_tokens(request, prefix_token_ids, nonce, token_count):
    """Replace some words by single bytes, which spell what an encoder must escape, and invalid UTF-8."""
    token_ids, random = generate_tokens(request, prefix_token_ids, nonce, token_count), Random(nonce)
    for index in range(1, token_count, 6):
        token_ids[index:index] = [FIRST_BYTE_TOKEN_ID + byte for byte in random.choice(_UNUSUAL_BYTES)]
    return token_ids[:token_count]


_ALTERNATIVES = [
    # From this many readers on, a process is in the batched mode.
    [
        {"router.core.load._IDLE_STREAM_COUNT": -1, "router.core.load._BUSY_STREAM_COUNT": 0},
        {
            "router.core.load._IDLE_STREAM_COUNT": 0,
            "router.core.load._BUSY_STREAM_COUNT": 3,
            "router.core.load._LOADED_STREAM_COUNT": 2,
            "streams.segments.table._TAKEOVER_SECONDS_PER_STREAM": 0.1,
        },
    ],
    [{"streams.segments.table._MAX_ENTRY_BYTES": 1}, {"streams.segments.table._MAX_ENTRY_BYTES": 200}],
    [{"streams.leader.subscriptions._BACKLOG_TOKENS": 3}, {"streams.leader.subscriptions._BACKLOG_TOKENS": 16}],
    [
        {
            "streams.readers.ended_streams._CACHED_STREAM_COUNT": 1,
            "streams.leader.stream_leader._MIN_DEFERRAL_SECONDS": 0,
        }
    ],
    [{"journal.consensus.leadership.MAX_APPEND_BYTES": 300}],
    [{"journal.consensus.segment_log.RECENT_ENTRY_COUNT": 2}],
    [
        {"journal.consensus.compaction.SNAPSHOT_INTERVAL_SECONDS": 0.3},
        {"journal.consensus.compaction.SNAPSHOT_INTERVAL_SECONDS": 2.0},
    ],
    [{"journal.consensus.snapshot_transfer.MAX_REPLY_BYTES": 2000}],
    [{"journal.consensus.replica_set.MAX_EAGER_APPLY_COUNT": 1}],
    [{"journal.archive.anti_entropy.MAX_REQUESTED_ITEMS": 2}],
    [{"journal.storage.write_ahead_log.MAX_FILE_AGE_SECONDS": 2.0}],
    [
        {
            "streams.segments.redundancy.REPLACE_AFTER_SECONDS": 0.25,
            "streams.segments.redundancy.VACATE_AFTER_SECONDS": 0.5,
        },
        {
            "streams.segments.redundancy.REPLACE_AFTER_SECONDS": 1.0,
            "streams.segments.redundancy.CANDIDATE_AFTER_SECONDS": 0,
        },
    ],
    [{"journal.archive.scrubber.PASS_INTERVAL_SECONDS": 1.0}],
    [{"worker.job.MAX_RUN_TOKENS": 2}],
    # Regions of the arenas grow, move and are reused.
    [
        {
            "dataplane.tables._MIN_REGION_SIZE": 2,
            "dataplane.token_store._INITIAL_CAPACITY": 1,
            "dataplane.readers._INITIAL_TEXT_BYTES": 1,
        }
    ],
    [{"worker.simulated.generate_tokens": generate_mixed_tokens}],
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
