"""Clients that follow the documented retry rules and record everything that they receive."""

from itertools import pairwise

from msgspec import msgpack

from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.generation import SIMULATED_MODEL, GenerationRequest
from nobleflow.protocol.streams import NewStream

IDLE_TIMEOUT_SECONDS = 3.0
RETRY_SECONDS = 0.1


def build_request(*, wallet_id, answer_length, max_tokens=200, prompt_length=20, **fields):
    generation_request = GenerationRequest(prompt_token_ids=list(range(prompt_length)), seed=answer_length)
    return NewStream(
        wallet_id=wallet_id,
        key_id="key",
        model=SIMULATED_MODEL.name,
        generation_request=msgpack.encode(generation_request),
        prompt_token_estimate=prompt_length,
        max_tokens=max_tokens,
        **fields,
    )


class Response:
    """One connection. Implements StreamSink, and checks the order of the calls that it gets."""

    is_resumable = True

    def __init__(self, client, process):
        self.process = process
        self.reader = None
        self.is_open = True
        self.is_paused = False
        self._client = client
        self._events = client.cluster.events
        self._next_offset = len(client.token_ids)
        self._is_started = self._is_finished = False
        self.received_at = self._events.now

    def send_request(self):
        client, stream_service = self._client, self.process.core.stream_service
        if not self.is_open:
            return
        self.process.connections[self] = None
        if client.receipt is None:
            self.reader = stream_service.create_stream(client.request, self)
        else:
            self.reader = stream_service.read_stream(client.receipt, client.request.wallet_id, self._next_offset, self)

    def close(self):
        self.is_open = False
        self.process.connections.pop(self, None)
        if self.reader:
            self.process.machine.call_later(0, self.reader.close)

    def reset(self):
        self._client.retry(self)

    def set_paused(self, is_paused):
        self.is_paused = is_paused
        self.received_at = self._events.now
        if self.reader:
            self.process.machine.run_event(self.reader.pause if is_paused else self.reader.resume)

    def start(self, info):
        assert not self._is_started and not self._is_finished
        self._is_started = True
        self._receipt = info.receipt
        self.received_at = self._events.now
        if self.is_open:
            self._client.handle_start(info)

    def send_tokens(self, run):
        self.send_keepalive()
        assert run.offset == self._next_offset and run.token_ids, f"{run} follows offset {self._next_offset}"
        self._next_offset += len(run.token_ids)
        self._client.cluster.checker.record_tokens(self._receipt, run)
        if self.is_open:
            self._client.handle_tokens(run)

    def send_keepalive(self):
        assert self._is_started and not self._is_finished
        # A client that has stopped reading gets no keepalives, but it can still get the end marker.
        if self.is_open and not self.is_paused:
            self._client.cluster.checker.record_silence(self.process, self.received_at)
        self.received_at = self._events.now

    def end(self, end):
        self.send_keepalive()
        self._is_finished = True
        assert end.token_count == self._next_offset, f"{end} follows offset {self._next_offset}"
        self._client.cluster.checker.record_end(self._receipt, end)
        if self.is_open:
            self._client.end = end
            self._client.ended_at = self._events.now
            self.close()

    def fail(self, error):
        assert not self._is_finished
        self._is_finished = True
        if error.code == "unavailable":
            self._client.retry(self)
        elif self.is_open:
            self._client.error = error
            self.close()


class Client:
    def __init__(self, cluster, request, receipt=None):
        self.cluster = cluster
        self.request = request
        self.receipt = receipt
        self.token_ids = []
        self.texts = []
        self.token_times = []
        self.end = self.error = self.response = None
        self.is_connected = False
        self.accepted_at = None

    @property
    def is_finished(self):
        return bool(self.end or self.error)

    def get_longest_stall(self):
        return max(later - earlier for earlier, later in pairwise(self.token_times))

    def connect(self, router=None):
        if self.is_finished or (self.response and self.response.is_open):
            return
        self.is_connected = True
        process = (router or self.cluster.random.choice(self.cluster.routers)).select_process()
        response = self.response = Response(self, process)
        if process.refuses_connections:
            self.retry(response)
        else:
            process.machine.call_later(0.001, response.send_request)
            self._check_idle_timeout(response)

    def disconnect(self):
        self.is_connected = False
        if self.response:
            self.response.close()

    def retry(self, response):
        if response.is_open:
            response.close()
            self.cluster.events.schedule(RETRY_SECONDS, lambda: self.is_connected and self.connect())

    def cancel(self):
        def check_outcome(outcome, _):
            assert outcome.code == "unavailable" if isinstance(outcome, RequestError) else outcome.end, outcome

        process = self.cluster.random.choice(self.cluster.routers).select_process()
        if self.receipt:
            stream_service, wallet_id = process.core.stream_service, self.request.wallet_id
            process.machine.run_event(
                lambda: stream_service.query_stream(self.receipt, wallet_id, check_outcome, cancels=True)
            )

    def handle_start(self, info):
        assert self.receipt in (None, info.receipt)
        self.receipt = info.receipt
        self.accepted_at = self.accepted_at or self.cluster.events.now
        self.cluster.checker.record_acceptance(self.request, info)

    def handle_tokens(self, run):
        self.token_ids += run.token_ids
        self.texts += run.texts
        self.token_times.append(self.cluster.events.now)

    def _check_idle_timeout(self, response):
        if not response.is_open:
            return
        # Before its first byte a response may wait for the ledger, which has a longer timeout.
        timeout_seconds = IDLE_TIMEOUT_SECONDS if self.receipt else 2 * IDLE_TIMEOUT_SECONDS
        if self.cluster.events.now - response.received_at > timeout_seconds and not response.is_paused:
            self.retry(response)
        else:
            self.cluster.events.schedule(0.5, self._check_idle_timeout, response)
