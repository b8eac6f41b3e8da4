"""The llama-server back end, against a fake with the behaviour of tools/server/server-context.cpp (build 9222)."""

import asyncio
from contextlib import aclosing
from random import Random

import pytest
from aiohttp import web
from aiohttp.test_utils import TestServer

from nobleflow.protocol.generation import ChatMessage, GenerationRequest
from nobleflow.protocol.worker import Accepted, Assign, Refused, Report, Stop
from nobleflow.worker.agent import WorkerAgent
from nobleflow.worker.llama import create_llama_generator
from nobleflow.worker.llama_client import LlamaClient, LlamaServerError, compute_fingerprint
from tests.support import wait_until
from tests.unit.worker.support import FakeConnection, VirtualTime

END_OF_TEXT = 256
ANSWER = "Tide 🌊🌊 in 東京, café."
ANSWER_IDS = list(ANSWER.encode())
PROMPT_IDS = list(b"<user>Hi\0")
REQUEST = GenerationRequest(messages=[ChatMessage("user", "Hi")])


class FakeLlamaServer:
    """A token is one byte, and the model continues ANSWER after the last zero byte of its context."""

    def __init__(self, model_file):
        self.properties = {
            "default_generation_settings": {"n_ctx": 200},
            "total_slots": 2,
            "model_path": str(model_file),
            "chat_template": "template",
        }
        self.caches = {}
        self.clears_idle_slots = False
        self.completions = []
        self.evaluated_token_count = 0
        application = web.Application()
        application.router.add_route("*", "/{path}", self.handle_request)
        self.http_server = TestServer(application)

    async def handle_request(self, request):
        body = await request.json() if request.method == "POST" else None
        match request.path:
            case "/props":
                return web.json_response(self.properties)
            case "/apply-template":
                prompt = "".join(f"<{message['role']}>{message['content']}" for message in body["messages"])
                return web.json_response({"prompt": prompt + "\0"})
            case "/tokenize":
                return web.json_response({"tokens": list(body["content"].encode())})
            case "/detokenize":
                return web.json_response({"content": bytes(body["tokens"]).decode(errors="replace")})
        return self.complete(body)

    def complete(self, body):
        # In streaming mode the real server omits ids, so the back end must not use it.
        assert not body.get("stream")
        prompt = body["prompt"]
        if max(prompt) > END_OF_TEXT or len(prompt) >= 200:
            return web.json_response({"error": {"message": "Prompt contains invalid tokens"}}, status=400)
        self.completions.append(body)
        cache = self.caches.get(body["id_slot"], []) if body["cache_prompt"] else []
        cached_count = max(count for count in range(len(prompt)) if prompt[:count] == cache[:count])
        self.evaluated_token_count += len(prompt) - cached_count
        answer = ANSWER_IDS * 20 if body["ignore_eos"] else [*ANSWER_IDS, END_OF_TEXT]
        offset = min(prompt[::-1].index(0) if 0 in prompt else 0, len(answer) - 1)
        # n_predict 0 still samples one token. The last sampled token is not in the cache.
        tokens = answer[offset : offset + max(1, body["n_predict"])]
        if self.clears_idle_slots:
            self.caches.clear()
        self.caches[body["id_slot"]] = prompt + tokens[:-1]
        if 0x80 <= tokens[0] < 0xC0 and "chat_parser" not in body:
            return web.json_response({"error": {"message": "Failed to parse input at pos 0"}}, status=500)
        reply = {
            "tokens": tokens if body["return_tokens"] else [],
            "stop_type": "eos" if tokens[-1] == END_OF_TEXT else "limit",
            "timings": {"prompt_n": len(prompt) - cached_count},
        }
        return web.json_response({name: reply[name] for name in body["response_fields"]})


@pytest.fixture
async def server(tmp_path):
    (tmp_path / "model.gguf").write_bytes(b"weights")
    server = FakeLlamaServer(tmp_path / "model.gguf")
    async with server.http_server:
        yield server


@pytest.fixture
async def client(server):
    async with aclosing(LlamaClient(str(server.http_server.make_url("")))) as client:
        yield client


@pytest.fixture
async def router(server, client):
    """The router's end of the connection of a worker on the fake server."""
    generator = await create_llama_generator(client, "model", None)
    server.completions, server.evaluated_token_count = [], 0
    time = VirtualTime()
    connections = []

    class Dialer:
        def dial(self, url, listener):
            connections.append(FakeConnection(url, listener, time))
            return connections[-1]

    WorkerAgent(generator, router_urls=["ws://a"], dialer=Dialer(), clock=time, timers=time, random=Random(1)).start()
    connection = connections[0].welcome()
    connection.generator_task = asyncio.create_task(generator.run())
    yield connection
    connection.generator_task.cancel()


async def generate_answer(router, receipt, *, request=REQUEST, prefix=(), max_tokens=100):
    router.prepare(receipt, request=request, prefix=prefix, max_tokens=max_tokens)
    await wait_for_acceptance(router, receipt, len(PROMPT_IDS))
    router.deliver(Assign(receipt, 1, len(prefix), [], len(prefix)))
    return await wait_for_answer(router, receipt)


async def wait_for_acceptance(router, receipt, prompt_token_count):
    frame = await wait_until(lambda: next((f for f in router.list_frames(Accepted) if f.receipt == receipt), None))
    assert frame.prompt_token_count == prompt_token_count


