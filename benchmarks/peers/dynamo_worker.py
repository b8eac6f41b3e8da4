"""A Dynamo worker of paced tokens, one per output.

Usage: python -m benchmarks.peers.dynamo_worker MODEL_DIRECTORY
"""

import asyncio
import sys
from collections.abc import AsyncIterator

import uvloop

from benchmarks.peers.dynamo_endpoint import Message, start_endpoint
from benchmarks.peers.paced_tokens import generate_token_ids


async def generate_outputs(request: Message) -> AsyncIterator[Message]:
    seed, token_count = request["sampling_options"]["seed"], request["stop_conditions"]["max_tokens"]
    async for token_id in generate_token_ids(seed, token_count):
        yield {"token_ids": [token_id]}
    yield {"token_ids": [], "finish_reason": "length"}


async def serve_requests(model_directory: str) -> None:
    await start_endpoint(model_directory, generate_outputs)
    await asyncio.Event().wait()


if __name__ == "__main__":
    uvloop.run(serve_requests(sys.argv[1]))
