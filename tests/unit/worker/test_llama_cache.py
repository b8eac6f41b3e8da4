"""The llama-server back end keeps conversations in idle slots and in host memory, separately for each wallet."""

import asyncio
import itertools
import json
from random import Random
from types import SimpleNamespace

import pytest

from nobleflow.protocol.generation import GenerationRequest
from nobleflow.protocol.worker import Accepted, CacheReport, Forget, Hello, Refused, Stop
from nobleflow.worker.context_cache import CopyMeter
from nobleflow.worker.llama_host_memory import UnsuitableDirectoryError, find_save_directory
from nobleflow.worker.llama_process import ServerProcess
from nobleflow.worker.llama_slots import SlotLayout
from nobleflow.worker.runner import WorkerRunner
from tests.support.waiting import wait_until
from tests.unit.worker.fake_llama_server import ANSWER_IDS, CONTEXT_TOKENS
from tests.unit.worker.llama_support import connect_generator, connect_worker, create_back_end, wait_for_answer

RECEIPTS = (f"job-{index}" for index in itertools.count())


@pytest.fixture
async def start_worker(server, client, tmp_path, monkeypatch):
    """Copies are predicted to take no time, so that saving always pays."""
    server.save_directory, routers = tmp_path / "slots", []
    server.save_directory.mkdir()
    monkeypatch.setattr("nobleflow.worker.llama_startup.find_save_directory", lambda _: server.save_directory)
    monkeypatch.setattr(CopyMeter, "predict_seconds", lambda *_: 0.0)

    async def start(total_slots=1, cache_token_count=10_000):
        server.properties["total_slots"] = total_slots
        routers.append(
            await connect_worker(create_back_end(client, tmp_path, cache_byte_count=cache_token_count << 10))
        )
        return routers[-1]

    yield start
    for router in routers:
        router.generator_task.cancel()


def start_turn(router, text, scope, max_tokens=1, **options):
    receipt, request = next(RECEIPTS), GenerationRequest(prompt_token_ids=[*text, 0])
    router.start_job(
        receipt, request=request, max_tokens=max_tokens, cache_scope=scope, reuse_probability=0.5, **options
    )
    return receipt


async def run_turn(router, server, text, scope, **options):
    """Return the receipt, and the tokens of `text` that the server took from a cache."""
    server.evaluated_token_count = 0
    receipt = start_turn(router, text, scope, **options)
    assert await wait_for_answer(router, receipt) == (ANSWER_IDS[:1], "length")
    return receipt, len(text) + 1 - server.evaluated_token_count


def list_held_bytes(server):
    """Return the distinct tokens in the slots and in the files."""
    copies = [json.loads(file.read_text()) for file in server.save_directory.iterdir()]
    return bytes(sorted({token_id for tokens in (*copies, *server.caches.values()) for token_id in tokens} - {0}))


def list_reported_receipts(router):
    router.time.advance(0.001)
    receipts = set()
    for report in router.list_frames(CacheReport):
        receipts = receipts - set(report.removed_receipts) | {entry.receipt for entry in report.added}
    return receipts


async def test_conversations_of_three_wallets_share_one_slot_and_none_reuses_anothers(start_worker, server):
    router, receipts = await start_worker(), {}
    for text, expected_count in ((b"a" * 300, 0), (b"a" * 300 + b"\0b", 301), (b"a" * 300 + b"\0b\0c", 303)):
        for scope in (b"alice", b"bob", b"carol"):
            receipts[scope], cached_count = await run_turn(router, server, text, scope)
            assert cached_count == router.list_frames(Accepted)[-1].cached_token_count == expected_count
    assert list_reported_receipts(router) == set(receipts.values())
    assert len(list(server.save_directory.iterdir())) == 2


async def test_deleted_conversation_leaves_its_slot_and_its_file(start_worker, server):
    router = await start_worker()
    receipts = [(await run_turn(router, server, letter * 300, letter))[0] for letter in (b"a", b"b", b"c")]
    assert list_held_bytes(server) == b"abc"

    router.deliver(Forget([receipts[0], receipts[2]]))

    await wait_until(lambda: list_held_bytes(server) == b"b")
    assert list_reported_receipts(router) == {receipts[1]}
    assert (await run_turn(router, server, b"c" * 300 + b"\0c", b"c"))[1] == 0


