"""HTTP responses, parsed from their bytes by the client manuals alone. Each asserts the order of its own events."""

import json
from math import inf
from typing import NamedTuple

import h11

from tests.simulation.cluster.client_sockets import ClientTransport

_END_REASONS = ("stop", "length", "cancelled", "abandoned", "no_replacement", "journal_lost", "invalid_prompt")
_RESPONSE_REASONS = {"completed": "stop", "incomplete": "length", "cancelled": "cancelled", "failed": "no_replacement"}


class End(NamedTuple):
    reason: str
    token_count: int | None
    """None if the encoding does not state it."""

    @property
    def is_interrupted(self):
        return self.reason in ("no_replacement", "journal_lost")


class Error(NamedTuple):
    code: str
    message: str
    router_urls: tuple[str, ...] = ()


class Response:
    """One connection. It goes on parsing after `close`, because the checker also checks what was in flight."""

    def __init__(self, process, request_data, *, handle_update, cursor=-1):
        self.process = process
        self.cursor = cursor
        """The last offset or sequence number, from which another response can continue."""
        self.start_cursor = cursor
        self.status = self.receipt = self.end = self.error = None
        self.headers = {}
        self.token_ids = []
        self.texts = []
        self.comments = []
        self.arrivals = []
        """The time of each event with text, and the length of `texts` after it."""
        self.is_open = True
        self.is_paused = self.is_complete = self.is_event_stream = False
        self._handle_update = handle_update
        self._checker = process.cluster.checker
        self._events = process.cluster.events
        self.opened_at = self.received_at = self._events.now
        self.started_at = self.paused_at = self.closed_at = inf
        self._body = b""
        self._parser = h11.Connection(h11.CLIENT)
        self._parser.send(h11.Request(method="GET", target="/", headers=[("Host", "router")]))
        self.transport = ClientTransport(process, self)
        if process.refuses_connections:
            self.transport.reset()
        else:
            self.transport.send_request(request_data)

    def close(self, *, is_half_open=False):
        if self.is_open:
            self.is_open = False
            self.closed_at = self._events.now
            self.transport.stop_answering() if is_half_open else self.transport.send_fin()

    def set_paused(self, is_paused):
        """Fill the server's write buffer, or empty it. The bytes that it has written still arrive."""
        if self.is_open and is_paused != self.is_paused:
            self.is_paused = is_paused
            self.received_at = self._events.now
            self.paused_at = min(self.paused_at, self._events.now)
            self.transport.set_buffer_full(is_paused)

    def handle_server_close(self):
        assert self.is_complete or not self.is_open, f"{self.receipt}: a running router cut its response short"

    def handle_reset(self):
        if self.is_open:
            self.close()
            self._handle_update(self)

    def receive_data(self, data):
        if self.is_event_stream and self.is_open and not self.is_paused:
            self._checker.record_silence(self.process, self.received_at)
        self.received_at = self._events.now
        self._parser.receive_data(data)
        text_count = len(self.texts)
        while (event := self._parser.next_event()) not in (h11.NEED_DATA, h11.PAUSED):
            self._receive_http_event(event)
        if len(self.texts) > text_count:
            self.arrivals.append((self._events.now, len(self.texts)))
        if self.is_open:
            if self.is_complete:
                self.close()
            self._handle_update(self)

    def _receive_http_event(self, event):
        if isinstance(event, h11.Response):
            self.status, self.started_at = event.status_code, self._events.now
            self.headers = dict(event.headers)
            self.is_event_stream = self.headers.get(b"content-type", b"").startswith(b"text/event-stream")
        elif isinstance(event, h11.Data):
            self._body += event.data
            if self.is_event_stream:
                *blocks, self._body = self._body.split(b"\n\n")
                for block in blocks:
                    self._receive_block(block.decode())
        else:
            self.is_complete = True
            if self.is_event_stream:
                assert self.end or self.error, f"{self.receipt}: the response has neither an end marker nor an error"
            elif self.status == 200:
                self._receive_document(json.loads(self._body))
            elif self.status != 204:
                self._receive_error(json.loads(self._body)["error"])

    def _receive_block(self, block):
        fields = {name: value for name, _, value in (line.partition(": ") for line in block.split("\n")) if name}
        if "data" in fields:
            assert not self.error, f"{self.receipt}: {block!r} follows {self.error}"
            self._receive_event(fields)
        elif block != ": keepalive":
            self.comments.append(block)

    def _receive_error(self, error):
        """OpenAI's encodings report an unfinished answer as an error that names the receipt."""
        if error["code"] not in _END_REASONS:
            self.error = Error(error["code"], error["message"], tuple(error.get("router_urls", ())))
            return
        if "receipt=" in error["message"]:
            self._set_receipt(error["message"].partition("receipt=")[2].split()[0])
        self.end = End(error["code"], self.end and self.end.token_count)

    def _set_receipt(self, receipt):
        assert self.receipt in (None, receipt), f"one response names {self.receipt} and {receipt}"
        if self.receipt is None:
            self.receipt = receipt
            self._checker.record_acceptance(receipt)

    def _receive_document(self, document):
        raise NotImplementedError

    def _receive_event(self, fields):
        raise NotImplementedError


