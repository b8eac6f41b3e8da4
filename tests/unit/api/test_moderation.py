"""No API starts a stream before the moderation service has allowed all of its text."""

import asyncio
import ssl

import msgspec
import pytest

from nobleflow.api.moderation import client
from nobleflow.api.moderation.prompt_text import render_prompt
from nobleflow.protocol.credentials import sign_api_key
from nobleflow.protocol.errors import RequestError
from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.tools import ToolFormat
from nobleflow.protocol.vocabulary import pack_vocabulary
from tests.support.moderation import FLAGGED_TEXT, serve_moderation
from tests.support.waiting import wait_until
from tests.unit.api.fakes import MODEL, SECRETS, serve_api

VOCABULARY = pack_vocabulary([b"a ", FLAGGED_TEXT[:3].encode(), FLAGGED_TEXT[3:].encode(), b"", b"\xc3", b"\xa9"])
ENCODINGS = {
    "native": ("/v1/streams", lambda text: {"messages": [{"role": "user", "content": text}]}),
    "chat": ("/v1/chat/completions", lambda text: {"messages": [{"role": "system", "content": text}]}),
    "chat_stream": (
        "/v1/chat/completions",
        lambda text: {"messages": [{"role": "user", "content": [{"type": "text", "text": text}]}], "stream": True},
    ),
    "responses": ("/v1/responses", lambda text: {"input": text}),
    "instructions": ("/v1/responses", lambda text: {"input": "Hello", "instructions": text, "stream": True}),
    "background": ("/v1/responses", lambda text: {"input": text, "background": True}),
}


@pytest.fixture
async def service():
    async with serve_moderation() as running_service:
        yield running_service


@pytest.fixture
async def api(service):
    options = {"token": "secret", "timeout_seconds": 60, "tls_context": ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)}
    moderator = client.ModerationClient(service.url, get_vocabularies=lambda: {MODEL.name: VOCABULARY}, **options)
    async with serve_api(moderator=moderator) as running_api:
        running_api.stream_service.set_answer("An", " answer")
        yield running_api
    await moderator.close()


async def send_prompt(api, text="Hello", encoding="native", fields=None, **options):
    path, build_fields = ENCODINGS[encoding]
    body = {"model": MODEL.name, **build_fields(text), **(fields or {})}
    return await api.send_request("POST", path, json=body, **options)


async def read_error(response):
    return response.status, (await response.json())["error"]["code"]


@pytest.mark.parametrize("encoding", ENCODINGS)
async def test_only_an_allowed_prompt_starts_a_stream(api, service, encoding):
    refusal = await send_prompt(api, f"A {FLAGGED_TEXT} text", encoding)
    assert await read_error(refusal) == (400, "content_policy_violation")
    assert "): violence" in await refusal.text() and "X-Request-Id" not in refusal.headers
    assert api.stream_service.streams == []

    response = await send_prompt(api, "A harmless text", encoding)
    [stream] = api.stream_service.streams
    assert (response.status, response.headers["X-Request-Id"]) == (200, stream.info.receipt)
    headers = service.headers[-1]
    assert (headers["Authorization"], headers["Nobleflow-Model"]) == ("Bearer secret", MODEL.name)
    assert (headers["Nobleflow-Wallet-Id"], headers["Nobleflow-Key-Id"]) == (
        stream.info.wallet_id,
        stream.request.key_id,
    )
    assert api.context.moderator.outcome_counts == {"flagged": 1, "allowed": 1}


async def test_token_ids_are_moderated_as_their_text(api, service):
    fields = {"messages": None, "prompt_token_ids": [0, 4, 5, 1, 3, 999, 2]}
    assert await read_error(await send_prompt(api, fields=fields)) == (400, "content_policy_violation")
    assert service.inputs == [f"a é{FLAGGED_TEXT}"]


def test_text_of_token_ids_is_limited():
    request = msgspec.msgpack.encode({"prompt_token_ids": [0] * 5})
    assert render_prompt(request, VOCABULARY, 10) == "a " * 5
    with pytest.raises(RequestError, match="text_bytes=10, which exceeds max_request_bytes=9"):
        render_prompt(request, VOCABULARY, 9)
    assert render_prompt(msgspec.msgpack.encode({"prompt_token_ids": [999]}), VOCABULARY, 9) == ""


def test_every_field_with_text_is_rendered():
    message = {"role": "assistant", "content": "one", "calls": [{"name": "two"}]}
    request = {"messages": [message], "seed": 7, "schema": {"three": "fünf"}, "grammar": "six"}
    assert render_prompt(msgspec.msgpack.encode(request), VOCABULARY, 0).split("\n\n") == [
        "assistant: one",
        'calls: [{"name":"two"}]',
        'schema: {"three":"fünf"}',
        "grammar: six",
    ]


def test_request_has_no_binary_field_because_it_would_be_rendered_as_base64():
    assert "base64" not in str(msgspec.json.schema(GenerationRequest))


@pytest.mark.parametrize("encoding", ["native", "responses"])
async def test_long_prompt_is_moderated_to_its_end(api, service, encoding):
    text = "word " * 8000 + FLAGGED_TEXT
    assert await read_error(await send_prompt(api, text, encoding)) == (400, "content_policy_violation")
    assert service.inputs == [f"user: {text}"]


