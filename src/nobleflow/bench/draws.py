"""Seeded draws from the distributions of a workload.

Each subject has its own random generator, so editing one section of a workload leaves the other draws unchanged.
"""

import zlib

import numpy as np
from numpy.random import Generator
from numpy.typing import NDArray

from nobleflow.bench.workload import Distribution, LogNormal, Workload, WorkloadError

MAX_SCHEDULED_ITEMS = 50_000_000


def create_generator(workload: Workload, subject: str) -> Generator:
    return np.random.default_rng([workload.seed, zlib.crc32(subject.encode())])


def scale_count(name: str, count: float, scale: float) -> int:
    if not count * scale <= MAX_SCHEDULED_ITEMS:
        raise WorkloadError(f"{scale=} gives {count * scale:.3g} {name}, and the limit is {MAX_SCHEDULED_ITEMS}")
    return max(1, round(count * scale))


def draw_values(generator: Generator, distribution: Distribution, count: int) -> NDArray[np.float64]:
    if not isinstance(distribution, LogNormal):
        return np.full(count, float(distribution))
    values = distribution.median * np.exp(distribution.sigma * generator.standard_normal(count))
    return np.clip(values, distribution.min, distribution.max)


def draw_arrival_times(workload: Workload, scale: float, start_time: float = 0.0) -> NDArray[np.float64]:
    """Thin a Poisson process of the highest rate down to the interpolated rate."""
    generator = create_generator(workload, "arrivals")
    point_times, rates = np.array(workload.requests.rate_per_s, float).T
    highest_rate, seconds = rates.max(), workload.duration_s - start_time
    scale_count("requests", highest_rate * seconds, scale)
    count = generator.poisson(highest_rate * seconds * scale)
    times = np.sort(generator.uniform(start_time, workload.duration_s, count))
    return np.compress(generator.random(count) * highest_rate < np.interp(times, point_times, rates), times)


def draw_wallet_indexes(generator: Generator, workload: Workload, wallet_count: int, count: int) -> NDArray[np.int64]:
    weights = np.arange(1.0, wallet_count + 1) ** -workload.wallets.zipf_exponent
    return generator.choice(wallet_count, count, p=weights / weights.sum())


def draw_answer_lengths(
    generator: Generator, workload: Workload, prompt_token_counts: NDArray[np.uint32]
) -> tuple[NDArray[np.uint32], NDArray[np.uint32]]:
    """Return the `max_tokens` and the answer's token count for each prompt."""
    lengths = workload.requests
    max_tokens = np.minimum(round(lengths.answer_tokens.max), lengths.context_tokens - prompt_token_counts)
    token_counts = draw_values(generator, lengths.answer_tokens, len(prompt_token_counts)).round()
    return max_tokens, np.minimum(token_counts, max_tokens).astype(np.uint32)
