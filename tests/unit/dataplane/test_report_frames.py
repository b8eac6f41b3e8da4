import socket

import numpy as np
import pytest

from nobleflow.api.report_frames import READ_BYTES, read_reports
from tests.unit.websocket_frames import BINARY, PING, build_websocket_frame

WORKER_HANDLE = 77
SHORT_REPORT, LONG_REPORT = bytes(range(16)), bytes(range(200))
SHORT_FRAME, LONG_FRAME = (build_websocket_frame(BINARY, report) for report in (SHORT_REPORT, LONG_REPORT))


def read_inputs(*inputs, frame_allowance=1000):
    """Give each input a socket, which None closes. Return the reports, and what is left for the library."""
    pairs = [socket.socketpair() for _ in inputs]
    for (local_socket, remote_socket), data in zip(pairs, inputs, strict=True):
        local_socket.setblocking(False)
        remote_socket.close() if data is None else remote_socket.sendall(data)
    fds = [local_socket.fileno() for local_socket, _ in pairs]
    fd_count = max(fds) + 1
    handles, sizes, payloads, remainders, data = read_reports(
        np.array(fds), np.full(fd_count, WORKER_HANDLE), np.full(fd_count, frame_allowance)
    )
    for pair in pairs:
        pair[0].close()
        pair[1].close()
    assert set(handles) <= {WORKER_HANDLE}
    reports = [report.tobytes() for report in np.split(payloads, np.cumsum(sizes))[:-1]]
    return reports, [(fds.index(fd), data[start:end].tobytes(), again) for fd, start, end, again in remainders]


def test_whole_reports_are_unmasked_in_order():
    assert read_inputs(SHORT_FRAME + LONG_FRAME, SHORT_FRAME) == ([SHORT_REPORT, LONG_REPORT, SHORT_REPORT], [])


@pytest.mark.parametrize(
    "other_frame",
    [
        build_websocket_frame(PING, SHORT_REPORT),
        build_websocket_frame(BINARY, SHORT_REPORT, is_final=False),
        build_websocket_frame(BINARY, b"\x91abc"),
        build_websocket_frame(BINARY, SHORT_REPORT[:-1]),
        build_websocket_frame(BINARY, b""),
        b"\x82\x10" + SHORT_REPORT,
        b"\x82\xff" + len(SHORT_REPORT).to_bytes(8) + bytes(4) + SHORT_REPORT,
    ],
    ids=["ping", "fragment", "control_frame", "odd_size", "empty", "unmasked", "eight_byte_length"],
)
def test_everything_from_another_frame_on_is_left_to_the_library(other_frame):
    rest = other_frame + SHORT_FRAME
    assert read_inputs(SHORT_FRAME + rest, LONG_FRAME) == ([SHORT_REPORT, LONG_REPORT], [(0, rest, False)])


def test_incomplete_frame_is_left_to_the_library():
    for size in range(1, len(LONG_FRAME)):
        part = LONG_FRAME[:size]
        assert read_inputs(LONG_FRAME, part, part) == ([LONG_REPORT], [(1, part, False), (2, part, False)])


def test_reports_beyond_the_allowance_are_left_to_the_library():
    assert read_inputs(3 * SHORT_FRAME, frame_allowance=2) == (2 * [SHORT_REPORT], [(0, SHORT_FRAME, False)])


def test_library_reads_again_after_a_close_an_error_or_a_full_buffer():
    frame_count, rest_bytes = divmod(READ_BYTES, len(SHORT_FRAME))
    expected_remainders = [(0, b"", True), (1, b"", True), (2, SHORT_FRAME[:rest_bytes], True)]
    assert read_inputs(None, b"", 100 * SHORT_FRAME) == (frame_count * [SHORT_REPORT], expected_remainders)
