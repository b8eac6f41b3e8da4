"""The verdict on a client from the state of its TCP connection."""

import struct
from types import SimpleNamespace

import pytest

from nobleflow.api.http.liveness import CHECK_INTERVAL_SECONDS, compute_recheck_delay


def build_socket(retransmission_count, rto_seconds, silence_seconds):
    tcp_info = struct.pack("2xB5xI44xI", retransmission_count, int(1e6 * rto_seconds), int(1000 * silence_seconds))
    return SimpleNamespace(getsockopt=lambda *_: tcp_info)


@pytest.mark.parametrize(("retransmission_count", "max_delay_seconds"), [(1, CHECK_INTERVAL_SECONDS), (4, 0)])
def test_packets_that_acknowledge_nothing_do_not_prolong_the_billing(retransmission_count, max_delay_seconds):
    client_socket = build_socket(retransmission_count, 0.2 * 2**retransmission_count, silence_seconds=0.1)

    assert compute_recheck_delay(client_socket) <= max_delay_seconds
