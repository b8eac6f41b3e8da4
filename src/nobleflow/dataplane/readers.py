"""Writes committed tokens to this process's clients: each offset once, in the encoding of each response."""

from collections import Counter
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from enum import IntEnum
from random import Random

import numpy as np

from nobleflow.dataplane.batches import TextBatch, append_event, create_events, list_events, view_runs
from nobleflow.dataplane.kernels import Bytes, Words, compile_helper, compile_kernel, copy_items, get_item
from nobleflow.dataplane.kernels.results import copy_to_bytearray, copy_to_bytes
from nobleflow.dataplane.message_queue import MessageQueue
from nobleflow.dataplane.patterns import build_pattern_set, match_patterns
from nobleflow.dataplane.tables import Arena, Int32, Table, TableRow, define_row, find_row, prefetch_row
from nobleflow.dataplane.templates import (
    MAX_ESCAPED_BYTES_PER_BYTE,
    append_event_bytes,
    append_hexadecimal,
    get_text_start,
)

NO_BYTE = -1
EVERY_TOKEN = 256
MARKER_TEXT = "\0"

_INITIAL_TEXT_BYTES = 4096
_CHUNK_SIZE_DIGITS = 6
_MAX_FILLED_BYTES_PER_TOKEN = 48
"""Its id, quotes, commas and two numbers. Once per run, this also covers the chunk's framing."""
_CARRIAGE_RETURN, _LINE_FEED = b"\r\n"
_MARKER_BYTES = np.frombuffer(MARKER_TEXT.encode(), np.uint8)


@dataclass(slots=True, kw_only=True)
class TokenFormat:
    """How a response encodes its tokens."""

    template: bytes = b""
    """See templates.py. Without one, nothing is written."""
    is_per_token: bool = False
    """Otherwise an event holds a whole run."""
    number_base: int = 0
    first_offset: int = 0
    """Earlier tokens are not written."""
    keeps_text: bool = False
    """Collect the text, as the placeholder TEXT requires. An event of a whole run is omitted if it would have none."""
    intercepted_byte: int = NO_BYTE
    """A token whose visible text has this byte, or EVERY_TOKEN, is not written but passed to `intercept`."""
    intercept: Callable[[int, str], None] | None = None
    """It receives the token's offset and visible text, and may write and set another format."""
    marker_token_id: int | None = None
    """A control token whose kept text is MARKER_TEXT."""


class _ReaderEvent(IntEnum):
    """Every event but GAP stops its reader within the batch."""

    GAP = 0
    INTERCEPTED = 1
    TEXT_CAPACITY = 2


@define_row
class ReaderRow(TableRow):
    next_offset: Int32
    first_offset: Int32
    number_base: Int32
    intercepted_byte: Int32
    template_size: Int32
    text_capacity: Int32
    text_size: Int32
    visible_size: Int32
    """The text beyond it is a stop string, or may begin one."""
    sent_size: Int32
    marker_number: Int32
    """`marker_token_id` + 1, or 0."""
    is_receiving: bool
    is_per_token: bool
    is_chunked: bool
    keeps_text: bool
    is_stopped: bool
    has_written: bool
    template_start: int
    text_start: int
    stop_patterns: int
    connection_handle: int


