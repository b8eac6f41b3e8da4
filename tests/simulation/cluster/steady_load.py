"""A continuous load like that of workloads/game-release.toml, with clients that keep only their longest stall."""

from collections import Counter
from math import log

from tests.simulation.cluster.client_sockets import ClientTransport
from tests.simulation.cluster.clients import IDLE_TIMEOUT_SECONDS, RETRY_SECONDS

WORKER_CLASS_SHARES = {
    (4, 4200, 115): 0.05,
    (4, 2500, 72): 0.1,
    (3, 1700, 50): 0.4,
    (3, 1300, 47): 0.35,
    (2, 400, 35): 0.1,
}
"""By slot count, prefill speed and decode speed."""
REQUESTS_PER_WORKER_SECOND = 4000 / 30_000
STREAMS_PER_WORKER = 1.75
RESUMING_CLIENT_SHARE = 0.02
SILENT_DROP_SHARE = 0.35
WALLET_COUNT = 200
RECEIPT_LENGTH = 59


class SteadyLoad:
    def __init__(self, cluster):
        self.cluster = cluster
        self.random = cluster.random
        self.counts = Counter()
        self.clients = {}
        """The accepted ones, by receipt."""
        self.requests_per_second = 0.0
        self.resuming_client_share = RESUMING_CLIENT_SHARE
        self.wallet_ids = [f"wallet{index}" for index in range(WALLET_COUNT)]
        for wallet_id in self.wallet_ids:
            cluster.ledger.create_wallet(wallet_id, 10**10)

    def add_workers(self, worker_count):
        """Each process gets about the same number."""
        processes = self.cluster.list_processes()
        classes = self.random.choices(list(WORKER_CLASS_SHARES), list(WORKER_CLASS_SHARES.values()), k=worker_count)
        for index, (slot_count, prefill_speed, decode_speed) in enumerate(classes):
            speed_factor = self.random.lognormvariate(0, 0.1)
            self.cluster.add_worker(
                router=processes[index % len(processes)].router,
                round_trip_seconds=self.draw_lognormal(0.05, 0.6, 0.01, 0.3),
                slot_count=slot_count,
                prefill_tokens_per_second=prefill_speed * speed_factor,
                decode_tokens_per_second=decode_speed * speed_factor,
            )
        self.cluster.advance_time(2)

    def start_requests(self, load_factor=1.0):
        """Begin near the steady state, with streams that have only the rest of their answer to go."""
        worker_count = load_factor * len(self.cluster.workers)
        lengths = [self._draw_answer_length() for _ in range(2000)]
        for length in self.random.choices(lengths, lengths, k=int(STREAMS_PER_WORKER * worker_count)):
            self.cluster.events.schedule(self.random.uniform(0, 3), self.start_client, self.random.randint(1, length))
        self.requests_per_second = REQUESTS_PER_WORKER_SECOND * worker_count
        self.repeat_at_rate(lambda: self.requests_per_second, self.start_client)

    def start_client(self, answer_length=None, wallet_id=None):
        request = self.cluster.build_request(
            wallet_id=wallet_id or self.random.choice(self.wallet_ids),
            answer_length=answer_length or self._draw_answer_length(),
            max_tokens=2000,
            prompt_length=int(self.draw_lognormal(850, 0.95, 8, 3400)),
        )
        return StallClient(self, request)

    def repeat_at_rate(self, get_rate, callback):
        """Call `callback` as a Poisson process, until the rate per second is 0."""

        def run_once():
            callback()
            self.repeat_at_rate(get_rate, callback)

        if rate := get_rate():
            self.cluster.events.schedule(self.random.expovariate(rate), run_once)

    def drop_worker(self, worker):
        """Return the clients whose answer it was writing."""
        if not worker.machine.is_running:
            return []
        clients = [self.clients.get(job.receipt) for job in worker.agent.jobs.values() if job.epoch]
        worker.drop(is_silent=self.random.random() < SILENT_DROP_SHARE)
        return [client for client in clients if client and client.token_time]

    def wait_for_progress(self):
        """Return once every accepted stream has ended or delivered another token, so that no stall is still open."""
        clients, now = list(self.clients.values()), self.cluster.events.now
        self.requests_per_second = 0
        self.cluster.run_until(
            lambda: all(item.is_away or item.is_finished or (item.token_time or 0) > now for item in clients)
        )

    def draw_lognormal(self, median, sigma, minimum, maximum):
        return min(max(self.random.lognormvariate(log(median), sigma), minimum), maximum)

    def _draw_answer_length(self):
        return int(self.draw_lognormal(485, 0.75, 1, 2000))


