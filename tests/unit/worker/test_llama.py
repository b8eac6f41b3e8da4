"""The llama-server back end, behind the agent."""

import asyncio

import pytest
from aiohttp import web

from nobleflow.protocol.generation import ChatMessage, GenerationRequest
from nobleflow.protocol.worker import Accepted, Assign, Extend, Preparing, Refused, Report, Stop
from nobleflow.worker.interface import BackEndUnavailableError
from nobleflow.worker.llama_client import LlamaServerError
from nobleflow.worker.llama_timing import MIN_CHUNK_TOKENS
from nobleflow.worker.status import SlotsLimited
from tests.support.waiting import wait_until
from tests.unit.worker.fake_llama_server import ANSWER_IDS, CONTEXT_TOKENS
from tests.unit.worker.llama_support import connect_worker, create_back_end, wait_for_answer

PROMPT_IDS = list(b"<user>Hi\0")
REQUEST = GenerationRequest(messages=[ChatMessage("user", "Hi")])
ENDLESS_REQUEST = GenerationRequest(messages=REQUEST.messages, ignore_eos=True)


@pytest.fixture
async def router(server, client, tmp_path):
    """The router's end of the connection of a worker on the fake server."""
    connection = await connect_worker(create_back_end(client, tmp_path))
    server.completions, server.evaluated_token_count = [], 0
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
    token_ids, finish_reason = await generate_answer(
        router, "a", request=ENDLESS_REQUEST, prefix=[1] * 1950, max_tokens=5000
    )
    assert (len(PROMPT_IDS) + 1950 + len(token_ids), finish_reason) == (CONTEXT_TOKENS, "length")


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
    request = GenerationRequest(messages=REQUEST.messages, seed=-5, min_p=0.2, repetition_penalty=1.1, **parameters)
    await generate_answer(router, "a", request=request)
    parameters |= {"min_p": 0.2, "repeat_penalty": 1.1}
    assert all(parameters.items() <= body.items() for body in server.completions)
    seeds = {len(body["prompt"]): body["seed"] for body in server.completions}
    assert len(set(seeds.values())) == len(seeds) > 5
    assert all(0 <= seed < (1 << 32) - 1 for seed in seeds.values())


@pytest.mark.parametrize("prompt_token_ids", [[1, 99_999], [1] * CONTEXT_TOKENS])
async def test_invalid_prompt_is_refused_and_costs_only_its_job(router, prompt_token_ids):
    router.prepare("a", request=GenerationRequest(prompt_token_ids=prompt_token_ids))
    await wait_until(lambda: Refused("a", "invalid_prompt", len(prompt_token_ids)) in router.list_frames(Refused))
    assert await generate_answer(router, "b") == (ANSWER_IDS, "stop")


async def test_replacement_ends_an_answer_that_already_fills_the_context(router):
    prefix = [1] * (CONTEXT_TOKENS - len(PROMPT_IDS))
    assert await generate_answer(router, "a", prefix=prefix, max_tokens=5000) == ([], "length")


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


async def count_evaluated_prompt_tokens(router, server, prompt: bytes, cache_scope: bytes):
    """Generate one token, which takes no further evaluation."""
    receipt, server.evaluated_token_count = f"job-{len(router.frames)}", 0
    request = GenerationRequest(prompt_token_ids=[*prompt, 0])
    router.start_job(receipt, request=request, max_tokens=1, cache_scope=cache_scope)
    assert await wait_for_answer(router, receipt) == (ANSWER_IDS[:1], "length")
    return server.evaluated_token_count - 1


async def test_two_conversations_keep_their_caches_between_turns(router, server):
    header = b"h" * 100
    for turn_count in (1, 2, 3):
        for letter in (b"a", b"b"):
            count = await count_evaluated_prompt_tokens(router, server, header + letter * 600 * turn_count, b"alice")
            assert count == (700 if turn_count == 1 else 600)


@pytest.mark.parametrize("scopes", [(b"alice", b"bob", b"carol", b"dave"), (b"",) * 4])
async def test_cache_is_not_reused_across_scopes(router, server, scopes):
    for scope in scopes:
        assert await count_evaluated_prompt_tokens(router, server, b"a" * 600, scope) == 600


