import json
from array import array
from collections import Counter

import pytest
from bench_fastpath import draw_token_ids, encode_json_array, find_longest_gap


def test_token_ids_are_uniform_and_depend_on_the_seed():
    counts = Counter(array("I", draw_token_ids(1, 50_000, 5)))
    assert counts == pytest.approx(dict.fromkeys(range(5), 10_000), rel=0.05)
    assert draw_token_ids(1, 9, 1000) == draw_token_ids(1, 9, 1000) != draw_token_ids(2, 9, 1000)


@pytest.mark.parametrize("values", [[], [0], [2**32 - 1, 10, 2**32 - 1]])
def test_json_array_decodes_to_its_values(values):
    assert json.loads(encode_json_array(bytes(array("I", values)))) == values


@pytest.mark.parametrize(("times", "expected"), [([], (0, 0)), ([5, 5], (0, 0)), ([1, 2, 4, 6, 7], (2, 4))])
def test_longest_gap_is_the_first_of_equal_ones(times, expected):
    assert find_longest_gap(bytes(array("d", times))) == expected