async def test_conversation_that_is_deleted_during_its_save_leaves_no_file(start_worker, server):
    router = await start_worker()
    deleted_receipt, _ = await run_turn(router, server, b"a" * 300, b"a")
    server.blocked_paths = {"/slots/0"}
    receipt = start_turn(router, b"b" * 300, b"b")
    await wait_until(lambda: server.last_blocked_path == "/slots/0")

    router.deliver(Forget([deleted_receipt]))
    server.blocked_paths = set()

    await wait_for_answer(router, receipt)
    assert list_held_bytes(server) == b"b"


async def test_job_that_made_no_call_does_not_inherit_another_responses_context(start_worker, server):
    router = await start_worker(total_slots=2, cache_token_count=0)
    deleted_receipt, _ = await run_turn(router, server, b"a" * 300, b"alice")
    server.blocked_paths = {"/completion"}
    other_receipt = start_turn(router, b"b" * 300, b"bob")
    await wait_until(lambda: server.last_blocked_path == "/completion")
    cancelled_receipt = start_turn(router, b"c" * 300, b"alice")
    await wait_until(lambda: len(router.list_frames(Accepted)) == 3)

    router.deliver(Stop(cancelled_receipt))
    router.deliver(Forget([deleted_receipt]))
    server.blocked_paths = set()

    await wait_for_answer(router, other_receipt)
    assert list_reported_receipts(router) == {other_receipt}
    await wait_until(lambda: list_held_bytes(server) == b"b")


async def test_start_erases_the_contexts_of_an_earlier_run(start_worker, server):
    server.caches = {index: list(b"secret") for index in range(6)}
    await start_worker(total_slots=6)
    assert list_held_bytes(server) == b""


async def test_context_that_a_sleep_has_emptied_is_no_hit(start_worker, server):
    router = await start_worker()
    await run_turn(router, server, b"a" * 300, b"a")
    server.caches, server.properties["is_sleeping"] = {}, True
    server.before_completion = lambda body: server.properties.pop("is_sleeping", None)
    _, cached_count = await run_turn(router, server, b"a" * 300 + b"\0b", b"a")
    assert router.list_frames(Accepted)[-1].cached_token_count == cached_count == 0


async def test_lost_file_costs_only_a_prefill(start_worker, server):
    router = await start_worker()
    for letter in (b"a", b"b"):
        await run_turn(router, server, letter * 300, letter)
    [file] = server.save_directory.iterdir()
    file.unlink()
    assert (await run_turn(router, server, b"a" * 300 + b"\0a", b"a"))[1] == 0


async def test_host_memory_keeps_the_most_recent_conversations_that_fit(start_worker, server):
    router = await start_worker(cache_token_count=700)
    for letter in (b"a", b"b", b"c", b"d"):
        await run_turn(router, server, letter * 300, letter)
    assert list_held_bytes(server) == b"bcd"


async def test_slow_copies_are_not_made(start_worker, server, monkeypatch):
    router = await start_worker()
    monkeypatch.setattr(CopyMeter, "predict_seconds", lambda *_: 1000.0)
    for letter in (b"a", b"b"):
        await run_turn(router, server, letter * 300, letter)
    assert list_held_bytes(server) == b"b"


async def test_edited_question_reuses_the_common_start_and_keeps_the_original(start_worker, server):
    router = await start_worker()
    await run_turn(router, server, b"a" * 300 + b"x", b"alice")
    assert (await run_turn(router, server, b"a" * 300 + b"y", b"alice"))[1] == 300
    await run_turn(router, server, b"b" * 300, b"bob")
    assert (await run_turn(router, server, b"a" * 300 + b"z", b"alice"))[1] == 300
    assert (await run_turn(router, server, b"a" * 300 + b"x\0more", b"alice"))[1] == 302


async def test_files_are_deleted_at_the_exit_and_after_a_crash(start_worker, server):
    router = await start_worker()
    for letter in (b"a", b"b"):
        await run_turn(router, server, letter * 300, letter)
    [file] = server.save_directory.iterdir()
    router.generator_task.cancel()
    await asyncio.wait([router.generator_task])
    assert not file.exists()

    file.write_text("[]")
    (server.save_directory / "other").write_text("[]")
    await start_worker()
    assert [file.name for file in server.save_directory.iterdir()] == ["other"]


