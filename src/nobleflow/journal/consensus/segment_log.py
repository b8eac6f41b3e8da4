"""One member's durable state in one segment: its term and its entries, stored in the write-ahead log."""

from array import array
from bisect import bisect_left, bisect_right

import msgspec

from nobleflow.journal.consensus.boots import NAMED_INCARNATIONS, Incarnations, has_new_disk
from nobleflow.journal.consensus.terms import convert_term, get_first_term
from nobleflow.journal.consensus.voter_configuration import (
    VoterConfiguration,
    build_first_configuration,
    decode_configuration,
)
from nobleflow.journal.interface import LogPosition, Member
from nobleflow.journal.messages import Entry, EntryKind, HeaderBootIds, LogPrefix
from nobleflow.journal.storage.records import RECORD_HEADER_BYTES, STATE_RECORD_KIND, Record
from nobleflow.journal.storage.write_ahead_log import Position, WriteAheadLog
from nobleflow.protocol.identifiers import SegmentId

RECENT_ENTRY_COUNT = 128
"""Every member keeps this many applied entries, so that it can complete a peer's log if it becomes the leader."""

UNKNOWN_BOOT_IDS: HeaderBootIds = (-1, -1, -1)
"""Stands in for a header that was lost to corruption. It names no boot, which is the safe direction."""


class _StateRecord(msgspec.Struct, array_like=True):
    first_boot_id: int
    second_boot_id: int
    third_boot_id: int
    configuration: VoterConfiguration | None = None
    """Absent in format 1."""
    incarnations: Incarnations = NAMED_INCARNATIONS
    has_new_disk: bool = False
    recovered_generation: int = -1
    is_uncommitted: bool = False
    is_unverified: bool = False
    """The last five are absent before format 4."""


