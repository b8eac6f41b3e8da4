"""A caller that never got its receipt, and repeats its request late, gets one answer and pays once."""

import pytest

from nobleflow.router.core.config import CoreConfig
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.responses import ChatResponse
from tests.support.simulation.undelivered_answers import create_cluster, get_wallet_amounts

ANSWER_LENGTH = 150


def lose_response_behind_proxy(absence_seconds):
    """The proxy reads the first tokens for its caller, and then closes the connection."""
    config = CoreConfig(resume_window_seconds=5, retention_seconds=20, segment_duration_seconds=5)
    cluster = SimulatedCluster(config=config).start()
    for router in cluster.routers:
        cluster.add_worker(router=router, decode_tokens_per_second=20)
    cluster.advance_time(1.5)
    proxy = cluster.open_stream(api="chat", answer_length=ANSWER_LENGTH, idempotency_key="key", numbers_attempts=True)
    cluster.advance_time(2)
    proxy.disconnect()
    cluster.advance_time(absence_seconds)
    charged, reserved = get_wallet_amounts(cluster)
    assert 0 < charged < ANSWER_LENGTH and not reserved
    return cluster, proxy


@pytest.mark.parametrize("absence_seconds", [12, 90], ids=["abandoned", "expired"])
def test_replaced_stream_is_refunded(absence_seconds):
    cluster, proxy = lose_response_behind_proxy(absence_seconds)

    responses = [
        ChatResponse(router.processes[0], proxy.request.encode_creation(index), handle_update=lambda _: None)
        for index, router in enumerate(cluster.routers, 1)
    ]
    cluster.run_until(lambda: all(item.end for item in responses) and not cluster.ledger.count_open_reservations())

    assert proxy.receipt not in {response.receipt for response in responses}
    assert get_wallet_amounts(cluster) == (ANSWER_LENGTH, 0)


def test_close_report_refunds_an_expired_stream():
    cluster, proxy = lose_response_behind_proxy(90)

    response = proxy.report_close(ends_call=True)
    cluster.advance_time(3)

    assert (response.status, get_wallet_amounts(cluster)) == (410, (0, 0))


def test_close_does_not_cancel_a_request_that_marks_the_first_use_of_its_own_key():
    cluster = create_cluster()
    fields = {"api": "chat", "is_streaming": False, "idempotency_key": "key", "answer_length": ANSWER_LENGTH}
    request = cluster.build_request(**fields).encode_creation(0)
    marked_request = request.replace(b"\r\n", b"\r\nNobleflow-Attempt: 0\r\n", 1)
    first_response = ChatResponse(cluster.routers[0].processes[0], marked_request, handle_update=lambda _: None)
    cluster.advance_time(0.5)
    first_response.close()
    cluster.advance_time(5)

    response = ChatResponse(cluster.routers[0].processes[0], request, handle_update=lambda _: None)
    cluster.run_until(lambda: response.is_complete)

    assert response.end == ("stop", ANSWER_LENGTH)
