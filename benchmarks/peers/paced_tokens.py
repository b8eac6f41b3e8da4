"""The output of every worker in the CPU comparison: 40 tokens/s, each with a check value and its time of emission."""

import asyncio
import time
from collections.abc import AsyncIterator

from nobleflow.protocol.simulated_model import WORD_TOKEN_COUNT

TOKEN_INTERVAL_SECONDS = 0.025
_TIME_MODULUS = 1024
_CHECK_MODULUS = WORD_TOKEN_COUNT // _TIME_MODULUS


async def generate_token_ids(seed: int, token_count: int) -> AsyncIterator[int]:
    due_time = time.monotonic()
    for offset in range(token_count):
        # A late worker does not catch up with a burst, which would let the server merge writes.
        due_time = max(due_time + TOKEN_INTERVAL_SECONDS, time.monotonic() + 0.8 * TOKEN_INTERVAL_SECONDS)
        await asyncio.sleep(due_time - time.monotonic())
        yield (seed + offset) % _CHECK_MODULUS * _TIME_MODULUS + int(time.monotonic() * 1000) % _TIME_MODULUS


def is_expected_token(token_id: int, seed: int, offset: int) -> bool:
    return token_id // _TIME_MODULUS == (seed + offset) % _CHECK_MODULUS


def get_latency_milliseconds(token_id: int, arrival_time: float) -> int:
    """The result wraps at 1,024 ms."""
    return (int(arrival_time * 1000) - token_id) % _TIME_MODULUS
