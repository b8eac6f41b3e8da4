"""Open bugs under congestions and floods. Each test asserts the promised behavior."""

import pytest

from tests.support.unit.routers import PEER_IDS, Receiver


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="open-17: the factor has a half-life of up to 8 s")
def test_open_17_timeouts_are_normal_5_seconds_after_the_last_late_frame():
    receiver = Receiver()
    receiver.receive_frames(2, PEER_IDS[:3])

    receiver.receive_frames(5)

    assert receiver.monitor.timeout_factor == 1
