"""Makes one call of an application through the native API, directly at the routers."""

import asyncio
import json
import re
import time

from audit.applications.records import LOST_ERRORS, Answer, Attempt, Call
from audit.applications.sdk_client import RETRY_SECONDS, read_message
from audit.http_api import RouterApi
from audit.records import Reading


def classify_error(reading: Reading) -> str:
    if reading.end:
        reason = reading.end.get("reason") or reading.end["error"]["code"]
        return "" if reason in ("stop", "length") else reason
    if reading.status not in (0, 200) and reading.error.startswith("{"):
        return json.loads(reading.error)["error"]["code"]
    code = re.search(r"'code': '(\w+)'", reading.error)
    return code[1] if code else "connection"


async def run_native_call(api: RouterApi, api_key: str, call: Call) -> None:
    """Read the stream to its end, and then its message. `Answer.text` is the message's content."""
    headers = {"Authorization": f"Bearer {api_key}", "Idempotency-Key": call.call_id}
    deadline, next_offset = time.time() + RETRY_SECONDS, 0
    call.answers.append(answer := Answer())
    while True:
        reading = Reading("resume" if answer.receipt else "create", api.choose_router(), next_offset, time.time())
        if answer.receipt:
            query = f"?after={next_offset - 1}" if next_offset else ""
            await api.read_events(reading, f"/v1/streams/{answer.receipt}{query}", headers)
        else:
            await api.read_events(reading, "/v1/streams", headers, body=call.body)
        answer.receipt, next_offset = answer.receipt or reading.receipt, reading.get_next_offset()
        call.readings.append(reading)
        error = classify_error(reading)
        call.attempts.append(
            Attempt(reading.start_time, reading.close_time, reading.status, error, reading.error[:300])
        )
        if error not in LOST_ERRORS or time.time() > deadline:
            break
        await asyncio.sleep(0.2)
    if error:
        return
    if "tools" in call.body:
        read_message(answer, await api.fetch_until_answered(f"/v1/streams/{answer.receipt}/message", api_key))
    else:
        answer.text = "".join(text for item in call.readings for event in item.events for text in event.texts)
    answer.finish_reason = (
        "tool_calls" if answer.tool_calls and reading.end["reason"] == "stop" else reading.end["reason"]
    )
