"""One member's durable state in one segment: its term and its entries, stored in the write-ahead log."""

from array import array
from bisect import bisect_left, bisect_right

import msgspec

from nobleflow.journal.interface import LogPosition
from nobleflow.journal.messages import Entry, EntryKind, HeaderBootIds
from nobleflow.journal.records import RECORD_HEADER_BYTES, STATE_RECORD_KIND, Record
from nobleflow.journal.terms import convert_term, get_first_term
from nobleflow.journal.voter_configuration import VoterConfiguration, build_first_configuration, decode_configuration
from nobleflow.journal.write_ahead_log import Position, WriteAheadLog
from nobleflow.protocol.identifiers import SegmentId

MAX_CACHED_DURABLE_ENTRIES = 128

UNKNOWN_BOOT_IDS: HeaderBootIds = (-1, -1, -1)
"""Stands in for a header that was lost to corruption. It names no boot, which is the safe direction."""


class _StateRecord(msgspec.Struct, array_like=True):
    first_boot_id: int
    second_boot_id: int
    third_boot_id: int
    configuration: VoterConfiguration | None = None
    """Absent in format 1."""


class SegmentLog:
    """Entries start at index 1. Memory holds 24 bytes per entry, plus the entries that are unsynced or unapplied."""

    def __init__(self, segment_id: SegmentId, header_boot_ids: HeaderBootIds, write_ahead_log: WriteAheadLog) -> None:
        self.segment_id = segment_id
        self.header_boot_ids = header_boot_ids
        self.configuration = build_first_configuration(segment_id)
        self.term = get_first_term(0)
        self.last_index = 0
        self._write_ahead_log = write_ahead_log
        self._term_position: Position = 0
        self._terms = array("Q", [0])
        self._positions = array("Q", [0])
        self._cumulative_bytes = array("Q", [0])
        self._cache: dict[int, Entry] = {}
        self._configuration_entries: list[tuple[int, VoterConfiguration]] = []

    def restore_record(self, position: Position, record: Record) -> None:
        """Replay a record of an earlier boot.

        An entry needs its predecessor, as in an append from a leader. Whatever records are missing, the result is
        therefore a prefix of some leader's log.
        """
        self.term = max(self.term, record.term)
        if record.kind == STATE_RECORD_KIND:
            state = msgspec.msgpack.decode(record.payload, type=_StateRecord)
            self.header_boot_ids = state.first_boot_id, state.second_boot_id, state.third_boot_id
            self.configuration = state.configuration or self.configuration
            return
        index = record.entry_index
        if self.has_entry(index - 1, record.previous_term) and not self.has_entry(index, record.term):
            self.truncate_entries(index)
            self._index_entry(record, position)

    def write_header(self, configuration: VoterConfiguration) -> None:
        self.configuration = configuration
        self._append_state_record()

    def write_term(self, term: int) -> None:
        """Votes need no record: after a restart, a member votes only in terms above its durable term."""
        self.term = term
        self._term_position = self._append_state_record()

    def write_configuration(self, configuration: VoterConfiguration) -> None:
        self.configuration = configuration
        self.write_term(convert_term(self.term, configuration.generation))

    def get_pending_configuration(self) -> tuple[int, VoterConfiguration] | None:
        """Return the entry that proposes the next generation, with its index."""
        if (
            self._configuration_entries
            and self._configuration_entries[-1][1].generation > self.configuration.generation
        ):
            return self._configuration_entries[-1]
        return None

    def is_term_durable(self) -> bool:
        """The configuration shares the term's record."""
        return self._term_position < self._write_ahead_log.durable_position

    def get_durable_index(self) -> int:
        return bisect_left(self._positions, self._write_ahead_log.durable_position) - 1

    def get_unwritten_bytes(self) -> int:
        """Return the backlog of the write-ahead log, over all segments."""
        return self._write_ahead_log.unwritten_bytes

    def get_position(self) -> LogPosition:
        return LogPosition(self._terms[-1], self.last_index)

    def get_durable_position(self) -> LogPosition:
        durable_index = self.get_durable_index()
        return LogPosition(self.get_entry_term(durable_index), durable_index)

    def get_entry_term(self, index: int) -> int:
        return self._terms[index]

    def has_entry(self, index: int, term: int) -> bool:
        return 0 <= index <= self.last_index and self._terms[index] == term

    def find_last_index(self, max_index: int, max_term: int) -> int:
        """Return the last index that can match a log whose entry at `max_index` has `max_term`."""
        return min(max_index, bisect_right(self._terms, max_term) - 1)

    def find_first_index(self, min_position: Position) -> int:
        """Return the first index that is stored at `min_position` or later, or the one after the last."""
        return bisect_left(self._positions, min_position)

    def get_size_bytes(self, after_index: int, last_index: int) -> int:
        return self._cumulative_bytes[last_index] - self._cumulative_bytes[after_index]

    def append_entry(self, entry: Entry) -> None:
        index = self.last_index + 1
        record = Record(entry.kind, self.segment_id, entry.term, index, self._terms[-1], entry.payload)
        self._index_entry(record, self._write_ahead_log.append_record(record))
        self._cache[index] = entry

    def truncate_entries(self, first_index: int) -> None:
        """Remove the entries from `first_index` on. On disk, the next appended entry has that effect."""
        while self._cache and next(reversed(self._cache)) >= first_index:
            self._cache.popitem()
        while self._configuration_entries and self._configuration_entries[-1][0] >= first_index:
            self._configuration_entries.pop()
        del self._terms[first_index:], self._positions[first_index:], self._cumulative_bytes[first_index:]
        self.last_index = first_index - 1

    def is_cached(self, index: int) -> bool:
        return index in self._cache

    def read_entry(self, index: int) -> Entry | None:
        """Return the entry, or None if its record is corrupt."""
        if (entry := self._cache.get(index)) is not None:
            return entry
        record = self._write_ahead_log.read_record(self._positions[index], self.get_size_bytes(index - 1, index))
        if record is None or (record.segment_id, record.entry_index) != (self.segment_id, index):
            return None
        return Entry(record.term, EntryKind(record.kind), record.payload)

    def evict_entries(self, applied_index: int) -> None:
        durable_index = self.get_durable_index()
        last_evicted_index = min(durable_index, max(applied_index, durable_index - MAX_CACHED_DURABLE_ENTRIES))
        for index in range(self.last_index - len(self._cache) + 1, last_evicted_index + 1):
            del self._cache[index]

    def _index_entry(self, record: Record, position: Position) -> None:
        self._terms.append(record.term)
        self._positions.append(position)
        self._cumulative_bytes.append(self._cumulative_bytes[-1] + RECORD_HEADER_BYTES + len(record.payload))
        self.last_index += 1
        if record.kind == EntryKind.CONFIGURATION:
            self._configuration_entries.append((self.last_index, decode_configuration(record.payload)))

    def _append_state_record(self) -> Position:
        header = msgspec.msgpack.encode(_StateRecord(*self.header_boot_ids, self.configuration))
        return self._write_ahead_log.append_record(Record(STATE_RECORD_KIND, self.segment_id, self.term, 0, 0, header))
