"""The OpenAI SDK's `parse()` and a tool call on a real model, each through a worker's and then a router's crash.

Usage: python structured_output.py LLAMA_SERVER [OPTION]...
"""

import asyncio
import random
import sys
from collections.abc import Awaitable, Callable
from typing import Literal

import aiohttp
import openai
import psutil
from llama_cluster import MODEL, LlamaCluster, run_llama_cluster
from openai.types.chat import ParsedChatCompletion
from pydantic import BaseModel, Field

from nobleflow.client import AsyncClient
from nobleflow.client.openai import create_async_http_client

ROUND_COUNT = 3


class Port(BaseModel):
    name: str = Field(max_length=30)
    country: str = Field(max_length=30)
    population: int = Field(ge=0, le=50_000_000)
    size: Literal["small", "large"]
    sights: list[Literal["harbour", "castle", "market", "museum", "beach"]] = Field(min_length=3, max_length=5)


class GetTide(BaseModel):
    """Get the time of the next high tide in a port."""

    port: str
    country: str
    date: str


async def parse_port(sdk: openai.AsyncOpenAI) -> ParsedChatCompletion:
    messages = [{"role": "user", "content": "Describe the port of Lisbon as JSON."}]
    return await sdk.chat.completions.parse(model=MODEL, messages=messages, response_format=Port, max_tokens=200)


async def call_tool(sdk: openai.AsyncOpenAI) -> ParsedChatCompletion:
    messages = [{"role": "user", "content": "When is high tide in Brest, France, on 2027-03-21?"}]
    tools = [openai.pydantic_function_tool(GetTide)]
    async with sdk.chat.completions.stream(
        model=MODEL, messages=messages, tools=tools, max_tokens=200, stream_options={"include_usage": True}
    ) as stream:
        return await stream.get_final_completion()


async def wait_for_calls(llama: LlamaCluster, worker_ids: list[str], call_count: int) -> str:
    """Return the first of these workers to make that many calls to its server. A constrained token takes one."""
    task_ids: dict[str, set[int]] = {worker_id: set() for worker_id in worker_ids}
    async with aiohttp.ClientSession() as session:
        while True:
            for worker_id, ids in task_ids.items():
                async with session.get(f"{llama.servers[worker_id].url}/slots") as response:
                    ids.add(max(slot.get("id_task", 0) for slot in await response.json()))
                if len(ids) > call_count:
                    return worker_id
            await asyncio.sleep(0.01)


async def show_crashes(llama: LlamaCluster, call: Callable[..., Awaitable[ParsedChatCompletion]]) -> None:
    cluster, wallet = llama.cluster, await llama.cluster.create_wallet(1000)
    async with openai.AsyncOpenAI(
        api_key=wallet.api_key, http_client=create_async_http_client(cluster.router_urls)
    ) as sdk:
        old_connections = set(psutil.Process().net_connections())
        answer = asyncio.ensure_future(call(sdk))
        worker = cluster.get_node(await wait_for_calls(llama, list(llama.servers), random.randint(6, 14)))
        await cluster.kill([worker])
        await wait_for_calls(llama, list(llama.servers.keys() - {worker.node_id}), random.randint(6, 10))
        new_connections = set(psutil.Process().net_connections()) - old_connections
        ports = {item.raddr.port for item in new_connections if item.status == psutil.CONN_ESTABLISHED}
        [router] = [router for router in cluster.routers if int(router.url.rpartition(":")[2]) in ports]
        assert not answer.done(), "the answer ended before the router's crash"
        await cluster.kill([router])
        completion = await answer
    async with AsyncClient(cluster.router_urls, wallet.api_key) as client:
        offsets = [assignment.start_offset for assignment in await client.get_assignments(completion.id)]
        receipt = await client.wait_for_settlement(completion.id)
        balance = (await client.get_wallet()).balance
    message = completion.choices[0].message
    print(message.parsed or [call.function.parsed_arguments for call in message.tool_calls or ()] or message.content)
    print(f"  workers began at {offsets=}; {router.node_id} was killed; charged {receipt.charged}", flush=True)
    assert completion.usage.completion_tokens == receipt.charged == 1000 - balance
    for node in (router, worker):
        await cluster.restart(node)
    await cluster.wait_until_ready()


async def main(command: list[str]) -> None:
    async with run_llama_cluster(command, 2, spreads_workers=True, warm_standbys="never") as llama:
        for call in (parse_port, call_tool) * ROUND_COUNT:
            await show_crashes(llama, call)


if __name__ == "__main__":
    if len(sys.argv) < 2:
        raise SystemExit(__doc__)
    asyncio.run(main(sys.argv[1:]))
