"""A claim is answered with what the ledger has done, to the worker that it was done for."""

import pytest

from nobleflow.protocol.identifiers import build_receipt, parse_receipt
from nobleflow.protocol.ledger import SettleResult
from nobleflow.protocol.worker import Claim, ClaimResult
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.support.simulation.worker_scenarios import RecordClaimResults, send_claim


def test_claim_is_pending_until_the_settlement_and_paid_only_to_the_author():
    cluster = SimulatedCluster().start(2)
    client = cluster.open_stream(answer_length=30)
    cluster.run_until(lambda: client.token_ids)
    author = cluster.get_assigned_worker(client)
    [other] = set(cluster.workers) - {author}
    cluster.ledger.outage_started_at = cluster.events.now

    assert send_claim(author, client.receipt) == {("pending", 0)}
    cluster.run_until(lambda: client.is_finished)
    assert send_claim(author, client.receipt) == {("pending", 0)}
    cluster.ledger.outage_started_at = None
    cluster.advance_time(1)
    assert send_claim(author, client.receipt) == {("paid", 30)}
    assert send_claim(other, client.receipt) == {("fenced", 0)}
    assert send_claim(author, build_receipt(*parse_receipt(client.receipt), "other")) == {("fenced", 0)}


class RecordClaims(RecordClaimResults):
    def __init__(self, lost_result_count=0):
        super().__init__()
        self.claim_count = 0
        self._lost_result_count = lost_result_count

    def filter_sent(self, worker, frame):
        self.claim_count += isinstance(frame, Claim)
        return [frame]

    def filter_received(self, worker, frame):
        if isinstance(frame, ClaimResult) and self._lost_result_count:
            self._lost_result_count -= 1
            return []
        return super().filter_received(worker, frame)


@pytest.mark.parametrize("lost_result_count", [0, 1])
def test_worker_claims_only_if_the_news_of_its_payment_is_lost(lost_result_count):
    cluster = SimulatedCluster().start(1)
    cluster.workers[0].behavior = [recorder := RecordClaims(lost_result_count)]
    client = cluster.open_stream(answer_length=30)

    cluster.run_until(lambda: client.is_finished)
    cluster.advance_time(5)

    assert (recorder.results, recorder.claim_count) == ([("paid", 30)], lost_result_count)


def test_refused_settlement_is_not_reported_as_paid():
    cluster = SimulatedCluster().start(1)
    cluster.workers[0].behavior = [recorder := RecordClaimResults()]
    client = cluster.open_stream(answer_length=30)
    cluster.run_until(lambda: client.token_ids)
    cluster.ledger.apply_operation = lambda _: SettleResult("conflict")

    cluster.run_until(lambda: recorder.results)

    assert recorder.results == [("refused", 0)]
