"""Nothing that a worker declares or times buys it users' prompts, stops a router, or makes a free slot unusable."""

import asyncio
import time
from collections import Counter

from audit.records import MAIN_MODEL, SCARCE_MODEL
from audit.scenarios.testbed import ROUTER_URLS, WORKER_URLS, Testbed, build_body, describe_outcome
from audit.tokens import CONTROL_TOKEN_ID
from audit.worker import PREFILL, Connection, Frame, Item, Job, Worker


class OrdinaryWorker(Worker):
    slot_count = 4
    declared_speeds = (2000.0, 25.0)
    prepare_count = 0

    def handle_frame(self, connection: Connection, frame: Frame) -> None:
        self.prepare_count += frame[0] == "prepare"
        super().handle_frame(connection, frame)


class OverstatingWorker(OrdinaryWorker):
    slot_count = standby_slot_count = 64
    declared_speeds = (1e9, 1e9)


class ReconnectingWorker(OverstatingWorker):
    """Answers at once, and returns to its router after every few prompts, to be taken for a new worker."""

    def handle_frame(self, connection: Connection, frame: Frame) -> None:
        super().handle_frame(connection, frame)
        self.needs_connection |= frame[0] == "stop" and not self.jobs


class RefusingWorker(OverstatingWorker):
    """Reads each prompt, and refuses it."""

    def can_accept_job(self, *, is_standby: bool = False) -> bool:
        return False


async def check_share_of_prompts(testbed: Testbed) -> None:
    ordinary_workers = await testbed.start_workers(27, OrdinaryWorker)
    worker_types = [OverstatingWorker, ReconnectingWorker, RefusingWorker]
    liars = [(await testbed.start_workers(1, worker_type))[0] for worker_type in worker_types]
    api_key = await testbed.create_wallet("user")

    async def read_answers(user_index: int) -> None:
        for index in range(25):
            await testbed.read_new_stream(api_key, build_body(10, f"{user_index} {index} " * 400, MAIN_MODEL))

    await asyncio.gather(*map(read_answers, range(12)))
    mean_count = sum(worker.prepare_count for worker in ordinary_workers) / len(ordinary_workers)
    for liar in liars:
        evidence = {"count": liar.prepare_count, "mean_count": round(mean_count, 1)}
        testbed.expect(f"{type(liar).__name__} gets at most 4 shares", liar.prepare_count <= 4 * mean_count, **evidence)


class ErraticWorker(Worker):
    """Delays its echoes without saying so, and reports each prefill at once, token by token."""

    def handle_frame(self, connection: Connection, frame: Frame) -> None:
        if frame[0] == "ping":
            asyncio.get_running_loop().call_later(0.4, super().handle_frame, connection, frame)
            return
        super().handle_frame(connection, frame)
        if frame[0] == "prepare" and (job := self.jobs.get(frame[1])):
            positions = range(1, len(job.prompt), self.random.choice([1, 1, 1000]))
            self.send_report([Item(job.handle, 0, position, [], kind=PREFILL) for position in positions])


async def check_erratic_timing(testbed: Testbed) -> None:
    await testbed.start_workers(6, ErraticWorker)
    api_key, outcomes = await testbed.create_wallet("user"), Counter()
    await asyncio.sleep(2)
    for index in range(24):
        body = build_body(3, "x" * [4500, 7, 900][index % 3], MAIN_MODEL)
        outcomes[describe_outcome(await testbed.read_new_stream(api_key, body))] += 1
    testbed.expect("every request is served", outcomes.keys() == {"length"}, outcomes=outcomes)


class PromptedWorker(Worker):
    """A correct worker whose model continues one kind of prompt with control tokens."""

    def generate_token(self, job: Job) -> None:
        super().generate_token(job)
        if job.prompt[0] == ord("<") and len(job.token_ids) > job.prefix_count:
            job.token_ids[-1] = CONTROL_TOKEN_ID


async def check_prompt_cannot_quarantine_workers(testbed: Testbed) -> None:
    await testbed.start_workers(3, PromptedWorker)
    greedy_key, api_key = [await testbed.create_wallet(wallet_id) for wallet_id in ("greedy", "user")]
    greedy_outcomes, outcomes = Counter(), Counter()

    async def repeat_request(key: str, text: str, counter: Counter[str]) -> None:
        end_time = time.time() + 8
        while time.time() < end_time:
            counter[describe_outcome(await testbed.read_new_stream(key, build_body(30, text, MAIN_MODEL)))] += 1

    await asyncio.gather(repeat_request(greedy_key, "<", greedy_outcomes), repeat_request(api_key, "Hi", outcomes))
    testbed.expect("another wallet is served", outcomes.keys() == {"length"}, outcomes=outcomes)
    testbed.expect("the request is not interrupted", "interrupted" not in greedy_outcomes, outcomes=greedy_outcomes)


async def check_late_step_keeps_slots_usable(testbed: Testbed) -> None:
    (worker,) = await testbed.start_workers(1, OrdinaryWorker)
    api_key, outcomes = await testbed.create_wallet("user"), Counter()
    for url, delay_seconds in zip(ROUTER_URLS * 2, [0.25, 0.4, 0.6, 0.9, 0.5, 0.3], strict=True):
        _, task = testbed.open_stream(api_key, build_body(12, model=MAIN_MODEL), router_url=url)
        await asyncio.sleep(0.35)
        worker.is_awake.clear()
        await asyncio.sleep(delay_seconds)
        worker.is_awake.set()
        await task
        reading = await testbed.read_new_stream(api_key, build_body(2, model=MAIN_MODEL), router_url=url)
        outcomes[describe_outcome(reading)] += 1
    testbed.expect("the next request is served", outcomes.keys() == {"length"}, outcomes=outcomes)


class IgnoresMove(Worker):
    def handle_frame(self, connection: Connection, frame: Frame) -> None:
        if frame[0] != "move":
            super().handle_frame(connection, frame)


async def check_worker_cannot_fail_a_drain(testbed: Testbed) -> None:
    """One worker keeps its connection and its job. A client that cannot resume reads another worker's answer."""
    await testbed.start_workers(1, IgnoresMove, WORKER_URLS[:1], model=SCARCE_MODEL)
    await testbed.start_workers(1, Worker, WORKER_URLS[1:2])
    api_key = await testbed.create_wallet("user")
    testbed.open_stream(api_key, build_body(5000, model=SCARCE_MODEL), router_url=ROUTER_URLS[2])
    url, body = f"{ROUTER_URLS[0]}/v1/chat/completions", build_body(850, model=MAIN_MODEL)
    request = testbed.start_task(testbed.post_json(url, api_key, body, 90))
    await asyncio.sleep(1)
    exit_code = await testbed.stop_process("router-0")
    status, _ = await request
    testbed.expect("the drain finishes the answer", (exit_code, status) == (0, 200), exit_code=exit_code, status=status)
