"""The Python clients in programs that use event loops, threads and processes in every way that the plain SDK allows."""

import sys

import pytest

from tests.support.integration.commands import run_program
from tests.unit.api.fakes import API_KEY, MODEL

IMPORTS = """
import asyncio, os, sys, threading, openai
from nobleflow.client import Client
from nobleflow.client.openai import create_async_http_client, create_http_client
"""
DEFINITIONS = """
url, api_key, model = sys.argv[1:]
request = {"model": model, "messages": [{"role": "user", "content": "Hello"}]}
options = {"api_key": api_key, "base_url": url, "max_retries": 0}
blocking_sdk = openai.OpenAI(http_client=create_http_client([url]), **options)
sdk = openai.AsyncOpenAI(http_client=create_async_http_client([url]), **options)

def read_blocking():
    with Client(url, api_key) as client:
        text = client.create_stream(**request).read_text()
    chunks = blocking_sdk.chat.completions.create(**request, stream=True)
    return text + "".join(chunk.choices[0].delta.content or "" for chunk in chunks)

async def read_answers():
    text = (await sdk.chat.completions.create(**request)).choices[0].message.content
    chunks = await sdk.chat.completions.create(**request, stream=True)
    return text + "".join([chunk.choices[0].delta.content or "" async for chunk in chunks])

def read_in_threads(read_text):
    texts = []
    threads = [threading.Thread(target=lambda: texts.append(read_text())) for _ in range(3)]
    [thread.start() for thread in threads], [thread.join() for thread in threads]
    return texts
"""
PATCHES = {
    "gevent": "from gevent import monkey; monkey.patch_all()\n",
    "eventlet": "import eventlet; eventlet.monkey_patch()\n",
}
GREENLET_PROGRAM = """
async def read_inside_loop():
    loop, hooks = asyncio.get_running_loop(), sys.get_asyncgen_hooks()
    text = read_blocking()
    assert (asyncio.get_running_loop(), sys.get_asyncgen_hooks()) == (loop, hooks)
    return text
print(asyncio.run(read_inside_loop()), *read_in_threads(read_blocking), asyncio.run(read_answers()))
"""
PROGRAMS = {
    "one loop for each call": "print(*(asyncio.run(read_answers()) for _ in range(3)))",
    "loop that is closed by hand": """
import warnings; warnings.simplefilter("ignore", ResourceWarning)
for _ in range(3):
    loop = asyncio.new_event_loop()
    print(loop.run_until_complete(read_answers()))
    loop.close()
""",
    "one loop for each thread": "print(*read_in_threads(lambda: asyncio.run(read_answers())))",
    "fork": """
print(asyncio.run(read_answers()), flush=True)
if os.fork():
    os.wait()
print(asyncio.run(read_answers()))
""",
    "trio": "import trio; print(trio.run(read_answers), asyncio.run(read_answers()), trio.run(read_answers))\n"
    "trio.run(sdk.close)",
}
LEAVING_PROGRAMS = {
    "end of the loop": """
async def start_stream():
    return await sdk.chat.completions.create(**request, stream=True)
stream = asyncio.run(start_stream())
""",
    "cancelled stream in trio": """
import trio
async def cancel_stream():
    with trio.CancelScope() as scope:
        async for chunk in await sdk.chat.completions.create(**request, stream=True):
            if chunk.choices[0].delta.content:
                scope.cancel()
trio.run(cancel_stream)
""",
    "closed client in trio": """
import trio
async def close_client():
    async with sdk:
        return await sdk.chat.completions.create(**request, stream=True)
stream = trio.run(close_client)
""",
}


async def run_source(router, source):
    """A host name makes the loop resolve it in a thread."""
    url = router.url.replace("127.0.0.1", "localhost")
    return await run_program(sys.executable, "-Walways::ResourceWarning", "-c", source, url, API_KEY, MODEL.name)


@pytest.mark.parametrize("is_imported_first", [False, True])
@pytest.mark.parametrize("library", PATCHES)
async def test_blocking_clients_leave_the_loops_of_other_greenlets_alone(routers, library, is_imported_first):
    """gunicorn --preload imports the application before it patches the standard library."""
    routers[0].stream_service.set_answer("a")
    header = IMPORTS + PATCHES[library] if is_imported_first else PATCHES[library] + IMPORTS
    assert (await run_source(routers[0], header + DEFINITIONS + GREENLET_PROGRAM)).stdout.split() == ["aa"] * 5


@pytest.mark.parametrize("name", PROGRAMS)
async def test_one_asynchronous_client_serves_several_loops(stream_service, routers, name):
    stream_service.set_answer("a")
    result = await run_source(routers[0], IMPORTS + DEFINITIONS + PROGRAMS[name])
    assert (result.stdout.split(), result.stderr) == (["aa"] * 3, "")
    assert (len(stream_service.streams), stream_service.closed_receipts) == (6, [])


@pytest.mark.parametrize("name", LEAVING_PROGRAMS)
async def test_stream_that_is_left_is_reported_without_an_exit_handler(stream_service, routers, name):
    stream_service.set_answer("a", end_reason=None)
    await run_source(routers[0], IMPORTS + DEFINITIONS + LEAVING_PROGRAMS[name] + "os._exit(0)")
    assert set(stream_service.closed_receipts) == {stream_service.streams[0].info.receipt}
