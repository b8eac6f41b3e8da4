"""Finds strings in a text that arrives in pieces: one Knuth-Morris-Pratt automaton for each string.

A pattern set is an array of words. Each string takes its length, its state (how many of its bytes end the text so far)
and one word per byte, with the byte's value and above it the state to fall back to. A length of 0 ends the set.
"""

from collections.abc import Iterable

import numpy as np

from nobleflow.dataplane.kernels import Bytes, Words, compile_helper, get_item

_HEADER_WORDS = 2


def build_pattern_set(strings: Iterable[str]) -> Words:
    words: list[int] = []
    for pattern in map(str.encode, strings):
        fallbacks, state = [0], 0
        for byte in pattern[1:]:
            while state and pattern[state] != byte:
                state = fallbacks[state - 1]
            state += pattern[state] == byte
            fallbacks.append(state)
        words += [len(pattern), 0, *(fallback << 8 | byte for fallback, byte in zip(fallbacks, pattern, strict=True))]
    return np.array([*words, 0], np.uint32)


@compile_helper
def match_patterns(words: Words, position: int, text: Bytes, start: int, end: int) -> tuple[int, int]:
    """Feed `text[start:end]` to the set at `words[position]`.

    Return how many bytes at the end of the text so far belong to a match or may begin one, and the index of the string
    whose match begins first, or -1. After a match the set must not be fed again.
    """
    partial_size = match_size = pattern_index = 0
    matched_index = -1
    while words[position]:
        length, state, first_word = get_item(words, position), get_item(words, position + 1), position + _HEADER_WORDS
        for index in range(start, end):
            while state and words[first_word + state] & 0xFF != text[index]:
                state = get_item(words, first_word + state - 1) >> 8
            if words[first_word + state] & 0xFF == text[index]:
                state += 1
            if state == length:
                if end - index - 1 + length > match_size:
                    match_size, matched_index = end - index - 1 + length, pattern_index
                break
        words[position + 1] = state
        partial_size = max(partial_size, state)
        position, pattern_index = first_word + length, pattern_index + 1
    return match_size or partial_size, matched_index
