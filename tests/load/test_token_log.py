"""The native parser takes the product's token events, and nothing that the Python parser would read differently."""

from array import array
from random import Random

import msgspec
import pytest
from bench_fastpath import EventParser, TokenCounter, TokenLog

from nobleflow.api.redirects import build_redirect
from nobleflow.bench.load import native_api
from nobleflow.bench.load.chat_api import ChatDecoder
from nobleflow.bench.load.event_stream import EventStreamParser
from nobleflow.bench.load.response import NO_OFFSET
from nobleflow.bench.load.responses_api import ResponsesDecoder
from nobleflow.protocol.errors import REDIRECT_CODE
from nobleflow.protocol.simulated_model import WORD_TEXTS, WORD_TOKEN_COUNT

RESPONSE_HEAD = b"HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n"
CHAT_HEAD = 'data: {"id":"nf_1","sequence_number":'
RESPONSES_HEAD = 'event: response.output_text.delta\ndata: {"item_id":"msg_1","sequence_number":'
HEADS = {"native": "", "chat": CHAT_HEAD, "responses": RESPONSES_HEAD}
PARSER = EventParser(WORD_TEXTS, WORD_TOKEN_COUNT)


def encode_event(api, offset, token_ids):
    texts = [WORD_TEXTS[token_id % len(WORD_TEXTS)] for token_id in token_ids]
    if api == "native":
        data = msgspec.json.encode({"offset": offset, "token_ids": token_ids, "texts": texts})
        return b"event: tokens\nid: %d\ndata: %b\n\n" % (offset + len(token_ids) - 1, data)
    if api == "responses":
        deltas = enumerate(texts, offset + 4)
        return "".join(f'{RESPONSES_HEAD}{number},"delta":"{text}"}}\n\n' for number, text in deltas).encode()
    choices = msgspec.json.encode([{"index": 0, "delta": {"content": "".join(texts)}, "finish_reason": None}])
    return b'%b%d,"choices":%b}\n\n' % (CHAT_HEAD.encode(), offset + len(token_ids), choices)


def frame_chunk(event):
    return b"%06x\r\n%b\r\n" % (len(event), event)


def create_log(api, next_offset=0, counter=None):
    log = TokenLog(PARSER, counter)
    log.next_offset, log.offset_limit, log.chat_head = next_offset, NO_OFFSET, HEADS[api]
    return log


def decode_in_python(api, data):
    decoders = {"chat": ChatDecoder(create_log(api)), "responses": ResponsesDecoder(create_log(api))}
    decode_event = decoders.get(api, native_api.decode_event)
    events = [decode_event(*fields) for fields in EventStreamParser().parse_events(RESPONSE_HEAD + data)]
    return [(event.offset + index, token_id) for event in events for index, token_id in enumerate(event.token_ids)]


@pytest.mark.parametrize("api", HEADS)
def test_both_parsers_read_the_same_tokens_from_correct_and_mutated_events(api):
    random, refusal_count = Random(1), 0
    for _ in range(5000):
        offset = random.randrange(2000)
        event = encode_event(api, offset, [random.randrange(WORD_TOKEN_COUNT) for _ in range(random.randint(1, 4))])
        index, byte = random.randrange(len(event)), random.choice([b"", b"0", b"1", b",", b'"', b" ", b"\n", b"\xff"])
        mutated_event = event[:index] + byte + event[index + random.randrange(2) :]
        for chunk in map(frame_chunk, (event, mutated_event)):
            log = create_log(api, offset)
            if log.record_read(chunk, 1.0) == b"":
                assert decode_in_python(api, chunk) == list(enumerate(array("I", log.get_token_ids()), offset))
            else:
                assert (log.token_count, log.next_offset) == (0, offset)
                assert chunk != frame_chunk(event)
                refusal_count += 1
    assert refusal_count > 4000


@pytest.mark.parametrize("api", HEADS)
def test_a_gap_a_partial_chunk_and_the_watched_offset_are_left_to_python(api):
    counter = TokenCounter()
    log = create_log(api, counter=counter)
    first, second, third = (frame_chunk(encode_event(api, offset, [20, 21])) for offset in (0, 2, 4))

    assert log.record_read(first + third, 1.0) == third
    assert log.record_read(first, 2.0) == first
    assert log.record_read(frame_chunk(b": keepalive\n\n") + second + third[:-1], 3.0) == third[:-1]
    log.offset_limit = 6
    assert log.record_read(third, 4.0) == third

    assert array("d", log.get_token_times()).tolist() == [1.0, 1.0, 3.0, 3.0]
    assert array("d", log.get_read_times()).tolist() == [1.0, 2.0, 3.0, 4.0]
    assert (counter.take_count(), counter.take_count()) == (4, 0)


def test_a_text_that_its_id_does_not_spell_is_malformed():
    chunk = frame_chunk(encode_event("native", 0, [0]).replace(b" the", b" sea"))
    assert create_log("native").record_read(chunk, 1.0) == chunk
    with pytest.raises(ValueError, match="token_id=0 is not the word ' sea'"):
        decode_in_python("native", chunk)


@pytest.mark.parametrize(("api", "decoder_type"), [("chat", ChatDecoder), ("responses", ResponsesDecoder)])
def test_redirect_keeps_its_router_url(api, decoder_type):
    failure = decoder_type(create_log(api))(b"error", None, build_redirect("http://other").body)

    assert (failure.code, failure.router_urls) == (REDIRECT_CODE, ("http://other",))