async def test_cache_is_not_reused_after_another_scopes_call_failed(router, server):
    for scope in (b"alice", b"carol"):
        await count_evaluated_prompt_tokens(router, server, b"a" * 600, scope)
    for receipt in "ab":
        router.prepare(receipt, request=GenerationRequest(prompt_token_ids=[99_999]), cache_scope=b"bob")
    await wait_until(lambda: len(router.list_frames(Refused)) == 2)
    assert await count_evaluated_prompt_tokens(router, server, b"a" * 600, b"bob") == 600


async def test_token_that_the_prefill_sampled_is_the_first_token(router, server):
    router.prepare("a", request=REQUEST, max_tokens=1)
    await wait_until(lambda: any(report.prefills for report in router.list_frames(Report)))
    router.deliver(Assign("a", 1, 0, [], 0))
    assert (router.list_token_ids("a"), len(server.completions)) == (ANSWER_IDS[:1], 1)


async def test_early_tokens_continue_only_the_current_prefix(router, server):
    router.prepare("a", request=REQUEST, max_tokens=100, is_standby=True)

    def extend_during_call(body):
        server.before_completion = lambda body: None
        router.deliver(Extend("a", 0, ANSWER_IDS[:3], True))

    server.before_completion = extend_during_call
    assert await wait_for_answer(router, "a") == (ANSWER_IDS[3:], "stop")
    assert {run.early_prefix_token_count for run in router.list_runs("a")} == {3}

    # The job has kept its slot, and a longer prefix undoes its finish.
    assert await generate_answer(router, "b") == (ANSWER_IDS, "stop")
    server.completions, server.evaluated_token_count = [], 0
    router.deliver(Assign("a", 2, 3, ANSWER_IDS[3:9], 9))
    await wait_until(lambda: router.list_runs("a")[-1].epoch and router.list_runs("a")[-1].finish_reason)
    assert [i for run in router.list_runs("a") if run.epoch for i in run.token_ids] == ANSWER_IDS[9:]
    assert server.evaluated_token_count == len(server.completions)


async def test_standby_prefill_yields_to_a_later_job(router, server):
    router.prepare("standby", prompt_token_count=100, is_standby=True)
    router.prepare("other", prompt_token_count=20)
    await wait_until(lambda: len(server.completions) >= 2)
    assert len(server.completions[0]["prompt"]) == 20


async def test_prefill_chunks_are_short_only_while_another_job_decodes(router, server):
    async def list_chunk_ends(receipt):
        server.completions = []
        router.start_job(receipt, prompt_token_count=320, max_tokens=1, max_chunk_seconds=1e-9)
        await wait_for_answer(router, receipt)
        return [len(body["prompt"]) for body in server.completions if body["prompt"][0] == 7]

    assert await list_chunk_ends("alone") == [320]
    router.start_job("decoding", request=ENDLESS_REQUEST, max_tokens=1900)
    await wait_until(lambda: router.list_runs("decoding"))
    assert await list_chunk_ends("beside") == list(range(MIN_CHUNK_TOKENS, 321, MIN_CHUNK_TOKENS))


@pytest.mark.parametrize(
    ("total_slots", "clears_idle_slots", "slot_count", "expected_count"),
    [(4, True, None, 1), (4, False, None, 1), (2, True, None, 1), (4, False, 4, 4), (3, False, None, 3)],
)
async def test_slots_that_may_share_a_context_count_as_one(
    server, client, tmp_path, total_slots, clears_idle_slots, slot_count, expected_count
):
    server.properties["total_slots"], server.clears_idle_slots = total_slots, clears_idle_slots
    events = []
    generator = await create_back_end(
        client, tmp_path, slot_count=slot_count, print_event=events.append, cache_byte_count=0
    ).create_generator()
    assert generator.profile.slot_count == expected_count
    extra_count = 2 if (total_slots, clears_idle_slots, slot_count) == (4, False, None) else 0
    assert generator.profile.extra_sequence_count == extra_count
    assert events == [SlotsLimited(total_slots, 1, extra_count)] * (expected_count == 1)


