"""Hand a real model's answer from one llama-server to another in the middle of a character: cold, then warm.

Usage: python run.py LLAMA_SERVER [OPTION]...
"""

import asyncio
import sys
import time
from contextlib import aclosing

from llama_cluster import MODEL, run_llama_cluster

from nobleflow.worker.llama_client import LlamaClient

PHRASE = "🌊 東京 café море"
MESSAGES = [
    {"role": "system", "content": "The tide turns twice a day, because the moon pulls the sea. " * 40},
    {"role": "user", "content": "Write the line 2 times: ⛵ 北京 naïve река"},
    {"role": "assistant", "content": "⛵ 北京 naïve река\n" * 2},
    {"role": "user", "content": f"Write the line 12 times: {PHRASE}"},
]
MAX_TOKENS = 140
MIN_KILL_OFFSET = 80


async def show_handoff(command: list[str], warm_standbys: str) -> None:
    print(f"With {warm_standbys=}:")
    async with run_llama_cluster(command, 2, warm_standbys=warm_standbys) as llama:
        client, servers = llama.client, llama.servers
        stream = client.create_stream(
            model=MODEL, messages=MESSAGES, max_tokens=MAX_TOKENS, temperature=0, ignore_eos=True
        )
        token_ids, texts, arrival_times = [], [], []
        async for tokens in stream:
            token_ids += tokens.token_ids
            texts += tokens.texts
            arrival_times += [time.monotonic()] * len(tokens.texts)
            if len(servers) == 2 and len(texts) >= MIN_KILL_OFFSET and not texts[-1]:
                assignment = (await client.get_assignments(stream.receipt))[-1]
                servers.pop(assignment.worker_id).process.kill()

        first, second = await client.get_assignments(stream.receipt)
        receipt = await client.wait_for_settlement(stream.receipt)
        offset = second.start_offset
        print(f"{first.worker_id} wrote {offset} tokens, then its server was killed: {''.join(texts[:offset])!r}")
        print(f"{second.worker_id} wrote the other {len(texts) - offset}: {''.join(texts[offset:])!r}")
        print(f"the stall was {arrival_times[offset] - arrival_times[offset - 1]:.2f} s")
        print(f"charged {receipt.charged}, paid {receipt.paid_amount} to {receipt.paid_worker_id}")

        async with aclosing(LlamaClient(servers[second.worker_id].url)) as survivor:
            expected = (await survivor.detokenize(token_ids)).removesuffix("\ufffd")
            assert "".join(texts) == expected, "the token ids do not spell the text"
        assert (receipt.charged, receipt.paid_amount) == (MAX_TOKENS, MAX_TOKENS - offset), receipt
        assert not texts[offset - 1], "the handoff fell between two characters"
        print("the handoff fell inside a character, and the delivered text is the server's own for these token ids")


if __name__ == "__main__":
    if len(sys.argv) < 2:
        raise SystemExit(__doc__)
    for warm_standbys in ("never", "always"):
        asyncio.run(show_handoff(sys.argv[1:], warm_standbys))
