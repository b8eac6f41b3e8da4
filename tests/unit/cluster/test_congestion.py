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
    assert receiver.monitor.get_timeout_factor(PEER_IDS[:1]) > 3 and receiver.list_paced_ids() == PEER_IDS[:late_count]
    assert receiver.monitor.is_congested == (late_count == 3)

    receiver.receive_frames(30)
    monitor = receiver.monitor
    assert (monitor.max_timeout_factor, receiver.list_paced_ids(), monitor.is_congested) == (1, [], False)


def test_own_pause_lengthens_only_the_timeouts():
    receiver = Receiver()
    for peer_id in PEER_IDS:
        receiver.monitor.record_frame(peer_id, 1, receiver.now - 1000, receiver.now, receiver.now + 5)
    assert (receiver.monitor.timeout_factor, receiver.list_paced_ids()) == (MAX_TIMEOUT_FACTOR, [])


def test_single_losses_on_all_links_refuse_no_stream():
    receiver = Receiver()
    receiver.receive_frames(10, PEER_IDS, delay_seconds=0.25)
    assert receiver.monitor.timeout_factor > 3 and not receiver.monitor.is_congested


@pytest.mark.parametrize(
    ("late_count", "slow_count", "is_shared"), [(1, 0, False), (2, 0, True), (2, 1, False), (3, 1, True)]
)
def test_timeouts_of_punctual_peers_rise_only_if_two_routers_are_late_that_are_not_known_as_slow(
    late_count, slow_count, is_shared
):
    receiver = Receiver()
    receiver.monitor.slow_ids = PEER_IDS[:slow_count]

    receiver.receive_frames(2, PEER_IDS[:late_count])

    factors = [receiver.monitor.get_timeout_factor([peer_id]) for peer_id in PEER_IDS]
    assert min(factors[:late_count]) > 3
    assert factors[-1] > 3 if is_shared else factors[-1] == 1


@pytest.mark.parametrize(("late_count", "is_late"), [(1, False), (2, True), (4, True)])
def test_own_score_leaves_out_the_worst_quarter_of_the_links(late_count, is_late):
    receiver = Receiver()
    receiver.receive_frames(3, PEER_IDS[:late_count])
    assert receiver.monitor.compute_own_score() > 5 if is_late else receiver.monitor.compute_own_score() == 0


def test_own_score_counts_the_delays_that_only_peers_see():
    receiver = Receiver()
    for peer_id in PEER_IDS:
        receiver.monitor.record_frame(peer_id, 1, receiver.now - 1000, receiver.now, receiver.now, late_score=2)
    assert receiver.monitor.compute_own_score() == 6


@pytest.mark.parametrize("has_taken_over", [False, True])
def test_late_timers_raise_the_own_score_except_during_a_takeover(has_taken_over):
    receiver = Receiver()
    receiver.monitor.excuse_timer_lag(receiver.now + 3 * has_taken_over)
    for _ in range(5):
        receiver.monitor.record_timer_lag(0.3, receiver.now)
        receiver.receive_frames(0.5)
    assert receiver.monitor.compute_own_score() == 0 if has_taken_over else receiver.monitor.compute_own_score() > 3


@pytest.mark.parametrize(("peer_count", "is_shared"), [(1, True), (2, True), (3, False)])
def test_one_late_router_raises_all_timeouts_if_it_is_a_member_of_every_segment(peer_count, is_shared):
    receiver = Receiver()
    now = receiver.now + 5  # The other routers have been silent since.
    for peer_id in PEER_IDS[1:peer_count]:
        receiver.monitor.record_frame(peer_id, 1, now - 1000, now, now)

    receiver.monitor.record_frame(PEER_IDS[0], 1, now - 1001, now, now)

    assert (receiver.monitor.timeout_factor > 1) == is_shared