@pytest.mark.parametrize("seed", range(3))
async def test_random_turns_stops_and_deletions_never_cross_wallets(start_worker, server, seed):
    """A wallet's prompts differ from the others' only in their last tokens, which name the wallet."""
    router, random, crossings = await start_worker(total_slots=2, cache_token_count=1500), Random(seed), []

    def check_call(body):
        held = server.caches.get(body["id_slot"], []) if body["cache_prompt"] else []
        if held[200:201] and body["prompt"][200:201] and held[200] != body["prompt"][200]:
            crossings.append(body)

    async def run_user(letters):
        turn_counts = dict.fromkeys(letters, 0)
        for _ in range(25):
            letter = random.choice(letters)
            turn_counts[letter] += 1
            receipt = start_turn(router, b"h" * 200 + (letter + b"\0") * turn_counts[letter], letter, max_tokens=6)
            if random.random() < 0.3:
                await asyncio.sleep(random.random() * 0.01)
            else:
                assert await wait_for_answer(router, receipt) == (ANSWER_IDS[:6], "length")
            router.deliver(Stop(receipt))
            if random.random() < 0.2:
                router.deliver(Forget([receipt]))

    server.before_completion, restore_count = check_call, server.restore_count
    await asyncio.gather(run_user([b"a", b"b", b"c"]), run_user([b"d", b"e", b"f"]))
    assert not crossings and not router.list_frames(Refused) and server.restore_count > restore_count
    router.deliver(Forget(list(list_reported_receipts(router))))
    await wait_until(lambda: not list_held_bytes(server))


async def test_shared_context_takes_extra_sequences_that_fit_and_displaces_idle_conversations(start_worker, server):
    router = await start_worker(total_slots=4)
    [hello] = router.list_frames(Hello)
    assert (hello.slot_count, hello.extra_sequence_count, hello.shared_context_tokens) == (1, 2, CONTEXT_TOKENS)
    await run_turn(router, server, b"a" * 900, b"a")
    for receipt, max_tokens in (("first", 900), ("too-large", 1000), ("second", 800)):
        router.prepare(receipt, prompt_token_count=100, max_tokens=max_tokens)
        await wait_until(lambda receipt=receipt: any(getattr(f, "receipt", "") == receipt for f in router.frames))

    assert router.list_frames(Refused) == [Refused("too-large", "full", 100)]
    await wait_until(lambda: sum(len(cache) for cache in server.caches.values() if cache != [0]) == 200)
    assert list_held_bytes(server) == b"\7a"


@pytest.mark.parametrize(
    ("layout", "expected_counts"),
    [
        (SlotLayout(3), (3, 0)),
        (SlotLayout(4, 2500), (2, 2)),
        (SlotLayout(8, 1000), (1, 2)),
        (SlotLayout(2, 9000), (2, 0)),
    ],
)
def test_each_slot_has_a_whole_context(layout, expected_counts):
    assert layout.count_sequences(1000) == expected_counts


@pytest.mark.parametrize(
    ("file_system", "mode", "message"), [("ext4", 0o700, "not in a tmpfs"), ("tmpfs", 0o755, "open to all users")]
)
def test_prompts_are_saved_only_in_private_memory(tmp_path, monkeypatch, file_system, mode, message):
    def find_directory(file_system, mode):
        mounts = [SimpleNamespace(mountpoint=str(tmp_path), fstype=file_system)]
        mounts += [SimpleNamespace(mountpoint=path, fstype="tmpfs") for path in ("/", str(tmp_path)[:-1])]
        monkeypatch.setattr("psutil.disk_partitions", lambda all: mounts)
        tmp_path.chmod(mode)
        return find_save_directory(ServerProcess(1, 0, ["--slot-save-path", "."], {}, tmp_path, []))

    assert find_directory("tmpfs", 0o770) == tmp_path
    with pytest.raises(UnsuitableDirectoryError, match=message):
        find_directory(file_system, mode)


async def test_exit_waits_for_the_erasure_of_contexts(server, client, tmp_path, monkeypatch):
    async def run_agent(generator):
        """Leave a conversation in the slot, and exit while its erasure is blocked."""
        async with asyncio.timeout(30):
            router = connect_generator(generator)
            await run_turn(router, server, b"a" * 300, b"a")
            server.blocked_paths, runner._signal_count = {"/completion"}, 1
            generator.cache.remove_entries(list(generator.cache.entries))
            await wait_until(lambda: server.last_blocked_path)
            asyncio.get_running_loop().call_later(0.3, server.blocked_paths.clear)

    runner = WorkerRunner(
        create_back_end(client, tmp_path),
        SimpleNamespace(credential=""),
        ssl_context=None,
        router_urls=["ws://a"],
        uses_discovery=False,
        notice_seconds=0,
        pause_requests=SimpleNamespace(is_paused=False),
        print_event=print,
    )
    monkeypatch.setattr(runner, "_run_agent", run_agent)
    await runner._run_back_end()
    assert not any(ord("a") in cache for cache in server.caches.values())
