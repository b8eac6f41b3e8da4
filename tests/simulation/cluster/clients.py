"""Clients that follow the documented retry rules, and keep every response for the checker."""

from itertools import pairwise
from math import inf

from tests.simulation.cluster.responses import RESPONSE_CLASSES, NativeResponse

IDLE_TIMEOUT_SECONDS = 3.0
ACCEPTANCE_TIMEOUT_SECONDS = 6.0
"""Before its first byte a response may wait for the ledger."""
WHOLE_ANSWER_TIMEOUT_SECONDS = 25.0
RETRY_SECONDS = 0.1


class Client:
    def __init__(self, cluster, request, receipt=None):
        self.cluster = cluster
        self.request = request
        self.receipt = receipt
        self.responses = []
        self.creations = []
        """Those of `responses` that answer the request itself, and not a read of its receipt."""
        self.token_ids = []
        self.texts = []
        self.token_times = []
        self.end = self.error = self.accepted_at = self.ended_at = self.failed_at = None
        self.is_connected = self.has_cancelled = self.has_reported_close = False
        self.final_report_at = inf
        self._cursor = -1

    @property
    def response(self):
        return self.responses[-1] if self.responses else None

    @property
    def is_finished(self):
        return bool(self.end or self.error)

    def get_longest_stall(self):
        return max(later - earlier for earlier, later in pairwise(self.token_times))

    def connect(self, router=None):
        if self.is_finished or (self.response and self.response.is_open):
            return
        self.is_connected = True
        request, process = self.request, self._select_process(router)
        response_class = RESPONSE_CLASSES[request.api]
        if self.receipt is None or (request.api == "chat" and (request.has_key or request.is_sdk)):
            data = request.encode_creation(retry_count=len(self.responses))
            response = response_class(process, data, handle_update=self._handle_update)
            self.creations.append(response)
        else:
            # A chat completion has no cursor, so its client reads the receipt through the native API.
            response_class = NativeResponse if request.api == "chat" else response_class
            data = request.encode_read(self.receipt, self._cursor)
            response = response_class(process, data, handle_update=self._handle_update, cursor=self._cursor)
            response.receipt = self.receipt
        self.responses.append(response)
        self._check_idle_timeout(response)

    def disconnect(self, *, is_half_open=False):
        self.is_connected = False
        if self.response:
            self.response.close(is_half_open=is_half_open)

    def cancel(self):
        def check_outcome(response):
            assert not response.error or response.error.code == "unavailable", response.error
            if response.end:
                self.cluster.checker.record_end(response.receipt, response.end)

        if self.receipt:
            self.has_cancelled = True
            data = self.request.encode_cancellation(self.receipt)
            NativeResponse(self._select_process(), data, handle_update=check_outcome)

    def report_close(self, *, ends_call, router=None):
        """Claim that no receipt has arrived, whether or not that is true. Return the report's response."""
        self.has_reported_close = True
        if ends_call:
            self.final_report_at = min(self.final_report_at, self.cluster.events.now)
        headers = {"Idempotency-Key": self.request.idempotency_key} | ({"Nobleflow-Attempt": 0} if ends_call else {})
        data = self.request.encode_http("POST", "/v1/streams/close", headers)
        return NativeResponse(self._select_process(router), data, handle_update=lambda _: None)

    def _select_process(self, router=None):
        return (router or self.cluster.random.choice(self.cluster.routers)).select_process()

    def _handle_update(self, response):
        now = self.cluster.events.now
        self.receipt = response.receipt or self.receipt
        if self.receipt and response.status == 200:
            self.accepted_at = self.accepted_at or now
        if isinstance(response, NativeResponse) and response.cursor > self._cursor:
            self.token_ids += response.token_ids[self._cursor - response.cursor :]
            self.texts += response.texts[self._cursor - response.cursor :]
        if response.arrivals and response.arrivals[-1][0] == now:
            self.token_times.append(now)
        self._cursor = max(self._cursor, response.cursor)
        if response.end:
            self.end, self.ended_at = response.end, now
            response.close()
        elif response.error and response.error.code != "unavailable":
            self.error, self.failed_at = response.error, now
        elif not response.is_open:
            self._retry_later()

    def _retry_later(self):
        self.cluster.events.schedule(RETRY_SECONDS, lambda: self.is_connected and self.connect())

    def _check_idle_timeout(self, response):
        if not response.is_open:
            return
        if response.is_event_stream:
            timeout_seconds = IDLE_TIMEOUT_SECONDS
        else:
            timeout_seconds = ACCEPTANCE_TIMEOUT_SECONDS if self.request.is_streaming else WHOLE_ANSWER_TIMEOUT_SECONDS
        if self.cluster.events.now - response.received_at > timeout_seconds and not response.is_paused:
            response.close()
            self._retry_later()
        else:
            self.cluster.events.schedule(0.5, self._check_idle_timeout, response)
