import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from nobleflow.bench.load.event_stream import EventStreamParser

BODY = b'event: accepted\ndata: {"a":1}\n\n: keepalive\n\nevent: tokens\nid: 2\ndata: {"b":"x: y"}\n\n'
EVENTS = [(b"accepted", None, b'{"a":1}'), (b"tokens", b"2", b'{"b":"x: y"}')]
cut_positions = st.sets(st.integers(1, 200))


def split_bytes(data, positions):
    bounds = [0, *sorted(position for position in positions if position < len(data)), len(data)]
    return [data[bounds[index] : bounds[index + 1]] for index in range(len(bounds) - 1)]


@settings(derandomize=True, deadline=None)
@given(cut_positions, cut_positions)
def test_events_do_not_depend_on_chunk_or_read_boundaries(chunk_positions, read_positions):
    chunks = b"".join(b"%x\r\n%b\r\n" % (len(part), part) for part in [*split_bytes(BODY, chunk_positions), b""])
    response = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n" + chunks
    parser = EventStreamParser()
    assert [event for data in split_bytes(response, read_positions) for event in parser.parse_events(data)] == EVENTS
    assert parser.is_complete


@settings(derandomize=True, deadline=None)
@given(cut_positions)
def test_error_body_is_yielded_once_when_complete(read_positions):
    response = b'HTTP/1.1 402 Payment Required\r\nContent-Length: 12\r\n\r\n{"error": 1}'
    parser = EventStreamParser()
    events = [event for data in split_bytes(response, read_positions) for event in parser.parse_events(data)]
    assert (parser.status, events) == (402, [(b"error", None, b'{"error": 1}')])


@pytest.mark.parametrize(
    "response", [b"SSH-2.0\r\n\r\n", b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\nzz\r\n"]
)
def test_malformed_response_raises(response):
    with pytest.raises(ValueError):
        list(EventStreamParser().parse_events(response))
