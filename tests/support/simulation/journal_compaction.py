"""Set-up and checks that the tests of journal compaction share."""

from nobleflow.journal.consensus.compaction import SNAPSHOT_INTERVAL_SECONDS
from nobleflow.journal.consensus.segment_log import RECENT_ENTRY_COUNT
from nobleflow.journal.storage.write_ahead_log import MAX_FILE_AGE_SECONDS
from tests.simulation.journal.cluster import Node

PAYLOADS = [b"<prompt %d>" % index for index in range(2 * RECENT_ENTRY_COUNT)]
LOG_LIFE_SECONDS = SNAPSHOT_INTERVAL_SECONDS + MAX_FILE_AGE_SECONDS + 3


def has_payload(node: Node, payload: bytes) -> bool:
    return any(payload in data for data in node.disk.files.values())
