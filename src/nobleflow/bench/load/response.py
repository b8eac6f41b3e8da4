"""One client connection: it sends a request and records everything that comes back, without deduplication.

Correct token events go from the socket to the TokenLog in native code. This class gets the other bytes.
"""

import sys
import time
from array import array
from collections.abc import Callable
from functools import partial
from typing import Literal, NamedTuple

import msgspec
import numpy as np
from bench_fastpath import ResponseSocket, TokenLog, find_longest_gap

from nobleflow.bench.history import EndMarker, ResponseOutcome, ResponseRecord, TokenSpan
from nobleflow.bench.load import native_api
from nobleflow.bench.load.chat_api import ChatDecoder
from nobleflow.bench.load.context import HALF_OPEN_SECONDS, LoadContext
from nobleflow.bench.load.event_stream import EventStreamParser
from nobleflow.bench.load.events import Accepted, End, Event, EventDecoder, Failure, Tokens
from nobleflow.bench.load.reactor import TICK_SECONDS
from nobleflow.bench.load.responses_api import ResponsesDecoder
from nobleflow.bench.settings import RouterEntry
from nobleflow.protocol.generation import MAX_ANSWER_TOKENS

SLOW_RECEIVE_BUFFER_BYTES = 4096
NO_OFFSET = sys.maxsize

_OPENAI_DECODER_TYPES: dict[str, Callable[[TokenLog], EventDecoder]] = {
    "chat": ChatDecoder,
    "responses": ResponsesDecoder,
}


class Request(NamedTuple):
    method: Literal["create", "resume"]
    data: bytes
    next_offset: int = 0


class ResponseListener:
    """Subclasses override what they need."""

    watched_offset = NO_OFFSET
    """`handle_tokens` may be left out for an event that ends before this offset."""

    def handle_success(self, response: "Response") -> None:
        """The status 200 arrived."""

    def handle_receipt(self, receipt: str) -> None:
        pass

    def handle_tokens(self, end_offset: int, token_count: int) -> None:
        pass

    def handle_move(self, router_url: str) -> None:
        """The router drains, and asks for a connection to another."""

    def handle_outcome(self, response: "Response") -> None:
        """The last call."""


