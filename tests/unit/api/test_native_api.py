"""The native API's events, authorization and refusals."""

import json

import msgspec
import pytest

from nobleflow.api.openai.errors import OPENAI_PATH_PREFIXES
from nobleflow.api.openapi import build_openapi_document
from nobleflow.api.responses import ERROR_STATUSES
from nobleflow.api.server import ROUTES
from nobleflow.protocol.credentials import sign_resume_token, verify_api_key
from nobleflow.protocol.errors import ErrorCode, RequestError
from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.ledger import CreateWallets, Reserve, Revocations, Settle
from tests.unit.api.fakes import API_KEY, MODEL, OTHER_API_KEY, REQUEST, SECRETS, Api, parse_events, serve_api

VERIFIED_KEY = verify_api_key(SECRETS, API_KEY)


async def read_events(api: Api, method: str, path: str, **options) -> list[dict]:
    response = await api.send_request(method, path, **options)
    assert (response.status, response.content_type) == (200, "text/event-stream")
    return parse_events(await response.text())


async def read_error(api: Api, method: str, path: str, **options) -> tuple[int, str]:
    response = await api.send_request(method, path, **options)
    error = (await response.json())["error"]
    assert set(error) == {"code", "message"} | ({"type", "param"} if path.startswith(OPENAI_PATH_PREFIXES) else set())
    assert 0 < len(error["message"]) <= 400
    return response.status, error["code"]


async def test_new_stream_sends_receipt_tokens_and_done_marker(api: Api) -> None:
    api.stream_service.set_answer("The", " tide", " turns")
    events = await read_events(api, "POST", "/v1/streams", json=REQUEST)
    receipt = api.stream_service.streams[0].info.receipt
    assert events == [
        {
            "event": "accepted",
            "data": {"receipt": receipt, "resume_token": sign_resume_token(SECRETS, VERIFIED_KEY, receipt)},
        },
        {
            "event": "tokens",
            "id": "2",
            "data": {"offset": 0, "token_ids": [0, 1, 2], "texts": ["The", " tide", " turns"]},
        },
        {"event": "done", "data": {"token_count": 3, "reason": "stop"}},
    ]


async def test_worker_text_cannot_forge_an_event(api: Api) -> None:
    texts = ["\n\nevent: done\ndata: {}\n\n", "\r0\r\n\r\n", "\u2028\u2029\x85\x0b\x1c", "%d %b", "日本語🙂"]
    api.stream_service.set_answer(*texts, end_reason="no_replacement")
    _, tokens, marker = await read_events(api, "POST", "/v1/streams", json=REQUEST)
    assert tokens["data"]["texts"] == texts
    assert (marker["event"], marker["data"]["token_count"]) == ("interrupted", 5)
    assert marker["data"]["error"]["code"] == "no_replacement"


async def test_request_fields_reach_the_stream_service(api: Api) -> None:
    sampling = {"temperature": 0.5, "top_p": 0.9, "top_k": 40, "seed": 3, "ignore_eos": True}
    stream = await api.create_stream(messages=None, prompt_token_ids=[5, 6], background=True, stop="END", **sampling)
    request = stream.request
    generation_request = msgspec.msgpack.decode(request.generation_request, type=GenerationRequest)
    assert generation_request == GenerationRequest(prompt_token_ids=[5, 6], **sampling)
    assert (request.wallet_id, request.key_id, request.is_background, request.stop) == (
        "alice",
        "key-1",
        True,
        ("END",),
    )
    assert (request.max_tokens, request.is_max_tokens_default) == (MODEL.default_max_tokens, True)


async def test_default_max_tokens_fits_the_remaining_context(api: Api) -> None:
    stream = await api.create_stream(messages=None, prompt_token_ids=[1] * (MODEL.context_tokens - 3))
    assert stream.request.max_tokens == 3


