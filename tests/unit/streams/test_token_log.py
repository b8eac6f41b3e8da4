from hypothesis import given, settings
from hypothesis import strategies as st

from nobleflow.streams.stop_strings import StopMatcher
from nobleflow.streams.token_log import encode_line, read_tokens

SEEDED = settings(derandomize=True, deadline=None)
texts = st.text(alphabet='ab\n",[]\\é😀\u2028', max_size=4)
runs = st.lists(st.lists(st.tuples(st.integers(0, 2**31 - 1), texts), min_size=1, max_size=4), max_size=12)


@SEEDED
@given(runs, st.integers(0, 48), st.integers(0, 80))
def test_bounded_reads_return_every_token_once_from_any_offset(runs, first_offset, max_bytes):
    log, tokens = bytearray(), []
    for run in runs:
        log += encode_line(len(tokens), [token_id for token_id, _ in run], [text for _, text in run])
        tokens += run
    offset = first_offset = min(first_offset, len(tokens))
    received = []
    while offset < len(tokens):
        run = read_tokens(log, offset, max_bytes)
        assert run.offset == offset and run.token_ids
        received += zip(run.token_ids, run.texts, strict=True)
        offset += len(run.token_ids)

    assert received == tokens[first_offset:]
    assert read_tokens(log, first_offset).token_ids == [token_id for token_id, _ in tokens[first_offset:]]


@SEEDED
@given(
    st.lists(st.text("abc", max_size=3), max_size=12),
    st.lists(st.text("abc", min_size=1, max_size=4), min_size=1),
    st.data(),
)
def test_stop_string_ends_at_the_same_token_wherever_the_leader_changes(texts, stop_strings, data):
    matching_counts = [n for n in range(len(texts) + 1) if any(stop in "".join(texts[:n]) for stop in stop_strings)]
    expected_count = min(matching_counts, default=len(texts))
    takeover_count = data.draw(st.integers(0, expected_count))

    matcher = StopMatcher(tuple(stop_strings), texts[:takeover_count])
    token_count = takeover_count + (0 if matcher.has_match else matcher.consume_texts(texts[takeover_count:]))

    assert (token_count, matcher.has_match) == (expected_count, bool(matching_counts))


def test_new_leader_finds_a_stop_string_inside_the_last_token():
    assert StopMatcher(("ab",), ["x", "abcdef"]).has_match
    assert StopMatcher(("ab",), ["xa", "bcdef"]).has_match