def test_escapes_in_json_text_hide_nothing():
    message = {"role": "assistant", "content": "", "calls": [{"arguments": r'"\u0066\u00fcr \ud83c\udf0a \ud83c"'}]}
    request = {"messages": [message], "tools": r'["\u6771京"]'}
    paragraphs = render_prompt(msgspec.msgpack.encode(request), VOCABULARY, 0).split("\n\n")
    originals, decoded_texts = zip(*(paragraph.split("\n") for paragraph in paragraphs[1:]), strict=True)
    assert [text.partition(" ")[0] for text in originals] == ["calls:", "tools:"] and "\\u0066" in originals[0]
    assert list(decoded_texts) == ['[{"arguments":"\\"für 🌊 \ufffd\\""}]', '["東京"]']


async def test_previous_response_is_moderated_with_its_answer(api, service):
    api.stream_service.set_answer(FLAGGED_TEXT)
    first = await (await send_prompt(api, "One", "responses")).json()
    refusal = await send_prompt(api, "Two", "responses", {"previous_response_id": first["id"]})
    assert await read_error(refusal) == (400, "content_policy_violation")
    assert service.inputs == ["user: One", f"user: One\n\nassistant: {FLAGGED_TEXT}\n\nuser: Two"]


@pytest.mark.parametrize(
    ("status", "body"),
    [
        (500, b'{"results": [{"flagged": false}]}'),
        (307, b""),
        (200, b""),
        (200, b"\xff"),
        (200, b"{}"),
        (200, b'{"results": []}'),
        (200, b'{"results": [{"flagged": "false"}]}'),
        (200, b'{"results": [{"flagged": false}]}' + b" " * client.MAX_RESPONSE_BYTES),
    ],
    ids=lambda value: str(value)[:40],
)
async def test_response_without_a_verdict_refuses(api, service, status, body):
    service.fixed_response = status, body
    assert await read_error(await send_prompt(api)) == (503, "unavailable")
    assert api.stream_service.streams == [] and len(service.inputs) == 1


@pytest.mark.parametrize("encoding", ["native", "chat"])
async def test_silent_or_stopped_service_refuses(api, service, encoding):
    api.context.moderator.timeout_seconds = 0.05
    service.may_answer.clear()
    assert await read_error(await send_prompt(api, encoding=encoding)) == (503, "unavailable")
    service.may_answer.set()
    await service.server.close()
    api.context.moderator.timeout_seconds = 60
    assert await read_error(await send_prompt(api, encoding=encoding)) == (503, "unavailable")
    assert api.stream_service.streams == [] and api.context.moderator.outcome_counts == {"failed": 2}


@pytest.mark.parametrize(("disconnect_count", "expected_status"), [(1, 200), (2, 503)])
async def test_closed_connection_is_retried_once(api, service, disconnect_count, expected_status):
    service.disconnect_count = disconnect_count
    assert (await send_prompt(api)).status == expected_status
    assert len(service.inputs) == 2


async def test_client_that_leaves_during_moderation_starts_no_stream(api, service):
    service.may_answer.clear()
    request = asyncio.create_task(send_prompt(api))
    await wait_until(lambda: service.inputs)
    request.cancel()
    await wait_until(lambda: not api.server.connections)
    service.may_answer.set()
    assert (await send_prompt(api, "Another")).status == 200
    await wait_until(lambda: not api.context.moderator._pending_counts)
    assert len(api.stream_service.streams) == 1


async def test_one_wallet_leaves_calls_to_the_others(api, service, monkeypatch):
    monkeypatch.setattr(client, "MAX_PENDING_CALLS", 4)
    service.may_answer.clear()
    requests = [asyncio.create_task(send_prompt(api)) for _ in range(2)]
    await wait_until(lambda: len(service.inputs) == 2)
    assert await read_error(await send_prompt(api)) == (429, "overloaded")
    requests.append(asyncio.create_task(send_prompt(api, token=sign_api_key(SECRETS, "other", "key"))))
    await wait_until(lambda: len(service.inputs) == 3)
    service.may_answer.set()
    assert [response.status for response in await asyncio.gather(*requests)] == [200] * 3
    assert (await send_prompt(api)).status == 200


def build_call_messages(arguments="{}", result="ok"):
    call = {"id": "a", "type": "function", "function": {"name": "f", "arguments": arguments}}
    return [
        {"role": "user", "content": "Hello"},
        {"role": "assistant", "content": "", "tool_calls": [call]},
        {"role": "tool", "tool_call_id": "a", "content": result},
    ]


FLAGGED_SCHEMA = {"type": "object", "properties": {"a": {"const": FLAGGED_TEXT}}}
CALL_ITEM = {"type": "function_call", "call_id": "a", "name": "f", "arguments": "{}"}


@pytest.mark.parametrize(
    ("encoding", "fields"),
    [
        ("chat", {"tools": [{"type": "function", "function": {"name": "f", "description": FLAGGED_TEXT}}]}),
        ("chat", {"response_format": {"type": "json_schema", "json_schema": {"name": "s", "schema": FLAGGED_SCHEMA}}}),
        ("chat", {"messages": build_call_messages(arguments=rf'{{"a": "\u0066{FLAGGED_TEXT[1:]}"}}')}),
        ("chat", {"tools": [{"type": "function", "function": {"name": "f", "description": rf"\u000{FLAGGED_TEXT}"}}]}),
        ("native", {"messages": build_call_messages(result=FLAGGED_TEXT)}),
        ("responses", {"input": [CALL_ITEM, {"type": "function_call_output", "call_id": "a", "output": FLAGGED_TEXT}]}),
    ],
)
async def test_tools_and_schemas_are_moderated(api, encoding, fields):
    api.context.models = [msgspec.structs.replace(MODEL, tool_format=ToolFormat("hermes"))]
    assert await read_error(await send_prompt(api, "Hello", encoding, fields)) == (400, "content_policy_violation")
