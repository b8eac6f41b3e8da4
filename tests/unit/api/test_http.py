"""The rules of HTTP/1.1 that the server implements itself. h11, an independent parser, reads the responses."""

import asyncio
import contextlib
import itertools
import json

import h11
import pytest
from hypothesis import given
from hypothesis import strategies as st

from nobleflow.api.http.head_parser import MAX_HEADER_COUNT, HeadParser
from tests.support.waiting import wait_until
from tests.unit.api.fakes import API_KEY, REQUEST, Api, serve_api

BODY = json.dumps(REQUEST).encode()
CHUNKED_BODY = b"5;extension\r\n%b\r\n%x\r\n%b\r\n0\r\nTrailer: x\r\n\r\n" % (BODY[:5], len(BODY) - 5, BODY[5:])
LENGTH_HEADER = f"Content-Length: {len(BODY)}"
CHUNKED_HEADER = "Transfer-Encoding: chunked"
FRAMINGS = pytest.mark.parametrize(
    ("framing", "body"), [(LENGTH_HEADER, BODY), (CHUNKED_HEADER, CHUNKED_BODY)], ids=["length", "chunked"]
)


def build_head(target="POST /v1/streams", *headers, api_key=API_KEY, version="1.1"):
    lines = [f"{target} HTTP/{version}", "Host: test", f"Authorization: Bearer {api_key}", *headers]
    return "\r\n".join(lines).encode() + b"\r\n\r\n"


LIST_MODELS = build_head("GET /v1/models")


class RawClient:
    def __init__(self, reader, writer):
        self.reader, self.writer = reader, writer
        self._unparsed_data = b""

    async def read_response(self, method="GET"):
        """Return the status, the headers and the body."""
        parser = h11.Connection(h11.CLIENT)
        parser.send(h11.Request(method=method, target="/", headers=[("Host", "test")]))
        if self._unparsed_data:
            parser.receive_data(self._unparsed_data)
        events = []
        while not isinstance(event := parser.next_event(), h11.EndOfMessage):
            if event is h11.NEED_DATA:
                parser.receive_data(await self.reader.read(1 << 16))
            else:
                events.append(event)
        self._unparsed_data = parser.trailing_data[0]
        headers = {name.decode(): value.decode() for name, value in events[0].headers}
        return events[0].status_code, headers, b"".join(event.data for event in events[1:])

    async def read_statuses(self, count):
        return [(await self.read_response())[0] for _ in range(count)]

    async def read_last_response(self):
        status, headers, body = await self.read_response()
        assert headers["connection"] == "close"
        assert self._unparsed_data + await self.reader.read() == b""
        return status, body


@contextlib.asynccontextmanager
async def connect_client(api, data=b""):
    api.stream_service.set_answer("a")
    reader, writer = await asyncio.open_connection("127.0.0.1", api.port)
    writer.write(data)
    try:
        yield RawClient(reader, writer)
    finally:
        writer.transport.abort()


@given(st.sets(st.integers(0, 120)))
def test_head_ends_at_the_same_byte_however_it_is_split(split_indexes):
    data = b"\r\nGET http://test/a%20b?x=1&x=2&y= HTTP/1.1\r\nHost: test \r\nA: 1\r\na: 2\r\nEmpty:\r\n\r\n\r\nGET /"
    parser, indexes = HeadParser(), sorted(split_indexes | {0, len(data)})
    for start, end in itertools.pairwise(indexes):
        head, remainder = parser.parse_data(data[start:end])
        if head is not None:
            break
    assert remainder + data[end:] == b"\r\nGET /"
    assert (head.method, head.path, head.query) == ("GET", "/a%20b", {"x": "1", "y": ""})
    assert head.headers == {"host": "test", "a": "1, 2", "empty": ""}


@FRAMINGS
async def test_request_may_arrive_byte_by_byte(api: Api, framing, body):
    async with connect_client(api) as client:
        for byte in build_head("POST /v1/streams", framing) + body:
            client.writer.write(bytes([byte]))
            await asyncio.sleep(0.001)
        assert b"event: done" in (await client.read_response())[2]
        client.writer.write(LIST_MODELS)
        assert await client.read_statuses(1) == [200]