class ReaderTable:
    def __init__(self, random: Random) -> None:
        self.table: Table[ReaderRow, TokenOutput] = Table(ReaderRow, random)
        self.arena = Arena(np.uint8)
        self.patterns = Arena(np.uint32)
        self.write_functions: dict[int, Callable[[bytes], object]] = {}
        self.message_queue: MessageQueue | None = None
        self._template_starts: dict[bytes, int] = {}
        self._template_counts: Counter[bytes] = Counter()

    def acquire_template(self, template: bytes) -> int:
        """Return its start in the arena. Equal templates share one copy, which then stays in the CPU cache."""
        if not template:
            return 0
        if template not in self._template_starts:
            self._template_starts[template] = self.arena.store_items(np.frombuffer(template, np.uint8))
        self._template_counts[template] += 1
        return self._template_starts[template]

    def release_template(self, template: bytes) -> None:
        if template:
            self._template_counts[template] -= 1
            if not self._template_counts[template]:
                del self._template_counts[template]
                self.arena.release_region(self._template_starts.pop(template))

    def write_tokens(self, batch: TextBatch) -> None:
        """A reader skips the offsets that it has, so the batch is simply repeated for those that had to stop in it."""
        fields = batch.runs, batch.token_ids, batch.text_ends, batch.text
        while True:
            headers, data, unqueued_messages, events = _render_runs(
                *fields, self.table.rows, self.arena.items, self.patterns.items
            )
            if self.message_queue is not None and data:
                self.message_queue.add_messages(headers, data)
            for handle, message in unqueued_messages:
                if write := self.write_functions.get(handle):
                    write(message)
            is_complete = True
            for kind, handle, value in events:
                if output := self.table.find_owner(handle):
                    output.handle_event(kind, value)
                    is_complete = is_complete and kind == _ReaderEvent.GAP
            if is_complete:
                return

    def send_keepalives(self, *, is_late: bool = False) -> None:
        """Write one to each receiving reader to which nothing was written since the previous call.

        If the call `is_late`, every one gets it, because its last write may be as old as that call.
        """
        has_written = self.table.get_column("has_written")
        if is_late:
            has_written[:] = False
        indexes = np.flatnonzero(self.table.get_column("is_receiving") & ~has_written)
        has_written[:] = False
        has_written[indexes] = True
        for output in self.table.list_owners(indexes):
            output.send_keepalive()


class TokenOutput:
    """The tokens of one response. Until it has a format, it only counts them."""

    __slots__ = ("_handle_gap", "_intercept", "_is_enabled", "_keepalive", "_readers", "_template", "row")

    def __init__(self, readers: ReaderTable, next_offset: int, handle_gap: Callable[[], None]) -> None:
        self._readers = readers
        self._handle_gap: Callable[[], None] | None = handle_gap
        self._intercept: Callable[[int, str], None] | None = None
        self._is_enabled = False
        self._keepalive = self._template = b""
        self.row = readers.table.allocate_row(self)
        self.row.next_offset = next_offset

    def connect(self, write: Callable[[bytes], object], keepalive: bytes, *, is_chunked: bool) -> None:
        self._readers.write_functions[self.row.handle] = write
        self._keepalive, self.row.is_chunked = keepalive, is_chunked

    def queue_token_events(self, message_queue: MessageQueue, connection_handle: int) -> None:
        """Bypass `write` for tokens, as the response starts. All outputs of a process must name the same queue."""
        self.row.has_written = True
        self._readers.message_queue, self.row.connection_handle = message_queue, connection_handle

    def hide_stop_strings(self, strings: Sequence[str]) -> None:
        if strings:
            self.row.stop_patterns = self._readers.patterns.store_items(build_pattern_set(strings))

    def set_format(self, token_format: TokenFormat) -> None:
        row = self.row
        if not row.handle:
            return
        self._readers.release_template(self._template)
        self._template = token_format.template
        row.template_start, row.template_size = self._readers.acquire_template(self._template), len(self._template)
        row.is_per_token, row.keeps_text = token_format.is_per_token, token_format.keeps_text
        row.number_base, row.first_offset = token_format.number_base, token_format.first_offset
        row.intercepted_byte, self._intercept = token_format.intercepted_byte, token_format.intercept
        row.marker_number = 0 if token_format.marker_token_id is None else token_format.marker_token_id + 1

    def set_enabled(self, is_enabled: bool) -> None:
        self.row.is_receiving = self._is_enabled = is_enabled

    def read_text(self) -> str:
        """Return the whole text before any stop string. It requires `keeps_text`, like the next method."""
        return self._read_text(0, self.row.visible_size if self.row.is_stopped else self.row.text_size)

    def read_visible_text(self, start: int) -> str:
        """Return the text from the byte `start` on that is certain to precede any stop string."""
        return self._read_text(start, self.row.visible_size)

    def read_held_text(self) -> str:
        """Return the end of the text if it was held back as the possible start of a stop string."""
        return "" if self.row.is_stopped else self._read_text(self.row.visible_size, self.row.text_size)

    def release(self) -> None:
        row, readers = self.row, self._readers
        if row.handle:
            readers.write_functions.pop(row.handle, None)
            readers.release_template(self._template)
            readers.arena.release_region(row.text_start)
            readers.patterns.release_region(row.stop_patterns)
            self.row = readers.table.release_row(row)
            self._handle_gap = self._intercept = None

    def send_keepalive(self) -> None:
        if write := self._readers.write_functions.get(self.row.handle):
            write(self._keepalive)

    def send_comment(self, text: str) -> None:
        if write := self._readers.write_functions.get(self.row.handle):
            comment = f": {text}\n\n".encode()
            write(b"%x\r\n%b\r\n" % (len(comment), comment) if self.row.is_chunked else comment)

    def handle_event(self, kind: int, value: int) -> None:
        row = self.row
        row.is_receiving = self._is_enabled
        if kind == _ReaderEvent.TEXT_CAPACITY:
            min_size = max(value, _INITIAL_TEXT_BYTES)
            row.text_start, row.text_capacity = self._readers.arena.grow_region(row.text_start, row.text_size, min_size)
        elif kind == _ReaderEvent.INTERCEPTED:
            assert self._intercept is not None, f"intercepted_byte={row.intercepted_byte} requires `intercept`"
            text, row.sent_size = self._read_text(row.sent_size, row.visible_size), row.visible_size
            self._intercept(row.next_offset - 1, text)
        elif self._handle_gap:
            self._handle_gap()

    def _read_text(self, start: int, end: int) -> str:
        assert self.row.handle, "the output was released"
        return str(self._readers.arena.items[self.row.text_start + start : self.row.text_start + end].data, "utf-8")


