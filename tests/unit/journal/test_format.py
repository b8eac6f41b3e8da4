"""Property-based tests of the log records, the catalog and the messages."""

from random import Random

import msgspec
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from nobleflow.journal.archive.archive_file import IndexLocation
from nobleflow.journal.config import JournalConfig
from nobleflow.journal.deletion.tombstones import SerialSet, build_ranges, build_serial_set
from nobleflow.journal.messages import JournalMessage, SegmentBehindHorizon, TermQuery
from nobleflow.journal.storage.catalog import Catalog, CloseMarker, decode_catalog, encode_catalog
from nobleflow.journal.storage.records import FILE_HEADER_BYTES, Record, decode_records, encode_record_header
from tests.simulation.journal.cluster import JournalCluster, Packet
from tests.support.simulation.memory_storage import MemoryDisk

seeded = settings(derandomize=True, deadline=None, database=None)
numbers = st.integers(0, (1 << 64) - 1)
records = st.lists(
    st.builds(Record, st.integers(0, 3), st.binary(min_size=27, max_size=27), numbers, numbers, numbers, st.binary()),
    min_size=1,
    max_size=6,
)


def encode_records(items: list[Record]) -> bytes:
    return b"".join(encode_record_header(record) + record.payload for record in items)


def list_intact_records(data: bytes) -> list[Record]:
    return [record for _, record in decode_records(data) if record is not None]


@seeded
@given(records, st.integers(0, 100))
def test_records_round_trip_before_preallocated_zeros(items: list[Record], zero_count: int) -> None:
    assert [record for _, record in decode_records(encode_records(items) + bytes(zero_count))] == items


@seeded
@given(records, st.data())
def test_truncated_log_yields_a_prefix(items: list[Record], data: st.DataObject) -> None:
    encoded = encode_records(items)
    decoded = list_intact_records(encoded[: data.draw(st.integers(0, len(encoded) - 1))])

    assert len(decoded) < len(items) and decoded == items[: len(decoded)]


@seeded
@given(records, st.data())
def test_flipped_bit_is_reported_and_never_yields_a_changed_record(items: list[Record], data: st.DataObject) -> None:
    encoded = bytearray(encode_records(items))
    encoded[data.draw(st.integers(0, len(encoded) - 1))] ^= 1 << data.draw(st.integers(0, 7))
    decoded = [record for _, record in decode_records(bytes(encoded))]

    assert decoded.count(None) == 1
    assert all(record in (None, expected) for record, expected in zip(decoded, items, strict=False))


@seeded
@given(records)
def test_record_inside_a_payload_is_not_decoded(forged: list[Record]) -> None:
    encoded = bytearray(encode_records([Record(1, bytes(27), 1, 1, 0, encode_records(forged))]))
    encoded[0] ^= 1

    assert list_intact_records(bytes(encoded)) == []


@seeded
@given(st.binary(max_size=300))
def test_arbitrary_bytes_are_neither_records_nor_a_catalog(data: bytes) -> None:
    assert list_intact_records(data) == []
    assert decode_catalog(data) is None


def test_catalog_round_trips_and_detects_every_flipped_byte() -> None:
    catalog = Catalog({bytes(27): CloseMarker(1, 2, 3, 4.5, IndexLocation(6, 7, 8))}, tombstones=SerialSet(bytes(16)))
    encoded = encode_catalog(catalog)
    assert decode_catalog(encoded) == catalog

    for offset in range(FILE_HEADER_BYTES, len(encoded)):
        assert decode_catalog(encoded[:offset] + bytes([encoded[offset] ^ 1]) + encoded[offset + 1 :]) is None


@seeded
@given(st.lists(st.lists(st.integers(0, 12) | st.integers(2**64 - 4, 2**64 - 1), max_size=4)))
def test_tombstones_equal_a_set_and_use_the_fewest_ranges(batches: list[list[int]]) -> None:
    def build_id(serial: int) -> bytes:
        return bytes(4) + serial.to_bytes(8) + bytes(15)

    tombstones, expected = SerialSet(), set()
    for batch in batches:
        assert tombstones.add_ranges(build_ranges(map(build_id, batch))) == (not expected.issuperset(batch))
        expected.update(batch)

    assert {serial for serial in [*range(14), *range(2**64 - 5, 2**64)] if build_id(serial) in tombstones} == expected
    assert tombstones.count_segments() == len(expected)
    assert len(tombstones.ranges) == 16 * sum(serial - 1 not in expected for serial in expected)


