"""The checker against routers that really hold tokens back, which shortens the stall that a benchmark measures."""

import asyncio
import contextlib
import json
import re
import subprocess
from functools import partial
from pathlib import Path
from urllib.parse import urlsplit

import aiohttp
import pytest
from aiohttp import web

from nobleflow.localcluster.node_factory import build_command

HOLD_SECONDS = 0.4
DECODE_TOKENS_PER_SECOND = 10
"""The checker ignores each second in which a token had a backlog. At this speed that takes a delay of over 0.4 s, so
a busy machine does not remove the evidence. More streams are also decoding when their workers drop."""
WORKLOAD_TEMPLATE = Path(__file__).parents[2] / "workloads" / "short-storm.toml"
FAULTS = """
[[faults]]
name = "storm"
kind = "worker_drop"
start_s = 4
spread_s = 6
count = 10_000
duration_s = 3
modes = { silent = 1.0 }
"""


def encode_tokens(offset, token_ids, texts):
    data = json.dumps({"offset": offset, "token_ids": token_ids, "texts": texts}, separators=(",", ":"))
    return f"event: tokens\nid: {offset + len(token_ids) - 1}\ndata: {data}\n\n".encode() if token_ids else b""


async def relay_events(source, response):
    """Keep each stream's newest token until the next event, or for HOLD_SECONDS."""
    held_event, release_at, loop = b"", None, asyncio.get_running_loop()
    next_event = asyncio.ensure_future(source.readuntil(b"\n\n"))
    while True:
        await asyncio.wait([next_event], timeout=release_at - loop.time() if held_event else None)
        if not next_event.done():
            await response.write(held_event)
            held_event = b""
            continue
        if not (event := next_event.result()):
            return
        next_event = asyncio.ensure_future(source.readuntil(b"\n\n"))
        if event.startswith(b"event: tokens"):
            offset, token_ids, texts = json.loads(event.partition(b"data: ")[2]).values()
            await response.write(held_event + encode_tokens(offset, token_ids[:-1], texts[:-1]))
            held_event = encode_tokens(offset + len(token_ids) - 1, token_ids[-1:], texts[-1:])
            release_at = loop.time() + HOLD_SECONDS
        elif event.startswith(b":"):
            await response.write(event)
        else:
            await response.write(held_event + event)
            held_event = b""


async def forward_request(session, router_url, request):
    url, body = router_url + request.path_qs, await request.read()
    async with session.request(request.method, url, headers=request.headers, data=body) as upstream:
        response = web.StreamResponse(status=upstream.status, headers={"Content-Type": upstream.content_type})
        with contextlib.suppress(ConnectionError):
            await response.prepare(request)
            if upstream.content_type == "text/event-stream":
                await relay_events(upstream.content, response)
            else:
                await response.write(await upstream.read())
        return response


@pytest.mark.real_time
async def test_benchmark_fails_routers_that_hold_the_newest_token_back(start_cluster, allocate_port, tmp_path):
    cluster = await start_cluster(worker_count=0)
    description = json.loads(cluster.cluster_file.read_text())
    workload = WORKLOAD_TEMPLATE.read_text().partition("[[faults]]")[0].replace("max = 2000 }", "max = 80 }")
    workload = re.sub(r"(?<=decode_tokens_per_s = )\d+", str(DECODE_TOKENS_PER_SECOND), workload)
    (tmp_path / "workload.toml").write_text(workload + FAULTS)
    async with contextlib.AsyncExitStack() as stack:
        session = await stack.enter_async_context(aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0)))
        for router in description["routers"]:
            runner = web.ServerRunner(web.Server(partial(forward_request, session, router["url"])), shutdown_timeout=1)
            await runner.setup()
            stack.push_async_callback(runner.cleanup)
            host, port = urlsplit(router["url"]).hostname, allocate_port()
            await web.TCPSite(runner, host, port).start()
            router["url"] = f"http://{host}:{port}"
        (tmp_path / "cluster.json").write_text(json.dumps(description))
        options = {"cluster_file": tmp_path / "cluster.json", "history": tmp_path / "history", "scale": 0.003}
        options |= {"duration": 11, "warmup": 1, "coordinator": f"127.0.0.1:{allocate_port()}"}
        command = build_command("bench-host", str(tmp_path / "workload.toml"), options=options)

        result = await asyncio.to_thread(subprocess.run, command, capture_output=True, text=True, timeout=200)

    print(result.stdout, result.stderr)
    report = json.loads((tmp_path / "history" / "report.json").read_text())
    assert {violation["rule"] for violation in report["violations"]} == {"held_back_token"}
    assert result.returncode == 1
