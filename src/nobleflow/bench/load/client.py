"""A simulated client: one request id, its behaviour and its retries.

The round trip is injected without a timer per event. What a client receives is recorded at the socket, and what it
does in response is delayed by the whole round trip.
"""

import asyncio
import math
from array import array
from collections.abc import Callable
from functools import partial
from typing import NamedTuple

import msgspec
import numpy as np

from nobleflow.bench.history import ArrivalTimes, CancelRecord, RequestRecord, ResponseRecord, compute_prompt_digest
from nobleflow.bench.load.context import LoadContext, Router
from nobleflow.bench.load.response import Response, build_create_request, build_resume_request
from nobleflow.bench.schedule import BEHAVIOURS, get_position_index
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.simulated_model import WORD_TOKEN_COUNT

RETRY_DELAY_RANGE_SECONDS = (0.25, 1.0)


class RequestPlan(NamedTuple):
    """One row of REQUEST_DTYPE."""

    request_index: int
    arrival_time: float
    position: float
    wallet_index: int
    prompt_token_count: int
    answer_token_count: int
    max_tokens: int
    rtt_seconds: float
    behaviour_index: int
    trigger_offset: int
    delay_seconds: float
    resets: bool


def is_retryable(status: int) -> bool:
    """Return whether a response without an end marker allows another attempt. A 4xx status is final."""
    return not 400 <= status < 500


async def send_cancel(context: LoadContext, router: Router, receipt: str, api_key: str) -> CancelRecord:
    sent_at = context.get_time()
    status, _ = await context.send_request("POST", router, f"/v1/streams/{receipt}/cancel", api_key)
    return CancelRecord(router.router_id, sent_at, context.get_time(), status)


class Client:
    def __init__(
        self, context: LoadContext, plan: RequestPlan, wallet_id: str, handle_finish: Callable[["Client"], None]
    ) -> None:
        self.context = context
        self.plan = plan
        self.api_key = context.sign_api_key(wallet_id)
        self._handle_finish = handle_finish
        generator = np.random.default_rng([context.settings.workload.seed, plan.request_index])
        prompt_token_ids = generator.integers(0, WORD_TOKEN_COUNT, plan.prompt_token_count).tolist()
        body = {
            "model": SIMULATED_MODEL.name,
            "prompt_token_ids": prompt_token_ids,
            "max_tokens": plan.max_tokens,
            # Routers pass sampling parameters on unread, so only the generator learns the answer's length.
            "seed": plan.answer_token_count,
        }
        self.create_request = build_create_request(
            self.api_key, f"request-{plan.request_index}", msgspec.json.encode(body)
        )
        self.record = RequestRecord(
            request_index=plan.request_index,
            wallet_id=wallet_id,
            behaviour=BEHAVIOURS[plan.behaviour_index],
            scheduled_at=plan.arrival_time,
            rtt_seconds=plan.rtt_seconds,
            prompt_digest=compute_prompt_digest(prompt_token_ids),
            prompt_token_count=plan.prompt_token_count,
            max_tokens=plan.max_tokens,
        )
        first_router = context.routers[get_position_index(plan.position, len(context.routers))]
        self._readers = [_Reader(self, first_router, plan.arrival_time, is_first=True)]
        if self.record.behaviour == "duplicate":
            second_router = context.choose_router(first_router)
            self._readers.append(_Reader(self, second_router, plan.arrival_time + plan.delay_seconds, is_first=False))
        self._cancel_task: asyncio.Task[None] | None = None

    def stop(self) -> None:
        """The run is over."""
        if self._cancel_task is not None:
            self._cancel_task.cancel()
        for reader in list(self._readers):
            reader.stop()

    def start_cancel(self, router: Router, receipt: str) -> None:
        self._cancel_task = self.context.start_task(self._cancel_stream(router, receipt))
        self._cancel_task.add_done_callback(self._handle_cancel_finished)

    def remove_reader(self, reader: "_Reader") -> None:
        self._readers.remove(reader)
        self._finish_if_idle()

    def _handle_cancel_finished(self, _: object) -> None:
        self._cancel_task = None
        self._finish_if_idle()

    def _finish_if_idle(self) -> None:
        if not self._readers and self._cancel_task is None:
            self._handle_finish(self)

    async def _cancel_stream(self, router: Router, receipt: str) -> None:
        await asyncio.sleep(2 * self.plan.rtt_seconds)
        while self._readers:
            cancel = await send_cancel(self.context, router, receipt, self.api_key)
            self.record.cancels.append(cancel)
            if cancel.status == 200 or not is_retryable(cancel.status):
                return
            router = self.context.choose_router(router)
            await asyncio.sleep(self.context.random.uniform(*RETRY_DELAY_RANGE_SECONDS))


