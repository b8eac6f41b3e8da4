"""The loops that poll, read and write many connections. Plaintext differs only in having no TLS session.

Each loop makes one kind of call for all connections before the next kind, so that its code stays in the CPU cache.
"""

from collections.abc import Sequence
from enum import IntEnum
from errno import EAGAIN
from select import EPOLLIN

import numpy as np

from nobleflow.connections.causes import SenderRow, charge_cause, is_over_share
from nobleflow.connections.foreign_calls import (
    MAX_RECORD_BYTES,
    EpollEvent,
    ReceivedMessage,
    clear_tls_errors,
    decrypt_bytes,
    encrypt_bytes,
    poll_events,
    receive_bytes,
    send_bytes,
)
from nobleflow.connections.websocket_frames import BINARY, FINAL_FLAG, MASK_BYTES, find_payload, unmask_payload
from nobleflow.dataplane.kernels import (
    Bytes,
    Integers,
    compile_allocating_helper,
    compile_helper,
    compile_kernel,
    copy_items,
)
from nobleflow.dataplane.kernels.results import copy_to_bytearray, copy_to_bytes
from nobleflow.dataplane.liveness import WorkerRow
from nobleflow.dataplane.message_queue import view_messages
from nobleflow.dataplane.tables import Int32, TableRow, define_row, find_row, prefetch_row
from nobleflow.protocol.worker import REPORT_TAG

READ_BYTES = 32 << 10
MAX_READ_COUNT = 512
"""The most connections in one call of `read_connections`."""
INPUT_BUFFER_BYTES = MAX_READ_COUNT * READ_BYTES
PLAINTEXT_BUFFER_BYTES = 2 * INPUT_BUFFER_BYTES + MAX_READ_COUNT * MAX_RECORD_BYTES
"""A read can complete an earlier record, and a session can answer each record with an alert."""
REPORT_SECONDS_PER_BYTE = 1e-6
"""An upper bound, charged where the time is not measured. The reads of a cause over its share are measured."""

_MAX_RECORD_OVERHEAD_BYTES = 128
_MIN_REPORT_FRAME_BYTES = 2 + MASK_BYTES + 4


class SocketEvent(IntEnum):
    """Within a kernel, a row of events has this kind, the connection's handle, and a start and an end in a buffer."""

    DATA = 0
    UNSENT = 1
    """Bytes for the socket, already encrypted."""
    MORE_INPUT = 2
    ENDED = 3
    """In place of the start it has an errno, or 0 after a FIN."""


Events = list[tuple[int, int, int, bytes]]
"""The kind, the connection's handle, the errno of `ENDED`, and the bytes of `DATA` or `UNSENT`."""


@define_row
class ConnectionRow(TableRow):
    session: int
    """The address of its SSL object, or 0."""
    cause_handle: int
    worker_handle: int
    """While it is set, the reports at the start of each read go to the data plane and not to the protocol."""
    fd: Int32
    last_message_index: Int32
    """In the last call of `write_messages` that had a message for it."""
    is_postponed: bool
    """The last poll left its input unread. Workers' sockets are edge-triggered, so epoll does not repeat that."""
    has_unsent_bytes: bool
    is_output_ended: bool


@compile_helper
def _append_event(events: Integers, count: int, kind: int, handle: int, start: int, end: int) -> int:
    events[count, 0], events[count, 1], events[count, 2], events[count, 3] = kind, handle, start, end
    return count + 1


@compile_allocating_helper
def _list_events(events: Integers, data: Bytes) -> Events:
    return [(int(event[0]), int(event[1]), int(event[2]), copy_to_bytes(data[event[2] : event[3]])) for event in events]


@compile_helper
def _send_output(row: ConnectionRow, output: Bytes, start: int, end: int, events: Integers, count: int) -> int:
    """Send `output[start:end]`, and append an event for an error or for the rest. Return the new `count`."""
    result = 0 if row.has_unsent_bytes or start == end else send_bytes(row.fd, output[start:end])
    if result < 0 and result != -EAGAIN:
        return _append_event(events, count, SocketEvent.ENDED.value, row.handle, -result, 0)
    if start + max(result, 0) < end:
        return _append_event(events, count, SocketEvent.UNSENT.value, row.handle, start + max(result, 0), end)
    return count


