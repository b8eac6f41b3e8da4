"""Time three turns of a conversation through a cluster and on a second llama-server directly, alternately.

Usage: python compare_speed.py LLAMA_SERVER [OPTION]...
"""

import asyncio
import sys
import time
from random import Random

from llama_cluster import MODEL, run_llama_cluster, run_llama_server
from openai import AsyncOpenAI

CONVERSATION_COUNT = 3
TURN_WORD_COUNTS = (1200, 60, 60)
ANSWER_TOKENS = 24
WORDS = ["tide", "moon", "sea", "boat", "wind", "rain", "stone", "river", "the", "and", "over", "turns"]


async def time_turn(client: AsyncOpenAI, messages: list[dict[str, str]]) -> tuple[float, float]:
    """Append the answer to `messages`, and return the seconds to its first token and from there to its end."""
    start_time, arrival_times, answer = time.monotonic(), [], ""
    options = {"max_tokens": ANSWER_TOKENS, "temperature": 0, "extra_body": {"ignore_eos": True}}
    async for chunk in await client.chat.completions.create(model=MODEL, messages=messages, stream=True, **options):
        if chunk.choices and chunk.choices[0].delta.content:
            arrival_times.append(time.monotonic())
            answer += chunk.choices[0].delta.content
    messages.append({"role": "assistant", "content": answer})
    return arrival_times[0] - start_time, arrival_times[-1] - arrival_times[0]


async def main(command: list[str]) -> None:
    async with (
        run_llama_cluster(command, 1) as llama,
        run_llama_server(command) as server,
        AsyncOpenAI(base_url=f"{server.url}/v1", api_key="none") as direct,
        AsyncOpenAI(base_url=f"{llama.cluster.router_urls[0]}/v1", api_key=llama.cluster.api_key) as routed,
    ):
        print("turn  first token: direct, cluster, ratio    rest of the answer: direct, cluster, ratio")
        for seed in range(CONVERSATION_COUNT):
            random = Random(seed)
            conversations = {direct: [], routed: []}
            for turn, word_count in enumerate(TURN_WORD_COUNTS, 1):
                question = {"role": "user", "content": " ".join(random.choices(WORDS, k=word_count))}
                seconds = []
                for client, messages in conversations.items():
                    messages.append(question)
                    seconds.append(await time_turn(client, messages))
                print(turn, *(f"{a:18.2f} {b:8.2f} {b / a:6.2f}" for a, b in zip(*seconds, strict=True)))


if __name__ == "__main__":
    if len(sys.argv) < 2:
        raise SystemExit(__doc__)
    asyncio.run(main(sys.argv[1:]))
