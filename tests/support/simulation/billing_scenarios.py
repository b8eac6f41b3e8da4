"""Steps that the simulation tests of admission, readers and billing share."""

from collections import Counter
from dataclasses import replace

from tests.simulation.cluster.cluster import WALLET_BALANCE, SimulatedCluster
from tests.support.simulation.undelivered_answers import get_wallet_amounts

SLOT_COUNT = 32
OTHER_WALLET_ID = "other"
ENDLESS = {"answer_length": 10_000, "max_tokens": 10_000}


def create_cluster(worker_count=8, slot_count=4, **options):
    """The default fleet is that of `nobleflow dev`, with slower workers."""
    cluster = SimulatedCluster(**options).start()
    cluster.checker.disk_search_interval = 1000
    cluster.ledger.create_wallet(OTHER_WALLET_ID, WALLET_BALANCE)
    for index in range(worker_count):
        router = cluster.routers[index % len(cluster.routers)]
        cluster.add_worker(router=router, slot_count=slot_count, decode_tokens_per_second=5)
    cluster.advance_time(2)
    return cluster


def count_outcomes(clients):
    return Counter(client.end.reason if client.end else client.error and client.error.code for client in clients)


def wait_for_answers(cluster, clients):
    cluster.run_until(lambda: all(client.receipt or client.error for client in clients), step_seconds=0.01)
    return [client for client in clients if client.receipt]


class RequestLoops:
    """Clients that each send the next request `pause_seconds` after the previous one has finished."""

    def __init__(self, cluster, loop_count, pause_seconds=0.2, **fields):
        self.clients = []
        self.is_running = True
        self._cluster = cluster
        self._pause_seconds = pause_seconds
        self._fields = fields
        for _ in range(loop_count):
            self._continue_loop(None)

    def count_open_streams(self):
        return sum(bool(client.receipt) and not client.is_finished for client in self.clients)

    def _continue_loop(self, client):
        if self.is_running:
            if client is None or client.is_finished:
                client = self._cluster.open_stream(**self._fields)
                self.clients.append(client)
            delay_seconds = self._cluster.random.uniform(0.5, 1.5) * self._pause_seconds
            self._cluster.events.schedule(delay_seconds, self._continue_loop, client)


def create_cluster_with_one_slot(**worker_options):
    cluster = create_cluster(0)
    cluster.add_worker(router=cluster.routers[1], slot_count=1, **worker_options)
    cluster.advance_time(2)
    return cluster


def start_non_streaming_repeat(router_index, *, is_half_open):
    cluster = create_cluster_with_one_slot(prefill_tokens_per_second=20, decode_tokens_per_second=20)
    fields = {"api": "chat", "idempotency_key": "key", "answer_length": 400, "max_tokens": 500}
    first = cluster.open_stream(router=cluster.routers[0], **fields)
    if not is_half_open:
        cluster.run_until(lambda: first.receipt, step_seconds=0.005)
    first.disconnect(is_half_open=is_half_open)
    cluster.advance_time(1)
    repeat = cluster.send_request(replace(first.request, is_streaming=False), cluster.routers[router_index])
    cluster.advance_time(10)
    assert get_wallet_amounts(cluster) == (0, 500) and repeat.response.is_open
    return cluster, first, repeat
