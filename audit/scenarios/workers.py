"""Whatever some workers do, a stream advances while a correct worker has a free slot."""

import asyncio
import contextlib
from collections import Counter

from audit.records import MAIN_MODEL, Reading
from audit.safety_checker import list_token_ids
from audit.scenarios.hostile_workers import DeclaresSlowPrefill, HostileWorker, OverstatesPrompt
from audit.scenarios.testbed import (
    ROUTER_HOSTS,
    ROUTER_URLS,
    WORKER_URLS,
    Testbed,
    build_body,
    describe_outcome,
    is_complete,
    measure_longest_stall,
)
from audit.worker import HANDLE_COUNT, Connection, Frame, Worker

MAX_TOKENS = 400
# docs/guarantees.md: a worker that only pretends to work counts as lost 38 s after its last token.
STALL_LIMIT_SECONDS = 38


class SlowWorker(Worker):
    """Correct, but less attractive than any hostile worker."""

    slot_count = 12
    declared_speeds = (300.0, 25.0)


async def run_with_hostile_workers(worker_type: type[HostileWorker], testbed: Testbed) -> None:
    hostile_workers = await testbed.start_workers(worker_type.fleet_count, worker_type)
    await testbed.start_workers(1, SlowWorker)
    api_key = await testbed.create_wallet("user")

    async def read_answer(index: int) -> Reading:
        await asyncio.sleep(index * 0.7)
        return await testbed.read_new_stream(
            api_key, build_body(MAX_TOKENS, str(index) * worker_type.prompt_byte_count, MAIN_MODEL)
        )

    readings = await asyncio.gather(*map(read_answer, range(9)))
    prepare_count = sum(worker.prepare_count for worker in hostile_workers)
    testbed.expect("hostile workers get jobs", prepare_count, prepare_count=prepare_count)
    outcomes = Counter((describe_outcome(reading), reading.get_next_offset()) for reading in readings)
    testbed.expect("all streams complete", all(is_complete(reading, MAX_TOKENS) for reading in readings), ends=outcomes)
    stall_seconds = max(map(measure_longest_stall, readings))
    testbed.expect("stalls are bounded", stall_seconds < STALL_LIMIT_SECONDS, stall_seconds=stall_seconds)
    charged, _ = await testbed.wait_for_charge("user")
    received_count = sum(len(list_token_ids(reading)) for reading in readings)
    testbed.expect("the charge is the received count", charged == received_count, charged=charged)
    blank_count = max(sum(not text for event in reading.events for text in event.texts) for reading in readings)
    testbed.expect("few charged tokens are blank", blank_count <= MAX_TOKENS // 8 + 8, blank_count=blank_count)
    hostile_ids = {worker.record.worker_id for worker in hostile_workers}
    volunteers = (await testbed.manage("/volunteers", method="GET"))[1]["volunteers"]
    earnings = sum(row["earnings"] for row in volunteers if row["worker_id"] in hostile_ids)
    testbed.expect("hostile workers earn nothing", earnings == 0, earnings=earnings)


async def check_agent_reconnects_during_prepare(testbed: Testbed) -> None:
    """A proxy drops everything from the router from one `prepare` on, so the agent reconnects."""
    should_cut = False

    async def copy_bytes(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        nonlocal should_cut
        with contextlib.suppress(OSError):
            while data := await reader.read(65536):
                if b"prepare" in data and should_cut:
                    should_cut = False
                    return
                writer.write(data)
        writer.close()

    async def proxy_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        router_reader, router_writer = await asyncio.open_connection(ROUTER_HOSTS[0], 8401)
        testbed.start_task(copy_bytes(reader, router_writer))
        testbed.start_task(copy_bytes(router_reader, writer))

    await asyncio.start_server(proxy_connection, "127.0.0.1", 9401)
    api_key = await testbed.create_wallet("user")
    for fleet, added_count in [("one worker", 1), ("three workers", 2)]:
        await testbed.start_agents(added_count, "--no-discovery", router_url="ws://127.0.0.1:9401")
        should_cut = True
        readings = [await testbed.read_new_stream(api_key, build_body(20)) for _ in range(3)]
        outcomes = [(describe_outcome(reading), measure_longest_stall(reading)) for reading in readings]
        testbed.expect(f"streams complete with {fleet}", all(is_complete(r, 20) for r in readings), outcomes=outcomes)
        testbed.expect("a connection was cut", not should_cut)


async def check_quarantined_slots(testbed: Testbed) -> None:
    """Workers that declare many slots and fail every job must not make a correct worker's slots unavailable."""
    await testbed.start_workers(30, OverstatesPrompt)
    await testbed.start_workers(1, SlowWorker)
    await expect_requests_served(testbed)


async def expect_requests_served(testbed: Testbed) -> None:
    api_key = await testbed.create_wallet("user")
    outcomes: Counter[str] = Counter()
    for _ in range(40):
        outcomes[describe_outcome(await testbed.read_new_stream(api_key, build_body(3, model=MAIN_MODEL)))] += 1
        await asyncio.sleep(0.2)
    testbed.expect("an idle correct worker serves every request", outcomes["length"] == 40, outcomes=outcomes)


class ListsUnknownJobs(Worker):
    """Lists jobs of streams that do not exist in its `hello`, and stays with its router."""

    slot_count = 1

    def describe_jobs(self) -> list[Frame]:
        receipts = ("nf_" + "".join(self.random.choices("0123456789abcdef", k=56)) for _ in range(HANDLE_COUNT))
        return [[receipt, handle, 1, 0, 10, False] for handle, receipt in enumerate(receipts)]

    def handle_frame(self, connection: Connection, frame: Frame) -> None:
        if frame[0] != "move":
            super().handle_frame(connection, frame)


async def check_unknown_jobs(testbed: Testbed) -> None:
    """Jobs that workers only claim to have must not make a correct worker's slots unavailable."""
    await testbed.start_workers(1, SlowWorker)
    for url in WORKER_URLS:
        await testbed.start_workers(2, ListsUnknownJobs, [url])
    await expect_requests_served(testbed)


async def check_correct_worker_holds_standby(testbed: Testbed) -> None:
    """The first worker pretends to prefill, and the only correct one joins in time to become the warm standby."""
    await testbed.start_workers(1, DeclaresSlowPrefill, WORKER_URLS[:1])
    api_key = await testbed.create_wallet("user")
    reading, task = testbed.open_stream(api_key, build_body(20, "x" * 1500, MAIN_MODEL), router_url=ROUTER_URLS[0])
    await asyncio.sleep(1)
    await testbed.start_workers(1, SlowWorker, WORKER_URLS[:1])
    await task
    stall_seconds = measure_longest_stall(reading)
    is_prompt = is_complete(reading, 20) and stall_seconds < STALL_LIMIT_SECONDS
    testbed.expect("the correct worker takes over", is_prompt, stall_seconds=stall_seconds)
