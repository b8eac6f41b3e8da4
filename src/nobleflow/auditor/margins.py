"""The logit error with which a worker's sampler would have picked a token. See journal/audit-scoring.md.

An honest worker's logits differ slightly from the auditor's. That can exchange two scores, or move a token across the
boundary of a listing or a sampler. So a rival counts only up to its distance from the nearest boundary.
"""

import math
from collections import Counter
from collections.abc import Collection, Mapping, Sequence

import numpy as np
from numpy.typing import NDArray

from nobleflow.worker.grammar import TokenMask
from nobleflow.worker.llama_candidates import RAISING_BIAS, CandidateSampler, Listing
from nobleflow.worker.llama_draw import Ranking, Settings, rank_candidates

Logits = NDArray[np.float32]


def list_unsupported_samplers(settings: Settings) -> list[str]:
    """Return the active samplers that a worker applies to at least some tokens, but `compute_margin` does not."""
    activities = {
        "dry": settings["dry_multiplier"] != 0,
        "top_n_sigma": settings["top_n_sigma"] > 0,
        "typ_p": settings["typical_p"] < 1,
        "xtc": settings["xtc_probability"] > 0,
        "temperature": settings["dynatemp_range"] > 0,
    }
    names = [name for name in settings["samplers"] if activities.get(name)]
    return ["dynamic temperature" if name == "temperature" else name for name in names]


def has_auditable_order(settings: Settings) -> bool:
    """At temperature 0 the server applies the samplers in their order. Otherwise, and here, penalties come first."""
    names = [name for name in settings["samplers"] if name in ("penalties", "top_k", "top_p", "min_p", "temperature")]
    return "temperature" in names and "penalties" not in names[1:]


def compute_margin(
    sampler: CandidateSampler,
    settings: Settings,
    context: Sequence[int],
    mask: TokenMask | None,
    draw_key: bytes,
    logits: Logits,
    token_ids: Collection[int],
) -> float:
    """Return the smallest margin among `token_ids`, for the token that follows `context`."""
    token_ids = [token_id for token_id in token_ids if sampler.allows_token(token_id, settings, mask)]
    margin, skipping_error = math.inf, 0.0
    for listing in sampler.plan_listings(settings, mask):
        if margin <= skipping_error:
            break
        penalized = _apply_penalties(logits, settings, context, listing)
        biased = penalized.copy()
        biased[listing.raised_ids] += RAISING_BIAS
        biased[sampler.sentinel_id] = -math.inf
        count = min(listing.candidate_count, len(biased) - 2)
        unlisted_id, *listed_ids = np.argpartition(biased, -count - 1)[-count - 1 :].tolist()
        min_listed_logit = float(biased[listed_ids].min())
        listed_ids = [token_id for token_id in listed_ids if sampler.allows_token(token_id, settings, mask)]
        candidates = dict(zip(listed_ids, penalized[listed_ids].tolist(), strict=True))
        slacks = dict(zip(listed_ids, (biased[listed_ids] - biased[unlisted_id]).tolist(), strict=True))
        for token_id in token_ids:
            ranking = rank_candidates(candidates | {token_id: float(penalized[token_id])}, settings)
            # A server that samples greedily may pick the sentinel.
            logit = penalized[token_id] if token_id == sampler.sentinel_id else biased[token_id]
            listing_error = min_listed_logit - float(logit)
            draw_error = _compute_draw_error(ranking, ranking.token_ids.index(token_id), slacks, draw_key)
            margin = min(margin, max(skipping_error, listing_error, draw_error))
        skipping_error = max(slacks.values(), default=0.0)
    # The repetition penalty multiplies the errors of the logits too.
    factor: float = settings["repeat_penalty"] if "penalties" in settings["samplers"] else 1
    return margin / max(factor, 1 / factor)


def _apply_penalties(logits: Logits, settings: Settings, context: Sequence[int], listing: Listing) -> Logits:
    """As llama.cpp does. To the server, the logit of a raised token is positive."""
    window, factor = settings["repeat_last_n"], settings["repeat_penalty"]
    frequency_penalty, presence_penalty = settings["frequency_penalty"], settings["presence_penalty"]
    is_neutral = not window or (factor, frequency_penalty, presence_penalty) == (1, 0, 0)
    if is_neutral or "penalties" not in listing.penalty_names:
        return logits
    counts = Counter(context[-window:] if window > 0 else context)
    token_ids, logits = list(counts), logits.copy()
    is_positive = (logits[token_ids] > 0) | np.isin(token_ids, listing.raised_ids)
    logits[token_ids] *= np.where(is_positive, 1 / factor, factor)
    logits[token_ids] -= np.array(list(counts.values())) * frequency_penalty + presence_penalty
    return logits


def _compute_draw_error(ranking: Ranking, index: int, listing_slacks: Mapping[int, float], draw_key: bytes) -> float:
    """The candidate at `index` must survive each cut, and each kept rival must be removed or have a lower score."""
    error = max((-slack for slack in _list_slacks(ranking, index)), default=0.0)
    score = ranking.compute_score(index, draw_key)
    for rival_index in range(ranking.kept_count):
        if (lead := ranking.compute_score(rival_index, draw_key) - score) > 0:
            listing_slack = listing_slacks[ranking.token_ids[rival_index]]
            error = max(error, min(lead, listing_slack, *_list_slacks(ranking, rival_index)))
    return max(error, 0.0)


def _list_slacks(ranking: Ranking, index: int) -> list[float]:
    """Return the candidate's distance from each cut, which is negative if the cut removes it."""
    slacks, logits = [], ranking.logits
    for cut in ranking.cuts:
        opposite_index = cut.kept_count if index < cut.kept_count else cut.kept_count - 1
        gap = logits[index] - logits[opposite_index] if opposite_index < len(logits) else math.inf
        slacks.append(min(gap, cut.slacks[index], key=abs) if cut.slacks else gap)
    return slacks
