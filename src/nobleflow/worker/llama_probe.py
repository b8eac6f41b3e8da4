"""Verifies a llama-server by what it computes: its probabilities of the next token at fixed positions of a fixed text.

It needs no access to the server's process. journal/llama-probe.md has the measurements behind the constants.
"""

import hashlib
import math
from collections.abc import Collection, Sequence
from statistics import fmean

from nobleflow.protocol.generation import ModelProbe
from nobleflow.worker.llama_client import LlamaClient, LlamaServerError, LoraAdapter
from nobleflow.worker.llama_sampling import build_greedy_settings

QUANTIZED_TOLERANCE, _FLOAT_TOLERANCE = 0.15, 0.05
"""Each is twice the largest distance of a correct server. With quantized weights, it rounds the activations too."""
_GROUP_ENDS = (64, 256, 512, 1024)
_GROUP_SIZE = 12
"""A group is that many consecutive positions. The server evaluates the first in a batch, and the others alone."""
_SCORES_PER_POSITION = 4
_CANDIDATE_COUNT = 64
_SENTENCE_COUNT = 200
"""Each has at least 6 tokens."""

_NAMES = "Alice Boris Chen Dara Elif Femi Goran Hana Ivan Jun Kofi Lena Mateo Nora Omar Priya"
_VERBS = "bought sold found lost painted counted carried repaired"
_NOUNS = "boats clocks lamps chairs books kites drums maps coats bells ropes stones keys cups nets wheels"
_CITIES = "Lagos Oslo Lima Kyoto Cairo Perth Quebec Delhi"

Scores = tuple[tuple[int, int, float], ...]
"""As in ModelProbe."""
Candidates = dict[int, dict[int, float]]
"""Log probabilities, by position and token id."""


def build_probe_text() -> str:
    """Every second sentence repeats an earlier one, so that the probabilities depend on distant positions.

    The text must never change, because operators have stored its probabilities.
    """
    names, verbs, nouns, cities = map(str.split, (_NAMES, _VERBS, _NOUNS, _CITIES))
    sentences: list[str] = []
    for index in range(_SENTENCE_COUNT):
        name, verb, count, noun, city, earlier = hashlib.sha256(b"%d" % index).digest()[:6]
        sentences.append(
            sentences[earlier % index]
            if index % 2
            else f"{names[name % 16]} {verbs[verb % 8]} {count} {nouns[noun % 16]} in {cities[city % 8]}."
        )
    return " ".join(sentences)


async def export_probe(client: LlamaClient, adapters: Sequence[LoraAdapter], context_tokens: int) -> ModelProbe:
    ends = {min(end, context_tokens) for end in _GROUP_ENDS}
    positions = {position for end in ends for position in range(max(1, end - _GROUP_SIZE), end)}
    scores = _select_scores(await _score_positions(client, adapters, positions))
    stop_token_ids = await client.list_stop_tokens(build_greedy_settings(adapters))
    metadata = await client.get_model_metadata()
    tolerance = QUANTIZED_TOLERANCE
    if metadata.size >= 2 * metadata.n_params:
        tolerance = max(_FLOAT_TOLERANCE, await _measure_rounding_tolerance(client, adapters, scores))
    return ModelProbe(tuple(stop_token_ids), scores, tolerance)


async def score_probe(client: LlamaClient, adapters: Sequence[LoraAdapter], probe: ModelProbe) -> Candidates:
    """This overwrites the cache of the server's first slot."""
    return await _score_positions(client, adapters, {position for position, _, _ in probe.scores})


def compute_distance(scores: Scores, candidates: Candidates) -> float:
    """Return the mean difference from those log probabilities. An absent token counts as the last candidate."""
    return fmean(
        abs(expected - candidates[position].get(token_id, min(candidates[position].values(), default=math.inf)))
        for position, token_id, expected in scores
    )


def describe_difference(probe: ModelProbe, stop_token_ids: list[int], distance: float, tolerance: float) -> str | None:
    """The larger of `tolerance` and the probe's own applies."""
    if stop_token_ids != list(probe.stop_token_ids):
        return f"it ends answers at {stop_token_ids=}, not {list(probe.stop_token_ids)}"
    if not distance <= (tolerance := max(tolerance, probe.tolerance)):
        return f"its log probabilities differ by {distance=:.3f}, which exceeds {tolerance=}"
    return None


async def find_probe_difference(
    client: LlamaClient, adapters: Sequence[LoraAdapter], probe: ModelProbe, *, is_inspected: bool
) -> str | None:
    """If inspection has excluded the options that change a model slightly, a small distance is rounding."""
    stop_token_ids = await client.list_stop_tokens(build_greedy_settings(adapters))
    candidates = await score_probe(client, adapters, probe)
    distance, tolerance = compute_distance(probe.scores, candidates), QUANTIZED_TOLERANCE
    if not is_inspected and probe.tolerance < distance <= tolerance:
        tolerance = await _measure_rounding_tolerance(client, adapters, _select_scores(candidates))
    return describe_difference(probe, stop_token_ids, distance, tolerance)


async def _measure_rounding_tolerance(client: LlamaClient, adapters: Sequence[LoraAdapter], scores: Scores) -> float:
    """Compare the server with its own `scores` in other batches. An 8-bit cache rounds as quantized weights do."""
    positions = {position for position, _, _ in scores}
    candidates = await _score_positions(client, adapters, positions | {max(1, min(positions) // 3)})
    return min(round(2 * compute_distance(scores, candidates), 3), QUANTIZED_TOLERANCE)


def _select_scores(candidates: Candidates) -> Scores:
    return tuple(
        (position, token_id, round(score, 3))
        for position, scores in candidates.items()
        for token_id, score in list(scores.items())[:_SCORES_PER_POSITION]
    )


async def tokenize_probe_text(client: LlamaClient, positions: Collection[int]) -> list[int]:
    token_ids = await client.tokenize(build_probe_text())
    if invalid_positions := [position for position in positions if not 0 < position <= len(token_ids)]:
        raise LlamaServerError(f"the probe has {invalid_positions=}, but its text has {len(token_ids)} tokens")
    return token_ids


async def _score_positions(
    client: LlamaClient, adapters: Sequence[LoraAdapter], positions: Collection[int]
) -> Candidates:
    """Each prompt extends the cache, because a model with recurrent layers cannot step back."""
    token_ids, settings = await tokenize_probe_text(client, positions), build_greedy_settings(adapters)
    candidates: Candidates = {}
    for position in sorted(positions):
        context = token_ids[:position]
        candidates[position] = await client.score_tokens(context, _CANDIDATE_COUNT, settings, bool(candidates))
    return candidates