async def test_pipelined_requests_are_answered_in_order(api: Api):
    requests = LIST_MODELS + build_head("GET /missing") + build_head("POST /v1/streams", LENGTH_HEADER) + BODY
    async with connect_client(api, 300 * requests + b"not HTTP\r\n\r\n") as client:
        assert await client.read_statuses(900) == 300 * [200, 404, 200]
        assert (await client.read_last_response())[0] == 400


async def test_pipelining_client_that_does_not_read_is_not_served_further(api: Api):
    request_count = 2000
    async with connect_client(api, request_count * build_head("GET /static/nobleflow.js")) as client:
        await wait_until(lambda: any(connection.is_writing_paused for connection in api.server.connections))
        [connection] = api.server.connections
        for _ in range(request_count):
            await asyncio.sleep(0)
        assert connection.transport.get_write_buffer_size() < 200_000
        assert await client.read_statuses(request_count) == request_count * [200]


async def test_request_behind_a_chunked_body_is_left_to_be_repeated(api: Api):
    data = build_head("POST /v1/streams", CHUNKED_HEADER) + CHUNKED_BODY + LIST_MODELS
    async with connect_client(api, data) as client:
        status, body = await client.read_last_response()
        assert status == 200 and b"event: done" in body


@pytest.mark.parametrize("first_size", [0, 10, len(LIST_MODELS)])
async def test_unread_body_is_not_taken_for_a_request(api: Api, first_size):
    head = build_head("POST /v1/streams", f"Content-Length: {len(LIST_MODELS)}", api_key="wrong")
    async with connect_client(api, head + LIST_MODELS[:first_size]) as client:
        assert await client.read_statuses(1) == [401]
        client.writer.write(LIST_MODELS[first_size:] + build_head("GET /missing"))
        assert await client.read_statuses(1) == [404]


async def test_refusal_reaches_a_client_that_first_sends_its_whole_body(api: Api):
    body = bytes(2 * api.context.max_request_bytes)
    async with connect_client(api, build_head("POST /v1/streams", f"Content-Length: {len(body)}") + body) as client:
        await client.writer.drain()
        assert (await client.read_last_response())[0] == 413
        await wait_until(lambda: api.server.connection_count == 0)


@FRAMINGS
async def test_client_that_expects_continue_sends_its_body_only_if_authorized(api: Api, framing, body):
    async with connect_client(api, build_head("POST /v1/streams", framing, "Expect: 100-Continue")) as client:
        assert await client.reader.readuntil(b"\r\n\r\n") == b"HTTP/1.1 100 Continue\r\n\r\n"
        client.writer.write(body)
        assert await client.read_statuses(1) == [200]
        client.writer.write(build_head("POST /v1/streams", framing, "Expect: 100-continue", api_key="wrong"))
        assert (await client.read_last_response())[0] == 401


@FRAMINGS
async def test_offer_to_upgrade_is_ignored(api: Api, framing, body):
    head = build_head("POST /v1/streams", framing, "Connection: Upgrade, HTTP2-Settings", "Upgrade: h2c")
    async with connect_client(api, head + body) as client:
        assert b"event: done" in (await client.read_response())[2]
        client.writer.write(LIST_MODELS)
        assert await client.read_statuses(1) == [200]