@compile_allocating_helper
def _list_ready_sockets(events: Sequence[EpollEvent], postponed: Integers, rows: Sequence[ConnectionRow]) -> Integers:
    """Return a row with the handle and the mask of each of `events`, and of each other handle in `postponed`."""
    sockets, count = np.empty((len(events) + len(postponed), 2), np.int64), 0
    for event in events:
        prefetch_row(rows, event.handle)
    for event in events:
        row = find_row(rows, event.handle)
        row.is_postponed = False
        sockets[count, 0], sockets[count, 1], count = event.handle, event.mask, count + 1
    for handle in postponed:
        row = find_row(rows, handle)
        if row.is_postponed:
            row.is_postponed = False
            sockets[count, 0], sockets[count, 1], count = handle, EPOLLIN, count + 1
    return sockets[:count]


@compile_kernel
def poll_connections(
    epoll_fd: int,
    events: Sequence[EpollEvent],
    postponed_bytes: bytearray,
    rows: Sequence[ConnectionRow],
    causes: Sequence[SenderRow],
    workers: Sequence[WorkerRow],
    now: float,
) -> tuple[bytearray, bytearray, list[tuple[int, int]], int]:
    """Return the handles of the readable workers that are within their share: the due ones, then the postponed ones.

    The next poll must get the latter as `postponed_bytes`. Then return the other sockets' handles and masks, and the
    number of `events` that were filled.
    """
    event_count = poll_events(epoll_fd, events)
    sockets = _list_ready_sockets(events[:event_count], np.frombuffer(postponed_bytes, np.int64), rows)
    for index in range(len(sockets)):
        row = find_row(rows, sockets[index, 0])
        prefetch_row(causes, row.cause_handle)
        prefetch_row(workers, row.worker_handle)
    due, postponed, others = np.empty(len(sockets), np.int64), np.empty(len(sockets), np.int64), []
    due_count = postponed_count = 0
    for index in range(len(sockets)):
        row, mask = find_row(rows, sockets[index, 0]), sockets[index, 1]
        if not row.worker_handle or mask != EPOLLIN or is_over_share(find_row(causes, row.cause_handle), now):
            others.append((int(sockets[index, 0]), int(mask)))
        elif now >= find_row(workers, row.worker_handle).next_read_at:
            due[due_count], due_count = row.handle, due_count + 1
        else:
            postponed[postponed_count], postponed_count, row.is_postponed = row.handle, postponed_count + 1, True
    return copy_to_bytearray(due[:due_count]), copy_to_bytearray(postponed[:postponed_count]), others, event_count


@compile_helper
def _find_report(data: Bytes, start: int, end: int) -> tuple[int, int]:
    """Like `find_payload`, but the size is 0 unless the frame is a whole report."""
    payload_start, size = find_payload(data, start, end)
    if size <= 0 or size % 4 or data[start] != FINAL_FLAG | BINARY:
        return start, 0
    return payload_start, size if data[payload_start] ^ data[payload_start - MASK_BYTES] == REPORT_TAG else 0


