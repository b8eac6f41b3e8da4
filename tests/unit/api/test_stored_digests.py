"""The ledger stores two digests of a request, and a repeat may reach a router of another release."""

import msgspec
import pytest

from tests.unit.api.fakes import MODEL

CHAT, RESPONSES = "/v1/chat/completions", "/v1/responses"
MESSAGES = [
    {"role": "developer", "content": [{"type": "text", "text": "Be brief."}]},
    {"role": "assistant", "content": "Grüezi", "tool_calls": [], "refusal": None},
    {"role": "user", "content": "Hello"},
]
OPTIONS = {"temperature": 1, "seed": 0, "stop": ["\n"], "user": "u", "parallel_tool_calls": False, "top_p": None}
FUNCTION = {"parameters": {"type": "object", "properties": {"é": {"maximum": 1e-7}}}, "name": "f"}
REQUESTS = {
    "native": ("/v1/streams", {"messages": MESSAGES[2:], "max_tokens": 9, "temperature": 0.5}),
    "native ids": ("/v1/streams", {"prompt_token_ids": [1, 2, 3]}),
    "chat": (CHAT, {"messages": MESSAGES[2:]}),
    "chat options": (
        CHAT,
        {"messages": MESSAGES, "response_format": {"type": "text"}, "tools": [], "tool_choice": "auto"}
        | {"stream": True, "stream_options": {"include_usage": True}, "max_tokens": 9, **OPTIONS},
    ),
    "chat unused tools": (
        CHAT,
        {"messages": MESSAGES, "tools": [{"function": FUNCTION, "type": "function"}], "tool_choice": "none"},
    ),
    "chat ignored tools": (CHAT, {"messages": MESSAGES, "tools": [{"function": FUNCTION, "type": "function"}]}),
    "chat ignored functions": (CHAT, {"messages": MESSAGES, "functions": [FUNCTION]}),
    "response": (RESPONSES, {"input": "Hello"}),
    "response options": (
        RESPONSES,
        {"input": MESSAGES, "instructions": "Hi", "text": {"format": {"type": "text"}}, "metadata": {"b": "", "a": ""}}
        | {"store": False, "max_output_tokens": 16, **OPTIONS},
    ),
    "response ignored tools": (RESPONSES, {"input": "Hello", "tools": [{"type": "function", **FUNCTION}]}),
}
DIGESTS = {
    "native": ("96dc3d06c8e7950c25c57dfc053a9be6", None),
    "native ids": ("68f10cf5cf9c5c43433ec075c4cdbe9b", None),
    "chat": ("c6291200820cfb2a73123f9bd9b7f4a1", "74c238127deee1e7319edec894f6119f"),
    "chat options": ("77af22783a3f68daebc4eaa135c83f25", "adefce228188fc056b8afd7e8ccb019a"),
    "chat unused tools": ("d3fc2aadac86acb7f9b4576b94474bb6", "8ec29c9fc5f23a875007c312bbdb25b5"),
    "chat ignored tools": ("0dd4b02f140a19e03ed17e84690d73ed", "73c1a1890efe78d7b0e787a812352ed2"),
    "chat ignored functions": ("856f14f14dc89fcafc0f1eb6a3a46f9d", "361719fd43df7beee8a8cb3f91131c78"),
    "response": ("cebf1ff8c7e71e3ac39bd4c4d54caaa0", "537664d419b5bdc0dd29d255e76b3293"),
    "response options": ("aa53e1cb7448d1e196ab4f31048926bf", "892c412da2fa6951b8bc733a7f014db8"),
    "response ignored tools": ("f1c690cabf27befbcedc95975d2cf95a", "2eb1d7f05859a1331ba26964fbf251f1"),
}
"""The request's hash and the call's digest, as release 0.5.0 computes them.

The exception is the hash of a request with ignored tools, which covers their definitions since 0.6.0.
"""


async def read_digests(api, path, body):
    api.context.models[0] = msgspec.structs.replace(MODEL, ignore_optional_tools=True)
    for headers in {"Idempotency-Key": "key"}, {"X-Stainless-Retry-Count": "0"}:
        api.stream_service.set_answer("a")
        response = await api.send_request("POST", path, json=body | {"model": MODEL.name}, headers=headers)
        assert response.status == 200, await response.text()
    keyed, keyless = (stream.request for stream in api.stream_service.streams[-2:])
    return keyed.request_hash.hex(), keyless.keyless_attempt and keyless.keyless_attempt.call_digest.hex()


@pytest.mark.parametrize("name", REQUESTS)
@pytest.mark.parametrize("cluster_version", [2, 3])
async def test_digests_never_change(api, name, cluster_version):
    """The exception is the hash of a request with `user`, which covers that from cluster version 3 on."""
    api.context.cluster_version.value = cluster_version
    path, body = REQUESTS[name]
    request_hash, call_digest = await read_digests(api, path, body)
    assert call_digest == DIGESTS[name][1]
    assert (request_hash == DIGESTS[name][0]) == (cluster_version < 3 or "user" not in body)


@pytest.mark.parametrize("name", ["native", "chat", "response"])
async def test_key_of_another_user_conflicts(api, name):
    path, body = REQUESTS[name]
    statuses = []
    for user in ("alice", "alice", "bob"):
        api.stream_service.set_answer("a")
        document = body | {"model": MODEL.name, "user": user}
        response = await api.send_request("POST", path, json=document, headers={"Idempotency-Key": "key"})
        await response.read()
        statuses.append(response.status)
    assert statuses == [200, 200, 409]


@pytest.mark.parametrize(
    ("name", "fields"),
    [
        ("chat", {"messages": [MESSAGES[2] | {"tool_call_id": "a"}]}),
        ("response options", {"input": [message | {"name": "Alice"} for message in MESSAGES]}),
        ("response options", {"text": {"format": {"type": "text", "name": "a"}}}),
    ],
)
async def test_nested_field_that_0_5_0_drops_counts_only_from_cluster_version_2(api, name, fields):
    path, body = REQUESTS[name]
    api.context.cluster_version.value = 1
    assert (await read_digests(api, path, body | fields))[1] == DIGESTS[name][1]
    api.context.cluster_version.value = 2
    response = await api.send_request(
        "POST", path, json=body | fields | {"model": MODEL.name}, headers={"X-Stainless-Retry-Count": "0"}
    )
    assert response.status == 200
    assert api.stream_service.streams[-1].request.keyless_attempt.call_digest.hex() != DIGESTS[name][1]
