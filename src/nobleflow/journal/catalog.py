"""The file that lists closed and deleted segments. It is small and is replaced atomically."""

import msgspec

from nobleflow.journal.archive import IndexLocation
from nobleflow.journal.records import (
    FILE_HEADER_BYTES,
    add_checksum,
    check_format_version,
    encode_file_header,
    remove_checksum,
)
from nobleflow.journal.voter_configuration import VoterConfiguration
from nobleflow.protocol.identifiers import ProcessId, SegmentId, get_segment_members, get_segment_time

CATALOG_NAME = "catalog"


class CloseMarker(msgspec.Struct, array_like=True):
    close_term: int
    close_index: int
    item_count: int
    remaining_seconds: float
    """Retention is a countdown on the monotonic clock, so neither clock skew nor a restart can shorten it."""
    index_location: IndexLocation | None
    """None until this member holds every item."""


class Catalog(msgspec.Struct, array_like=True):
    markers: dict[SegmentId, CloseMarker] = {}
    tombstones: dict[SegmentId, None] = {}
    horizons: dict[ProcessId, int] = {}
    """For each opener, the newest segment time among the tombstones that were dropped."""
    added_ids: dict[SegmentId, tuple[ProcessId, ...]] = {}
    departures: dict[SegmentId, VoterConfiguration] = {}
    """The open segments that have replaced this member, each with the configuration that it learned last."""

    def add_departure(self, segment_id: SegmentId, configuration: VoterConfiguration, max_count: int) -> None:
        """A close or a tombstone normally ends the entry. `max_count` covers a member that missed both."""
        self.departures[segment_id] = configuration
        while len(self.departures) > max_count:
            oldest_id = min(self.departures)
            del self.departures[oldest_id]
            self.added_ids.pop(oldest_id, None)

    def add_tombstone(self, segment_id: SegmentId, max_count: int) -> None:
        self.tombstones[segment_id] = None
        while len(self.tombstones) > max_count:
            oldest_id = min(self.tombstones)
            del self.tombstones[oldest_id]
            self.added_ids.pop(oldest_id, None)
            opener_id = get_segment_members(oldest_id)[0]
            self.horizons[opener_id] = max(self.horizons.get(opener_id, 0), get_segment_time(oldest_id))

    def is_behind_horizon(self, segment_id: SegmentId) -> bool:
        """Both times come from the opener's clock, so skew between machines does not matter."""
        return get_segment_time(segment_id) <= self.horizons.get(get_segment_members(segment_id)[0], -1)


def encode_catalog(catalog: Catalog) -> bytes:
    return encode_file_header() + add_checksum(msgspec.msgpack.encode(catalog))


def decode_catalog(data: bytes) -> Catalog | None:
    """Return None if `data` is corrupt."""
    check_format_version(CATALOG_NAME, data)
    content = remove_checksum(data[FILE_HEADER_BYTES:])
    return None if content is None else msgspec.msgpack.decode(content, type=Catalog)
