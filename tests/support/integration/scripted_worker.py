"""A worker on a raw WebSocket. It follows the protocol until a test makes it fail or misbehave."""

import asyncio
import contextlib
import itertools
import socket
import struct
from collections.abc import Iterator
from dataclasses import dataclass
from typing import TypeVar

import aiohttp

from nobleflow.localcluster import LocalCluster, RouterNode
from nobleflow.protocol import worker as frames
from nobleflow.protocol.credentials import sign_worker_credential
from nobleflow.protocol.generation import SIMULATED_MODEL
from nobleflow.protocol.simulated_model import FIRST_BYTE_TOKEN_ID
from tests.support.waiting import wait_until

STEP_SECONDS = 0.02
TOKEN_IDS_PER_WORKER = 4000
PROMPT_TOKEN_IDS = [11, 12, 13]

FrameType = TypeVar("FrameType", bound=frames.Frame)


@dataclass
class Job:
    handle: int
    max_tokens: int
    prefix_token_ids: list[int]
    epoch: int = 0
    next_offset: int = 0
    is_attached: bool = False


class ScriptedWorker:
    """Its token ids reveal both their author and their offset: see `build_token_ids`."""

    def __init__(self, cluster: LocalCluster, number: int, slot_count: int) -> None:
        self.worker_id = f"scripted-{number}"
        self.jobs: dict[str, Job] = {}
        self.received_frames: list[frames.RouterFrame] = []
        self.model_name = SIMULATED_MODEL.name
        self.capabilities: tuple[str, ...] = ()
        self.is_generating = True
        """False is a hang: heartbeats continue."""
        self.is_frozen = False
        """True is silence: nothing is sent, and nothing that arrives has an effect."""
        self.offset_limit: int | None = None
        """Tokens from this offset on are withheld while steps continue."""
        self.prompt_token_count = len(PROMPT_TOKEN_IDS)
        self.text = b""
        """If set, the token at each offset is that byte of it."""
        self.ignored_frame_type: type[frames.Frame] | None = None
        self.early_token_count = 0
        """Early tokens that follow each acceptance at once, and so precede the assignment."""
        self.refusal: frames.RefusalReason | None = None
        self.connection_numbers: Iterator[int] = itertools.count(1)
        self._credential = sign_worker_credential(cluster.secrets, self.worker_id, max_slots=2 * slot_count)
        self._first_token_id = (number + 1) * TOKEN_IDS_PER_WORKER
        self._slot_count = slot_count
        self._handles = itertools.cycle(range(frames.MAX_JOBS))
        self._handles_by_receipt: dict[str, int] = {}
        self._step_count = 0
        self._ping: tuple[int, float] | None = None
        self._session = aiohttp.ClientSession()
        self._tasks: list[asyncio.Task[None]] = []

    @property
    def is_disconnected(self) -> bool:
        return self._socket.closed

    def build_token_ids(self, start_offset: int, end_offset: int) -> list[int]:
        if self.text:
            return [FIRST_BYTE_TOKEN_ID + value for value in self.text[start_offset:end_offset]]
        return [self._first_token_id + offset % TOKEN_IDS_PER_WORKER for offset in range(start_offset, end_offset)]

    def build_run(self, receipt: str, epoch: int, offset: int, token_count: int = 1) -> frames.JobRun:
        """A job that was stopped keeps its handle, as on a worker that missed the Stop."""
        handle = self._handles_by_receipt.get(receipt, 0)
        return frames.JobRun(handle, epoch, offset, self.build_token_ids(offset, offset + token_count))

    async def connect(self, router: RouterNode) -> None:
        """Present the current jobs to `router` until it welcomes this worker."""
        await wait_until(lambda: self._attempt_connection(router))

    async def send_bytes(self, data: bytes) -> None:
        with contextlib.suppress(ConnectionError):
            await self._socket.send_bytes(data)

    async def send_frame(self, frame: frames.WorkerFrame) -> None:
        await self.send_bytes(frames.encode_frame(frame))

    async def send_runs(self, *runs: frames.JobRun) -> None:
        await self.send_frame(frames.Report(list(runs), self._step_count, 0.0))

    async def wait_for_frame(self, frame_type: type[FrameType]) -> FrameType:
        """Remove and return the first received frame of `frame_type`."""
        frame = await wait_until(lambda: next((f for f in self.received_frames if isinstance(f, frame_type)), None))
        self.received_frames.remove(frame)
        return frame

    async def claim_payment(self, receipt: str, epoch: int) -> tuple[str, int]:
        """Repeat the claim until the answer is final. Return its status and amount."""
        async with asyncio.timeout(60):
            while True:
                await self.send_frame(frames.Claim(receipt, epoch))
                result = await self.wait_for_frame(frames.ClaimResult)
                if result.receipt == receipt and result.status != "pending":
                    return result.status, result.amount
                await asyncio.sleep(0.2)

    def reset_connection(self) -> None:
        self._socket.get_extra_info("socket").setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        self._socket._writer.transport.abort()

    async def close_connection(self) -> None:
        await self._cancel_tasks()
        await self._socket.close()

    async def close(self) -> None:
        try:
            await self._cancel_tasks()
        finally:
            await self._session.close()

    async def _attempt_connection(self, router: RouterNode) -> bool:
        await self._cancel_tasks()
        self.received_frames.clear()
        headers = {"Authorization": f"Bearer {self._credential}"}
        self._socket = await self._session.ws_connect(router.worker_url, headers=headers)
        statuses = []
        for receipt, job in self.jobs.items():
            job.is_attached = False
            self._handles_by_receipt[receipt] = job.handle
            prefix_count, is_finished = len(job.prefix_token_ids), job.next_offset == job.max_tokens
            statuses.append(
                frames.JobStatus(receipt, job.handle, job.epoch, prefix_count, self.prompt_token_count, is_finished)
            )
        model, connection_number = SIMULATED_MODEL, next(self.connection_numbers)
        speeds = (100_000.0, 1 / STEP_SECONDS, 512)
        await self.send_frame(
            frames.Hello(
                frames.PROTOCOL_VERSION,
                self.model_name,
                model.fingerprint,
                self._slot_count,
                *speeds,
                connection_number,
                statuses,
                capabilities=self.capabilities,
            )
        )
        self._tasks = [asyncio.create_task(self._receive_frames()), asyncio.create_task(self._run_steps())]
        await wait_until(lambda: self.received_frames)
        return isinstance(self.received_frames[0], frames.Welcome)

    async def _cancel_tasks(self) -> None:
        while self._tasks:
            task = self._tasks.pop()
            task.cancel()
            with contextlib.suppress(asyncio.CancelledError):
                await task

    async def _receive_frames(self) -> None:
        async for message in self._socket:
            if message.type == aiohttp.WSMsgType.BINARY:
                frame = frames.decode_router_frame(message.data)
                self.received_frames.append(frame)
                if not self.is_frozen and type(frame) is not self.ignored_frame_type:
                    await self._handle_frame(frame)

    async def _handle_frame(self, frame: frames.RouterFrame) -> None:
        match frame:
            case frames.Ping():
                self._ping = frame.sequence, asyncio.get_running_loop().time()
            case frames.Prepare() if self.refusal:
                await self.send_frame(frames.Refused(frame.receipt, self.refusal))
            case frames.Prepare():
                handle = self._handles_by_receipt[frame.receipt] = next(self._handles)
                self.jobs[frame.receipt] = Job(handle, frame.max_tokens, frame.prefix_token_ids)
                await self.send_frame(frames.Accepted(frame.receipt, handle, self.prompt_token_count))
                progress = frames.PrefillProgress(handle, self.prompt_token_count + len(frame.prefix_token_ids))
                await self.send_frame(frames.Report([], self._step_count, 0.0, [progress]))
                if self.early_token_count:
                    run = self.build_run(frame.receipt, 0, len(frame.prefix_token_ids), self.early_token_count)
                    run.early_prefix_token_count = len(frame.prefix_token_ids)
                    await self.send_runs(run)
            case frames.Extend() if job := self.jobs.get(frame.receipt):
                job.prefix_token_ids = job.prefix_token_ids[: frame.prefix_offset] + frame.prefix_token_ids
            case frames.Assign() if job := self.jobs.get(frame.receipt):
                if not job.epoch:
                    job.prefix_token_ids = job.prefix_token_ids[: frame.prefix_offset] + frame.prefix_token_ids
                job.epoch, job.next_offset, job.is_attached = frame.epoch, frame.next_offset, True
            case frames.Assign():
                await self.send_frame(frames.Refused(frame.receipt, "unknown_job"))
            case frames.Stop():
                self.jobs.pop(frame.receipt, None)

    async def _run_steps(self) -> None:
        while True:
            await asyncio.sleep(STEP_SECONDS)
            if self.is_frozen:
                continue
            self._step_count += self.is_generating
            report = frames.Report(self._generate_runs() if self.is_generating else [], self._step_count, STEP_SECONDS)
            if self._ping:
                report.ping_sequence, received_at = self._ping
                report.ping_delay_seconds, self._ping = asyncio.get_running_loop().time() - received_at, None
            await self.send_frame(report)

    def _generate_runs(self) -> list[frames.JobRun]:
        runs = []
        for receipt, job in self.jobs.items():
            if job.is_attached and job.next_offset not in (job.max_tokens, self.offset_limit):
                runs.append(self.build_run(receipt, job.epoch, job.next_offset))
                job.next_offset += 1
                runs[-1].finish_reason = "length" if job.next_offset == job.max_tokens else None
        return runs