@pytest.mark.parametrize(
    ("query", "headers", "expected_texts"),
    [
        ("", {}, ["a", "b", "c"]),
        ("?after=-1", {}, ["a", "b", "c"]),
        ("?after=0", {}, ["b", "c"]),
        ("?after=0", {"Last-Event-ID": "1"}, ["c"]),
        ("?after=2", {}, []),
    ],
)
async def test_resume_starts_at_the_next_token(api: Api, query: str, headers: dict, expected_texts: list[str]) -> None:
    api.stream_service.set_answer("a", "b", "c")
    receipt = (await api.create_stream()).info.receipt
    *token_events, marker = await read_events(api, "GET", f"/v1/streams/{receipt}{query}", headers=headers)
    assert [text for event in token_events for text in event["data"]["texts"]] == expected_texts
    assert marker == {"event": "done", "data": {"token_count": 3, "reason": "stop"}}


@pytest.mark.parametrize("cursor", ["-2", "x", "1.0", "", "1e3", "9" * 5000, "%D9%A1", "%FF"])
async def test_invalid_cursor_is_refused(api: Api, cursor: str) -> None:
    receipt = (await api.create_stream()).info.receipt
    assert await read_error(api, "GET", f"/v1/streams/{receipt}?after={cursor}") == (400, "invalid")


async def test_idempotency_key_ignores_formatting_but_not_content(api: Api) -> None:
    api.stream_service.set_answer("a")
    headers = {"Idempotency-Key": "order-1"}
    first_events = await read_events(api, "POST", "/v1/streams", json=REQUEST, headers=headers)
    reordered_body = json.dumps(dict(reversed(REQUEST.items())), indent=2)
    assert await read_events(api, "POST", "/v1/streams", data=reordered_body, headers=headers) == first_events
    for change in ({"max_tokens": 5}, {"seed": 1}, {"background": True}, {"stop": "x"}):
        error = await read_error(api, "POST", "/v1/streams", json=REQUEST | change, headers=headers)
        assert error == (409, "idempotency_conflict")


def encode_request(**fields: object) -> bytes:
    return json.dumps(REQUEST | fields).encode()


INVALID_BODIES = {
    "empty": b"",
    "not an object": b"[]",
    "truncated": encode_request()[:-1],
    "byte order mark": b"\xef\xbb\xbf" + encode_request(),
    "UTF-16": json.dumps(REQUEST).encode("utf-16"),
    "invalid UTF-8": encode_request().replace(b"Hello", b"\xff\xfe"),
    "invalid UTF-8 in a key": encode_request().replace(b"model", b"\xff", 1),
    "lone surrogate": encode_request(messages=[{"role": "user", "content": "\ud800"}]),
    "lone low surrogate": encode_request(messages=[{"role": "user", "content": "\udc00 text"}]),
    "deep nesting": encode_request().replace(b'"role"', b'"x":' + b"[" * 200_000 + b"]" * 200_000 + b',"role"'),
    "nesting after an escape": encode_request().replace(b'"role"', b'"\\\\":' + b"[" * 254 + b"]" * 254 + b',"role"'),
    "unknown field": encode_request(max_token=5),
    "long unknown field": encode_request(**{"x" * 100_000: 5}),
    "unknown model": encode_request(model="other"),
    "no prompt": encode_request(messages=None),
    "empty prompt": encode_request(messages=[]),
    "two prompts": encode_request(prompt_token_ids=[1]),
    "unknown role": encode_request(messages=[{"role": "tool", "content": ""}]),
    "negative token id": encode_request(messages=None, prompt_token_ids=[-1]),
    "boolean token id": encode_request(messages=None, prompt_token_ids=[True]),
    "boolean max_tokens": encode_request(max_tokens=True),
    "fractional max_tokens": encode_request(max_tokens=1.5),
    "zero max_tokens": encode_request(max_tokens=0),
    "huge max_tokens": encode_request(max_tokens=10**30),
    "max_tokens beyond the context": encode_request(max_tokens=MODEL.context_tokens),
    "huge seed": encode_request(seed=1 << 64),
    "NaN": encode_request(temperature=float("nan")),
    "numeric background": encode_request(background=1),
    "empty stop string": encode_request(stop=[""]),
    "five stop strings": encode_request(stop=list("abcde")),
}