@pytest.mark.parametrize(("slot_count", "message"), [(2, "share one context"), (3, "total_slots=2")])
async def test_impossible_slot_count_is_refused_at_start(server, client, tmp_path, slot_count, message):
    server.clears_idle_slots = True
    with pytest.raises(LlamaServerError, match=message):
        await create_back_end(client, tmp_path, slot_count=slot_count).create_generator()


async def test_shared_context_that_overflows_ends_the_generator(router, server):
    server.is_context_full = True
    router.prepare("a", request=REQUEST)
    with pytest.raises(ExceptionGroup) as error:
        await router.generator_task
    assert error.group_contains(LlamaServerError, match="share one context")


async def test_worker_continues_with_one_slot_after_a_shared_context_has_overflowed(router, server):
    server.is_context_full = True
    router.prepare("a", request=REQUEST)
    with pytest.raises(ExceptionGroup) as error:
        await router.generator_task
    server.is_context_full = False

    assert error.value.split(BackEndUnavailableError)[1] is None, "any other error ends the worker"
    assert (await router.back_end.create_generator()).profile.slot_count == 1
    assert not router.list_frames(Refused)


@pytest.mark.parametrize("hung_path", ["/props", "/completion"])
async def test_hung_server_counts_as_unavailable(router, server, monkeypatch, hung_path):
    monkeypatch.setattr("nobleflow.worker.llama_back_end.HANG_TIMEOUT_SECONDS", 1, raising=False)
    server.hung_path = hung_path
    if hung_path == "/completion":
        router.prepare("a", request=REQUEST)

    with pytest.raises(ExceptionGroup) as error:
        await asyncio.wait_for(router.generator_task, 60)

    assert error.group_contains(BackEndUnavailableError, match="has not answered")


async def test_crash_is_reported_for_the_prompt_that_was_being_tokenized(router, server):
    router.prepare("bystander", request=REQUEST)
    await wait_until(lambda: any(report.prefills for report in router.list_frames(Report)))
    server.crashing_text = "acgt"
    router.prepare("harmful", request=GenerationRequest(messages=[ChatMessage("user", "acgt")]))

    with pytest.raises(ExceptionGroup):
        await router.generator_task

    assert router.list_frames(Refused) == [Refused("harmful", "failed", 0, is_harmful=True)]


async def start_blocked_tokenization(router, server, receipt, text):
    server.blocked_paths, server.last_blocked_path = {"/tokenize"}, None
    router.prepare(receipt, request=GenerationRequest(messages=[ChatMessage("user", text)]))
    await wait_until(lambda: server.last_blocked_path == "/tokenize")


@pytest.mark.parametrize("is_stopped", [False, True])
async def test_crash_is_reported_for_a_long_prompt_beside_a_longer_one(router, server, is_stopped):
    await start_blocked_tokenization(router, server, "harmful", "acgt" * 7000)
    await start_blocked_tokenization(router, server, "longer", "word " * 7000)
    if is_stopped:
        router.deliver(Stop("harmful"))
    server.is_loading, server.blocked_paths = True, set()

    with pytest.raises(ExceptionGroup):
        await router.generator_task

    assert Refused("harmful", "failed", 0, is_harmful=True) in router.list_frames(Refused)


async def test_stopped_long_prompt_is_reported_only_if_it_still_blocks_the_server(router, server, monkeypatch):
    monkeypatch.setattr("nobleflow.worker.llama.compute_tokenization_timeout", lambda _: 2.0)
    await start_blocked_tokenization(router, server, "valid", "word " * 7000)
    router.deliver(Stop("valid"))
    server.blocked_paths = set()
    await wait_until(lambda: not router.back_end._generator._harm_deadlines)
    await start_blocked_tokenization(router, server, "harmful", "acgt" * 7000)
    router.deliver(Stop("harmful"))

    await wait_until(lambda: len(router.list_frames(Refused)) > 1)

    assert router.list_frames(Refused) == [Refused("valid", "unknown_job"), Refused("harmful", "failed", 0, True)]


async def test_long_prompt_that_is_stopped_before_its_tokenization_is_answered(router):
    router.prepare("a", request=GenerationRequest(messages=[ChatMessage("user", "word " * 7000)]))
    router.deliver(Stop("a"))

    assert router.list_frames(Refused) == [Refused("a", "unknown_job")]


