"""Every event survives each way in which clients split a stream, whatever comments precede it."""

import json

import pytest
from openai._streaming import SSEDecoder

from tests.unit.api.fakes import MODEL, REQUEST

TEXTS = ["The", "\n\n: tide\n\ndata: 1\n\n", "\r\r\x0b\x0c\x1c\x85\u2028\u2029", " turns"]
BODIES = {
    "/v1/streams": REQUEST,
    "/v1/chat/completions": REQUEST | {"stream": True},
    "/v1/responses": {"model": MODEL.name, "input": "Hello", "stream": True},
}


def list_data(lines):
    return [line.removeprefix("data: ") for line in lines if line.startswith("data: ")]


def split_by_lines(chunks):
    return list_data(b"".join(chunks).decode().splitlines())


def split_by_blocks(chunks):
    """Skip a block that begins with a comment, as Dify does."""
    blocks = b"".join(chunks).decode().split("\n\n")[:-1]
    return list_data(line for block in blocks if not block.startswith(":") for line in block.split("\n"))


def split_by_chunks(chunks):
    """Keep nothing from one HTTP chunk to the next."""
    return [data for chunk in chunks if not chunk.startswith(b":") for data in split_by_blocks([chunk])]


def split_by_standard(chunks):
    """The WHATWG standard dispatches no event without data."""
    return [data for data in split_like_python_sdk(chunks) if data]


def split_like_python_sdk(chunks):
    """After an `id` field, each blank line dispatches an event, and the SDK raises for one without data."""
    return [event.data for event in SSEDecoder().iter_bytes(iter(chunks))]


async def read_chunks(response):
    chunks = [b""]
    async for data, is_chunk_end in response.content.iter_chunks():
        chunks[-1] += data
        if is_chunk_end:
            chunks.append(b"")
    return chunks


def get_text(event):
    if "choices" in event:
        return event["choices"][0]["delta"].get("content", "")
    return event.get("delta") or "".join(event.get("texts", ()))


@pytest.mark.parametrize("end", ["stop", "no_replacement", "unavailable"])
@pytest.mark.parametrize("path", BODIES)
async def test_every_parser_gets_every_event(api, path, end):
    response = await api.send_request("POST", path, json=BODIES[path])
    [stream] = api.stream_service.streams
    [reader] = stream.readers
    for text in TEXTS:
        reader.sink.verify_client(lambda: None)
        stream.append_tokens(text)
        reader.send_comment("move http://router-1.test")
        reader.send_keepalive()
    if end == "unavailable":
        stream.fail_readers()
    else:
        stream.finish(end)
    chunks = await read_chunks(response)

    assert b"".join(chunks).count(b": keepalive\n") == 2 * len(TEXTS)
    expected_data = split_by_lines(chunks)
    events = [json.loads(data) for data in expected_data if data != "[DONE]"]
    assert "".join(map(get_text, events)) == "".join(TEXTS)
    assert events[-1].get("error", {"code": "stop"})["code"] == end
    assert split_by_blocks(chunks) == split_by_chunks(chunks) == split_by_standard(chunks) == expected_data
    if path != "/v1/streams":
        assert split_like_python_sdk(chunks) == expected_data