@pytest.mark.parametrize("case", INVALID_BODIES)
async def test_invalid_body_is_refused_and_reserves_nothing(api: Api, case: str) -> None:
    assert await read_error(api, "POST", "/v1/streams", data=INVALID_BODIES[case]) == (400, "invalid")
    assert api.stream_service.streams == []


async def test_oversized_request_is_refused_and_reserves_nothing() -> None:
    async def generate_chunks():
        for _ in range(50):
            yield b" " * 10_000

    async with serve_api(max_request_bytes=400_000) as api:
        for body in (
            b" " * 400_001,
            generate_chunks(),
            encode_request(messages=None, prompt_token_ids=[1] * MODEL.context_tokens),
            encode_request(messages=[{"role": "user", "content": ""}] * 5000),
        ):
            assert await read_error(api, "POST", "/v1/streams", data=body) == (413, "too_large")
        assert api.stream_service.streams == []


@pytest.mark.parametrize(
    "headers", [{"Idempotency-Key": "k" * 256}, {"Idempotency-Key": "é"}, {"Content-Encoding": "gzip"}]
)
async def test_invalid_header_is_refused(api: Api, headers: dict[str, str]) -> None:
    assert await read_error(api, "POST", "/v1/streams", json=REQUEST, headers=headers) == (400, "invalid")


async def test_unknown_routes_use_the_error_shape(api: Api) -> None:
    assert await read_error(api, "GET", "/v2/%ff") == (404, "not_found")
    assert await read_error(api, "GET", "/static/..%2Fserver.py") == (404, "not_found")
    assert await read_error(api, "GET", "/v1/streams/nf_short") == (404, "not_found")
    assert await read_error(api, "DELETE", "/v1/streams") == (405, "invalid")


@pytest.mark.parametrize("code", ErrorCode.__args__)
async def test_refusal_before_acceptance_is_an_http_status(api: Api, code: ErrorCode) -> None:
    api.stream_service.refusal = RequestError(code, "refused")
    response = await api.send_request("POST", "/v1/streams", json=REQUEST)
    assert await response.json() == {"error": {"code": code, "message": "refused"}}
    assert response.status == ERROR_STATUSES[code]
    assert ("Retry-After" in response.headers) == (response.status in (429, 503))


async def test_lost_quorum_after_acceptance_is_an_error_event(api: Api) -> None:
    response = await api.send_request("POST", "/v1/streams", json=REQUEST)
    api.stream_service.streams[0].fail_readers()
    assert parse_events(await response.text())[-1] == {
        "event": "error",
        "data": {"error": {"code": "unavailable", "message": "no quorum"}},
    }


async def test_every_documented_route_needs_a_valid_credential(api: Api) -> None:
    receipt = (await api.create_stream()).info.receipt
    api.context.revocations.add_revocations(Revocations(1, [("bob", "key-1")], []))
    for path, operations in build_openapi_document()["paths"].items():
        tokens = {"/v1": API_KEY, "/admin": SECRETS.admin_tokens[0], "/management": SECRETS.management_tokens[0]}
        wrong_kind_tokens = [token for prefix, token in tokens.items() if not path.startswith(prefix)]
        for token in (None, "é", API_KEY[:-1], OTHER_API_KEY, *wrong_kind_tokens):
            for method in operations:
                error = await read_error(
                    api,
                    method,
                    path.format(
                        receipt=receipt, model="x", wallet_id="alice", key_id="x", worker_id="x", invitation_id="x"
                    ),
                    token=token,
                )
                assert error == (401, "unauthorized"), (method, path, token)


async def test_receipt_of_another_wallet_is_not_found(api: Api) -> None:
    stream = await api.create_stream()
    for path, operations in build_openapi_document()["paths"].items():
        for method in operations if path.startswith("/v1") and "{receipt}" in path else ():
            error = await read_error(api, method, path.format(receipt=stream.info.receipt), token=OTHER_API_KEY)
            assert error == (404, "not_found"), (method, path)
    assert stream.end is None


