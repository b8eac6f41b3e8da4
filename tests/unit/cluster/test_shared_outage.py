"""Only a router that hears nobody, and still gets other routers' clients, takes its silence for a shared outage."""

import pytest

from nobleflow.cluster.congestion import MAX_TIMEOUT_FACTOR, CongestionMonitor
from nobleflow.protocol.identifiers import build_process_id

LOCAL_ID, SIBLING_ID = build_process_id("local", 0), build_process_id("local", 1)
PEER_ID, OTHER_PEER_ID = build_process_id("peer", 0), build_process_id("other", 0)


class Process:
    def __init__(self):
        self.monitor, self.now = CongestionMonitor(LOCAL_ID), 0.0

    def run(self, seconds, sender_ids):
        for _ in range(round(seconds / 0.1)):
            self.now += 0.1
            for sender_id in sender_ids:
                self.monitor.record_frame(sender_id, 1, self.now, self.now, self.now)
            self.monitor.check_timeouts(self.now)

    def receive_clients(self, count, opener_id=PEER_ID):
        for _ in range(count):
            self.monitor.record_arrival(opener_id, self.now)


def start_process(remaining_ids):
    process = Process()
    process.run(3, [SIBLING_ID, PEER_ID, OTHER_PEER_ID])
    process.run(1, remaining_ids)
    return process


def test_arrivals_at_an_isolated_router_raise_its_timeouts_until_a_link_is_steady():
    process = start_process([SIBLING_ID])

    process.receive_clients(4)
    assert (process.monitor.is_congested, process.monitor.timeout_factor) == (True, MAX_TIMEOUT_FACTOR)
    for _ in range(4):
        process.run(0.2, [PEER_ID])
        process.run(1, [SIBLING_ID])
    assert process.monitor.is_congested, "single frames do not end it"

    process.run(1.5, [PEER_ID])
    assert not process.monitor.is_congested


def test_outage_that_no_further_arrival_confirms_is_taken_for_a_partition_again():
    process = start_process([])
    process.receive_clients(4)

    process.run(16, [])

    assert (process.monitor.is_congested, process.monitor.timeout_factor) == (False, 1)


@pytest.mark.parametrize(
    ("remaining_ids", "count", "opener_id"),
    [([OTHER_PEER_ID], 100, PEER_ID), ([], 100, SIBLING_ID), ([], 3, PEER_ID)],
    ids=["another router has failed", "its own clients return", "few clients resume"],
)
def test_other_faults_keep_their_short_timeouts(remaining_ids, count, opener_id):
    process = start_process(remaining_ids)

    process.receive_clients(count, opener_id)

    assert (process.monitor.is_congested, process.monitor.timeout_factor) == (False, 1)


def test_restart_of_all_routers_is_no_congestion():
    process = Process()
    process.run(0.3, [PEER_ID])

    process.receive_clients(100)

    assert process.monitor.timeout_factor == 1


@pytest.mark.parametrize(("count_per_step", "expected_factor"), [(2, 1), (20, MAX_TIMEOUT_FACTOR)])
def test_only_arrivals_beyond_the_usual_rate_show_an_outage(count_per_step, expected_factor):
    process = Process()
    for _ in range(100):
        process.run(0.1, [PEER_ID, OTHER_PEER_ID])
        process.receive_clients(2)

    for _ in range(20):
        process.run(0.1, [])
        process.receive_clients(count_per_step)

    assert process.monitor.timeout_factor == expected_factor
