"""Final close reports store their key, so a wallet may send only so many for keys that name no stream."""

from collections import Counter

from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.cluster import WALLET_ID, SimulatedCluster
from tests.simulation.cluster.sdk_calls import get_net_charge


def report_close(cluster, key):
    request = cluster.build_request(idempotency_key=key, answer_length=1)
    return Client(cluster, request).report_close(ends_call=True)


def test_flood_of_reports_writes_few_rows_and_a_real_request_is_still_refunded():
    cluster = SimulatedCluster().start(3)
    client = cluster.open_stream(api="chat", idempotency_key="real", numbers_attempts=True, answer_length=200)
    responses = []
    for index in range(1600):
        responses.append(report_close(cluster, f"key-{index}"))
        cluster.advance_time(1 / 800)
    client.disconnect()
    real_report = client.report_close(ends_call=True)
    cluster.run_until(lambda: all(response.status for response in (*responses, real_report)))
    cluster.run_until(lambda: not cluster.ledger.count_open_reservations())

    statuses = Counter(response.status for response in responses)
    assert statuses.keys() == {204, 429} and 518 <= statuses[204] <= 521  # The burst, and 10 for each of 2 s.
    assert sum(record.wallet_id == WALLET_ID for record in cluster.ledger.state.receipts.values()) == statuses[204] + 2
    assert (real_report.status, get_net_charge(cluster)) == (204, 0)
    assert cluster.ledger.get_record(client.receipt).charged > 0
    cluster.advance_time(1)
    repeat = report_close(cluster, "key-1599")
    cluster.run_until(lambda: repeat.status)
    assert repeat.status == 204