class NativeResponse(Response):
    """Its `texts` has one item for each token."""

    def _receive_document(self, document):
        self._set_receipt(document["receipt"])
        self._set_end(document)

    def _receive_event(self, fields):
        name, data = fields["event"], json.loads(fields["data"])
        assert not self.end, f"{self.receipt}: {fields} follows {self.end}"
        if name == "accepted":
            self._set_receipt(data["receipt"])
        elif name == "tokens":
            token_ids = data["token_ids"]
            assert data["offset"] == self.cursor + 1, f"{self.receipt}: {data} follows offset {self.cursor}"
            self.cursor += len(token_ids)
            assert 0 < len(token_ids) == len(data["texts"]) and int(fields["id"]) == self.cursor, fields
            self.token_ids += token_ids
            self.texts += data["texts"]
            self._checker.record_tokens(self.receipt, data["offset"], token_ids)
        elif name == "error":
            self._receive_error(data["error"])
        else:
            assert name == ("interrupted" if "error" in data else "done"), fields
            assert data["token_count"] == self.cursor + 1, f"{self.receipt}: {data} follows offset {self.cursor}"
            self._set_end(data)

    def _set_end(self, data):
        self.end = End(data["error"]["code"] if "error" in data else data["reason"], data["token_count"])


class ChatResponse(Response):
    _finish_reason = _token_count = None

    def _receive_document(self, document):
        self._set_receipt(document["id"])
        [choice] = document["choices"]
        self.texts.append(choice["message"]["content"])
        self.end = End(choice["finish_reason"], document["usage"]["completion_tokens"])

    def _receive_event(self, fields):
        assert not self.end, f"{self.receipt}: {fields} follows {self.end}"
        if fields["data"] == "[DONE]":
            assert self._finish_reason and self._token_count is not None, f"{self.receipt}: no finish_reason or usage"
            self.end = End(self._finish_reason, self._token_count)
        elif "error" in (chunk := json.loads(fields["data"])):
            self._receive_error(chunk["error"])
        else:
            self._set_receipt(chunk["id"])
            if chunk.get("usage"):
                self._token_count = chunk["usage"]["completion_tokens"]
            for choice in chunk["choices"]:
                assert not self._finish_reason, f"{self.receipt}: {chunk} follows the finish_reason"
                self._finish_reason = choice["finish_reason"]
                if content := choice["delta"].get("content"):
                    self.texts.append(content)


class ResponsesApiResponse(Response):
    """Its `texts` has one item for each sequence number from FIRST_DELTA_NUMBER on."""

    FIRST_DELTA_NUMBER = 4
    whole_text = None
    """The text that the closing events repeat."""

    def _receive_document(self, document):
        self._receive_response_object(document)
        if self.end:
            self.texts.append(self.whole_text)

    def _receive_event(self, fields):
        data = json.loads(fields["data"])
        assert data["type"] == fields["event"], fields
        if data["type"] == "error":
            self._receive_error(data["error"])
            return
        assert not self.end, f"{self.receipt}: {fields} follows {self.end}"
        self.cursor += 1
        assert data["sequence_number"] == self.cursor, f"{self.receipt}: {data} follows number {self.cursor - 1}"
        if data["type"] == "response.output_text.delta":
            self.texts.append(data["delta"])
        elif "response" in data:
            self._receive_response_object(data["response"])

    def _receive_response_object(self, response):
        self._set_receipt(response["id"])
        if response["status"] in _RESPONSE_REASONS:
            self.whole_text = response["output"][0]["content"][0]["text"]
            is_invalid = response["error"] and response["error"]["code"] == "invalid_prompt"
            reason = "invalid_prompt" if is_invalid else _RESPONSE_REASONS[response["status"]]
            self.end = End(reason, response["usage"]["output_tokens"])


RESPONSE_CLASSES = {"native": NativeResponse, "chat": ChatResponse, "responses": ResponsesApiResponse}
