"""Only frames that arrive late, and not the differences between clocks, change the timeouts."""

import pytest

from nobleflow.cluster.congestion import MAX_TIMEOUT_FACTOR
from tests.support.unit.routers import PEER_IDS, Receiver


@pytest.mark.parametrize("clock_rate", [0.98, 1.02])
def test_restarted_peer_with_a_drifting_clock_is_not_late(clock_rate):
    receiver = Receiver()
    receiver.receive_frames(60, clock_rate=clock_rate, boot_id=2)
    assert (receiver.monitor.timeout_factor, receiver.list_paced_ids()) == (1, [])


def test_peer_whose_clock_jumps_forward_is_not_late():
    receiver = Receiver()
    for send_time in (5000.0, 5000.05):
        receiver.now += 0.05
        receiver.monitor.record_frame(PEER_IDS[0], 1, send_time, receiver.now - 0.05, receiver.now)
    assert (receiver.monitor.timeout_factor, receiver.list_paced_ids()) == (1, [])


@pytest.mark.parametrize("late_count", [1, 3])
def test_late_frames_have_an_effect_until_they_end(late_count):
    receiver = Receiver()
    receiver.receive_frames(2, PEER_IDS[:late_count])
    assert receiver.monitor.timeout_factor > 3 and receiver.list_paced_ids() == PEER_IDS[:late_count]
    assert receiver.monitor.is_congested == (late_count == 3)

    receiver.receive_frames(30)
    assert (receiver.monitor.timeout_factor, receiver.list_paced_ids(), receiver.monitor.is_congested) == (1, [], False)


def test_own_pause_lengthens_only_the_timeouts():
    receiver = Receiver()
    for peer_id in PEER_IDS:
        receiver.monitor.record_frame(peer_id, 1, receiver.now - 1000, receiver.now, receiver.now + 5)
    assert (receiver.monitor.timeout_factor, receiver.list_paced_ids()) == (MAX_TIMEOUT_FACTOR, [])


def test_single_losses_on_all_links_refuse_no_stream():
    receiver = Receiver()
    receiver.receive_frames(10, PEER_IDS, delay_seconds=0.25)
    assert receiver.monitor.timeout_factor > 3 and not receiver.monitor.is_congested
