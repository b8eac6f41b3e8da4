"""Follows a stream across connections: retries, hedging and the client's behaviour. A duplicate request has two."""

import math
import time
from array import array
from collections.abc import Iterator
from functools import partial
from typing import TYPE_CHECKING

import numpy as np
from bench_fastpath import ResponseSocket, find_longest_gap

from nobleflow.bench.history import ArrivalTimes
from nobleflow.bench.load.native_api import build_resume_request
from nobleflow.bench.load.reactor import TICK_SECONDS
from nobleflow.bench.load.response import NO_OFFSET, Request, Response, ResponseListener
from nobleflow.bench.settings import RouterEntry
from nobleflow.client.failover import HEDGE_INTERVAL_SECONDS, Failover, RouterPool
from nobleflow.protocol.errors import REDIRECT_CODE

if TYPE_CHECKING:
    from nobleflow.bench.load.client import Client

RETRY_DELAY_RANGE_SECONDS = (0.25, 1.0)


def is_retryable(status: int) -> bool:
    """Return whether a response without an end marker allows another attempt. A 4xx status is final."""
    return not 400 <= status < 500


class Reader(ResponseListener):
    def __init__(self, client: "Client", router: RouterEntry, start_time: float, *, is_first: bool) -> None:
        self._client = client
        self._context = context = client.context
        self._router = router
        self._is_first = is_first
        self._is_slow = client.record.behaviour == "slow"
        has_trigger = client.record.behaviour in ("resume", "abandon", "cancel")
        self.watched_offset = client.plan.trigger_offset if has_trigger else 0 if self._is_slow else NO_OFFSET
        self._receipt: str | None = None
        self._next_offset = 0
        self._failure_count = 0
        self._last_token_times: list[float] = []
        """The time of the last token of an earlier connection, unless the client left on purpose."""
        self._read_again_at = 0.0
        self._response: Response | None = None
        self._hedges: list[Response] = []
        """Further connections whose status has not arrived."""
        self._is_moving = False
        """The second connection replaces the first even if that one delivers."""
        self._failover: Failover | None = None
        self._hedge_plan: Iterator[str] = iter(())
        self._hedged_silence_start = 0.0
        self._has_unanswered_hedge = False
        """A hedge timed out or failed, so its router may have accepted the request."""
        rtt_seconds = client.plan.rtt_seconds
        self._reaction_seconds = (1 + context.handshake_round_trip_count) * rtt_seconds
        """From an event at the socket to the arrival of a request on a new connection."""
        self._handshake_seconds = self._reaction_seconds - rtt_seconds
        self._uses_pool = client.plan.reuses_connection and is_first and not self._is_slow
        arrival_time = context.start_time + start_time + rtt_seconds / 2
        if self._uses_pool:
            self._timer = context.timers.call_at(arrival_time, self._send_on_idle_connection)
        else:
            self._timer = context.timers.call_at(arrival_time + self._handshake_seconds, self._send_request)

    def stop(self) -> None:
        if self._response is None:
            self._timer.cancel()
            self._client.remove_reader(self)
        else:
            self._response.finish("unfinished")

    def handle_success(self, response: Response) -> None:
        if response in self._hedges:
            assert self._response is not None
            last_read_time = self._response.silent_since - self._context.start_time
            has_recovered = self._response.record.status == 200 and last_read_time > response.record.sent_at
            if self._is_moving or not has_recovered:
                self._close_hedges(except_hedge=response)
                self._response.finish("superseded")
        self._close_hedges()

    def handle_receipt(self, receipt: str) -> None:
        self._context.counts["accepted"] += self._is_first
        self._receipt = receipt
        if self.watched_offset == 0 and not self._is_slow:
            self._trigger_behaviour()

    def handle_tokens(self, end_offset: int, token_count: int) -> None:
        if self._is_slow:
            self._limit_read_rate(token_count)
        elif end_offset >= self.watched_offset:
            self._trigger_behaviour()

    def handle_move(self, router_url: str) -> None:
        router = self._find_router(router_url)
        if self._is_hedging and not self._hedges and router is not None:
            assert self._response is not None
            self._timer.cancel()
            send_move = partial(self._send_hedge, router, self._response.next_offset, is_moving=True)
            self._timer = self._context.timers.call_later(self._reaction_seconds, send_move)

    def handle_outcome(self, response: Response) -> None:
        client, record = self._client, response.record
        if response is not self._response:
            self._handle_lost_hedge(response)
            return
        self._timer.cancel()
        repeated_count = self._next_offset - record.next_offset
        self._response, self._next_offset = None, max(response.next_offset, self._next_offset)
        if record.receipt or record.spans:
            self._failure_count, self._failover = 0, None
        if self._is_first and record.spans:
            self._record_token_times(response, repeated_count)
            if client.plan.has_next_turn:
                client.record_answer(record.next_offset, response.get_token_ids())
        has_failed = record.outcome not in ("ended", "disconnected", "unfinished")
        if self._hedges and has_failed and (self._is_moving or self._hedges[0].next_offset == self._next_offset):
            self._response = self._hedges.pop(0)
            self._router, self._hedged_silence_start = self._response.router, self._response.silent_since
            next_hedge_time = [self._response, *self._hedges][-1].silent_since + HEDGE_INTERVAL_SECONDS
            self._timer = self._context.timers.call_at(next_hedge_time, self._send_hedge_if_silent)
            return
        self._close_hedges()
        if record.outcome == "disconnected" and client.record.behaviour == "resume":
            self._last_token_times = []
            self._schedule_request(client.plan.delay_seconds)
        elif record.error_code == REDIRECT_CODE:
            self._schedule_request(0, self._find_router(response.suggested_urls[0]))
        elif has_failed and is_retryable(record.status):
            self._context.counts["retries"] += 1
            self._retry_request(response.suggested_urls, 0 if self._receipt else record.status)
            self._failure_count += 1
        elif has_failed and self._receipt is None and self._has_unanswered_hedge:
            self._context.counts["retries"] += 1
            self._timer = self._context.timers.call_later(self._reaction_seconds, self._repeat_refused_request)
        else:
            client.remove_reader(self)

    @property
    def _is_hedging(self) -> bool:
        return self._context.settings.workload.clients.hedge_after_s is not None

    def _record_token_times(self, response: Response, repeated_count: int) -> None:
        """After a move, the first `repeated_count` tokens had already arrived, so they end no stall."""
        record, times = self._client.record, response.get_token_times()[repeated_count:]
        if not len(times):
            return
        stall_seconds, ended_at = find_longest_gap(bytes(array("d", self._last_token_times) + times))
        if stall_seconds > record.stall_seconds:
            record.stall_seconds, record.stall_ended_at = stall_seconds, ended_at - self._context.start_time
        self._last_token_times = [times[-1]]
        receipt = response.record.receipt
        if receipt and not self._is_slow and self._context.is_sampled(receipt):
            run_times = np.frombuffer(times) - self._context.start_time
            record.arrival_times = ArrivalTimes(np.arange(len(times), dtype="<u4").tobytes(), run_times.tobytes())

    def _retry_request(self, suggested_urls: tuple[str, ...], status: int) -> None:
        if self._is_hedging:
            failover = self._get_failover()
            failover.suggested_urls = suggested_urls or failover.suggested_urls
            delay_seconds = failover.select_next_router(status) or 0.0
            self._schedule_request(delay_seconds, self._find_router(failover.router_url))
        else:
            self._schedule_request(
                self._context.random.uniform(*RETRY_DELAY_RANGE_SECONDS) if self._failure_count else 0
            )

    def _get_failover(self) -> Failover:
        """A hedging client chooses routers as the product's clients do, from a list in an order of its own."""
        if self._failover is None:
            self._failover = Failover(RouterPool(self._context.draw_router_urls(), None, math.inf, math.inf))
        self._failover.router_url = self._router.url
        return self._failover

    def _find_router(self, url: str) -> RouterEntry | None:
        return next((router for router in self._context.routers if router.url == url), None)

    def _schedule_request(self, delay_seconds: float, router: RouterEntry | None = None) -> None:
        self._router = router or self._context.choose_router(self._router)
        self._timer = self._context.timers.call_later(delay_seconds + self._reaction_seconds, self._send_request)

    def _send_on_idle_connection(self) -> None:
        if idle_socket := self._context.connection_pool.take_socket(self._router.id):
            self._send_request(idle_socket)
        else:
            self._timer = self._context.timers.call_later(self._handshake_seconds, self._send_request)

    def _send_request(self, idle_socket: ResponseSocket | None = None) -> None:
        self._response = self._open_response(self._router, self._next_offset, idle_socket)
        self._schedule_hedge(self._response.silent_since)

    def _repeat_refused_request(self) -> None:
        """If a hedge was accepted, the idempotency key attaches this repeat to its stream. The repeat is not hedged."""
        self._has_unanswered_hedge = False
        self._send_request()
        assert self._response is not None
        self._hedged_silence_start, self._hedge_plan = self._response.silent_since, iter(())

    def _open_response(
        self, router: RouterEntry, next_offset: int, idle_socket: ResponseSocket | None = None
    ) -> Response:
        client = self._client
        request = client.create_request
        if self._receipt is not None:
            request = Request("resume", build_resume_request(client.api_key, self._receipt, next_offset), next_offset)
        elif self._context.settings.api == "native":
            header = b"\r\nNobleflow-Attempt: %d\r\n" % max(len(client.record.responses), not self._is_first)
            request = request._replace(data=request.data.replace(b"\r\n", header, 1))
        if self._is_first and not client.record.responses:
            request = request._replace(data=request.data.replace(b"\r\n", b"\r\nNobleflow-Redirect: true\r\n", 1))
        response = Response(
            self._context,
            self,
            router,
            request,
            is_slow=self._is_slow,
            is_counted=self._is_first,
            idle_socket=idle_socket,
            keeps_connection=self._uses_pool,
        )
        client.record.responses.append(response.record)
        return response

    def _schedule_hedge(self, silent_since: float) -> None:
        hedge_after_seconds = self._context.settings.workload.clients.hedge_after_s
        if hedge_after_seconds is not None:
            due_time = silent_since + hedge_after_seconds + self._reaction_seconds
            self._timer = self._context.timers.call_at(due_time, self._send_hedge_if_silent)

    def _send_hedge_if_silent(self) -> None:
        response, hedge_after_seconds = self._response, self._context.settings.workload.clients.hedge_after_s
        assert response is not None and hedge_after_seconds is not None
        if time.monotonic() - response.silent_since < hedge_after_seconds + self._reaction_seconds - TICK_SECONDS:
            self._close_hedges()
            self._schedule_hedge(response.silent_since)
            return
        if self._hedged_silence_start != response.silent_since:
            self._close_hedges()
            failover = self._get_failover()
            failover.start_wait()
            self._hedged_silence_start, self._hedge_plan = response.silent_since, failover.plan_hedges()
        if router := self._find_router(next(self._hedge_plan, "")):
            self._send_hedge(router, response.next_offset, is_moving=False)
            self._get_failover().record_late_hedge(router.url, is_refused=False)  # A win replaces the Failover.
        self._timer = self._context.timers.call_later(HEDGE_INTERVAL_SECONDS, self._send_hedge_if_silent)

    def _send_hedge(self, router: RouterEntry, next_offset: int, *, is_moving: bool) -> None:
        self._context.counts["retries"] += 1
        self._is_moving = is_moving
        self._hedges.append(self._open_response(router, next_offset))

    def _close_hedges(self, except_hedge: Response | None = None) -> None:
        for hedge in [hedge for hedge in self._hedges if hedge is not except_hedge]:
            hedge.finish("superseded")

    def _handle_lost_hedge(self, hedge: Response) -> None:
        self._hedges.remove(hedge)
        if is_retryable(hedge.record.status):
            self._has_unanswered_hedge = True
        else:
            self._hedge_plan = iter(())
        if hedge.record.outcome != "superseded":
            self._timer.cancel()
            self._timer = self._context.timers.call_later(self._reaction_seconds, self._send_hedge_if_silent)

    def _trigger_behaviour(self) -> None:
        assert self._response is not None
        client = self._client
        self.watched_offset = NO_OFFSET
        if client.record.behaviour != "cancel":
            self._response.disconnect(resets=client.plan.resets, delay_seconds=client.plan.rtt_seconds)
        elif self._receipt is not None:
            client.start_cancel(self._router, self._receipt, self._reaction_seconds)

    def _limit_read_rate(self, token_count: int) -> None:
        """Slow readers catch up during the drain, which they would otherwise prolong by minutes."""
        assert self._response is not None
        workload, now = self._context.settings.workload, self._context.get_time()
        self._read_again_at = max(self._read_again_at, now) + token_count / workload.clients.slow_tokens_per_s
        if now < workload.duration_s:
            self._response.pause_reading(min(self._read_again_at, workload.duration_s) - now)