@compile_helper
def _keep_text(reader: ReaderRow, text: Bytes, start: int, end: int, arena: Bytes, patterns: Words) -> bool:
    """Append one token's text, and return whether the token is intercepted."""
    previous_size = int(reader.visible_size)
    if not reader.is_stopped:
        copy_items(arena, reader.text_start + reader.text_size, text, start, end)
        reader.text_size += end - start
        reader.visible_size = reader.text_size
        if reader.stop_patterns:
            hidden_size, matched_index = match_patterns(patterns, reader.stop_patterns, text, start, end)
            reader.visible_size -= hidden_size
            reader.is_stopped = matched_index >= 0
    if reader.intercepted_byte == NO_BYTE:
        return False
    for index in range(reader.text_start + previous_size, reader.text_start + reader.visible_size):
        if arena[index] == reader.intercepted_byte:
            return True
    return reader.intercepted_byte == EVERY_TOKEN


@compile_helper
def _render_tokens(
    output: Bytes,
    size: int,
    reader: ReaderRow,
    tokens: tuple[Words, Words, Bytes],
    start: int,
    end: int,
    arena: Bytes,
    patterns: Words,
) -> int:
    """Append the events of the tokens from index `start` up to `end`, or up to one that is intercepted."""
    token_ids, text_ends, text = tokens
    template = arena[reader.template_start : reader.template_start + reader.template_size]
    first_index, first_offset = start, int(reader.next_offset)
    for index in range(start, end):
        end_index, end_size = index, int(reader.visible_size)
        text_start, text_end = get_text_start(text_ends, index), get_item(text_ends, index)
        if reader.marker_number == get_item(token_ids, index) + 1:
            is_intercepted = _keep_text(reader, _MARKER_BYTES, 0, len(_MARKER_BYTES), arena, patterns)
        else:
            is_intercepted = reader.keeps_text and _keep_text(reader, text, text_start, text_end, arena, patterns)
        if is_intercepted:
            reader.is_receiving = False
        else:
            end_index, end_size = index + 1, int(reader.visible_size)
        is_omitted = reader.next_offset < reader.first_offset
        reader.next_offset += 1
        if not (is_omitted or reader.is_per_token or index == end - 1) and reader.is_receiving:
            continue
        visible_text = arena[reader.text_start + reader.sent_size : reader.text_start + end_size]
        has_content = len(visible_text) > 0 or reader.is_per_token or not reader.keeps_text
        if end_index > first_index and has_content and not is_omitted:
            indexes, number_base = (first_index, end_index), int(reader.number_base)
            size = append_event_bytes(output, size, template, tokens, indexes, first_offset, number_base, visible_text)
        reader.sent_size, first_index, first_offset = end_size, index + 1, int(reader.next_offset)
        if not reader.is_receiving:
            break
    return size


