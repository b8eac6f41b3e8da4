"""The records of retries wait for the ledger in a bounded queue, and leave a slow ledger to the reservations."""

import pytest

from nobleflow.api.retry_recorder import MAX_QUEUED_RETRIES, RetryRecorder
from nobleflow.protocol.ledger import CountResult


class WaitingLedger:
    def __init__(self, latency_seconds):
        self.get_latency_seconds = lambda: latency_seconds
        self.operations, self.callbacks = [], []

    def record_retry(self, operation, callback):
        self.operations.append(operation)
        self.callbacks.append(callback)


@pytest.mark.parametrize(("latency_seconds", "in_flight_count"), [(0.02, 32), (1.5, 1)])
def test_queued_retries_are_sent_in_order_and_dropped_ones_are_logged(caplog, latency_seconds, in_flight_count):
    ledger = WaitingLedger(latency_seconds)
    recorder = RetryRecorder(ledger)
    for number in range(in_flight_count + MAX_QUEUED_RETRIES + 5):
        recorder.add_retry(number)
    assert len(ledger.callbacks) == in_flight_count

    while ledger.callbacks:
        ledger.callbacks.pop()(CountResult(1))
        assert len(ledger.callbacks) <= in_flight_count

    assert ledger.operations == list(range(in_flight_count + MAX_QUEUED_RETRIES))
    assert [record.dropped_count for record in caplog.records] == [5]