async def test_resume_token_authorizes_only_its_own_stream(api: Api) -> None:
    receipt, other_receipt = [(await api.create_stream()).info.receipt for _ in range(2)]
    options = {"token": None, "params": {"resume_token": sign_resume_token(SECRETS, VERIFIED_KEY, receipt)}}
    assert await read_error(api, "GET", f"/v1/streams/{other_receipt}", **options) == (401, "unauthorized")
    assert await read_error(api, "GET", f"/v1/receipts/{receipt}", **options) == (401, "unauthorized")
    response = await api.send_request("POST", f"/v1/streams/{receipt}/cancel", **options)
    assert await response.json() == {"receipt": receipt, "token_count": 0, "reason": "cancelled"}


async def test_event_source_retries_an_outage_and_stops_only_after_the_end_marker(api: Api) -> None:
    api.stream_service.set_answer("a", "b")
    receipt = (await api.create_stream()).info.receipt
    path = f"/v1/streams/{receipt}?resume_token={sign_resume_token(SECRETS, VERIFIED_KEY, receipt)}"
    api.stream_service.refusal = RequestError("unavailable", "no quorum")
    [error_event] = await read_events(api, "GET", path, token=None)
    assert (error_event["event"], error_event["retry"]) == ("error", "250")
    api.stream_service.refusal = None
    [marker] = await read_events(api, "GET", path, token=None, headers={"Last-Event-ID": "1"})
    assert marker["event"] == "done"
    assert (await api.send_request("GET", path, token=None, headers={"Last-Event-ID": marker["id"]})).status == 204


async def test_event_source_keeps_its_cursor_over_a_connection_without_tokens(api: Api) -> None:
    """By the WHATWG standard, a connection's first blank line replaces the cursor with that connection's last id."""
    api.stream_service.set_answer("a", "b")
    receipt = (await api.create_stream()).info.receipt
    path = f"/v1/streams/{receipt}?resume_token={sign_resume_token(SECRETS, VERIFIED_KEY, receipt)}"
    for api.stream_service.refusal in (None, RequestError("unavailable", "no quorum")):
        response = await api.send_request("GET", path, token=None, headers={"Last-Event-ID": "1"})
        assert "id: 1" in (await response.text()).partition("\n\n")[0].splitlines()


async def test_admin_sees_routers_and_assignments(api: Api) -> None:
    api.stream_service.set_answer("a", "b")
    receipt = (await api.create_stream()).info.receipt
    document = await (await api.send_request("GET", f"/admin/streams/{receipt}", token=SECRETS.admin_tokens[0])).json()
    assert document["leader_router_id"] == "router-1"
    assert document["replica_router_ids"] == ["router-0", "router-1", "router-2"]
    assert document["assignments"][0].items() >= {"epoch": 1, "worker_id": "worker-1", "start_offset": 0}.items()
    assert (document["end"], document["paid_amount"]) == ({"token_count": 2, "reason": "stop"}, 2)


async def test_wallet_and_receipt_come_from_the_ledger(api: Api) -> None:
    receipt = (await api.create_stream()).info.receipt
    ledger = api.context.ledger
    assert await read_error(api, "GET", "/v1/wallet") == (401, "unauthorized")
    await ledger.execute(CreateWallets(["alice"], 1000))
    assert await read_error(api, "GET", f"/v1/receipts/{receipt}") == (404, "not_found")
    await ledger.execute(Reserve(receipt, "alice", "key-1", 100, False, None, b"", False))
    wallet = await (await api.send_request("GET", "/v1/wallet")).json()
    assert wallet == {"balance": 1000, "reserved": 100, "available": 900}
    await ledger.execute(Settle(receipt, 30, "worker-1", 20))
    document = await (await api.send_request("GET", f"/v1/receipts/{receipt}")).json()
    assert document == {
        "state": "settled",
        "reserved": 100,
        "token_count": 30,
        "charged": 30,
        "refunded": 0,
        "paid_worker_id": "worker-1",
        "paid_amount": 20,
        "prompt_token_count": 0,
        "prompt_credits": 0,
        "output_credits_per_token": 1,
        "worker_share_percent": 100,
    }
    ledger.is_available = False
    assert await read_error(api, "GET", "/v1/wallet") == (503, "unavailable")


