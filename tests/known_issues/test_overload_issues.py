"""Open bugs in the recovery from congestions. Each test asserts the promised behavior."""

import pytest

from tests.known_issues.setup_checks import check_setup
from tests.support.simulation.router_scenarios import assert_recovery, congest_routers
from tests.support.unit.routers import PEER_IDS, Receiver

pytestmark = pytest.mark.filterwarnings("ignore:coroutine .* was never awaited")


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="open-17: the factor has a half-life of up to 8 s")
def test_open_17_timeouts_are_normal_5_seconds_after_the_last_late_frame():
    receiver = Receiver()
    receiver.receive_frames(2, PEER_IDS[:3])

    receiver.receive_frames(5)

    assert receiver.monitor.timeout_factor == 1


def assert_recovery_for_each_seed(seeds, network_slowdown):
    """A change of the product changes which seeds collapse. The first of those ends the test, after about 25 s each."""
    for seed in seeds:
        with check_setup():
            cluster, load = congest_routers(8, seed=seed, network_slowdown=network_slowdown)
        assert_recovery(cluster, load)


@pytest.mark.timeout(600)
@pytest.mark.xfail(strict=True, raises=AssertionError, reason="open-16: about four seeds in five collapse")
def test_open_16_cluster_recovers_from_an_eighth_of_its_network_capacity():
    assert_recovery_for_each_seed(range(6), network_slowdown=8)