async def test_job_of_a_hung_server_is_reported_neither_as_preparing_nor_as_harmful(router, server):
    """The worker's periodic check is among the blocked requests."""
    server.blocked_paths = {"/props", "/apply-template", "/tokenize"}
    await wait_until(lambda: server.last_blocked_path == "/props")
    server.last_blocked_path = None
    router.prepare("a", request=REQUEST)
    await wait_until(lambda: server.last_blocked_path == "/props")

    router.time.advance(5)

    assert not router.list_frames(Preparing) and not router.list_frames(Refused)


async def test_job_of_a_server_that_reloads_its_model_is_not_reported_as_harmful(router, server):
    server.properties, server.blocked_paths = server.properties | {"is_sleeping": True}, {"/apply-template"}
    router.prepare("a", request=REQUEST)
    await wait_until(lambda: server.last_blocked_path == "/apply-template")

    router.time.advance(5)

    assert not router.list_frames(Refused)


async def test_job_that_blocks_a_responsive_server_is_reported_as_preparing_and_then_as_harmful(router, server):
    server.blocked_paths = {"/tokenize"}
    router.prepare("a", request=REQUEST)
    await wait_until(lambda: server.last_blocked_path == "/tokenize")

    router.time.advance(5)

    assert router.list_frames(Preparing)
    assert router.list_frames(Refused) == [Refused("a", "failed", 0, is_harmful=True)]


@pytest.mark.parametrize("is_behind_proxy", [False, True])
@pytest.mark.parametrize("generation_request", [REQUEST, GenerationRequest(prompt_token_ids=PROMPT_IDS)])
async def test_job_that_arrives_after_a_crash_is_not_reported(
    router, server, monkeypatch, generation_request, is_behind_proxy
):
    # No periodic check may be in flight, or find the crash first.
    monkeypatch.setattr("nobleflow.worker.llama_back_end.SERVER_CHECK_INTERVAL_SECONDS", 100)
    check_count = router.back_end._answered_check_count
    await wait_until(lambda: router.back_end._answered_check_count > check_count)
    if is_behind_proxy:
        server.is_loading = True
    else:
        await server.http_server.close()
    router.prepare("a", request=generation_request)

    with pytest.raises(ExceptionGroup):
        await router.generator_task

    assert not router.list_frames(Refused)


async def test_crash_in_the_first_call_of_a_job_is_reported(router, server):
    server.complete = lambda body: web.Response(status=502)
    router.prepare("a", request=GenerationRequest(prompt_token_ids=PROMPT_IDS))

    with pytest.raises(ExceptionGroup):
        await router.generator_task

    assert router.list_frames(Refused) == [Refused("a", "failed", len(PROMPT_IDS), is_harmful=True)]


async def test_crash_is_not_reported_for_a_shorter_prompt_that_was_also_being_tokenized(router, server, client):
    server.hung_path, reply_count = "/tokenize", client.reply_count
    router.prepare("bystander", request=REQUEST)
    router.prepare("harmful", request=GenerationRequest(messages=[ChatMessage("user", "acgt" * 100)]))
    await wait_until(lambda: client.reply_count > reply_count)
    server.is_loading = True

    with pytest.raises(ExceptionGroup):
        await router.generator_task

    assert router.list_frames(Refused) == [Refused("harmful", "failed", 0, is_harmful=True)]


@pytest.mark.parametrize("text", ["<end>", "word "])
async def test_prompt_beyond_the_context_is_not_tokenized_whole(router, server, text):
    server.tokenized_texts.clear()
    router.prepare("a", request=GenerationRequest(messages=[ChatMessage("user", text * 200_000)]))

    [refusal] = await wait_until(lambda: router.list_frames(Refused))

    assert refusal.reason == "invalid_prompt" and refusal.prompt_token_count >= CONTEXT_TOKENS
    assert sum(map(len, server.tokenized_texts)) < 10_000


async def test_prompt_that_equals_the_whole_cache_is_answered_without_a_step_back(router):
    request = GenerationRequest(prompt_token_ids=[7] * 100 + [0])
    for receipt in "ab":
        router.start_job(receipt, request=request, max_tokens=1, cache_scope=b"wallet")
        assert await wait_for_answer(router, receipt) == (ANSWER_IDS[:1], "length")
