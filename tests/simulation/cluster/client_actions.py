"""Clients that stay within the manual, but use the limits of every field and act many times in a few milliseconds."""

from functools import partial

from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.streams.messages import MAX_READERS_PER_RECEIPT
from tests.simulation.cluster.clients import Client
from tests.simulation.cluster.cluster import WALLET_ID
from tests.simulation.cluster.faults import FaultInjector
from tests.simulation.cluster.responses import NativeResponse, Response
from tests.simulation.cluster.workloads import POOR_WALLET_ID, add_small_worker, build_cluster, draw_request_fields

MAX_CURSOR = 999_999_999
EXTREME_VALUES = {
    "max_tokens": [1, 2, SIMULATED_MODEL.context_tokens - 1000],
    "prompt_length": [1, 1000],
    "answer_length": [1, 2, 129, 200],
    "stop": [(" ",), ("e", "e", "e", "e"), ("🌊" * 128,), (" the" * 32, "\0", "\n\n", '"'), ("a", " a", "an", " an")],
}


def run_client_actions(random):
    """A few requests, each with a long sequence of actions. A third of the runs also lose a leader."""
    cluster = build_cluster(random)
    for _ in range(random.randint(1, 4)):
        add_small_worker(cluster)
    cluster.advance_time(1.5)
    injector = FaultInjector(cluster)
    if random.random() < 0.33:
        cluster.events.schedule(random.uniform(0, 2), injector.inject_fault_at_record)
    for index in range(random.randint(1, 5)):
        fields = draw_request_fields(random, random.choice([WALLET_ID, WALLET_ID, POOR_WALLET_ID]), f"{index:~<255}")
        fields |= {name: random.choice(values) for name, values in EXTREME_VALUES.items() if random.random() < 0.4}
        cluster.events.schedule(random.choice([0, random.uniform(0, 3)]), ActionSequence, cluster, fields)
    cluster.advance_time(3)
    cluster.run_until(lambda: not injector.active_fault_count)
    return cluster


class DocumentResponse(Response):
    def _receive_document(self, document):
        self._set_receipt(document.get("receipt") or document["id"])


class ActionSequence:
    """The clients of one request. Each `act_` method applies to a random one of them."""

    def __init__(self, cluster, fields):
        self._cluster = cluster
        random = self._random = cluster.random
        self._clients = [cluster.open_stream(**fields)]
        actions = [getattr(self, name) for name in vars(ActionSequence) if name.startswith("act_")]
        actions = random.sample(actions, random.randint(2, len(actions)))
        # The long intervals end near the delay of a cancellation, and near the resume windows.
        intervals = random.choice([[0, 0.001], [0, 0.002, 0.03], [0, 0.001, 0.03, 0.3], [0, 0, 0.01, 0.01, 2, 5]])
        delay_seconds = random.choice([0, 0.1, 1])
        for _ in range(random.randint(1, 40)):
            delay_seconds += random.choice(intervals) * random.uniform(0.95, 1.15)
            cluster.schedule_action(delay_seconds, self._apply_action, random.choice(actions))

    def act_close(self, client):
        client.disconnect(is_half_open=self._random.random() < 0.2)

    def act_connect(self, client):
        client.connect()

    def act_reconnect(self, client):
        self.act_close(client)
        client.connect()

    def act_cancel(self, client):
        for _ in range(self._random.choice([1, 20])):
            client.cancel()

    def act_report_close(self, client):
        if client.request.idempotency_key:
            self.act_close(client)
            client.report_close(ends_call=self._random.random() < 0.5)

    def act_stop_reading(self, client):
        client.response.set_paused(True)
        self._cluster.schedule_action(self._random.choice([0, 0.001, 0.1, 6]), client.response.set_paused, False)

    def act_repeat_request(self, client):
        for _ in range(self._random.choice([1, 5])):
            if len(self._clients) < 12:
                self._clients.append(self._cluster.send_request(client.request))

    def act_query(self, client):
        if client.receipt:
            target = self._random.choice(["/v1/responses/{}", "/v1/streams/{}/assignments"]).format(client.receipt)
            data = client.request.encode_http("GET", target)
            DocumentResponse(self._select_process(), data, handle_update=partial(_check_error, ["unavailable"]))

    def act_add_readers(self, client):
        """They start at any offset that was delivered, or at an impossible one, and leave together."""
        random, cluster = self._random, self._cluster
        open_count = sum(response.is_open for other in cluster.clients for response in other.responses)
        if not client.receipt or open_count > MAX_READERS_PER_RECEIPT // 4:
            return
        readers = Client(cluster, client.request, client.receipt)
        cluster.clients.append(readers)
        token_count = len(cluster.checker.token_ids[client.receipt])
        for _ in range(random.choice([1, MAX_READERS_PER_RECEIPT // 4])):
            cursor = random.choice([-1, token_count - 1, random.randint(-1, token_count - 1), MAX_CURSOR])
            data = client.request.encode_http("GET", f"/v1/streams/{client.receipt}?after={cursor}")
            check_error = partial(_check_error, ["unavailable", *["invalid"] * (cursor == MAX_CURSOR)])
            readers.responses.append(
                NativeResponse(self._select_process(), data, handle_update=check_error, cursor=cursor)
            )
            readers.response.receipt = client.receipt
        close_seconds = random.choice([0, 0.002, 0.05, 1])
        for response in readers.responses:
            cluster.schedule_action(close_seconds, response.close)

    def _apply_action(self, action):
        action(self._random.choice(self._clients))

    def _select_process(self):
        return self._random.choice(self._cluster.list_processes())


def _check_error(expected_codes, response):
    assert not response.error or response.error.code in expected_codes, response.error
