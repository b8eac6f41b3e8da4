"""Draws the turns of conversations: their times, wallets and lengths."""

import itertools
from collections.abc import Iterator
from typing import Any

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from nobleflow.bench.draws import (
    create_generator,
    draw_answer_lengths,
    draw_arrival_times,
    draw_values,
    draw_wallet_indexes,
)
from nobleflow.bench.workload import Conversations, Workload, get_bounds

HISTORY_SECONDS = 7200.0
"""Conversations start this long before time 0, so that the mix of turns is stationary from then on."""
TURN_COUNT_SAMPLE_SIZE = 200_000

_TURN_DTYPE = np.dtype(
    [
        ("arrival_time", "f8"),
        ("wallet_index", "u4"),
        ("conversation_index", "u4"),
        ("turn_index", "u4"),
        ("has_next_turn", "?"),
        ("system_token_count", "u4"),
        ("prompt_token_count", "u4"),
        ("answer_token_count", "u4"),
        ("max_tokens", "u4"),
    ]
)


def draw_turns(workload: Workload, conversations: Conversations, scale: float, wallet_count: int) -> NDArray[Any]:
    """Return the turns in `[0, duration_s)` by arrival time, with some of the fields of a request."""
    generator = create_generator(workload, "system prompts")
    system_token_counts = draw_values(generator, conversations.system_prompt_tokens, wallet_count).round()
    system_token_counts *= generator.random(wallet_count) < conversations.system_prompt_share

    def draw_by_turn_index(subject: str, start_times: NDArray[np.float64]) -> Iterator[NDArray[Any]]:
        generator = create_generator(workload, subject)
        turns = _draw_first_turns(generator, workload, system_token_counts, start_times)
        return _continue_conversations(generator, workload, conversations, turns)

    sampled_turn_count = sum(map(len, draw_by_turn_index("turn counts", np.zeros(TURN_COUNT_SAMPLE_SIZE))))
    start_times = draw_arrival_times(workload, scale * TURN_COUNT_SAMPLE_SIZE / sampled_turn_count, -HISTORY_SECONDS)
    turns = np.concatenate(
        [
            turns[(turns["arrival_time"] >= 0) & (turns["arrival_time"] < workload.duration_s)]
            for turns in draw_by_turn_index("conversations", start_times)
        ]
    )
    turns = turns[turns["arrival_time"].argsort(kind="stable")]
    _, conversation_indexes, turn_counts = np.unique(
        turns["conversation_index"], return_inverse=True, return_counts=True
    )
    turns["conversation_index"], turns["has_next_turn"] = conversation_indexes, True
    turns["has_next_turn"][conversation_indexes.argsort(kind="stable")[turn_counts.cumsum() - 1]] = False
    return turns


def _draw_first_turns(
    generator: Generator, workload: Workload, system_token_counts: NDArray[np.float64], start_times: NDArray[np.float64]
) -> NDArray[Any]:
    count = len(start_times)
    turns = np.zeros(count, _TURN_DTYPE)
    turns["arrival_time"], turns["conversation_index"] = start_times, np.arange(count)
    turns["wallet_index"] = draw_wallet_indexes(generator, workload, len(system_token_counts), count)
    turns["system_token_count"] = system_token_counts[turns["wallet_index"]]
    token_counts = turns["system_token_count"] + draw_values(generator, workload.requests.prompt_tokens, count)
    turns["prompt_token_count"] = np.minimum(token_counts, get_bounds(workload.requests.prompt_tokens)[1]).round()
    return turns


def _continue_conversations(
    generator: Generator, workload: Workload, conversations: Conversations, turns: NDArray[Any]
) -> Iterator[NDArray[Any]]:
    """Yield the first `turns` with their answers, then all second turns, and so on."""
    max_prompt_token_count = round(get_bounds(workload.requests.prompt_tokens)[1])
    shares = conversations.continue_shares
    for share in itertools.chain(shares, itertools.repeat(shares[-1])):
        turns["max_tokens"], turns["answer_token_count"] = draw_answer_lengths(
            generator, workload, turns["prompt_token_count"]
        )
        yield turns
        turns = turns[generator.random(len(turns)) < share]
        token_counts = draw_values(generator, conversations.message_tokens, len(turns)).round()
        token_counts += turns["prompt_token_count"] + turns["answer_token_count"]
        turns = turns[token_counts <= max_prompt_token_count]
        if not len(turns):
            return
        turns["prompt_token_count"] = token_counts[token_counts <= max_prompt_token_count]
        turns["arrival_time"] += draw_values(generator, conversations.turn_interval_s, len(turns))
        turns["turn_index"] += 1
