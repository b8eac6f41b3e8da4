"""The probe tolerates rounding, and no more."""

from random import Random

import pytest

from nobleflow.worker.llama_client import ModelMetadata
from nobleflow.worker.llama_probe import export_probe, find_probe_difference


class RoundingClient:
    """A server with float16 weights. Its scores have a constant `bias`, and a random error of `noise` in each call."""

    def __init__(self, bias=0.0, noise=0.0):
        self._bias, self._noise, self._random = bias, noise, Random(0)

    async def tokenize(self, text):
        return list(text.encode())

    async def list_stop_tokens(self, settings):
        return [2]

    async def get_model_metadata(self):
        return ModelMetadata(n_vocab=256, n_params=100, size=200)

    async def score_tokens(self, context, candidate_count, settings, reuses_cache):
        return {index: self._bias - index + self._random.choice([-1, 1]) * self._noise for index in range(8)}


@pytest.mark.parametrize(
    ("reference", "server", "is_inspected", "is_admitted"),
    [
        ({}, {"noise": 0.06}, False, True),
        ({"noise": 0.06}, {}, False, True),
        ({}, {"bias": 0.06}, False, False),
        ({}, {"bias": 0.06}, True, True),
        ({}, {"bias": 0.2}, True, False),
        ({}, {"noise": 0.8}, False, False),
    ],
)
async def test_tolerance_follows_the_rounding_of_both_servers(reference, server, is_inspected, is_admitted):
    probe = await export_probe(RoundingClient(**reference), [], 1024)
    difference = await find_probe_difference(RoundingClient(**server), [], probe, is_inspected=is_inspected)
    assert (difference is None) == is_admitted
