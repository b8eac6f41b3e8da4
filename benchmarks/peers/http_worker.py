"""An OpenAI server of paced tokens, one event per write, behind nginx and sglang-router.

Usage: python -m benchmarks.peers.http_worker PORT
"""

import sys

import uvloop
from aiohttp import web

from benchmarks.peers.paced_tokens import generate_token_ids
from nobleflow.network.event_loop import configure_server_process
from nobleflow.protocol.generation import SIMULATED_MODEL

_EVENT = (
    b'data: {"id":"chatcmpl-00000000-0000-0000-0000-000000000000","object":"chat.completion.chunk","created":1,'
    b'"model":"nobleflow-sim","choices":[{"index":0,"delta":%b,"finish_reason":%b}]}\n\n'
)


async def stream_answer(request: web.Request) -> web.StreamResponse:
    body = await request.json()
    response = web.StreamResponse(headers={"Content-Type": "text/event-stream"})
    await response.prepare(request)
    async for token_id in generate_token_ids(body["seed"], body["max_completion_tokens"]):
        await response.write(_EVENT % (b'{"content":" t%d"}' % token_id, b"null"))
    await response.write_eof(_EVENT % (b"{}", b'"length"') + b"data: [DONE]\n\n")
    return response


async def describe_model(request: web.Request) -> web.Response:
    """Answers sglang-router's health checks and its queries for the model."""
    name = SIMULATED_MODEL.name
    return web.json_response({"model_path": name, "served_model_name": name, "is_generation": True})


if __name__ == "__main__":
    application = web.Application()
    application.add_routes([web.post("/v1/chat/completions", stream_answer), web.get("/{path:.*}", describe_model)])
    configure_server_process()
    web.run_app(application, host="127.0.0.1", port=int(sys.argv[1]), access_log=None, loop=uvloop.new_event_loop())
