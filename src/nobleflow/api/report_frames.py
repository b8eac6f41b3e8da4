"""Reads plaintext worker sockets, and unmasks the WebSocket frames that are whole, short reports."""

import os
from typing import Any

import numpy as np
from numba import types
from numba.extending import overload

from nobleflow.dataplane.kernels import Bytes, Integers, compile_helper, compile_kernel, get_item
from nobleflow.protocol.worker import REPORT_TAG

READ_BYTES = 1024

_FINAL_BINARY_FRAME = 0x82
_MASK_FLAG = 0x80
_MASK_BYTES = 4
_TWO_BYTE_LENGTH = 126
_RECV: Any = types.ExternalFunction("recv", types.ssize_t(types.intc, types.uintp, types.size_t, types.intc))


def _receive_bytes(fd: int, buffer: Bytes) -> int:
    """Return the number of bytes read from a non-blocking socket, or -1 after any error."""
    try:
        return os.readv(fd, [buffer.data])
    except OSError:
        return -1


@overload(_receive_bytes, strict=False)
def _compile_receive_bytes(fd: Any, buffer: Any) -> Any:
    return lambda fd, buffer: _RECV(fd, buffer.ctypes.data, len(buffer), 0)


@compile_helper
def _find_report(data: Bytes, start: int, end: int) -> tuple[int, int]:
    """Return the start and the size of the payload of the frame at `start`, or a size of 0 if it is not a report."""
    if end - start < 2 + _MASK_BYTES or data[start] != _FINAL_BINARY_FRAME:
        return start, 0
    size, payload_start = get_item(data, start + 1) - _MASK_FLAG, start + 2 + _MASK_BYTES
    if size == _TWO_BYTE_LENGTH:
        size, payload_start = get_item(data, start + 2) << 8 | get_item(data, start + 3), payload_start + 2
    elif size > _TWO_BYTE_LENGTH:
        return start, 0
    if size <= 0 or size % 4 or payload_start + size > end:
        return start, 0
    return payload_start, size if data[payload_start] ^ data[payload_start - _MASK_BYTES] == REPORT_TAG else 0


@compile_kernel
def read_reports(
    fds: Integers, worker_handles: Integers, frame_allowances: Integers
) -> tuple[Integers, Integers, Bytes, Integers, Bytes]:
    """Read each of `fds` once. The other parameters are indexed by descriptor.

    Return the reports' worker handles, sizes and payloads, and then a row for each socket that needs the WebSocket
    library: its descriptor, the start and the end of its unparsed bytes in the last array, and whether to read again.
    """
    data = np.empty(len(fds) * READ_BYTES, np.uint8)
    max_report_count = len(fds) * READ_BYTES // (2 + 2 * _MASK_BYTES)
    handles, sizes = np.empty(max_report_count, np.int64), np.empty(max_report_count, np.int64)
    payloads, remainders = np.empty(len(fds) * READ_BYTES, np.uint8), np.empty((len(fds), 4), np.int64)
    report_count = payload_bytes = remainder_count = start = 0
    for fd in fds:
        read_bytes = _receive_bytes(fd, data[start : start + READ_BYTES])
        position, end = start, start + max(read_bytes, 0)
        while frame_allowances[fd]:
            payload_start, size = _find_report(data, position, end)
            if not size:
                break
            mask_start = payload_start - _MASK_BYTES
            for index in range(size):
                payloads[payload_bytes + index] = data[payload_start + index] ^ data[mask_start + index % _MASK_BYTES]
            handles[report_count], sizes[report_count] = worker_handles[fd], size
            report_count, payload_bytes, position = report_count + 1, payload_bytes + size, payload_start + size
            frame_allowances[fd] -= 1
        needs_read = not 0 < read_bytes < READ_BYTES
        if position < end or needs_read:
            remainders[remainder_count, 0], remainders[remainder_count, 1] = fd, position
            remainders[remainder_count, 2], remainders[remainder_count, 3] = end, needs_read
            remainder_count, start = remainder_count + 1, end
    return handles[:report_count], sizes[:report_count], payloads[:payload_bytes], remainders[:remainder_count], data