class StallClient:
    """It connects to any running process, as it would through a load balancer."""

    def __init__(self, load, request, first_process=None):
        self.receipt = self.token_time = self.first_token_seconds = None
        self.started_at = load.cluster.events.now
        self.longest_stall_seconds = 0.0
        self.is_finished = self.is_rejected = self.is_away = False
        self._load = load
        self._events = load.cluster.events
        self._request = request
        self._cursor = -1
        is_resuming = load.random.random() < load.resuming_client_share
        self._leave_offset = load.random.randrange(request.answer_length) if is_resuming else None
        self._connect(first_process)

    def receive_data(self, data):
        counts, now = self._load.counts, self._events.now
        self._received_at = now
        if b"event: error" in data or (data.startswith(b"HTTP/1.1 ") and not data.startswith(b"HTTP/1.1 200")):
            if data.startswith(b"HTTP/1.1 429"):
                counts["rejected"] += 1
                self.is_rejected = True
                self._close()
                return
            self.reconnect()
            return
        if self.receipt is None and (index := data.find(b"nf_")) >= 0:
            self.receipt = data[index : index + RECEIPT_LENGTH].decode()
            self._load.clients[self.receipt] = self
            counts["accepted"] += 1
        if (index := data.rfind(b"\nid: ")) >= 0:
            cursor = int(data[index + 5 : data.index(b"\n", index + 5)])
            counts["tokens"] += cursor - self._cursor
            self.longest_stall_seconds = max(self.longest_stall_seconds, now - (self.token_time or now))
            self._cursor, self.token_time = cursor, now
            self.first_token_seconds = self.first_token_seconds or now - self.started_at
        if b"event: done" in data or b"event: interrupted" in data:
            counts["interrupted"] += b"event: interrupted" in data
            counts["truncated"] += self._cursor + 1 != self._request.answer_length
            self.is_finished = True
            self._close()
        elif self._leave_offset is not None and self._cursor >= self._leave_offset:
            self._leave_offset = self.token_time = None
            self.is_away = True
            self.reconnect(self._load.draw_lognormal(1.5, 1, 0.1, 20))

    def reconnect(self, delay_seconds=RETRY_SECONDS):
        self._close()
        self._events.schedule(delay_seconds, self._connect)

    def _connect(self, process=None):
        while process is None or not process.machine.is_running:
            process = self._load.random.choice(list(self._load.cluster.network.processes.values()))
        self.connection, self.is_away = _Connection(self, process), False
        self._received_at = self._events.now
        request = self._request
        data = request.encode_read(self.receipt, self._cursor) if self.receipt else request.encode_creation(0)
        self.connection.transport.send_request(data)
        self._check_idle_timeout(self.connection)

    def _check_idle_timeout(self, connection):
        if connection is self.connection:
            remaining_seconds = self._received_at + IDLE_TIMEOUT_SECONDS - self._events.now
            if remaining_seconds > 0.001:
                self._events.schedule(remaining_seconds, self._check_idle_timeout, connection)
            else:
                self.reconnect()

    def _close(self):
        self.connection.transport.send_fin()
        self.connection = None


class _Connection:
    def __init__(self, client, process):
        self.transport = ClientTransport(process, self)
        self._client = client

    def receive_data(self, data):
        if self._client.connection is self:
            self._client.receive_data(data)

    def handle_reset(self):
        if self._client.connection is self:
            self._client.reconnect()

    handle_server_close = handle_reset
