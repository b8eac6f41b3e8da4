"""Print how far other options of llama-server move its log probabilities, to choose a probe's tolerance.

Usage: python measure_probe.py "REFERENCE COMMAND" "OTHER OPTIONS"...
"""

import asyncio
import shlex
import sys
from contextlib import aclosing

from llama_cluster import run_llama_server

from nobleflow.worker.llama_client import LlamaClient
from nobleflow.worker.llama_probe import compute_distance, export_probe, score_probe


async def main(command: list[str], variants: list[str]) -> None:
    async with run_llama_server(command) as server, aclosing(LlamaClient(server.url)) as client:
        context_tokens = (await client.get_properties()).context_tokens
        probe = await export_probe(client, await client.list_lora_adapters(), context_tokens)
    for options in variants:
        async with (
            run_llama_server(command + shlex.split(options)) as server,
            aclosing(LlamaClient(server.url)) as client,
        ):
            candidates = await score_probe(client, await client.list_lora_adapters(), probe)
        print(f"{compute_distance(probe.scores, candidates):.3f} of {probe.tolerance} {options}", flush=True)


if __name__ == "__main__":
    asyncio.run(main(shlex.split(sys.argv[1]), sys.argv[2:]))
