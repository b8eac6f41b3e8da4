"""A request to cancel is final, and a close cancels exactly if the stream has no other reader 2 s later."""

import pytest

from tests.simulation.cluster.clients import Client
from tests.simulation.test_billing_readers import WHOLE_ANSWER, create_cluster
from tests.simulation.test_undelivered_answers import get_wallet_amounts

TRANSPORT_FIELDS = {"idempotency_key": "key", "numbers_attempts": True}


@pytest.mark.parametrize(
    ("fields", "loses_response"), [({}, False), ({"is_sdk": True}, False), (TRANSPORT_FIELDS, True)]
)
def test_cancelled_whole_answer_does_not_start_again(fields, loses_response):
    cluster = create_cluster()
    client = cluster.open_stream(router=cluster.routers[0], answer_length=100, **WHOLE_ANSWER, **fields)
    cluster.advance_time(1)
    if loses_response:
        client.disconnect(is_half_open=True)
    [receipt] = cluster.ledger.list_accepted_receipts()

    Client(cluster, client.request, receipt).cancel()
    cluster.advance_time(1)
    client.connect()
    cluster.advance_time(8)

    assert client.response.status == 409
    assert (cluster.ledger.list_accepted_receipts(), get_wallet_amounts(cluster)) == ([receipt], (0, 0))
