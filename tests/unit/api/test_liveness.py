import struct
from unittest.mock import Mock

import pytest

from nobleflow.api.http.liveness import compute_recheck_delay


@pytest.mark.parametrize(
    ("retransmission_count", "probe_count", "silence_milliseconds", "expected_seconds"),
    [
        (0, 0, 0, 4.0),
        (5, 0, 3_500, 0.5),
        (0, 1, 60_000, 0.0),
        (0, 4, 4_000, 0.0),
        (0, 5, 5_000, None),
        (1, 0, 4_000, None),
    ],
)
def test_connection_is_rechecked_when_its_silence_can_reach_the_limit(
    retransmission_count, probe_count, silence_milliseconds, expected_seconds
):
    tcp_info = struct.pack("2xBB52xI", retransmission_count, probe_count, silence_milliseconds)

    assert compute_recheck_delay(Mock(getsockopt=Mock(return_value=tcp_info))) == expected_seconds


@pytest.mark.parametrize(("retransmission_count", "expected_seconds"), [(1, 0.5), (3, 0.5), (4, 0.0)])
def test_packets_that_acknowledge_nothing_do_not_prolong_the_billing(retransmission_count, expected_seconds):
    tcp_info = struct.pack("2xB5xI44xI", retransmission_count, 200_000 * 2**retransmission_count, 100)

    assert compute_recheck_delay(Mock(getsockopt=Mock(return_value=tcp_info))) == expected_seconds


def test_two_unanswered_probes_of_a_zero_window_suffice():
    tcp_info = struct.pack("2xBBB51xI", 0, 2, 3, 4_000)

    assert compute_recheck_delay(Mock(getsockopt=Mock(return_value=tcp_info))) is None
