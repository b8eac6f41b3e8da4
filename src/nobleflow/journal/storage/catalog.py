"""The file that lists closed and deleted segments. It is small and is replaced atomically."""

import msgspec

from nobleflow.journal.archive.archive_file import IndexLocation
from nobleflow.journal.consensus.voter_configuration import VoterConfiguration
from nobleflow.journal.deletion.erasures import Erasures
from nobleflow.journal.deletion.tombstones import SerialSet
from nobleflow.journal.storage.records import (
    FILE_HEADER_BYTES,
    add_checksum,
    check_format_version,
    encode_file_header,
    remove_checksum,
)
from nobleflow.protocol.identifiers import ProcessId, SegmentId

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
    """Only journal/old_formats.py reads the fields that name a format."""

    markers: dict[SegmentId, CloseMarker] = {}
    format_2_tombstones: dict[SegmentId, None] = {}
    format_2_horizons: dict[ProcessId, int] = {}
    """For each opener, the newest segment time among the tombstones that format 2 dropped."""
    added_ids: dict[SegmentId, tuple[ProcessId, ...]] = {}
    departures: dict[SegmentId, VoterConfiguration] = {}
    """The open segments that have replaced this member, each with the configuration that it learned last."""
    tombstones: SerialSet = msgspec.field(default_factory=SerialSet)
    erasures: dict[SegmentId, Erasures] = {}
    retained_serials: SerialSet = msgspec.field(default_factory=SerialSet)
    """The cluster's segments that have committed an entry and have no tombstone, wherever they are stored."""
    format_4_unverified_ids: dict[SegmentId, str] = {}
    item_countdowns: dict[SegmentId, list[tuple[float, bytes]]] = {}
    """For each open segment, bitmaps of its items after their remaining retention in seconds, the oldest first."""
    format_4_retired_ids: list[ProcessId] = []


def encode_catalog(catalog: Catalog) -> bytes:
    return encode_file_header() + add_checksum(msgspec.msgpack.encode(catalog))


def decode_catalog(data: bytes) -> Catalog | None:
    """Return None if `data` is corrupt."""
    check_format_version(CATALOG_NAME, data)
    if (content := remove_checksum(data[FILE_HEADER_BYTES:])) is None:
        return None
    return msgspec.msgpack.decode(content, type=Catalog)
