"""A real llama-server's slots are saved, restored and shared without changing an answer."""

import tempfile
from pathlib import Path
from unittest.mock import AsyncMock

import pytest

from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.worker import Accepted, Forget, Refused, Stop
from nobleflow.worker import llama_startup
from nobleflow.worker.context_cache import CopyMeter
from tests.integration.llama.gguf_files import get_token_id, write_model
from tests.support.waiting import wait_until
from tests.unit.worker.llama_support import wait_for_answer


@pytest.fixture
def save_directory(monkeypatch):
    """The tests' model prefills about as fast as it copies, so copies are predicted to take no time."""
    monkeypatch.setattr(CopyMeter, "predict_seconds", lambda *_: 0.0)
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        yield Path(directory)


def start_turn(router, receipt, prompt, scope, max_tokens):
    request = GenerationRequest(prompt_token_ids=prompt, temperature=0, ignore_eos=True)
    router.start_job(receipt, request=request, max_tokens=max_tokens, cache_scope=scope, reuse_probability=0.5)


def record_evaluated_counts(server, monkeypatch):
    """Return a list that gets the server's own count of evaluated prompt tokens for each call."""
    counts, complete = [], server.client.complete

    async def complete_and_count(*arguments):
        completion = await complete(*arguments)
        counts.append(completion.timings.prompt_n)
        return completion

    monkeypatch.setattr(server.client, "complete", complete_and_count)
    return counts


async def fetch_cold_answer(server, prompt, token_count):
    body = {"prompt": prompt, "n_predict": token_count, "temperature": 0, "ignore_eos": True, "return_tokens": True}
    return (await server.call("/completion", body | {"cache_prompt": False}))["tokens"]


@pytest.mark.parametrize("options", [["--parallel", 1], ["--parallel", 3, "--kv-unified", "--ctx-size", 512]])
async def test_restored_conversations_continue_as_cold_ones(
    start_server, start_worker, save_directory, monkeypatch, options
):
    server, reference = await start_server(*options, "--slot-save-path", save_directory), await start_server()
    router, evaluated_counts = await start_worker(server), record_evaluated_counts(server, monkeypatch)
    prompts = {letter: list(map(get_token_id, "the tide " * 20 + letter * 20)) for letter in "abcd"}
    for turn_index in range(3):
        for letter, prompt in prompts.items():
            evaluated_counts.clear()
            start_turn(router, receipt := f"{letter}{turn_index}", prompt, letter.encode(), 10)
            token_ids, _ = await wait_for_answer(router, receipt)
            assert token_ids == await fetch_cold_answer(reference, prompt, 10)
            uncached_count = 6 if turn_index else len(prompt)
            assert router.list_frames(Accepted)[-1].cached_token_count == len(prompt) - uncached_count
            assert uncached_count <= sum(evaluated_counts) < uncached_count + 10
            prompt += token_ids + list(map(get_token_id, " why?"))

    assert list(save_directory.iterdir())
    router.deliver(Forget([f"{letter}2" for letter in prompts]))
    assert not list(save_directory.iterdir())


async def test_restored_conversation_does_not_resume_from_another_wallets_checkpoint(
    start_server, start_worker, save_directory, monkeypatch, tmp_path
):
    """To step back beyond a sliding window, the server loads a checkpoint, which it keeps with the slot."""
    # Otherwise the worker would not ask for that step.
    monkeypatch.setattr(llama_startup, "_detect_need_for_checkpoints", AsyncMock(return_value=False))
    model_file = write_model(tmp_path / "gemma.gguf", sliding_window=64)
    options = ("--parallel", 1, "--ubatch-size", 64, "--slot-save-path", save_directory)
    server = await start_server(*options, model=model_file)
    router, evaluated_counts = await start_worker(server), record_evaluated_counts(server, monkeypatch)
    for receipt, text in (("first", "a" * 900), ("other", "b" * 300), ("edited", "a" * 500 + "c")):
        evaluated_counts.clear()
        start_turn(router, receipt, list(map(get_token_id, text)), text[0].encode(), 1)
        await wait_for_answer(router, receipt)

    assert router.list_frames(Accepted)[-1].cached_token_count == 500
    assert evaluated_counts[-1] == 501


async def test_cached_tokens_of_a_recurrent_model_are_those_that_the_server_skips(
    start_server, start_worker, save_directory, monkeypatch, tmp_path
):
    """The server may evaluate the tokens since its previous checkpoint again, but never the whole prompt."""
    options = ("--parallel", 1, "--ctx-size", 4096, "--slot-save-path", save_directory)
    server = await start_server(*options, model=write_model(tmp_path / "lfm2.gguf", is_recurrent=True))
    router, evaluated_counts = await start_worker(server), record_evaluated_counts(server, monkeypatch)
    for index, (text, max_tokens, cached_count) in enumerate(
        [
            ("a" * 900, 100, 0),
            ("a" * 900 + "?", 2300, 900),
            ("a" * 900 + "?!", 1, 0),  # That answer has displaced the prompt's checkpoints.
            ("b" * 10, 1, 0),
            ("a" * 900 + "?!" + "c" * 20, 10, 902),
            ("a" * 900 + "?!" + "c" * 20 + "?", 1, 922),
            ("a" * 800 + "?", 1, 0),  # The restore has brought no checkpoint.
        ]
    ):
        evaluated_counts.clear()
        start_turn(router, f"turn-{index}", list(map(get_token_id, text)), text[0].encode(), max_tokens)
        await wait_for_answer(router, f"turn-{index}", timeout_seconds=120)
        assert router.list_frames(Accepted)[-1].cached_token_count == cached_count
        assert max(evaluated_counts) < 100 or not cached_count


