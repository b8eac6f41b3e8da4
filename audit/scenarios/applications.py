"""Ordinary requests of OpenAI clients work, and errors have the shape that those clients match on."""

import asyncio

from audit.records import MAIN_MODEL
from audit.scenarios.testbed import ROUTER_HOSTS, ROUTER_URLS, Testbed, build_body, build_headers
from audit.tokens import CONTEXT_TOKENS
from audit.worker import Connection, Frame, Worker

CHAT_URL = f"{ROUTER_URLS[0]}/v1/chat/completions"


class RecordingWorker(Worker):
    """Refuses a prompt that fills the context, and keeps the last request."""

    last_request: dict | None = None

    def handle_frame(self, connection: Connection, frame: Frame) -> None:
        if frame[0] == "prepare":
            RecordingWorker.last_request = frame[2]
            token_count = sum(len(message["content"]) for message in frame[2]["messages"]) + 1
            if token_count >= CONTEXT_TOKENS:
                connection.send_frame(["refused", frame[1], "invalid_prompt", token_count])
                return
        super().handle_frame(connection, frame)


async def check_errors_and_fields(testbed: Testbed) -> None:
    await testbed.start_workers(3, RecordingWorker)
    api_key = await testbed.create_wallet("user")
    body = build_body(4, model=MAIN_MODEL)
    tools = [{"type": "function", "function": {"name": "lookup", "parameters": {}}}]
    overflow = build_body(4, "x" * 8300, MAIN_MODEL)
    for name, request, expected in [
        ("an overflow", overflow, (400, "context_length_exceeded")),
        ("a streamed overflow", overflow | {"stream": True}, (400, "context_length_exceeded")),
        ("a prompt that barely fits", build_body(4, "x" * 8180, MAIN_MODEL), (200, None)),
        ("an unknown model", body | {"model": "gpt-4o"}, (404, "model_not_found")),
        (
            "null fields",
            body | dict.fromkeys(["reasoning_effort", "tools", "n", "stop", "logit_bias", "audio"]),
            (200, None),
        ),
        ("unused tools", body | {"tools": tools, "tool_choice": "none"}, (200, None)),
        ("tools", body | {"tools": tools}, (400, "invalid")),
        ("sampling", body | {"min_p": 0.07, "repetition_penalty": 1.15}, (200, None)),
    ]:
        status, response = await testbed.post_json(CHAT_URL, api_key, request)
        error = response.get("error", {})
        is_shaped = not error or error.keys() >= {"code", "message", "type", "param"}
        testbed.expect(f"{name} gets {expected}", (status, error.get("code")) == expected and is_shaped, **error)
    sampling = {"min_p": 0.07, "repetition_penalty": 1.15}
    testbed.expect("the worker gets the sampling fields", sampling.items() <= RecordingWorker.last_request.items())
    async with testbed.session.post(CHAT_URL, headers=build_headers(api_key), json=body | {"stream": True}) as response:
        testbed.expect("streams forbid compression", "no-transform" in response.headers["Cache-Control"])


async def check_conversations(testbed: Testbed) -> None:
    await testbed.start_workers(2, RecordingWorker)
    api_key, other_key = [await testbed.create_wallet(name) for name in ("user", "other")]

    async def respond(router_index: int, key: str, **fields: object) -> tuple[int, dict]:
        body = {"model": MAIN_MODEL, "max_output_tokens": 16, **fields}
        return await testbed.post_json(f"{ROUTER_URLS[router_index]}/v1/responses", key, body)

    def list_contents() -> list[str]:
        return [message["content"] for message in RecordingWorker.last_request["messages"]]

    _, first = await respond(0, api_key, input="One", instructions="Be brief")
    first_text = first["output"][0]["content"][0]["text"]
    _, second = await respond(1, api_key, input="Two", previous_response_id=first["id"])
    await respond(2, api_key, input="Three", previous_response_id=second["id"])
    expected = ["One", first_text, "Two", second["output"][0]["content"][0]["text"], "Three"]
    testbed.expect("previous_response_id gives the worker the whole conversation", list_contents() == expected)
    items = [{"type": "item_reference", "id": first["output"][0]["id"]}, {"role": "user", "content": "Four"}]
    await respond(1, api_key, input=items)
    testbed.expect("an item_reference gives it the answer", list_contents() == [first_text, "Four"])
    results = [
        await respond(0, other_key, input=items),
        await respond(0, other_key, input="x", previous_response_id=first["id"]),
    ]
    testbed.expect("another wallet can use neither", [status for status, _ in results] == [404, 400])


async def check_worker_handshake(testbed: Testbed) -> None:
    _, credential = await testbed.enroll_worker()
    key = "Sec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ=="
    for headers, expected in [
        (f"connection: keep-alive, UPGRADE\r\nupgrade: WebSocket\r\n{key}\r\nsec-websocket-version:13", b"101"),
        (
            f"Connection: TE\r\nConnection: Upgrade\r\nUpgrade: websocket\r\n{key}\r\nSec-WebSocket-Version: 13",
            b"101",
        ),
        (f"Connection: Upgrade\r\nUpgrade: websocket\r\n{key}\r\nSec-WebSocket-Version: 8", b"426"),
        (f"Connection: close\r\n{key}\r\nSec-WebSocket-Version: 13", b"426"),
    ]:
        reader, writer = await asyncio.open_connection(ROUTER_HOSTS[0], 8401)
        head = (
            f"GET /v1/worker?via=proxy HTTP/1.1\r\nHost: a\r\nauthorization: bearer {credential}\r\n{headers}\r\n\r\n"
        )
        writer.write(head.encode())
        response = await reader.read(4096)
        is_accepted = b"s3pPLMBiTxaQ9kYGzzhZRbK+xOo=" in response  # The example of RFC 6455, section 1.3.
        is_expected = response[9:12] == expected and is_accepted == (expected == b"101")
        testbed.expect(f"{headers[:45]!r} gets {expected}", is_expected, response=response[:40])
        writer.close()
