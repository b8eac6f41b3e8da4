"""Draws the token of a constrained or auditable answer in the worker, from the server's best candidates.

The server applies only its penalties, and learns only a short mask. So a token costs one call, whatever the mask.
See journal/json-output.md.
"""

import math
import secrets
from collections.abc import Awaitable, Callable, Collection, Iterator, Sequence
from http import HTTPStatus
from itertools import islice
from typing import NamedTuple

import msgspec

from nobleflow.worker.grammar import TokenMask
from nobleflow.worker.llama_client import Completion, LlamaRequestError, WeightedCompletion
from nobleflow.worker.llama_draw import Settings, draw_token

CANDIDATE_COUNT = 64
MAX_RAISED_COUNT = 256
"""The tokens of a mask up to this size are raised into the candidates. Each costs the server about 5 µs."""
SECOND_CANDIDATE_COUNT, SECOND_RAISED_COUNT = 512, 16
"""For a second call, after a large mask has denied all candidates. The raised tokens guarantee a result."""

RAISING_BIAS = 200.0
DENYING_BIAS = -10_000.0
_SENTINEL_BIAS = 800.0
"""The server omits the candidates if its own sample is part of a character, so it is made to sample a sentinel."""
_LISTING_TEMPERATURE = 16.0
"""With it, the other candidates' probabilities stay within the range of float32."""
_SENTINELS = [bytes([byte]) for byte in range(1, 9)]
"""No constrained answer contains the first of these that is a token."""
_STOP_STRING = secrets.token_hex(16)
"""It replaces the server's --reverse-prompt, after which the server would omit the candidates."""


class Listing(NamedTuple):
    """What one call asks of the server."""

    penalty_names: list[str]
    raised_ids: list[int]
    candidate_count: int


class CandidateSampler:
    """The auditor repeats its listings. A mask of None allows every token."""

    def __init__(
        self, tokens: Sequence[bytes], stop_token_ids: Collection[int], control_token_ids: Collection[int] = ()
    ) -> None:
        """A vocabulary without any of the sentinels' bytes gets its last token as the sentinel."""
        self.stop_token_ids = frozenset(stop_token_ids)
        self.control_token_ids = frozenset(control_token_ids) - self.stop_token_ids
        self.sentinel_id = next((tokens.index(token) for token in _SENTINELS if token in tokens), len(tokens) - 1)

    def allows_token(self, token_id: int, settings: Settings, mask: TokenMask | None) -> bool:
        if token_id in self.stop_token_ids:
            return not settings["ignore_eos"] and (mask is None or mask.allows_end)
        return mask is None or mask.allows_token(token_id)

    def plan_listings(self, settings: Settings, mask: TokenMask | None) -> Iterator[Listing]:
        """The token is drawn from the first listing that has an allowed one."""
        penalty_names = [name for name in settings["samplers"] if name in ("penalties", "dry")]
        if mask is None:
            yield Listing(penalty_names, [], self._count_plain_candidates(settings))
        elif mask.allowed_count > MAX_RAISED_COUNT:
            yield Listing(penalty_names, [], CANDIDATE_COUNT)
        else:
            raised_ids = mask.list_allowed_tokens()
            raised_ids += [token_id for token_id in self.stop_token_ids if self.allows_token(token_id, settings, mask)]
            yield Listing(penalty_names, raised_ids, min(len(raised_ids), CANDIDATE_COUNT))
        raised_ids = list(islice(mask.iterate_allowed_tokens(), SECOND_RAISED_COUNT)) if mask else []
        yield Listing([], raised_ids, SECOND_CANDIDATE_COUNT)

    def _count_plain_candidates(self, settings: Settings) -> int:
        """Each costs time, and those beyond top-k matter only if top-p comes first."""
        names = [name for name in settings["samplers"] if name in ("top_k", "top_p")]
        top_k: int = settings["top_k"] if names[:1] == ["top_k"] and settings["top_k"] > 0 else CANDIDATE_COUNT
        return min(top_k + (len(self.stop_token_ids) if settings["ignore_eos"] else 0), CANDIDATE_COUNT)

    async def sample_token(
        self,
        complete: Callable[[Settings], Awaitable[Completion]],
        settings: Settings,
        context: list[int],
        mask: TokenMask | None,
        draw_key: bytes,
    ) -> Completion:
        """`complete` samples one token after `context`. The draw depends only on `draw_key` and the logits."""
        for listing in self.plan_listings(settings, mask):
            completion, logits = await self._fetch_logits(complete, settings, context, *listing)
            if logits := {id_: logit for id_, logit in logits.items() if self.allows_token(id_, settings, mask)}:
                token_id = draw_token(logits, settings, draw_key)
                stop_type = "eos" if token_id in self.stop_token_ids else "limit"
                return msgspec.structs.replace(completion, tokens=[token_id], stop_type=stop_type)
        raise LlamaRequestError("llama-server listed no token that the request allows", HTTPStatus.BAD_REQUEST)

    async def _fetch_logits(
        self,
        complete: Callable[[Settings], Awaitable[Completion]],
        settings: Settings,
        context: list[int],
        penalty_names: list[str],
        raised_ids: list[int],
        candidate_count: int,
    ) -> tuple[Completion, dict[int, float]]:
        """Return the best candidates' logits, up to a constant and without the biases."""
        biases = dict.fromkeys(raised_ids, RAISING_BIAS) | {self.sentinel_id: _SENTINEL_BIAS}
        factor, window = settings["repeat_penalty"], settings["repeat_last_n"]
        # The repetition penalty divides the biased logit of each token in its window.
        is_penalized = "penalties" in penalty_names and factor != 1 and window
        divided_ids = set(context[-window:] if window > 0 else context) if is_penalized else ()
        completion = await complete(
            settings
            | {
                "samplers": [*penalty_names, "top_k", "temperature"],
                "top_k": candidate_count + 1,
                "n_probs": candidate_count + 1,
                "post_sampling_probs": True,
                "temperature": _LISTING_TEMPERATURE,
                "dynatemp_range": 0,
                "logit_bias": [(id_, bias * factor if id_ in divided_ids else bias) for id_, bias in biases.items()]
                + settings.get("logit_bias", []),
                "ignore_eos": False,
                "stop": [_STOP_STRING],
            }
        )
        assert isinstance(completion, WeightedCompletion)
        return completion, {
            token.id: _LISTING_TEMPERATURE * math.log(token.probability) - biases.get(token.id, 0.0)
            for distribution in completion.completion_probabilities
            for token in distribution.top_probs
            if token.probability and token.id != self.sentinel_id
        }