@pytest.mark.parametrize("layers", [{"sliding_window": 64}, {"is_recurrent": True}], ids=str)
async def test_saved_context_is_no_hit_if_the_server_cannot_shorten_it(
    start_server, start_worker, save_directory, tmp_path, layers
):
    model_file = write_model(tmp_path / "other.gguf", **layers)
    router = await start_worker(
        await start_server("--parallel", 1, "--slot-save-path", save_directory, model=model_file)
    )
    for index, text in enumerate(("a" * 300, "b" * 300, "a" * 300, "b" * 301)):
        start_turn(router, f"turn-{index}", list(map(get_token_id, text)), text[0].encode(), 1)
        await wait_for_answer(router, f"turn-{index}")

    assert [frame.cached_token_count for frame in router.list_frames(Accepted)] == [0, 0, 0, 300]
    assert len(list(save_directory.iterdir())) == 1


async def test_prompt_that_ends_at_a_checkpoint_does_not_abort_the_server(start_server, start_worker, tmp_path):
    model_file = write_model(tmp_path / "lfm2.gguf", is_recurrent=True)
    server, reference = [await start_server("--parallel", 1, model=model_file) for _ in range(2)]
    router = await start_worker(server)
    for removed_count in range(7):
        prompt = list(map(get_token_id, f"{removed_count} the tide " * 16))
        for length in (len(prompt), len(prompt) - removed_count):
            start_turn(router, receipt := f"turn-{len(router.list_frames(Accepted))}", prompt[:length], b"a", 2)
            assert (await wait_for_answer(router, receipt))[0] == await fetch_cold_answer(reference, prompt[:length], 2)


@pytest.mark.parametrize("options", [[], ["--no-slots"]])
async def test_later_turn_on_a_server_with_a_draft_model_is_right(
    start_server, start_worker, save_directory, model_file, options
):
    options = [*options, "--parallel", 1, "--slot-save-path", save_directory, "--model-draft", model_file]
    router, reference = await start_worker(await start_server(*options, "--threads-draft", 1)), await start_server()
    for index, text in enumerate(("a" * 300, "b" * 30, "a" * 320)):
        start_turn(router, f"turn-{index}", prompt := list(map(get_token_id, text)), text[0].encode(), 1)
        assert (await wait_for_answer(router, f"turn-{index}"))[0] == await fetch_cold_answer(reference, prompt, 1)


async def test_extra_sequences_fill_a_shared_context_without_losing_their_caches(
    start_server, start_worker, monkeypatch
):
    server, reference = await start_server("--parallel", 3, "--kv-unified", "--ctx-size", 512), await start_server()
    router = await start_worker(server)
    assert (router.generator.profile.slot_count, router.generator.profile.extra_sequence_count) == (1, 2)
    start_turn(router, "idle", [get_token_id("z")] * 400, b"z", 1)
    await wait_for_answer(router, "idle")
    router.deliver(Stop("idle"))
    evaluated_counts = record_evaluated_counts(server, monkeypatch)
    prompts = {letter: [get_token_id(letter)] * 70 for letter in "abc"}
    for letter, prompt in prompts.items():
        start_turn(router, letter, prompt, letter.encode(), 100)

    await wait_until(lambda: len(router.list_frames(Accepted)) == 4)
    for letter, prompt in prompts.items():
        assert await wait_for_answer(router, letter) == (await fetch_cold_answer(reference, prompt, 100), "length")
    assert [count for count in evaluated_counts if count > 1] == [70] * 3 and not router.list_frames(Refused)


async def test_edit_does_not_abort_a_server_whose_sliding_windows_share_a_context(start_server, start_worker, tmp_path):
    """The first conversation's checkpoint fills the cache of those layers, of which the others then take a part."""
    model_file = write_model(tmp_path / "gemma.gguf", sliding_window=64)
    server = await start_server("--parallel", 3, "--kv-unified", "--ctx-size", 2048, model=model_file)
    router, reference = await start_worker(server), await start_server("--ctx-size", 2048, model=model_file)
    for index, text in enumerate(("a" * 1000, "b" * 200, "c" * 200, "a" * 520 + "?")):
        start_turn(router, f"turn-{index}", prompt := list(map(get_token_id, text)), text[0].encode(), 1)
        assert (await wait_for_answer(router, f"turn-{index}"))[0] == await fetch_cold_answer(reference, prompt, 1)
