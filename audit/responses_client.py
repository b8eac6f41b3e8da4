"""A recording user of the Responses API, who does not stream, retries with one key, and may delete the answer."""

import asyncio
import time

from audit.http_api import RouterApi
from audit.records import MAIN_MODEL, JsonObject, ResponseCall

RETRYABLE_STATUSES = (0, 429, 503)


def extract_text(response: JsonObject) -> str:
    return "".join(part["text"] for item in response["output"] for part in item["content"])


async def run_response_call(api: RouterApi, api_key: str, call: ResponseCall, *, should_delete: bool) -> None:
    async def fetch_with_retries(path: str, **options: object) -> tuple[int, JsonObject]:
        while (result := await api.fetch_json(path, api_key, **options))[0] in RETRYABLE_STATUSES:
            await asyncio.sleep(0.3)
        return result

    body = {"model": MAIN_MODEL, "input": call.prompt, "max_output_tokens": call.max_tokens}
    call.status, call.response = await fetch_with_retries(
        "/v1/responses", method="POST", body=body | {"background": call.is_background}, idempotency_key=call.prompt
    )
    path = f"/v1/responses/{call.response.get('id')}"
    while call.response.get("status") in ("queued", "in_progress"):
        await asyncio.sleep(0.5)
        call.status, call.response = await fetch_with_retries(path)
    call.end_time = time.time()
    if call.status == 200 and should_delete:
        call.deletion_status, _ = await fetch_with_retries(path, method="DELETE")
