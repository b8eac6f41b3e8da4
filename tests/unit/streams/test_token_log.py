import codecs

import msgspec
from hypothesis import given
from hypothesis import strategies as st

from nobleflow.protocol.vocabulary import pack_vocabulary
from nobleflow.streams.stop_strings import StopMatcher
from nobleflow.streams.token_log import TokenLog

fragments = st.sampled_from([b"a", b"b", b'"', b"\n", b"\xc3", b"\xa9", b"\xf0\x9f", b"\x8c", b"\xff", b"\xe2\x80"])
token_lists = st.lists(st.lists(fragments, max_size=3).map(b"".join), max_size=12)


def build_log(tokens):
    log = TokenLog(b"digest")
    log.token_ids.extend(range(len(tokens)))
    return log, pack_vocabulary(tokens)


def decode_in_one_pass(tokens):
    decoder = codecs.getincrementaldecoder("utf-8")("replace")
    return [decoder.decode(token) for token in tokens]


@given(token_lists, st.integers(0, 12), st.integers(1, 12))
def test_read_from_any_offset_gives_the_texts_of_a_read_from_the_start(tokens, offset, max_token_count):
    log, vocabulary = build_log(tokens)
    offset = min(offset, len(tokens))
    run = log.read_run(vocabulary, offset, max_token_count)
    assert run.texts == decode_in_one_pass(tokens)[offset:][:max_token_count]
    assert run.token_ids == list(range(len(tokens)))[offset:][:max_token_count]


def test_texts_of_format_1_precede_the_rendered_ones():
    log = TokenLog(b"")
    log.append_text_lines(msgspec.json.encode((0, [0, 0], ["", " 🌊"])) + b"\n")
    log.token_ids.extend([1, 0])
    assert log.read_run(pack_vocabulary([b"x", b"y"]), 1, 10).texts == [" 🌊", "y", "x"]


@given(token_lists, st.lists(st.text("abé🌌", min_size=1, max_size=3), min_size=1), st.data())
def test_stop_string_ends_at_the_same_token_wherever_the_leader_changes(tokens, stop_strings, data):
    texts = decode_in_one_pass(tokens)
    matching_counts = [n for n in range(len(texts) + 1) if any(stop in "".join(texts[:n]) for stop in stop_strings)]
    expected_count = min(matching_counts, default=len(texts))
    takeover_count = data.draw(st.integers(0, expected_count))
    log, vocabulary = build_log(tokens)

    matcher = StopMatcher(tuple(stop_strings), texts[:takeover_count], log.create_decoder(vocabulary, takeover_count))
    remaining_ids = list(range(takeover_count, len(tokens)))
    token_count = takeover_count + (0 if matcher.has_match else matcher.consume_tokens(remaining_ids))

    assert (token_count, matcher.has_match) == (expected_count, bool(matching_counts))