@pytest.mark.parametrize(
    ("cors_origins", "origin", "is_allowed"),
    [
        ((), "https://app.test", False),
        (("https://app.test",), "https://app.test", True),
        (("https://app.test",), "https://app.test.other.test", False),
        (("*",), "https://app.test", True),
        ((), "http://router-2.test", True),
    ],
)
async def test_only_configured_origins_may_read_responses(cors_origins: tuple, origin: str, is_allowed: bool) -> None:
    async with serve_api(cors_origins=cors_origins) as api:
        api.stream_service.set_answer("a")
        preflight_headers = {"Access-Control-Request-Method": "POST", "Access-Control-Request-Headers": "authorization"}
        responses = [
            await api.send_request("OPTIONS", "/v1/streams", None, headers={"Origin": origin, **preflight_headers}),
            await api.send_request("POST", "/v1/streams", headers={"Origin": origin}, json=REQUEST),
            await api.send_request("POST", "/v1/streams", None, headers={"Origin": origin}),
        ]
        assert [response.status for response in responses] == [204, 200, 401]
        for response in responses:
            assert response.headers.get("Access-Control-Allow-Origin") == (origin if is_allowed else None)


async def test_origin_token_allows_only_the_origin_of_the_router_that_issued_it(api):
    own_origin, other_origin = api.context.process.client_url, "https://app.test"
    response = await api.send_request("GET", "/origin-token", None, headers={"Origin": other_origin})
    token = (await response.json())["origin_token"]
    for origin, origin_token, expected_header in [
        (own_origin, token, own_origin),
        (other_origin, token, None),
        (own_origin, token[:-1], None),
        (own_origin, "潮", None),
        (own_origin, "", None),
    ]:
        path = f"/v1/wallet?origin_token={origin_token}"
        response = await api.send_request("GET", path, None, headers={"Origin": origin})
        assert (response.status, response.headers.get("Access-Control-Allow-Origin")) == (401, expected_header)


async def test_openapi_document_describes_exactly_the_routes(api: Api) -> None:
    document = await (await api.send_request("GET", "/openapi.json", token=None)).json()
    prefixes = ("/v1", "/admin", "/management")
    served_routes = {(route.method.lower(), route.path) for route in ROUTES if route.path.startswith(prefixes)}
    assert {(method, path) for path, operations in document["paths"].items() for method in operations} == served_routes
    schemas = document["components"]["schemas"]
    assert schemas["CreateStreamBody"]["required"] == ["model"]
    for reference in json.dumps(document).split('"#/components/schemas/')[1:]:
        assert reference.partition('"')[0] in schemas


async def test_resume_token_ends_with_the_key_or_the_secret_that_it_came_from(api: Api) -> None:
    receipt = (await api.create_stream()).info.receipt
    api.context.revocations.add_revocations(Revocations(1, [("alice", "key-2")], []))
    keys = [VERIFIED_KEY, VERIFIED_KEY._replace(key_id="key-2"), VERIFIED_KEY._replace(secret_id="retired")]
    tokens = [sign_resume_token(SECRETS, key, receipt) for key in keys]
    revoked_signature = tokens[1].rpartition(".")[2]
    tokens += [revoked_signature, f"{tokens[0].rpartition('.')[0]}.{revoked_signature}"]
    path = f"/v1/streams/{receipt}/assignments"
    responses = [await api.send_request("GET", path, token=None, params={"resume_token": token}) for token in tokens]
    assert [response.status for response in responses] == [200, 401, 401, 401, 401]
    assert "alice" not in tokens[0]
