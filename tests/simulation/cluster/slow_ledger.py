"""The product's ledger client with a service of finite throughput, and callers that hedge and retry."""

from collections import Counter
from contextlib import contextmanager
from itertools import count
from math import inf
from unittest.mock import patch

from nobleflow.client.failover import DEFAULT_HEDGE_AFTER_SECONDS, DEFAULT_RETRY_TIMEOUT_SECONDS, Failover, RouterPool
from nobleflow.ledger.client import LedgerClient
from nobleflow.ledger.rules import apply_operation
from nobleflow.ledger.service.server import BATCH_INTERVAL_SECONDS, _operation_decoder
from nobleflow.protocol.ledger import LedgerResponse
from tests.simulation.cluster.client_sockets import ClientTransport
from tests.simulation.cluster.cluster import SimulatedCluster
from tests.simulation.cluster.events import Machine

ANSWER_LENGTH = 30
ANSWER_SECONDS = 6
SLOT_COUNT = 8
WALLET_COUNT = 100


class LedgerService:
    """Commits one batch at a time, as the product's does."""

    def __init__(self, ledger):
        self.operations_per_second = inf
        self.commit_seconds = BATCH_INTERVAL_SECONDS
        self.network_delay_seconds = 0.001
        self.is_paused = False
        self.operation_counts = Counter()
        self._ledger = ledger
        self._requests = []
        self._commit_batch([])

    def connect_client(self, ledger, machine):
        client = LedgerClient([], None)
        client._loop = machine
        client._check_services()
        client.handle_probe_success(_Endpoint(self, client), probe_seconds=0.0)
        return client

    def receive_request(self, client, request):
        self._ledger.events.schedule(self.network_delay_seconds, lambda: self._requests.append((client, request)))

    def _commit_batch(self, batch):
        if self.is_paused:
            self._ledger.events.schedule(0.01, self._commit_batch, batch)
            return
        for client, request in batch:
            operations = list(map(_operation_decoder.decode, request.operations))
            self.operation_counts.update(type(operation).__name__ for operation in operations)
            results = [apply_operation(self._ledger.state, operation) for operation in operations]
            client._loop.run_event(client.handle_results, LedgerResponse(request.request_id, results), results)
        batch, self._requests = self._requests, []
        seconds = sum(len(request.operations) for _, request in batch) / self.operations_per_second
        self._ledger.events.schedule(self.commit_seconds + seconds, self._commit_batch, batch)


class _Endpoint:
    address = "ledger"

    def __init__(self, service, client):
        self.send_request = lambda request: service.receive_request(client, request)


class RequestLoad:
    def __init__(self, cluster, service, caller_kind):
        self.cluster = cluster
        self.service = service
        self.caller_kind = caller_kind
        self.counts = Counter()
        self.callers = []
        self._key_numbers = count()

    def start_requests(self, requests_per_second, wallet_ids):
        cluster, is_sdk = self.cluster, self.caller_kind == "sdk"
        request = cluster.build_request(
            wallet_id=cluster.random.choice(wallet_ids),
            answer_length=ANSWER_LENGTH,
            api="chat" if is_sdk else "native",
            is_sdk=is_sdk,
            numbers_attempts=not is_sdk,
            idempotency_key=None if is_sdk else f"request{next(self._key_numbers)}",
        )
        self.callers.append(Caller(self, request))
        delay_seconds = cluster.random.expovariate(requests_per_second)
        cluster.events.schedule(delay_seconds, self.start_requests, requests_per_second, wallet_ids)

    def measure_rates(self, seconds):
        """Run for `seconds`, and return the callers' events and the ledger's operations per second."""
        self.counts.clear()
        self.service.operation_counts.clear()
        self.cluster.advance_time(seconds)
        return Counter({name: value / seconds for name, value in (self.counts + self.service.operation_counts).items()})


@contextmanager
def run_load(requests_per_second, caller_kind, *, router_count=3, seed=0):
    """`caller_kind` is "native" for our clients, "benchmark" for those to which 429 is final, or "sdk"."""
    cluster = SimulatedCluster(router_count=router_count, seed=seed)
    service, clock = LedgerService(cluster.ledger), Machine(cluster.events)
    with (
        patch("tests.simulation.cluster.routers.LedgerLink", service.connect_client),
        patch("nobleflow.ledger.client.time", clock),
        patch.multiple("nobleflow.client.failover", time=clock, random=cluster.random),
    ):
        cluster.start()
        for _ in range(int(2 * requests_per_second * ANSWER_SECONDS / SLOT_COUNT)):
            cluster.add_worker(slot_count=SLOT_COUNT, decode_tokens_per_second=1.5 * ANSWER_LENGTH / ANSWER_SECONDS)
        wallet_ids = [f"wallet{index}" for index in range(WALLET_COUNT)]
        for wallet_id in wallet_ids:
            cluster.ledger.create_wallet(wallet_id, 10**10)
        cluster.advance_time(2)
        load = RequestLoad(cluster, service, caller_kind)
        load.start_requests(requests_per_second, wallet_ids)
        cluster.advance_time(ANSWER_SECONDS)
        yield load


class Caller:
    """One request, which has a whole hedge budget of its own."""

    def __init__(self, load, request):
        self.request = request
        self.is_accepted = False
        self.longest_silence_seconds = 0.0
        self.attempt_count = 0
        self._load = load
        self._events = load.cluster.events
        self._attempts = []
        """The first and its hedges."""
        self._failover = Failover(RouterPool("http://balancer", None, inf, DEFAULT_RETRY_TIMEOUT_SECONDS))
        load.counts["requests"] += 1
        self._send_attempt()

    def receive_data(self, attempt, data):
        if attempt not in self._attempts:
            return
        if self.is_accepted:
            self.longest_silence_seconds = max(self.longest_silence_seconds, self._events.now - self._received_at)
        elif (status := int(data.split()[1])) == 200:
            self.is_accepted = True
            self._load.counts["accepted"] += 1
            self._close_attempts([other for other in self._attempts if other is not attempt])
        else:
            self._load.counts[str(status)] += 1
            self._close_attempts([attempt])
            if not self._attempts and (delay_seconds := self._choose_retry_delay(status)) is not None:
                self._events.schedule(delay_seconds, self._send_attempt)
        self._received_at = self._events.now

    def _choose_retry_delay(self, status):
        if self._load.caller_kind == "sdk":
            return 1 if self.attempt_count <= 2 else None  # Retry-After, and the default of max_retries.
        if self._load.caller_kind == "benchmark" and status == 429:
            return None
        return self._failover.select_next_router(status)

    def _send_attempt(self):
        cluster = self._load.cluster
        attempt = _Attempt(self, cluster.random.choice(cluster.list_processes()))
        attempt.transport.send_request(self.request.encode_creation(self.attempt_count))
        self._attempts.append(attempt)
        self.attempt_count += 1
        self._load.counts["attempts"] += 1
        if self._load.caller_kind != "sdk":
            self._events.schedule(DEFAULT_HEDGE_AFTER_SECONDS, self._send_hedge, attempt)

    def _send_hedge(self, silent_attempt):
        if silent_attempt in self._attempts and not self.is_accepted and any(self._failover.plan_hedges()):
            self._send_attempt()

    def _close_attempts(self, attempts):
        for attempt in attempts:
            self._attempts.remove(attempt)
            attempt.transport.send_fin()


class _Attempt:
    def __init__(self, caller, process):
        self.transport = ClientTransport(process, self)
        self._caller = caller

    def receive_data(self, data):
        self._caller.receive_data(self, data)

    def handle_server_close(self):
        pass
