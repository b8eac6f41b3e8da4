"""An honest worker, written from docs/worker-protocol.md."""

import asyncio
import contextlib
import ssl
import struct
import time
from dataclasses import dataclass, field
from random import Random
from typing import Any

import aiohttp
import msgspec

from audit.http_api import NETWORK_ERRORS
from audit.records import Assignment, Claim, WorkerRecord
from audit.tokens import build_token_id, extend_checksum, get_answer_length, parse_author_index, tokenize_prompt

SLOT_COUNT = 16
STEP_SECONDS = 0.04
STANDBY_SLOT_COUNT = 2
HANDLE_COUNT = 256
MAX_RUN_TOKENS = 255
ROUTER_SILENCE_SECONDS = 1.2
TOKENS, PREFILL, EARLY_TOKENS = range(3)
FINISH_CODES = {None: 0, "stop": 1, "length": 2}
Frame = list[Any]


@dataclass
class Item:
    """One item of a report."""

    handle: int
    epoch: int
    offset: int
    token_ids: list[int]
    finish_reason: str | None = None
    kind: int = TOKENS

    def pack(self) -> bytes:
        fields = (self.handle, self.kind, FINISH_CODES[self.finish_reason], len(self.token_ids), self.epoch)
        return struct.pack(f"<4BII{len(self.token_ids)}I", *fields, self.offset, *self.token_ids)


@dataclass
class Job:
    handle: int
    prompt: list[int]
    max_tokens: int
    is_standby: bool
    token_ids: list[int] = field(default_factory=list)
    token_times: list[float] = field(default_factory=list)
    prefix_count: int = -1
    prefix_checksum: int = 0
    checksum: int = 0
    is_decoding: bool = False
    assignment: Assignment | None = None
    send_offset: int | None = None  # None after a reconnection, until `assign` arrives or the prefix changes.
    is_finish_sent: bool = False
    is_prefill_reported: bool = False

    def set_prefix(self, prefix_offset: int, token_ids: list[int]) -> None:
        """Discard the early tokens if the prefix changes."""
        prefix = self.token_ids[:prefix_offset] + token_ids
        if len(prefix) != self.prefix_count or prefix != self.token_ids[: self.prefix_count]:
            self.token_ids, self.token_times = prefix, []
            self.prefix_count = self.send_offset = len(prefix)
            self.prefix_checksum = self.checksum = extend_checksum(0, self.prompt + prefix)
            self.is_prefill_reported = self.is_finish_sent = False

    def is_complete(self) -> bool:
        return len(self.token_ids) >= min(self.max_tokens, get_answer_length(self.prompt))

    def get_finish_reason(self) -> str | None:
        if not self.is_decoding or not self.is_complete():
            return None
        return "length" if len(self.token_ids) >= self.max_tokens else "stop"

    def is_finished(self) -> bool:
        return self.assignment is not None and self.get_finish_reason() is not None


@dataclass
class Connection:
    url: str
    session: aiohttp.ClientSession
    websocket: aiohttp.ClientWebSocketResponse
    last_frame_time: float = field(default_factory=time.time)
    outbox: asyncio.Queue[Frame | bytes] = field(default_factory=asyncio.Queue)

    def send_frame(self, frame: Frame | bytes) -> None:
        self.outbox.put_nowait(frame)

    async def write_frames(self) -> None:
        with contextlib.suppress(*NETWORK_ERRORS):
            while (frame := await self.outbox.get()) != ["moved"]:
                await self.websocket.send_bytes(frame if isinstance(frame, bytes) else msgspec.msgpack.encode(frame))
            await self.websocket.send_bytes(msgspec.msgpack.encode(frame))
            await self.websocket.close()
        await self.session.close()


