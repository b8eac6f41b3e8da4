"""All that the journal does for the files of formats 1 to 4. See journal/old-formats.md."""

from nobleflow.journal.archive.store import ArchiveStore
from nobleflow.journal.consensus.context import Context
from nobleflow.journal.consensus.replica import Replica
from nobleflow.journal.deletion.tombstones import build_ranges
from nobleflow.journal.messages import SegmentBehindHorizon
from nobleflow.journal.storage.catalog import Catalog
from nobleflow.protocol.identifiers import ProcessId, SegmentId, get_segment_members, get_segment_time


def convert_catalog(catalog: Catalog) -> None:
    catalog.tombstones.add_ranges(build_ranges(catalog.format_2_tombstones))
    catalog.format_2_tombstones, catalog.format_4_unverified_ids, catalog.format_4_retired_ids = {}, {}, []


class HorizonCheck:
    """Format 2 reduced its older tombstones to one time for each opener, which names no segment to convert."""

    def __init__(self, context: Context, store: ArchiveStore) -> None:
        self._context = context
        self._catalog = store.catalog
        self._refusing_ids: dict[SegmentId, set[ProcessId]] = {}

    def refuse_segment(self, sender: ProcessId, segment_id: SegmentId) -> bool:
        """Return whether this process, which has no copy, may have dropped the tombstone. If so, tell `sender`."""
        horizon = self._catalog.format_2_horizons.get(get_segment_members(segment_id)[0], -1)
        is_refused = get_segment_time(segment_id) <= horizon and segment_id not in self._catalog.departures
        if is_refused:
            self._context.send_message(sender, SegmentBehindHorizon(segment_id))
        return is_refused

    def record_refusal(self, sender: ProcessId, segment_id: SegmentId, replica: Replica | None) -> bool:
        """Return whether the segment has expired: otherwise one of its other holders would have a copy."""
        if replica is None and segment_id not in self._catalog.markers:
            return False
        refusing_ids = self._refusing_ids.setdefault(segment_id, set())
        refusing_ids.add(sender)
        return refusing_ids.issuperset(replica.peer_ids if replica else self._context.list_other_holders(segment_id))
