"""A simulated client: one request id, its behaviour and its readers.

The round trip is injected without a timer per event. What a client receives is recorded at the socket, and what it
does in response is delayed by the whole round trip.
"""

import asyncio
from collections.abc import Callable

import msgspec

from nobleflow.bench.history import CancelRecord, RequestRecord
from nobleflow.bench.load import chat_api, native_api, responses_api
from nobleflow.bench.load.constraints import MIN_ANSWER_TOKENS, SCHEMA_FIELDS, TOOL_FIELDS
from nobleflow.bench.load.context import LoadContext
from nobleflow.bench.load.prompts import TOKEN_ID_BYTES, PromptMessage
from nobleflow.bench.load.reader import RETRY_DELAY_RANGE_SECONDS, Reader, is_retryable
from nobleflow.bench.load.response import Request
from nobleflow.bench.schedule import BEHAVIOURS, RequestPlan, get_position_index
from nobleflow.bench.settings import RouterEntry
from nobleflow.protocol.generation import SIMULATED_MODEL

_CREATE_PATHS = {"native": native_api.CREATE_PATH, "chat": chat_api.CREATE_PATH, "responses": responses_api.CREATE_PATH}
_PROMPT_DRAWERS = {
    "native": native_api.draw_prompt,
    "chat": chat_api.draw_prompt,
    "responses": responses_api.draw_prompt,
}


async def send_cancel(context: LoadContext, router: RouterEntry, receipt: str, api_key: str) -> CancelRecord:
    sent_at = context.get_time()
    status, _ = await context.send_request("POST", router, f"/v1/streams/{receipt}/cancel", api_key)
    return CancelRecord(router.id, sent_at, context.get_time(), status)


class Client:
    def __init__(
        self,
        context: LoadContext,
        plan: RequestPlan,
        prompt: list[PromptMessage],
        wallet_id: str,
        handle_finish: Callable[["Client"], None],
    ) -> None:
        self.context = context
        self.plan = plan
        self.api_key = context.sign_api_key(wallet_id)
        self._handle_finish = handle_finish
        self.delivered_ids = b""
        """The answer so far, if a later turn needs it."""
        prompt_fields, prompt_digest = _PROMPT_DRAWERS[context.settings.api](prompt)
        self.create_request = self._build_create_request(prompt_fields)
        self.record = RequestRecord(
            request_index=plan.request_index,
            wallet_id=wallet_id,
            behaviour=BEHAVIOURS[plan.behaviour_index],
            scheduled_at=plan.arrival_time,
            rtt_seconds=plan.rtt_seconds,
            prompt_digest=prompt_digest,
            prompt_token_count=plan.prompt_token_count,
            max_tokens=plan.max_tokens,
            flood_name=context.settings.workload.floods[plan.flood_number - 1].name if plan.flood_number else None,
            is_priority=plan.is_priority,
            turn_index=plan.turn_index,
            system_token_count=plan.system_token_count,
        )
        first_router = context.routers[get_position_index(plan.position, len(context.routers))]
        self._readers = [Reader(self, first_router, plan.arrival_time, is_first=True)]
        if self.record.behaviour == "duplicate":
            second_router = context.choose_router(first_router)
            self._readers.append(Reader(self, second_router, plan.arrival_time + plan.delay_seconds, is_first=False))
        self._cancel_task: asyncio.Task[None] | None = None

    def stop(self) -> None:
        """The run is over."""
        if self._cancel_task is not None:
            self._cancel_task.cancel()
        for reader in list(self._readers):
            reader.stop()

    def start_cancel(self, router: RouterEntry, receipt: str, delay_seconds: float) -> None:
        self._cancel_task = self.context.start_task(self._cancel_stream(router, receipt, delay_seconds))
        self._cancel_task.add_done_callback(self._handle_cancel_finished)

    def record_answer(self, offset: int, token_ids: bytes) -> None:
        """After a move between routers, `token_ids` may start with tokens that have already arrived."""
        self.delivered_ids += token_ids[max(0, len(self.delivered_ids) - offset * TOKEN_ID_BYTES) :]

    def remove_reader(self, reader: Reader) -> None:
        self._readers.remove(reader)
        self._finish_if_idle()

    def _build_create_request(self, prompt_fields: dict[str, object]) -> Request:
        plan = self.plan
        # Routers pass sampling parameters on unread, so only the generator learns the answer's length from `seed`.
        limit_name = "max_output_tokens" if self.context.settings.api == "responses" else "max_tokens"
        fields: dict[str, object] = {limit_name: plan.max_tokens, "seed": plan.answer_token_count}
        if plan.is_priority:
            fields["service_tier"] = "priority"
        if plan.is_constrained and plan.answer_token_count >= MIN_ANSWER_TOKENS:
            fields |= SCHEMA_FIELDS if self.context.settings.api == "native" else TOOL_FIELDS
        body = msgspec.json.encode({"model": SIMULATED_MODEL.name, **prompt_fields, **fields})
        head = (
            f"POST {_CREATE_PATHS[self.context.settings.api]} HTTP/1.1\r\nHost: nobleflow\r\n"
            f"Authorization: Bearer {self.api_key}\r\nIdempotency-Key: request-{plan.request_index}\r\n"
            f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n"
        )
        return Request("create", head.encode() + body)

    def _handle_cancel_finished(self, _: object) -> None:
        self._cancel_task = None
        self._finish_if_idle()

    def _finish_if_idle(self) -> None:
        if not self._readers and self._cancel_task is None:
            self._handle_finish(self)

    async def _cancel_stream(self, router: RouterEntry, receipt: str, delay_seconds: float) -> None:
        await asyncio.sleep(delay_seconds)
        while self._readers:
            cancel = await send_cancel(self.context, router, receipt, self.api_key)
            self.record.cancels.append(cancel)
            if cancel.status == 200 or not is_retryable(cancel.status):
                return
            router = self.context.choose_router(router)
            await asyncio.sleep(self.context.random.uniform(*RETRY_DELAY_RANGE_SECONDS))