async def wait_for_answer(router, receipt):
    await wait_until(lambda: any(run.finish_reason for run in router.list_runs(receipt)))
    return router.list_token_ids(receipt), router.list_runs(receipt)[-1].finish_reason


async def test_answer_continues_from_every_token_also_inside_a_character(router):
    for index in range(len(ANSWER_IDS) + 1):
        answer = await generate_answer(router, f"job-{index}", prefix=ANSWER_IDS[:index])
        assert answer == (ANSWER_IDS[index:], "stop")


async def test_concurrent_jobs_keep_their_own_caches(router, server):
    answers = await asyncio.gather(generate_answer(router, "a"), generate_answer(router, "b"))
    assert answers == [(ANSWER_IDS, "stop")] * 2
    assert server.evaluated_token_count <= 2 * len(PROMPT_IDS) + len(server.completions)


@pytest.mark.parametrize("max_tokens", [6, 7, 9])
async def test_limit_may_fall_inside_a_character(router, max_tokens):
    assert await generate_answer(router, "a", max_tokens=max_tokens) == (ANSWER_IDS[:max_tokens], "length")


async def test_full_context_ends_the_answer(router):
    request = GenerationRequest(messages=REQUEST.messages, ignore_eos=True)
    token_ids, finish_reason = await generate_answer(router, "a", request=request, max_tokens=500)
    assert (len(PROMPT_IDS) + len(token_ids), finish_reason) == (200, "length")


async def test_standby_prefills_silently_and_evaluates_only_the_added_tokens(router, server):
    router.prepare("a", request=REQUEST, prefix=ANSWER_IDS[:2])
    await wait_until(lambda: any(report.prefills for report in router.list_frames(Report)))
    assert not router.list_runs("a")
    assert server.evaluated_token_count == len(PROMPT_IDS) + 2
    server.completions, server.evaluated_token_count = [], 0
    router.deliver(Assign("a", 2, 2, ANSWER_IDS[2:5], 5))
    assert await wait_for_answer(router, "a") == (ANSWER_IDS[5:], "stop")
    assert server.evaluated_token_count == 2 + len(server.completions)


async def test_sampling_parameters_reach_the_server_and_the_seed_varies_by_position(router, server):
    parameters = {"temperature": 0.0, "top_p": 0.5, "top_k": 3, "frequency_penalty": 0.1, "presence_penalty": -0.1}
    await generate_answer(router, "a", request=GenerationRequest(messages=REQUEST.messages, seed=-5, **parameters))
    assert all(parameters.items() <= body.items() for body in server.completions)
    seeds = {len(body["prompt"]): body["seed"] for body in server.completions}
    assert len(set(seeds.values())) == len(seeds) > 5
    assert all(0 <= seed < (1 << 32) - 1 for seed in seeds.values())


@pytest.mark.parametrize("prompt_token_ids", [[1, 99_999], [1] * 200])
async def test_invalid_prompt_is_refused_and_costs_only_its_job(router, prompt_token_ids):
    router.prepare("a", request=GenerationRequest(prompt_token_ids=prompt_token_ids))
    await wait_until(lambda: Refused("a", "invalid_prompt", len(prompt_token_ids)) in router.list_frames(Refused))
    assert await generate_answer(router, "b") == (ANSWER_IDS, "stop")


async def test_replacement_ends_an_answer_that_already_fills_the_context(router):
    prefix = [1] * (200 - len(PROMPT_IDS))
    assert await generate_answer(router, "a", prefix=prefix, max_tokens=500) == ([], "length")


async def test_invalid_prefix_is_not_blamed_on_the_prompt(router):
    router.prepare("a", request=REQUEST, prefix=[99_999])
    await wait_until(lambda: Refused("a", "invalid_request", len(PROMPT_IDS)) in router.frames)


async def test_stopped_job_frees_its_slot(router):
    for index in range(5):
        router.prepare(f"job-{index}", request=REQUEST)
        await asyncio.sleep(0.001 * index)
        router.deliver(Stop(f"job-{index}"))
    assert await generate_answer(router, "a") == (ANSWER_IDS, "stop")
    assert not router.list_frames(Refused)


async def test_lost_server_ends_the_generator(router, server):
    await server.http_server.close()
    router.prepare("a", request=REQUEST)
    with pytest.raises(ExceptionGroup) as error:
        await router.generator_task
    assert error.group_contains(LlamaServerError)


async def test_server_that_clears_idle_slots_is_refused_at_start(server, client):
    server.clears_idle_slots = True
    with pytest.raises(LlamaServerError, match="--cache-ram 0"):
        await create_llama_generator(client, "model", None)


async def test_fingerprint_covers_weights_template_and_context_size(server, client, tmp_path):
    async def get_fingerprint(model_file=None):
        return await compute_fingerprint(await client.get_properties(), model_file)

    (tmp_path / "copy.gguf").write_bytes(b"weights")
    (tmp_path / "other.gguf").write_bytes(b"other weights")
    assert await get_fingerprint() == await get_fingerprint(tmp_path / "copy.gguf")
    fingerprints = {await get_fingerprint(), await get_fingerprint(tmp_path / "other.gguf")}
    server.properties["chat_template"] = "other"
    fingerprints.add(await get_fingerprint())
    server.properties["default_generation_settings"]["n_ctx"] = 100
    fingerprints.add(await get_fingerprint())
    assert len(fingerprints) == 4
