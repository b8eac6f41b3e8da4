"""A recording user: creates one stream, reads it in one of several ways and follows it to its settlement."""

import asyncio
import socket
import time
from random import Random

import aiohttp

from audit.http_api import RouterApi, make_half_open
from audit.records import Absence, JsonObject, Reading, Request

BEHAVIOR_WEIGHTS = {
    "read": 40,
    "reconnect": 25,
    "duplicate": 8,
    "cancel": 8,
    "keyless": 6,
    "background": 4,
    "disconnect": 3,
    "half_open": 3,
    "abandon": 3,
}
# docs/guarantees.md: at once for a close, about 5 s for a half-open connection, and 2.5 s more through a relay.
DETECTION_SECONDS = {"disconnect": 3.0, "half_open": 8.0}


class StreamClient:
    def __init__(
        self, api: RouterApi, api_key: str, request: Request, random: Random, delivered_counts: dict[str, int]
    ) -> None:
        self.api = api
        self.api_key = api_key
        self.request = request
        self.random = random
        self.delivered_counts = delivered_counts
        self.headers = {"Authorization": f"Bearer {api_key}"}
        self.body: JsonObject = {
            "model": request.model,
            "prompt_token_ids": request.prompt,
            "max_tokens": request.max_tokens,
            "background": request.behavior == "background",
        }
        self.next_offset = 0
        self.disconnect_offset = None if request.behavior in ("read", "duplicate") else random.randrange(40)
        self.half_open_socket: socket.socket | None = None

    async def read_answer(self) -> None:
        """Return when the answer has ended, was refused, or is left without a reader."""
        request = self.request
        await asyncio.gather(*(self.create_stream() for _ in range(2 if request.behavior == "duplicate" else 1)))
        while request.receipt and not request.end_time:
            if self.disconnect_offset is not None and self.next_offset >= self.disconnect_offset:
                self.disconnect_offset = None
                if request.behavior in ("abandon", "background"):
                    return
                await self.act_while_disconnected()
            await self.resume_stream("resume", self.next_offset)

    async def follow_to_settlement(self) -> None:
        request = self.request
        if not request.receipt:
            return
        await self.fetch_receipt()
        while not request.end_time:
            await asyncio.sleep(1)
            if (await self.fetch_details()).get("end"):
                request.end_time = time.time()
        await asyncio.sleep(self.random.uniform(0, 20))
        await self.resume_stream("reread", self.random.randint(0, self.next_offset))
        if request.idempotency_key and self.random.random() < 0.1:
            await self.post_request()
            request.conflict_status, _ = await self.api.fetch_json(
                "/v1/streams",
                self.api_key,
                method="POST",
                body=self.body | {"max_tokens": request.max_tokens + 1},
                idempotency_key=request.idempotency_key,
            )
        while (await self.fetch_receipt()).get("state") != "settled":
            await asyncio.sleep(1)

    async def create_stream(self) -> None:
        while not self.request.receipt:
            reading = await self.post_request()
            if reading.status not in (0, 200, 503) or not self.request.idempotency_key:
                return
            await asyncio.sleep(0 if reading.receipt else 0.2)

    async def post_request(self) -> Reading:
        key = self.request.idempotency_key
        reading = Reading("create", self.api.choose_router(), 0, time.time())
        await self.read_events(reading, "/v1/streams", {"Idempotency-Key": key} if key else {}, self.body)
        return reading

    async def resume_stream(self, purpose: str, first_offset: int) -> None:
        reading = Reading(purpose, self.api.choose_router(), first_offset, time.time())
        path, headers = f"/v1/streams/{self.request.receipt}", {}
        if first_offset and self.random.random() < 0.5:
            path += f"?after={first_offset - 1}"
        elif first_offset:
            headers["Last-Event-ID"] = str(first_offset - 1)
        await self.read_events(reading, path, headers, None)
        if reading.error:
            await asyncio.sleep(0.2)

    async def read_events(self, reading: Reading, path: str, headers: dict[str, str], body: JsonObject | None) -> None:
        request = self.request
        request.readings.append(reading)
        await self.api.read_events(
            reading, path, self.headers | headers, body=body, should_disconnect=self.should_disconnect
        )
        self.record_progress(reading)
        if reading.end and not request.end_time:
            request.end_time = reading.last_data_time

    def record_progress(self, reading: Reading) -> None:
        self.request.receipt = self.request.receipt or reading.receipt
        self.next_offset = max(self.next_offset, reading.get_next_offset())
        self.delivered_counts[self.request.receipt] = self.next_offset

    def should_disconnect(self, reading: Reading, response: aiohttp.ClientResponse) -> bool:
        self.record_progress(reading)
        if not self.request.receipt or self.disconnect_offset is None or self.next_offset < self.disconnect_offset:
            return False
        if self.request.behavior == "half_open" and not self.request.end_time:
            self.half_open_socket = make_half_open(response)
        return not self.request.end_time

    async def act_while_disconnected(self) -> None:
        request = self.request
        if request.behavior == "cancel":
            request.cancel_time = time.time()
            path = f"/v1/streams/{request.receipt}/cancel"
            status, response = await self.api.fetch_json(path, self.api_key, method="POST")
            request.cancel_response = response if status == 200 else None
        elif request.behavior in DETECTION_SECONDS:
            start_time = time.time()
            token_counts = []
            for delay_seconds in (DETECTION_SECONDS[request.behavior], 2):
                await asyncio.sleep(delay_seconds)
                token_counts.append((await self.fetch_details()).get("token_count"))
            if None not in token_counts:
                request.absence = Absence(start_time, time.time(), token_counts)
            if self.half_open_socket:
                self.half_open_socket.close()
        else:
            self.disconnect_offset = self.next_offset + self.random.randint(1, 60)
            await asyncio.sleep(self.random.choice([0, 0, 0.05, 1]))

    async def fetch_details(self) -> JsonObject:
        return (await self.api.fetch_json(f"/v1/streams/{self.request.receipt}/assignments", self.api_key))[1]

    async def fetch_receipt(self) -> JsonObject:
        status, response = await self.api.fetch_json(f"/v1/receipts/{self.request.receipt}", self.api_key)
        if status not in (0, 503):
            self.request.receipt_responses.append((status, response))
        return response