MALFORMED_REQUESTS = {
    "two framings": build_head("POST /v1/streams", LENGTH_HEADER, CHUNKED_HEADER) + CHUNKED_BODY,
    "two lengths": build_head("POST /v1/streams", LENGTH_HEADER, LENGTH_HEADER) + BODY,
    "signed length": build_head("POST /v1/streams", f"Content-Length: +{len(BODY)}") + BODY,
    "empty length": build_head("POST /v1/streams", "Content-Length:") + BODY,
    "other encoding": build_head("POST /v1/streams", "Transfer-Encoding: gzip, chunked") + CHUNKED_BODY,
    "chunks in HTTP/1.0": build_head("POST /v1/streams", CHUNKED_HEADER, version="1.0") + CHUNKED_BODY,
    "bad chunk size": build_head("POST /v1/streams", CHUNKED_HEADER) + b"x\r\n",
    "space before colon": build_head("GET /v1/models", "Name : value"),
    "folded header": build_head("GET /v1/models", "Name: value", " more"),
    "too many headers": build_head("GET /v1/models", *["Name: value"] * MAX_HEADER_COUNT),
    "long target": build_head("GET /" + "x" * 10_000),
    "no host": b"GET /v1/models HTTP/1.1\r\n\r\n",
    "two hosts": build_head("GET /v1/models", "Host: test"),
    "invalid host": LIST_MODELS.replace(b"test", b"user@test/path", 1),
    "space before the first header": LIST_MODELS.replace(b"Host", b" Host"),
    "bare carriage return": build_head("GET /v1/models", "Name: a\rb"),
    "zero byte": build_head("GET /v1/models", "Name: a\0b"),
    "long header": build_head("GET /v1/models", "Name: " + "x" * 10_000),
    "long query": build_head("GET /healthz?" + "%&" * 4000),
    "unknown method": build_head("BREW /v1/models"),
    "chunked not last": build_head("POST /v1/streams", "Transfer-Encoding: chunked, gzip") + CHUNKED_BODY,
    "overflowing chunk size": build_head("POST /v1/streams", CHUNKED_HEADER) + b"1" + b"0" * 16 + b"\r\n",
    "HTTP/3": build_head("GET /v1/models", version="3.0"),
    "bare line feeds": b"GET /v1/models HTTP/1.1\nHost: test\n\n",
    "HTTP/0.9": b"GET /v1/models\r\n\r\n",
    "HTTP/2": b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n",
    "tunnel": build_head("CONNECT test:443"),
    "TLS": b"\x16\x03\x01\x02\x00\x01",
}
SPECIFIC_STATUSES = {
    "other encoding": 501,
    "unknown method": 501,
    "too many headers": 431,
    "long header": 431,
    "long target": 414,
    "long query": 414,
    "HTTP/3": 505,
}


@pytest.mark.parametrize("case", MALFORMED_REQUESTS)
async def test_malformed_request_is_refused_and_closes_the_connection(api: Api, case):
    async with connect_client(api, MALFORMED_REQUESTS[case]) as client:
        status, body = await client.read_last_response()
    assert (status, json.loads(body)["error"]["code"]) == (SPECIFIC_STATUSES.get(case, 400), "invalid")
    assert api.stream_service.streams == []


async def test_head_request_gets_the_length_without_the_body(api: Api):
    data = build_head("HEAD /v1/models") + LIST_MODELS + build_head("HEAD /v1/streams/nf_x")
    async with connect_client(api, data) as client:
        _, headers, _ = await client.read_response("HEAD")
        assert int(headers["content-length"]) == len((await client.read_response())[2]) > 0
        status, headers, _ = await client.read_response("HEAD")
        assert (status, headers["allow"]) == (405, "GET")


async def test_http_1_0_keeps_its_connection_only_on_request(api: Api):
    data = build_head("GET /v1/models", "Connection: Keep-Alive", version="1.0")
    async with connect_client(api, data + build_head("GET /v1/models", version="1.0")) as client:
        assert (await client.read_response())[1]["connection"] == "keep-alive"
        assert (await client.read_last_response())[0] == 200


async def test_higher_minor_version_and_unknown_connection_option_keep_the_connection(api: Api):
    data = build_head("GET /v1/models", "Connection: x-disclose", version="1.2")
    async with connect_client(api, data + build_head("GET /v1/models", "Connection: TE, Close")) as client:
        assert await client.read_statuses(1) == [200]
        assert (await client.read_last_response())[0] == 200


async def test_idle_connection_is_closed():
    async with serve_api(idle_timeout_seconds=0.1) as api, connect_client(api, LIST_MODELS) as client:
        assert await client.read_statuses(1) == [200]
        assert await client.reader.read() == b""


async def test_defect_in_a_handler_is_a_500_in_the_error_shape(api: Api, caplog):
    api.context.models = None
    async with connect_client(api, LIST_MODELS) as client:
        status, body = await client.read_last_response()
    assert (status, json.loads(body)["error"]["code"]) == (500, "internal")
    assert "request handler failed" in caplog.text
