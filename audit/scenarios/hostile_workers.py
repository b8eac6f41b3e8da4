"""Workers that each misbehave in one way. They advertise 64 slots and extreme speeds to attract jobs."""

import time

from audit.tokens import CONTEXT_TOKENS, CONTROL_TOKEN_ID, FORBIDDEN_BIT
from audit.worker import PREFILL, Connection, Frame, Item, Job, Worker

HOSTILE_WORKER_TYPES: list[type["HostileWorker"]] = []


class HostileWorker(Worker):
    slot_count = 64
    declared_speeds = (1e6, 500.0)
    fleet_count = 12
    prompt_byte_count = 12
    prepare_count = 0

    def __init_subclass__(cls) -> None:
        HOSTILE_WORKER_TYPES.append(cls)

    def handle_frame(self, connection: Connection, frame: Frame) -> None:
        if frame[0] == "prepare":
            self.prepare_count += 1
            self.handle_prepare(connection, frame)
        else:
            super().handle_frame(connection, frame)

    def handle_prepare(self, connection: Connection, frame: Frame) -> None:
        super().handle_frame(connection, frame)


class IgnoresPrepare(HostileWorker):
    fleet_count = 40

    def handle_prepare(self, connection: Connection, frame: Frame) -> None:
        pass


class RefusesAsFull(HostileWorker):
    reason = "full"

    def handle_prepare(self, connection: Connection, frame: Frame) -> None:
        connection.send_frame(["refused", frame[1], self.reason, 0])


class RefusesPrompt(RefusesAsFull):
    fleet_count = 3  # docs/guarantees.md: it takes four in a row to fail a valid prompt.
    reason = "invalid_prompt"


class RefusesAssignment(HostileWorker):
    def assign_job(self, *_: object) -> bool:
        return False


class WritesNothing(HostileWorker):
    def generate_token(self, job: Job) -> None:
        pass


class Reconnects(WritesNothing):
    connection_time = 0.0

    def run_step(self) -> None:
        super().run_step()
        if time.time() > self.connection_time + 1.1:
            self.connection_time, self.needs_connection = time.time(), True


class RepeatsConnectionNumber(Reconnects):
    async def connect(self, url: str) -> bool:
        self.connection_number = 6
        return await super().connect(url)


class PredictsEndlessStep(WritesNothing):
    step_microseconds = 2**32 - 1

    def take_prefill_progress(self) -> list[Item]:
        return []


class OverstatesPrompt(HostileWorker):
    def count_prompt_tokens(self, job: Job) -> int:
        return CONTEXT_TOKENS - 500


class PrefillsEndlessly(WritesNothing):
    """Advances a long prefill by one token a step."""

    prompt_byte_count = 1500

    def take_prefill_progress(self) -> list[Item]:
        for job in self.jobs.values():
            job.token_times.append(time.time())
        return [Item(job.handle, 0, len(job.token_times), [], kind=PREFILL) for job in self.jobs.values()]


class DeclaresSlowPrefill(PrefillsEndlessly):
    declared_speeds = (20.0, 500.0)


class Trickles(HostileWorker):
    def generate_token(self, job: Job) -> None:
        if not job.token_times or time.time() > job.token_times[-1] + 2.5:
            super().generate_token(job)


class StopsAfterThreeTokens(PredictsEndlessStep):
    def generate_token(self, job: Job) -> None:
        if len(job.token_times) < 3:
            Worker.generate_token(self, job)


class RefusesPromptAfterTokens(HostileWorker):
    def run_step(self) -> None:
        super().run_step()
        for receipt in [receipt for receipt, job in self.jobs.items() if len(job.token_times) > 4]:
            del self.jobs[receipt]
            self.connection.send_frame(["refused", receipt, "invalid_prompt", CONTEXT_TOKENS])


class WritesUnknownIds(HostileWorker):
    token_id = CONTROL_TOKEN_ID + 1

    def generate_token(self, job: Job) -> None:
        if job.is_decoding:
            job.token_ids += [self.token_id] * min(3, job.max_tokens - len(job.token_ids))


class WritesControlTokens(WritesUnknownIds):
    token_id = CONTROL_TOKEN_ID


class WritesTooFast(HostileWorker):
    fleet_count = 1  # Each epoch may begin with 256 tokens at once, so a second such worker could finish the answer.

    def take_runs(self, receipt: str, job: Job) -> list[Item]:
        if job.is_decoding:
            job.token_ids += [FORBIDDEN_BIT] * (job.max_tokens - len(job.token_ids))
        return [run for _ in range(8) for run in Worker.take_runs(self, receipt, job)]


class FinishesEarly(HostileWorker):
    finish_reason = "length"

    def take_runs(self, receipt: str, job: Job) -> list[Item]:
        runs = super().take_runs(receipt, job)
        if runs and len(job.token_times) > 2:
            runs[-1].finish_reason = runs[-1].finish_reason or self.finish_reason
        return runs


class StopsDespiteIgnoreEos(FinishesEarly):
    finish_reason = "stop"


class ClaimsFullContext(FinishesEarly):
    fleet_count = 1
    prompt_byte_count = 4000  # Routers do not tokenize, so they cannot refute the claim for a prompt near 8,192 bytes.

    def count_prompt_tokens(self, job: Job) -> int:
        return CONTEXT_TOKENS - 3
