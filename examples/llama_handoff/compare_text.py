"""Compare the text that the routers render from token ids with llama-server's own, on nearly random answers.

Usage: python compare_text.py LLAMA_SERVER [OPTION]...
"""

import asyncio
import sys
from contextlib import aclosing

from llama_cluster import MODEL, run_llama_cluster

from nobleflow.worker.llama_client import LlamaClient

ANSWER_COUNT = 20
SAMPLING = {"temperature": 2.0, "top_k": 100_000, "top_p": 1.0, "max_tokens": 50, "ignore_eos": True}
MESSAGES = [{"role": "user", "content": "Continue: 🌊 東京 café море"}]


async def main(command: list[str]) -> None:
    async with run_llama_cluster(command, 1) as llama:
        [server] = llama.servers.values()
        texts = []
        async with aclosing(LlamaClient(server.url)) as reference:
            is_visible = [bool(token) for token in await reference.list_token_bytes()]
            for seed in range(ANSWER_COUNT):
                stream = llama.client.create_stream(model=MODEL, messages=MESSAGES, seed=seed, **SAMPLING)
                runs = [tokens async for tokens in stream]
                # Unlike an answer, /detokenize spells out control tokens.
                token_ids = [token_id for run in runs for token_id in run.token_ids if is_visible[token_id]]
                texts.append("".join(run.text for run in runs))
                expected = await reference.detokenize(token_ids)
                # It also writes U+FFFD for an incomplete last character, which a streamed answer omits.
                assert expected in (texts[-1], texts[-1] + "\ufffd"), (
                    f"{seed=}: {texts[-1]!r} differs from {expected!r}"
                )
        space_count = sum(text.startswith(" ") for text in texts)
        invalid_count = sum(text.count("\ufffd") for text in texts)
        character_count = sum(not character.isascii() for text in texts for character in text) - invalid_count
        print(f"{ANSWER_COUNT} answers are equal: {space_count} begin with a space, and they have")
        print(f"{character_count} non-ASCII characters and {invalid_count} invalid byte sequences")


if __name__ == "__main__":
    if len(sys.argv) < 2:
        raise SystemExit(__doc__)
    asyncio.run(main(sys.argv[1:]))
