"""The answers that the benchmark's workers write for a schema."""

import json

from nobleflow.bench.load.constraints import MIN_ANSWER_TOKENS, insert_delimiters
from nobleflow.protocol.simulated_model import get_simulated_token


def test_answer_of_any_length_is_an_array_of_strings_wherever_its_worker_changes():
    for length in range(MIN_ANSWER_TOKENS, 75):
        insert_delimiters(answer := [0] * length, 0)
        assert {type(item) for item in json.loads(b"".join(map(get_simulated_token, answer)))} == {str}
        for offset in range(length + 1):
            insert_delimiters(rest := [0] * (length - offset), offset)
            assert rest == answer[offset:]
