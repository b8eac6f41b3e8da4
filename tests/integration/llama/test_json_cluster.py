"""An unmodified OpenAI SDK gets the same JSON through real routers, whether or not its worker is killed."""

import json
import signal

import msgspec
import openai

from nobleflow.client import AsyncClient
from tests.integration.llama.gguf_files import write_model
from tests.integration.llama.servers import MESSAGES


async def test_json_answer_survives_its_workers_crash(start_server, start_cluster, tmp_path):
    """The model never closes a string by itself, so the answer is long enough to be cut."""
    model_file = write_model(tmp_path / "letters.gguf")
    servers = [await start_server("--ctx-size", 2048, model=model_file) for _ in range(2)]
    entry = await servers[0].export_entry(tmp_path)
    cluster = await start_cluster(router_options={"models": msgspec.json.encode([entry]).decode()})
    workers = [
        await cluster.add_worker([index], {"llama_server": server.url, "model": "model", "no_discovery": True})
        for index, server in enumerate(servers)
    ]
    request = {"model": "model", "messages": MESSAGES, "seed": 2, "max_tokens": 500}
    request["response_format"] = {"type": "json_object"}
    async with (
        openai.AsyncOpenAI(base_url=cluster.router_urls[0] + "/v1", api_key=cluster.api_key) as sdk,
        AsyncClient(cluster.router_urls, cluster.api_key) as client,
    ):
        expected_text = (await sdk.chat.completions.create(**request)).choices[0].message.content
        assert len(expected_text) == 500, "this seed ends the object at once"
        text = ""
        async for chunk in await sdk.chat.completions.create(**request, stream=True):
            if not text and chunk.choices[0].delta.content:
                [assignment] = await client.get_assignments(chunk.id)
                next(worker for worker in workers if worker.node_id == assignment.worker_id).send_signal(signal.SIGKILL)
            text += chunk.choices[0].delta.content or ""
        assert len(await client.get_assignments(chunk.id)) == 2
    assert text == expected_text
    assert isinstance(json.loads(text + '": 1}'), dict)