@seeded
@given(*[st.sets(st.integers(0, 8) | st.integers(2**64 - 4, 2**64 - 1))] * 2)
def test_operators_of_serial_sets_equal_those_of_sets(first: set[int], second: set[int]) -> None:
    def convert_serials(serials: set[int]) -> SerialSet:
        return build_serial_set(bytes(4) + serial.to_bytes(8) for serial in serials)

    assert list(convert_serials(first).iterate_serials()) == sorted(first)
    assert convert_serials(first) | convert_serials(second) == convert_serials(first | second)
    assert convert_serials(first) & convert_serials(second) == convert_serials(first & second)
    assert convert_serials(first) - convert_serials(second) == convert_serials(first - second)


@pytest.fixture(scope="module")
def sample_messages() -> list[bytes]:
    """One encoded message of each type, recorded from a running cluster."""
    cluster = JournalCluster(config=JournalConfig(retention_seconds=5))
    samples: dict[type, bytes] = {}

    def record_packet(packet: Packet) -> bool:
        samples[type(packet.message)] = msgspec.msgpack.encode(packet.message)
        return False

    cluster.is_dropped = record_packet
    leader, first, second = cluster.nodes
    segment_id = leader.open_segment(first, second)
    for index in range(200):
        cluster.commit_entry(segment_id, b"entry %d" % index)
    leader.journal.delete_archive_item(segment_id, 0)
    old_disk = second.disk.copy()
    superseded_query = TermQuery(*first.journal._replicas[segment_id].get_envelope())
    first.restart(MemoryDisk())
    cluster.advance_time(1)
    leader.journal.receive_message(first.process_id, superseded_query)
    first.journal._locator.advance_sweep(segment_id)
    leader.journal.transfer_leadership(segment_id)
    cluster.settle()
    cluster.wait_for_leader(segment_id).journal.close_segment(segment_id)
    cluster.advance_time(1)
    first.restart(MemoryDisk())
    cluster.advance_time(7)
    second.restart(old_disk)
    cluster.advance_time(3)
    samples[SegmentBehindHorizon] = msgspec.msgpack.encode(SegmentBehindHorizon(segment_id))  # It needs an upgrade.
    assert set(samples) == set(JournalMessage.__args__)
    assert all(kind.__struct_config__.tag[0] == "j" for kind in samples)
    return list(samples.values())


field_values = st.one_of(
    st.none(), st.booleans(), st.integers(-1, 5), numbers, st.floats(), st.binary(max_size=30), st.lists(numbers)
)


@settings(seeded, max_examples=500)
@given(st.data())
def test_message_with_an_arbitrary_field_is_refused_or_handled(
    sample_messages: list[bytes], data: st.DataObject
) -> None:
    """Peers are trusted to follow the protocol, but a value that the decoder accepts must not raise."""
    fields = msgspec.msgpack.decode(data.draw(st.sampled_from(sample_messages)))
    fields[data.draw(st.integers(1, len(fields) - 1))] = data.draw(field_values)
    try:
        message = msgspec.msgpack.decode(msgspec.msgpack.encode(fields), type=JournalMessage)
    except msgspec.ValidationError:
        return
    cluster = JournalCluster()
    leader, first, second = cluster.nodes
    leader.open_segment(first, second)  # The same seed gives the segment id of the samples.
    cluster.settle()
    is_for_leader = fields[0] in ("jk", "jn")
    sender, receiver = (first, leader) if is_for_leader else (leader, first)

    receiver.journal.receive_message(sender.process_id, message)
    receiver.journal.flush()
    receiver.journal.check_timeouts()
    receiver.storage.crash(Random(0))
    receiver.start()


@pytest.mark.parametrize("values", [{"retention_seconds": 0}, {"journal_file_bytes": 1 << 32}])
def test_invalid_setting_is_named_in_the_error(values: dict[str, int]) -> None:
    with pytest.raises(ValueError, match=next(iter(values))):
        JournalConfig(**values)