class _Reader:
    """Follows the stream across connections. A duplicate request has a second one."""

    __slots__ = (
        "_client",
        "_context",
        "_failure_count",
        "_is_first",
        "_is_slow",
        "_last_token_at",
        "_next_offset",
        "_read_again_at",
        "_receipt",
        "_response",
        "_router",
        "_sample",
        "_stall_seconds",
        "_timer",
        "_trigger_offset",
    )

    def __init__(self, client: Client, router: Router, start_time: float, *, is_first: bool) -> None:
        self._client = client
        self._context = context = client.context
        self._router = router
        self._is_first = is_first
        self._is_slow = client.record.behaviour == "slow"
        has_trigger = client.record.behaviour in ("resume", "abandon", "cancel")
        self._trigger_offset = client.plan.trigger_offset if has_trigger else math.inf
        self._receipt: str | None = None
        self._next_offset = 0
        self._failure_count = 0
        self._last_token_at = math.inf
        self._stall_seconds = 0.0
        self._read_again_at = 0.0
        self._sample: tuple[array[int], array[float]] | None = None
        self._response: Response | None = None
        # The request arrives after the TCP handshake and half a round trip.
        self._timer = context.timers.call_at(
            context.start_time + start_time + 1.5 * client.plan.rtt_seconds, self._send_request
        )

    def stop(self) -> None:
        if self._response is None:
            self._timer.cancel()
            self._client.remove_reader(self)
        else:
            self._response.finish("unfinished")

    def handle_receipt(self, receipt: str) -> None:
        self._receipt = receipt
        self._failure_count = 0
        if self._is_first:
            self._context.counts["accepted"] += 1
            if not self._is_slow and self._context.is_sampled(receipt):
                self._sample = array("I"), array("d")
        if self._trigger_offset == 0:
            self._trigger_behaviour()

    def handle_tokens(self, end_offset: int, token_count: int, now: float) -> None:
        self._next_offset = end_offset
        self._failure_count = 0
        if not self._is_first:
            return
        self._context.token_count += token_count
        if now - self._last_token_at > self._stall_seconds:
            record = self._client.record
            record.stall_seconds = self._stall_seconds = now - self._last_token_at
            record.stall_ended_at = now
        self._last_token_at = now
        if self._sample is not None:
            self._sample[0].extend(range(end_offset - token_count, end_offset))
            self._sample[1].extend([now] * token_count)
        if end_offset >= self._trigger_offset:
            self._trigger_behaviour()
        elif self._is_slow:
            self._limit_read_rate(token_count, now)

    def handle_outcome(self, record: ResponseRecord) -> None:
        client, context = self._client, self._context
        self._response = None
        if self._sample is not None:
            client.record.arrival_times = ArrivalTimes(self._sample[0].tobytes(), self._sample[1].tobytes())
            self._sample = None
        if record.outcome == "disconnected" and client.record.behaviour == "resume":
            self._last_token_at = math.inf
            self._schedule_request(client.plan.delay_seconds)
        elif record.outcome in ("ended", "disconnected", "unfinished") or not is_retryable(record.status):
            client.remove_reader(self)
        else:
            context.counts["retries"] += 1
            self._schedule_request(context.random.uniform(*RETRY_DELAY_RANGE_SECONDS) if self._failure_count else 0)
            self._failure_count += 1

    def _schedule_request(self, delay_seconds: float) -> None:
        """Add half a round trip for the last news to reach the client, and one and a half for the request."""
        self._router = self._context.choose_router(self._router)
        self._timer = self._context.timers.call_later(
            delay_seconds + 2 * self._client.plan.rtt_seconds, self._send_request
        )

    def _send_request(self) -> None:
        client = self._client
        create_response = partial(Response, self._context, self, self._router, is_slow=self._is_slow)
        if self._receipt is None:
            self._response = create_response(client.create_request, method="create")
        else:
            request = build_resume_request(client.api_key, self._receipt, self._next_offset)
            self._response = create_response(request, method="resume", next_offset=self._next_offset)
        client.record.responses.append(self._response.record)

    def _trigger_behaviour(self) -> None:
        assert self._response is not None
        client = self._client
        self._trigger_offset = math.inf
        if client.record.behaviour != "cancel":
            self._response.disconnect(resets=client.plan.resets, delay_seconds=client.plan.rtt_seconds)
        elif self._receipt is not None:
            client.start_cancel(self._router, self._receipt)

    def _limit_read_rate(self, token_count: int, now: float) -> None:
        """Slow readers catch up during the drain, which they would otherwise prolong by minutes."""
        assert self._response is not None
        workload = self._context.settings.workload
        self._read_again_at = max(self._read_again_at, now) + token_count / workload.clients.slow_tokens_per_s
        if now < workload.duration_s:
            self._response.pause_reading(min(self._read_again_at, workload.duration_s) - now)
