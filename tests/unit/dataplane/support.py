"""References for the kernels, written with the standard library."""

import codecs
from itertools import pairwise

import numpy as np
from hypothesis import strategies as st

FRAGMENTS = [b"a", b"b", b'"', b"\\", b"\n", b"\x00", b"\x1f", b"\xc3", b"\xa9", b"\xc2\x85", b"\xe2\x80", b"\xa8"]
FRAGMENTS += [b"\xf0\x9f", b"\x8c", b"\xff", b"\xe0", b"\xf4", b"\x90", b"\xc0", b"\xed\x9f"]
token_lists = st.lists(st.lists(st.sampled_from(FRAGMENTS), max_size=3).map(b"".join), max_size=12)
stop_lists = st.lists(st.text("abé🌌\ufffd", min_size=1, max_size=3), max_size=3)


def decode_tokens(tokens):
    decoder = codecs.getincrementaldecoder("utf-8")("replace")
    return [decoder.decode(token) for token in tokens]


def count_tokens_until_stop(texts, stop_strings):
    """Return None if there is no match."""
    counts = range(len(texts) + 1)
    return next((count for count in counts if any(stop in "".join(texts[:count]) for stop in stop_strings)), None)


def list_runs(batch):
    """Return the target, offset and ids of each run."""
    runs, token_ids = batch.view_arrays()
    boundaries = pairwise(np.cumsum([0, *runs["token_count"]]))
    return [
        (run.target, run.offset, token_ids[start:end].tolist())
        for run, (start, end) in zip(runs, boundaries, strict=True)
    ]


def list_texts(batch):
    boundaries = pairwise([0, *np.frombuffer(batch.text_ends, np.uint32).tolist()])
    return [batch.text[start:end].decode() for start, end in boundaries]


def draw_ranges(data, count):
    """Cover range(count) with consecutive ranges, some of which repeat earlier items."""
    ends = sorted({count, *data.draw(st.lists(st.integers(0, count)))})
    return [range(data.draw(st.integers(0, start)), end) for start, end in pairwise([0, *ends]) if end]