class SegmentLog:
    """Entries start at index 1. The disk is read only at startup, so every entry that is still needed is in memory.

    An evicted entry has been applied. Only its term remains known, and a follower that lacks it gets a snapshot.
    """

    def __init__(self, segment_id: SegmentId, header_boot_ids: HeaderBootIds, write_ahead_log: WriteAheadLog) -> None:
        self.segment_id = segment_id
        self.header_boot_ids = header_boot_ids
        self.configuration = build_first_configuration(segment_id)
        self.term = get_first_term(0)
        self.incarnations = NAMED_INCARNATIONS
        self.has_new_disk = False
        """The generation names a boot of another disk, and this disk has not yet completed a recovery in it."""
        self._recovered_generation = -1
        """Up to this generation, the disk is not new, whichever boot a configuration names."""
        self.is_uncommitted = False
        """This member has applied no entry, and has appended none after a known commit."""
        self.is_unverified = False
        """Two members have recovered together, and no leader has compared the log with the ledger since."""
        self.last_index = 0
        self._write_ahead_log = write_ahead_log
        self._term_position: Position = 0
        self._incarnations_position: Position = 0
        self.evicted_index = 0
        self._term_first_indexes, self._terms = [0], [0]
        self._entries: list[Entry] = []
        self._positions = array("Q", [0])
        self._cumulative_bytes = array("Q", [0])
        """Both arrays start at `evicted_index`."""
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
            self.is_unverified = state.is_unverified
            if state.configuration and state.configuration.generation > self.configuration.generation:
                self.configuration = state.configuration
            if state.configuration == self.configuration:
                self.incarnations, self.has_new_disk = state.incarnations, state.has_new_disk
                self._recovered_generation, self.is_uncommitted = state.recovered_generation, state.is_uncommitted
            return
        index = record.entry_index
        is_new = index > self.evicted_index and not self.has_entry(index, record.term)
        if is_new and self.has_entry(index - 1, record.previous_term):
            if index <= self.last_index:
                self.truncate_entries(index)
            self._index_entry(Entry(record.term, EntryKind(record.kind), record.payload), position)

    def build_prefix(self, last_index: int) -> LogPrefix:
        term_count = bisect_right(self._term_first_indexes, last_index)
        return LogPrefix(last_index, list(zip(self._term_first_indexes, self._terms, strict=True))[1:term_count])

    def adopt_prefix(self, prefix: LogPrefix) -> None:
        """Replace the whole log by the entries of a durable snapshot."""
        self._reset_entries(prefix.last_index)
        self._configuration_entries.clear()
        self._term_first_indexes = [0, *(first_index for first_index, _ in prefix.terms)]
        self._terms = [0, *(term for _, term in prefix.terms)]

    def write_header(self, configuration: VoterConfiguration, member: Member) -> None:
        self._enter_generation(configuration, member)
        self.term, self.is_uncommitted = get_first_term(configuration.generation), not configuration.generation
        self._append_state_record()

    def record_commit(self) -> None:
        """Keep later boots from abandoning the segment. Before an entry, the record needs no write of its own."""
        if self.is_uncommitted:
            self.is_uncommitted = False
            self._append_state_record()

    def write_verification_flag(self, *, is_unverified: bool) -> None:
        if is_unverified != self.is_unverified:
            self.is_unverified = is_unverified
            self._append_state_record()

    def write_term(self, term: int) -> None:
        """Votes need no record: after a restart, a member votes only in terms above its durable term."""
        self.term = term
        self._term_position = self._append_state_record()

    def write_configuration(self, configuration: VoterConfiguration, member: Member) -> None:
        self._enter_generation(configuration, member)
        self.write_term(convert_term(self.term, configuration.generation))

    def write_incarnations(self, incarnations: Incarnations) -> None:
        self.incarnations = incarnations
        self._incarnations_position = self._append_state_record()

    def write_disk_recovery(self) -> None:
        """Clear `has_new_disk`. That is durable when the term is.

        It also holds in the next generation, unless the lost disk may have decided that one in an earlier term.
        """
        pending = self.get_pending_configuration()
        may_be_decided = pending is not None and self.get_entry_term(pending[0]) < self.term
        self.has_new_disk, self._recovered_generation = False, self.configuration.generation + (not may_be_decided)
        self.write_term(self.term)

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

    def are_incarnations_durable(self) -> bool:
        return self._incarnations_position < self._write_ahead_log.durable_position

    def get_durable_index(self) -> int:
        return self.evicted_index + bisect_left(self._positions, self._write_ahead_log.durable_position) - 1

    def get_unwritten_bytes(self) -> int:
        """Return the backlog of the write-ahead log, over all segments."""
        return self._write_ahead_log.unwritten_bytes

    def get_position(self) -> LogPosition:
        return LogPosition(self._terms[-1], self.last_index)

    def get_durable_position(self) -> LogPosition:
        durable_index = self.get_durable_index()
        return LogPosition(self.get_entry_term(durable_index), durable_index)

    def get_entry_term(self, index: int) -> int:
        return self._terms[bisect_right(self._term_first_indexes, index) - 1]

    def has_entry(self, index: int, term: int) -> bool:
        return 0 <= index <= self.last_index and self.get_entry_term(index) == term

    def find_last_index(self, max_index: int, max_term: int) -> int:
        """Return the last index that can match a log whose entry at `max_index` has `max_term`."""
        term_count = bisect_right(self._terms, max_term)
        end_index = self._term_first_indexes[term_count] if term_count < len(self._terms) else self.last_index + 1
        return min(max_index, end_index - 1)

    def find_position(self, index: int) -> Position:
        """Return a position before which the write-ahead log holds no entry from `index` on, now or later."""
        if index > self.last_index:
            return self._write_ahead_log.get_end_position()
        return self._positions[index - self.evicted_index]

    def get_size_bytes(self, after_index: int, last_index: int) -> int:
        """Evicted entries do not count."""
        sizes, evicted_index = self._cumulative_bytes, self.evicted_index
        return sizes[max(last_index - evicted_index, 0)] - sizes[max(after_index - evicted_index, 0)]

    def get_entry(self, index: int) -> Entry:
        assert index > self.evicted_index, f"segment_id={self.segment_id.hex()}: {index=} has been evicted"
        return self._entries[index - self.evicted_index - 1]

    def append_entry(self, entry: Entry) -> None:
        record = Record(entry.kind, self.segment_id, entry.term, self.last_index + 1, self._terms[-1], entry.payload)
        self._index_entry(entry, self._write_ahead_log.append_record(record))

    def truncate_entries(self, first_index: int) -> None:
        """Remove the entries from `first_index` on. On disk, the next appended entry has that effect."""
        while self._configuration_entries and self._configuration_entries[-1][0] >= first_index:
            self._configuration_entries.pop()
        term_count = bisect_left(self._term_first_indexes, first_index)
        del self._term_first_indexes[term_count:], self._terms[term_count:]
        if (offset := first_index - self.evicted_index) > 0:
            del self._entries[offset - 1 :], self._positions[offset:], self._cumulative_bytes[offset:]
            self.last_index = first_index - 1
        else:  # Only a forced leader discards applied entries.
            self._reset_entries(first_index - 1)

    def evict_entries(self, applied_index: int, replicated_index: int, max_bytes: int) -> None:
        """Of the applied and durable entries, keep the recent ones and those after `replicated_index`, if they fit."""
        last_index = min(applied_index, self.get_durable_index())
        if last_index <= self.evicted_index:
            return
        sizes = self._cumulative_bytes
        excess_count = bisect_left(sizes, sizes[last_index - self.evicted_index] - max_bytes)
        count = max(min(last_index - RECENT_ENTRY_COUNT, replicated_index) - self.evicted_index, excess_count)
        del self._entries[:count], self._positions[:count], sizes[:count]
        self.evicted_index += count

    def encode_state_record(self) -> bytes:
        state = _StateRecord(
            *self.header_boot_ids,
            self.configuration,
            self.incarnations,
            self.has_new_disk,
            self._recovered_generation,
            self.is_uncommitted,
            self.is_unverified,
        )
        return msgspec.msgpack.encode(state)

    def _enter_generation(self, configuration: VoterConfiguration, member: Member) -> None:
        self.configuration, self.incarnations = configuration, NAMED_INCARNATIONS
        named_boot_id = configuration.get_named_boot_id(member.process_id, self.header_boot_ids)
        has_recovered = configuration.generation <= self._recovered_generation
        self.has_new_disk = not has_recovered and has_new_disk(member.boot_id, named_boot_id)

    def _reset_entries(self, last_index: int) -> None:
        self.evicted_index = self.last_index = last_index
        self._entries, self._positions, self._cumulative_bytes = [], array("Q", [0]), array("Q", [0])

    def _index_entry(self, entry: Entry, position: Position) -> None:
        self.last_index += 1
        if entry.term != self._terms[-1]:
            self._term_first_indexes.append(self.last_index)
            self._terms.append(entry.term)
        self._entries.append(entry)
        self._positions.append(position)
        self._cumulative_bytes.append(self._cumulative_bytes[-1] + RECORD_HEADER_BYTES + len(entry.payload))
        if entry.kind is EntryKind.CONFIGURATION:
            self._configuration_entries.append((self.last_index, decode_configuration(entry.payload)))

    def _append_state_record(self) -> Position:
        record = Record(STATE_RECORD_KIND, self.segment_id, self.term, 0, 0, self.encode_state_record())
        return self._write_ahead_log.append_record(record)