class Response:
    def __init__(
        self,
        context: LoadContext,
        listener: ResponseListener,
        router: RouterEntry,
        request: Request,
        *,
        is_slow: bool = False,
        is_counted: bool = False,
        idle_socket: ResponseSocket | None = None,
        keeps_connection: bool = False,
    ) -> None:
        """With `is_counted`, the tokens count toward the run's throughput.

        `idle_socket` comes from the connection pool. With `keeps_connection`, a complete response leaves its own there.
        """
        self.router = router
        self.suggested_urls: tuple[str, ...] = ()
        self.record = ResponseRecord(
            router_id=router.id, method=request.method, next_offset=request.next_offset, sent_at=context.get_time()
        )
        self._context = context
        self._listener: ResponseListener | None = listener
        self._is_slow = is_slow
        self._keeps_connection = keeps_connection
        self._log = TokenLog(context.event_parser, context.token_counter if is_counted else None)
        self._log.next_offset = request.next_offset
        self._span_starts = [(request.next_offset, 0)]
        """The offset of each span's first token, and its index in the log."""
        self._parser = EventStreamParser()
        decoder_type = _OPENAI_DECODER_TYPES.get(context.settings.api) if request.method == "create" else None
        self._decode_event = decoder_type(self._log) if decoder_type else native_api.decode_event
        self._reading_since = time.monotonic()
        if idle_socket is None:
            self._socket = ResponseSocket(context.reactor.poller, self._log, self._receive_data, self._handle_close)
        else:
            self._socket, self.record.is_connection_reused = idle_socket, True
            idle_socket.attach(self._log, self._receive_data, self._handle_close)
        if idle_socket is not None or context.connect_socket(
            self._socket, router.url, SLOW_RECEIVE_BUFFER_BYTES * is_slow
        ):
            self._socket.write(request.data)
            self._check_idle_timeout()
        else:
            self._timer = context.timers.call_later(0, self._handle_close)

    @property
    def next_offset(self) -> int:
        return self._log.next_offset

    @property
    def silent_since(self) -> float:
        """A monotonic time. It lies in the future while reading is paused."""
        return max(self._log.last_read_time, self._reading_since)

    def get_token_times(self) -> "array[float]":
        """Return monotonic times."""
        return array("d", self._log.get_token_times())

    def get_token_ids(self) -> bytes:
        return self._log.get_token_ids()

    def pause_reading(self, duration_seconds: float) -> None:
        self._socket.set_reading(False)
        self._reading_since = time.monotonic() + duration_seconds
        self._context.timers.call_at(self._reading_since, self._resume_reading)

    def disconnect(self, *, resets: bool, delay_seconds: float) -> None:
        """Stop recording now. The router sees a reset, or only silence, after `delay_seconds`."""
        timers = self._context.timers
        self._socket.detach()
        if not resets:
            timers.call_later(delay_seconds, partial(self._socket.set_dropping_packets, True))
        timers.call_later(delay_seconds + (0 if resets else HALF_OPEN_SECONDS), self._socket.reset)
        self._report_outcome("disconnected")

    def finish(self, outcome: ResponseOutcome) -> None:
        if self._listener is None:
            return
        if self._keeps_connection and outcome in ("ended", "error"):
            self._context.connection_pool.add_socket(self.router.id, self._socket, self._parser)
        else:
            self._socket.reset()
        self._report_outcome(outcome)

    def _handle_close(self) -> None:
        self.finish("closed")

    def _receive_data(self, data: bytes) -> None:
        try:
            for name, event_id, event_data in self._parser.parse_events(data):
                if name == b"move" and self._listener is not None:
                    self._listener.handle_move(event_data.decode())
                elif self._update_status() and (event := self._decode_event(name, event_id, event_data)):
                    self._receive_event(event)
                if self._listener is None:
                    return
        except (ValueError, msgspec.DecodeError) as error:
            self.record.error_code = str(error)
            self.finish("malformed")
        else:
            if self._update_status() and self._parser.is_complete:
                self.finish("closed")
            elif self._listener is not None:
                self._log.offset_limit = self._listener.watched_offset if self._parser.is_at_boundary else 0

    def _update_status(self) -> bool:
        """Return whether this response is still in use."""
        assert self._listener is not None
        if self.record.status != self._parser.status:
            self.record.status = self._parser.status
            if self.record.status == 200:
                self._listener.handle_success(self)
        return self._listener is not None

    def _receive_event(self, event: Event) -> None:
        assert self._listener is not None
        record, log = self.record, self._log
        now = log.last_read_time - self._context.start_time
        match event:
            case Accepted(receipt):
                record.receipt, record.accepted_at = receipt, now
                self._listener.handle_receipt(receipt)
            case Tokens(offset, token_ids):
                if not 0 <= offset <= MAX_ANSWER_TOKENS:
                    raise ValueError(f"{offset=} is out of range")
                if offset != log.next_offset:
                    self._span_starts.append((offset, log.token_count))
                    log.next_offset = offset
                log.record_tokens(token_ids)
                self._listener.handle_tokens(log.next_offset, len(token_ids))
            case End(name, reason, token_count):
                record.end = EndMarker(name, reason, token_count, now)
                self.finish("ended")
            case Failure(code, router_urls):
                record.error_code, self.suggested_urls = code, router_urls
                self.finish("error")

    def _report_outcome(self, outcome: ResponseOutcome) -> None:
        listener, self._listener = self._listener, None
        assert listener is not None
        self._timer.cancel()
        record, context = self.record, self._context
        record.outcome, record.closed_at = outcome, context.get_time()
        if record.status and not self._is_slow:
            read_times = self._log.get_read_times() + bytes(array("d", [context.start_time + record.closed_at]))
            record.longest_silence_seconds, ended_at = find_longest_gap(read_times)
            record.longest_silence_ended_at = ended_at and ended_at - context.start_time
        if self._log.token_count:
            self._record_tokens()
        listener.handle_outcome(self)

    def _record_tokens(self) -> None:
        record, times, start_time = self.record, self.get_token_times(), self._context.start_time
        record.first_token_at, record.last_token_at = times[0] - start_time, times[-1] - start_time
        token_ids = np.frombuffer(self.get_token_ids(), np.uint32)
        for offset, index in reversed(self._span_starts):
            if index < len(token_ids):
                record.spans.insert(0, TokenSpan(offset, self._context.compute_fingerprints(token_ids[index:])))
                token_ids = token_ids[:index]

    def _resume_reading(self) -> None:
        # Each event of one read extends the pause, and only the last timer ends it.
        if self._reading_since - time.monotonic() < TICK_SECONDS:
            self._socket.set_reading(True)

    def _check_idle_timeout(self) -> None:
        deadline = self.silent_since + self._context.settings.workload.clients.idle_timeout_s
        if deadline - time.monotonic() > TICK_SECONDS:
            self._timer = self._context.timers.call_at(deadline, self._check_idle_timeout)
        else:
            self.finish("idle_timeout")
