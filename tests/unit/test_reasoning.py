"""The expected values are what llama-server (build 9222) answers when a grammar forces the text."""

from itertools import combinations_with_replacement

import pytest

from nobleflow.protocol.reasoning import ReasoningFormat, ReasoningSplitter

OPEN = ReasoningFormat("<think>\n", "</think>\n\n", is_open=True)
CLOSED = ReasoningFormat("<think>\n", "</think>\n\n")


@pytest.mark.parametrize(
    ("reasoning_format", "text", "reasoning", "content"),
    [
        (OPEN, "A</think>B", "A", "B"),
        (OPEN, "\n\n A \n\n</think>\n\n\n B \n", "\n\n A \n\n", "\n B \n"),
        (OPEN, "<think>\n\nA\n</think> B", "<think>\n\nA\n", " B"),
        (OPEN, "\n</think>\n\nB</think>C", "", "B</think>C"),
        (OPEN, "a <</b </</think>c", "a <</b </", "c"),
        (CLOSED, "A</think>B", "", "A</think>B"),
        (CLOSED, "\n\n A \n", "", "A \n"),
        (CLOSED, "<think>\n\nA\n</think> B", "\nA\n", " B"),
        (CLOSED, " \n<think>A</think>B", "A", "B"),
        (CLOSED, "B <think>A</think>C", "", "B <think>A</think>C"),
        (CLOSED, "<thi", "", "<thi"),
        (None, " <think>A</think>B", "", " <think>A</think>B"),
        # llama-server drops the incomplete marker, but these tokens were charged.
        (OPEN, " A</th", " A</th", ""),
    ],
)
def test_result_is_the_same_for_every_division_into_three_tokens(reasoning_format, text, reasoning, content):
    for first, second in combinations_with_replacement(range(len(text) + 1), 2):
        splitter = ReasoningSplitter(reasoning_format)
        parts = [splitter.split(token) for token in (text[:first], text[first:second], text[second:])]
        parts.append(splitter.split("", is_final=True))
        assert ["".join(part) for part in zip(*parts, strict=True)] == [reasoning, content]


def test_only_a_possible_marker_is_held_back():
    splitter = ReasoningSplitter(OPEN)
    assert (splitter.split("a <"), splitter.is_settled) == (("a ", ""), False)
    assert (splitter.split("b"), splitter.is_settled) == (("<b", ""), True)


def test_held_whitespace_is_bounded():
    splitter = ReasoningSplitter(OPEN)
    assert "".join(splitter.split(" ")[0] for _ in range(1000)) == " " * 1000