@compile_helper
def _frame_chunk(output: Bytes, start: int, size: int) -> int:
    """Make the events before `size` an HTTP chunk, whose header has its space at `start`."""
    position = append_hexadecimal(output, start, size - start - _CHUNK_SIZE_DIGITS - 2, _CHUNK_SIZE_DIGITS)
    output[position], output[position + 1] = _CARRIAGE_RETURN, _LINE_FEED
    output[size], output[size + 1] = _CARRIAGE_RETURN, _LINE_FEED
    return size + 2


@compile_kernel
def _render_runs(
    run_bytes: bytearray,
    token_id_bytes: bytearray,
    text_end_bytes: bytearray,
    text_bytes: bytearray,
    readers: Sequence[ReaderRow],
    arena: Bytes,
    patterns: Words,
) -> tuple[bytearray, bytearray, list[tuple[int, bytes]], list[tuple[int, int, int]]]:
    """Return the arguments of `MessageQueue.add_messages`, and the events last.

    Between them are the messages that have no connection, each with its reader's handle.
    """
    runs, token_ids = view_runs(run_bytes), np.frombuffer(token_id_bytes, np.uint32)
    text_ends, text = np.frombuffer(text_end_bytes, np.uint32), np.frombuffer(text_bytes, np.uint8)
    for run in runs:
        prefetch_row(readers, run.target)
    max_size = MAX_ESCAPED_BYTES_PER_BYTE * len(text)
    for run in runs:
        reader = find_row(readers, run.target)
        max_size += (run.token_count + 1) * (reader.template_size + _MAX_FILLED_BYTES_PER_TOKEN)
        max_size += MAX_ESCAPED_BYTES_PER_BYTE * (reader.text_size - reader.sent_size)
    output, events = np.empty(max_size, np.uint8), create_events(len(runs))
    headers, unqueued_messages = np.empty((len(runs), 2), np.int64), []
    size = message_count = event_count = end = 0
    for run in runs:
        reader = find_row(readers, run.target)
        start, end = end + int(reader.next_offset - run.offset), end + int(run.token_count)
        if not reader.is_receiving or start >= end:
            continue
        if run.offset > reader.next_offset:
            event_count = append_event(events, event_count, _ReaderEvent.GAP.value, reader.handle, 0)
            continue
        text_size = reader.text_size + get_text_start(text_ends, end) - get_text_start(text_ends, start)
        text_size += end - start if reader.marker_number else 0
        if reader.keeps_text and text_size > reader.text_capacity:
            reader.is_receiving = False
            event_count = append_event(events, event_count, _ReaderEvent.TEXT_CAPACITY.value, reader.handle, text_size)
            continue
        events_start = size + (_CHUNK_SIZE_DIGITS + 2 if reader.is_chunked else 0)
        tokens = token_ids, text_ends, text
        events_end = _render_tokens(output, events_start, reader, tokens, start, end, arena, patterns)
        if events_end > events_start:
            message_end = _frame_chunk(output, size, events_end) if reader.is_chunked else events_end
            headers[message_count, 0], headers[message_count, 1] = reader.connection_handle, message_end - size
            if not reader.connection_handle:
                unqueued_messages.append((int(reader.handle), copy_to_bytes(output[size:message_end])))
            size, message_count, reader.has_written = message_end, message_count + 1, True
        if not reader.is_receiving:
            event_count = append_event(events, event_count, _ReaderEvent.INTERCEPTED.value, reader.handle, 0)
    header_bytes, data = copy_to_bytearray(headers[:message_count]), copy_to_bytearray(output[:size])
    return header_bytes, data, unqueued_messages, list_events(events[:event_count])