class Worker:
    slot_count = SLOT_COUNT
    standby_slot_count = STANDBY_SLOT_COUNT
    ssl_context: ssl.SSLContext | bool = True
    declared_speeds = (20000.0, 1 / STEP_SECONDS)
    step_microseconds = int(STEP_SECONDS * 1e6)
    hello_options: tuple[object, ...] = ()

    def __init__(self, record: WorkerRecord, credential: str, worker_urls: list[str], random: Random) -> None:
        self.record = record
        self.credential = credential
        self.worker_urls = worker_urls
        self.random = random
        self.author_index = parse_author_index(record.worker_id)
        self.jobs: dict[str, Job] = {}
        self.connection: Connection | None = None
        self.sessions: list[aiohttp.ClientSession] = []
        self.connection_number = 0
        self.needs_connection = True
        self.is_hello_sent = False
        self.move_url: str | None = None
        self.step_count = 0
        self.ping: tuple[int, float] | None = None
        self.claimed_epochs: dict[str, int] = {}
        self.claim_times: dict[str, float] = {}
        self.is_awake = asyncio.Event()
        self.is_awake.set()

    async def serve(self) -> None:
        """Serve until cancelled. A cancellation closes the connections without `moved`, as a crash does."""
        try:
            async with asyncio.TaskGroup() as self.tasks:
                self.tasks.create_task(self.maintain_connection())
                while True:
                    await asyncio.sleep(STEP_SECONDS)
                    await self.is_awake.wait()
                    self.run_step()
        finally:
            self.record_fault()
            self.jobs.clear()
            self.connection, self.needs_connection, self.is_hello_sent = None, True, False
            while self.sessions:
                await self.sessions.pop().close()

    def record_fault(self) -> None:
        for job in self.jobs.values():
            if job.assignment:
                job.assignment.fault_time = time.time()

    async def maintain_connection(self) -> None:
        while True:
            await self.is_awake.wait()
            old = self.connection
            last_frame_time = old.last_frame_time if old else time.time()
            if not self.needs_connection and time.time() - last_frame_time < ROUTER_SILENCE_SECONDS:
                await asyncio.sleep(0.02)
                continue
            urls = self.random.sample(self.worker_urls, len(self.worker_urls))
            urls.sort(key=lambda url: (url != self.move_url, old is not None and url == old.url))
            while not await self.connect(urls[0]):
                urls.append(urls.pop(0))
                await asyncio.sleep(0.1)
                await self.is_awake.wait()
            self.record.disconnected_intervals.append((last_frame_time, time.time()))
            if old:
                old.send_frame(["moved"])

    async def connect(self, url: str) -> bool:
        session = aiohttp.ClientSession(headers={"Authorization": f"Bearer {self.credential}"})
        self.sessions = [other for other in self.sessions if not other.closed] + [session]
        try:
            async with asyncio.timeout(0.4):
                connection = Connection(
                    url, session, await session.ws_connect(url, max_msg_size=8 << 20, ssl=self.ssl_context)
                )
        except NETWORK_ERRORS:
            await session.close()
            return False
        self.connection_number += 1
        self.is_hello_sent = True
        capabilities = [self.record.model, self.record.fingerprint, self.slot_count, *self.declared_speeds, 512]
        hello = ["hello", 2, *capabilities, self.connection_number, self.describe_jobs(), self.standby_slot_count]
        connection.send_frame([*hello, *self.hello_options])
        is_welcomed = asyncio.get_running_loop().create_future()
        self.tasks.create_task(connection.write_frames())
        self.tasks.create_task(self.read_frames(connection, is_welcomed))
        await asyncio.wait([is_welcomed], timeout=ROUTER_SILENCE_SECONDS)
        if not is_welcomed.done():
            is_welcomed.set_result(False)
        if not is_welcomed.result():
            connection.send_frame(["moved"])
        return is_welcomed.result()

    def count_prompt_tokens(self, job: Job) -> int:
        return len(job.prompt)

    def describe_jobs(self) -> list[Frame]:
        descriptions = []
        for receipt, job in self.jobs.items():
            epoch = job.assignment.epoch if job.assignment else 0
            token_counts = (job.prefix_count, self.count_prompt_tokens(job))
            descriptions.append([receipt, job.handle, epoch, *token_counts, job.is_finished()])
        return descriptions

    async def read_frames(self, connection: Connection, is_welcomed: asyncio.Future[bool]) -> None:
        try:
            async for message in connection.websocket:
                if message.type != aiohttp.WSMsgType.BINARY:
                    break
                await self.is_awake.wait()
                connection.last_frame_time = time.time()
                frame = msgspec.msgpack.decode(message.data)
                if frame[0] == "welcome" and not is_welcomed.done():
                    self.adopt_connection(connection)
                    is_welcomed.set_result(True)
                elif connection is self.connection:
                    self.handle_frame(connection, frame)
        finally:
            if not is_welcomed.done():
                is_welcomed.set_result(False)
            if connection is self.connection:
                self.needs_connection = True
            await connection.session.close()

    def adopt_connection(self, connection: Connection) -> None:
        self.connection, self.needs_connection, self.is_hello_sent = connection, False, False
        self.record.connections.append((time.time(), connection.url))
        self.move_url = self.ping = None
        for job in self.jobs.values():
            job.send_offset, job.is_prefill_reported = None, False

    def handle_frame(self, connection: Connection, frame: Frame) -> None:
        match frame:
            case ["ping", sequence, *_]:
                self.ping = (sequence, time.time())
            case ["prepare", receipt, _, _, prefix, _, is_standby, *_]:
                self.jobs.pop(receipt, None)
                if self.can_accept_job(is_standby=is_standby):
                    handle = min(set(range(HANDLE_COUNT)) - {job.handle for job in self.jobs.values()})
                    job = self.jobs[receipt] = self.create_job(handle, frame)
                    job.set_prefix(0, prefix)
                    connection.send_frame(["accepted", receipt, handle, self.count_prompt_tokens(job)])
                else:
                    connection.send_frame(["refused", receipt, "full", 0])
            case ["extend", receipt, prefix_offset, prefix, is_decoding, *_]:
                if (job := self.jobs.get(receipt)) and job.assignment is None:
                    job.set_prefix(prefix_offset, prefix)
                    job.is_decoding = is_decoding
            case ["assign", receipt, epoch, prefix_offset, prefix, next_offset, *_]:
                if not self.assign_job(receipt, epoch, prefix_offset, prefix, next_offset):
                    self.jobs.pop(receipt, None)
                    connection.send_frame(["refused", receipt, "unknown_job", 0])
            case ["stop", receipt, *_]:
                self.stop_job(receipt)
            case ["move", url, *_]:
                self.move_url, self.needs_connection = url, True
            case ["claim_result", receipt, status, amount, epoch, *_] if status != "pending":
                self.claim_times.pop(receipt, None)
                self.record.claims.append(Claim(receipt, self.record.worker_id, epoch, status, amount))

    def create_job(self, handle: int, prepare: Frame) -> Job:
        _, _, request, max_tokens, _, _, is_standby, *_ = prepare
        return Job(handle, tokenize_prompt(request), max_tokens, is_standby)

    def can_accept_job(self, *, is_standby: bool = False) -> bool:
        unfinished_jobs = [job for job in self.jobs.values() if not job.is_finished()]
        extra_slot_count = min(self.standby_slot_count, is_standby + sum(job.is_standby for job in unfinished_jobs))
        has_slot = len(unfinished_jobs) < self.slot_count + extra_slot_count
        return not self.is_hello_sent and has_slot and len(self.jobs) < 200

    def assign_job(self, receipt: str, epoch: int, prefix_offset: int, prefix: list[int], next_offset: int) -> bool:
        job = self.jobs.get(receipt)
        if job is None:
            return False
        if job.assignment is None:
            if prefix_offset > job.prefix_count:
                return False
            job.set_prefix(prefix_offset, prefix)
            job.is_decoding = True
            identity = (receipt, self.record.worker_id, job.prompt, epoch)
            job.assignment = Assignment(*identity, job.prefix_count, job.prefix_checksum, time.time(), job.token_times)
            self.record.assignments.append(job.assignment)
        if epoch < job.assignment.epoch:
            return True
        job.send_offset, job.is_finish_sent = next_offset, False
        return epoch == job.assignment.epoch and next_offset <= len(job.token_ids)

    def stop_job(self, receipt: str) -> None:
        job = self.jobs.pop(receipt, None)
        if job and job.assignment:
            job.assignment.stop_time = time.time()
            self.schedule_claim(receipt, job.assignment.epoch, delay_seconds=1)

    def schedule_claim(self, receipt: str, epoch: int, *, delay_seconds: float) -> None:
        self.claimed_epochs[receipt] = epoch
        self.claim_times[receipt] = time.time() + delay_seconds

    def run_step(self) -> None:
        self.step_count += 2
        for job in self.jobs.values():
            self.generate_token(job)
        self.send_report([run for receipt, job in self.jobs.items() for run in self.take_runs(receipt, job)])
        now = time.time()
        due_receipt = next((receipt for receipt, due_time in self.claim_times.items() if due_time <= now), None)
        if due_receipt and self.connection and self.step_count % 4 == 0:
            self.claim_times[due_receipt] = now + 3
            self.connection.send_frame(["claim", due_receipt, self.claimed_epochs[due_receipt]])
        if self.connection and now - self.connection.last_frame_time < 0.7 and self.can_accept_job():
            intervals = self.record.available_intervals
            start_time = intervals.pop()[0] if intervals and now - intervals[-1][1] < 2 * STEP_SECONDS else now
            intervals.append((start_time, now))

    def generate_token(self, job: Job) -> None:
        if job.is_decoding and job.get_finish_reason() is None:
            job.token_ids.append(self.choose_token_id(job))
            job.checksum = extend_checksum(job.checksum, job.token_ids[-1:])
            job.token_times.append(time.time())

    def choose_token_id(self, job: Job) -> int:
        return build_token_id(job.checksum, self.author_index)

    def take_runs(self, receipt: str, job: Job) -> list[Item]:
        if not job.is_decoding or job.send_offset is None or job.is_finish_sent:
            return []
        offset = job.send_offset
        token_ids = job.token_ids[offset : offset + MAX_RUN_TOKENS]
        job.send_offset += len(token_ids)
        finish_reason = job.get_finish_reason() if job.send_offset == len(job.token_ids) else None
        job.is_finish_sent = finish_reason is not None
        if not token_ids and not finish_reason:
            return []
        if job.assignment is None:
            return [Item(job.handle, job.prefix_count, offset, token_ids, finish_reason, EARLY_TOKENS)]
        return [Item(job.handle, job.assignment.epoch, offset, token_ids, finish_reason)]

    def take_prefill_progress(self) -> list[Item]:
        jobs = [job for job in self.jobs.values() if not job.is_prefill_reported]
        for job in jobs:
            job.is_prefill_reported = True
        return [Item(job.handle, 0, self.count_prompt_tokens(job) + job.prefix_count, [], kind=PREFILL) for job in jobs]

    def send_report(self, runs: list[Item]) -> None:
        if self.connection is None:
            return
        ping = (self.ping[0], int(max(0.0, time.time() - self.ping[1]) * 1e6)) if self.ping else (0, 0)
        self.ping = None
        header = struct.pack("<2xHIII", self.step_count % 65536, self.step_microseconds, *ping)
        self.connection.send_frame(header + b"".join(item.pack() for item in self.take_prefill_progress() + runs))