@compile_allocating_helper
def _extract_reports(
    events: Integers, data: Bytes, rows: Sequence[ConnectionRow]
) -> tuple[Events, bytearray, bytearray]:
    """Return the remaining events, and the reports as the arguments of `MessageQueue.add_messages`."""
    total_size = 0
    for index in range(len(events)):
        total_size = max(total_size, events[index, 3])
    headers, payloads = np.empty((total_size // _MIN_REPORT_FRAME_BYTES, 2), np.int64), np.empty(total_size, np.uint8)
    event_count = report_count = position = 0
    for index in range(len(events)):
        kind, handle, start, end = events[index, 0], events[index, 1], events[index, 2], events[index, 3]
        worker_handle = find_row(rows, handle).worker_handle
        while kind == SocketEvent.DATA.value and worker_handle:
            payload_start, size = _find_report(data, start, end)
            if not size:
                break
            unmask_payload(data, payload_start, size, payloads, position)
            headers[report_count, 0], headers[report_count, 1] = worker_handle, size
            report_count, position, start = report_count + 1, position + size, payload_start + size
        if kind != SocketEvent.DATA.value or start < end:
            event_count = _append_event(events, event_count, kind, handle, start, end)
    remaining_events = _list_events(events[:event_count], data)
    return remaining_events, copy_to_bytearray(headers[:report_count]), copy_to_bytearray(payloads[:position])


@compile_kernel
def read_connections(
    handle_bytes: bytearray,
    rows: Sequence[ConnectionRow],
    causes: Sequence[SenderRow],
    workers: Sequence[WorkerRow],
    messages: Sequence[ReceivedMessage],
    input_bio: int,
    output_bio: int,
    input_buffer: Bytes,
    output: Bytes,
    seconds_per_byte: float,
    now: float,
    unix_time: float,
) -> tuple[Events, bytearray, bytearray]:
    """Receive once from each connection, and send its TLS session's answer. Return the result of `_extract_reports`.

    It also sets `arrived_at` in `workers`.
    """
    handles = np.frombuffer(handle_bytes, np.int64)
    results, start = np.full(len(handles), -EAGAIN, np.int64), 0
    for index in range(len(handles)):
        row = find_row(rows, handles[index])
        if row.handle:
            results[index], arrival_time = receive_bytes(row.fd, input_buffer[start : start + READ_BYTES], messages)
            worker = find_row(workers, row.worker_handle)
            if arrival_time and worker.handle:
                worker.arrived_at = now + arrival_time - unix_time
            start += max(results[index], 0)
    clear_tls_errors()
    events = np.empty((3 * len(handles), 4), np.int64)
    count = start = end = 0
    for index in range(len(handles)):
        row, size = find_row(rows, handles[index]), results[index]
        if size <= 0:
            if size != -EAGAIN:
                count = _append_event(events, count, SocketEvent.ENDED.value, row.handle, -size, 0)
            continue
        charge_cause(find_row(causes, row.cause_handle), size * seconds_per_byte, now)
        data_size = answer_size = error = 0
        if row.is_output_ended:
            pass  # The input is read only so that closing the socket does not reset the connection.
        elif row.session:
            data_size, answer_size, error = decrypt_bytes(
                row.session, input_bio, output_bio, input_buffer[start : start + size], output[end:]
            )
        else:
            data_size = copy_items(output, end, input_buffer, start, start + size) - end
        data_start, data_end, start, end = end, end + data_size, start + size, end + data_size + answer_size
        count = _send_output(row, output, data_end, end, events, count)
        if data_size:
            count = _append_event(events, count, SocketEvent.DATA.value, row.handle, data_start, data_end)
        if error:
            count = _append_event(events, count, SocketEvent.ENDED.value, row.handle, error, 0)
        elif size == READ_BYTES:
            count = _append_event(events, count, SocketEvent.MORE_INPUT.value, row.handle, 0, 0)
    return _extract_reports(events[:count], output, rows)


@compile_allocating_helper
def _join_messages(
    headers: bytearray, messages: bytearray, rows: Sequence[ConnectionRow]
) -> tuple[Integers, Integers, Bytes]:
    """Return one message for each open connection: the handles, the ends and the bytes."""
    handles, sizes, data = view_messages(headers, messages)
    joined_handles, ends = np.empty(len(handles), np.int64), np.zeros(len(handles), np.int64)
    for handle in handles:
        prefetch_row(rows, handle)
    count = 0
    for index in range(len(handles)):
        row = find_row(rows, handles[index])
        if row.handle:
            if row.last_message_index >= count or joined_handles[row.last_message_index] != row.handle:
                joined_handles[count], row.last_message_index, count = row.handle, count, count + 1
            ends[row.last_message_index] += sizes[index]
    start = 0
    for index in range(count):
        ends[index], start = start, start + ends[index]
    joined_data, end = np.empty(start, np.uint8), 0
    for index in range(len(handles)):
        row, start, end = find_row(rows, handles[index]), end, end + sizes[index]
        if row.handle:
            ends[row.last_message_index] = copy_items(joined_data, ends[row.last_message_index], data, start, end)
    return joined_handles[:count], ends[:count], joined_data


@compile_kernel
def write_messages(headers: bytearray, messages: bytearray, rows: Sequence[ConnectionRow], output_bio: int) -> Events:
    """Send each connection's messages in one call. The first two arguments are those of a `MessageQueue`."""
    handles, ends, data = _join_messages(headers, messages, rows)
    # Beside its last record, a connection may get a KeyUpdate and an alert.
    max_record_count = len(data) // 512 + 3 * len(handles) + 1  # A client can limit records to 512 bytes.
    output = np.empty(len(data) + max_record_count * _MAX_RECORD_OVERHEAD_BYTES, np.uint8)
    results = np.empty(len(handles), np.int64)
    start = position = 0
    for index in range(len(handles)):
        row, end = find_row(rows, handles[index]), ends[index]
        if row.session:
            size = encrypt_bytes(row.session, output_bio, data[start:end], row.is_output_ended, output[position:])
        else:
            size = copy_items(output, position, data, start, end) - position
        results[index], start, position = size, end, position + max(size, 0)
    events = np.empty((len(handles), 4), np.int64)
    count = end = 0
    for index in range(len(handles)):
        row, result = find_row(rows, handles[index]), results[index]
        start, end = end, end + max(result, 0)
        if result < 0:
            count = _append_event(events, count, SocketEvent.ENDED.value, row.handle, -result, 0)
        else:
            count = _send_output(row, output, start, end, events, count)
    return _list_events(events[:count], output)
