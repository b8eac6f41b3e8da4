"""Open bugs under congestions and floods. Each test asserts the promised behavior."""

import pytest

from tests.known_issues.setup_checks import check_setup
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.unit.routers import PEER_IDS, Receiver


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="open-17: the factor has a half-life of up to 8 s")
def test_open_17_timeouts_are_normal_5_seconds_after_the_last_late_frame():
    receiver = Receiver()
    receiver.receive_frames(2, PEER_IDS[:3])

    receiver.receive_frames(5)

    assert receiver.monitor.timeout_factor == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="closes-7: close reports have no rate limit")
def test_closes_7_wallet_without_credits_cannot_write_a_ledger_row_for_each_close_report():
    report_count, reports_per_second = 1600, 800
    with check_setup():
        cluster = SimulatedCluster(seed=0).start()
        cluster.ledger.create_wallet("empty", 0)
        cluster.advance_time(1.5)
        responses = []
        for index in range(report_count):
            request = cluster.build_request(wallet_id="empty", idempotency_key=f"key-{index}", answer_length=1)
            responses.append(Client(cluster, request).report_close(ends_call=True, router=cluster.routers[0]))
            cluster.advance_time(1 / reports_per_second)
        cluster.run_until(lambda: all(response.status for response in responses))
        assert responses[0].status == 204

    row_count = sum(record.wallet_id == "empty" for record in cluster.ledger.state.receipts.values())

    assert row_count <= report_count // 2
