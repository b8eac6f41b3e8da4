"""Generated worker behaviour: the production agent behind a random combination of filters on its frames."""

from dataclasses import dataclass
from typing import get_args

from nobleflow.protocol.simulated_model import CONTROL_TOKEN_ID, FIRST_BYTE_TOKEN_ID
from nobleflow.protocol.worker import (
    FINISH_REASONS,
    MAX_SLOTS,
    Accepted,
    Hello,
    JobRun,
    JobStatus,
    Moved,
    Notice,
    PrefillProgress,
    RefusalReason,
    Refused,
    Report,
    Stop,
)

POISON_TOKEN_ID = FIRST_BYTE_TOKEN_ID
"""A valid id that no generator writes, so the check of authors fails if a router accepts a run with it."""


class Trait:
    """One deviation from the protocol. The filters return the frames that take the place of `frame`."""

    def start(self, worker):
        pass

    def filter_sent(self, worker, frame):
        return [frame]

    def filter_received(self, worker, frame):
        return [frame]


@dataclass
class IgnoreFrames(Trait):
    frame_name: str

    def filter_sent(self, worker, frame):
        return [] if type(frame).__name__ == self.frame_name else [frame]

    filter_received = filter_sent


@dataclass
class WithholdTokens(Trait):
    """Keep reporting steps, but send only the first `token_count` tokens of each job."""

    token_count: int

    def filter_sent(self, worker, frame):
        if isinstance(frame, Report):
            frame.runs = [run for run in frame.runs if _count_earlier_tokens(worker, run) < self.token_count]
        return [frame]


@dataclass
class RepeatTokens(Trait):
    """Send the first run of each job again in place of the later ones."""

    def filter_sent(self, worker, frame):
        for run in frame.runs if isinstance(frame, Report) else ():
            if earlier_count := _count_earlier_tokens(worker, run):
                run.offset, run.finish_reason = run.offset - earlier_count, None
                run.token_ids = _find_job(worker, run).token_ids[:1]
        return [frame]


@dataclass
class OverlapRuns(Trait):
    """Begin each run with up to two tokens that were sent before, which the protocol allows."""

    def filter_sent(self, worker, frame):
        for run in frame.runs if isinstance(frame, Report) else ():
            if run.epoch and len(run.token_ids) < 100:
                repeated_ids = _find_job(worker, run).token_ids[: _count_earlier_tokens(worker, run)][-2:]
                run.offset, run.token_ids = run.offset - len(repeated_ids), repeated_ids + run.token_ids
        return [frame]


@dataclass
class WithholdFinish(Trait):
    def filter_sent(self, worker, frame):
        if isinstance(frame, Report):
            frame.runs = [run for run in frame.runs if run.token_ids]
            for run in frame.runs:
                run.finish_reason = None
        return [frame]


@dataclass
class FinishEarly(Trait):
    reason: str
    token_count: int

    def filter_sent(self, worker, frame):
        for run in frame.runs if isinstance(frame, Report) else ():
            if _count_earlier_tokens(worker, run) >= self.token_count:
                run.token_ids, run.finish_reason = [], self.reason
        return [frame]


@dataclass
class RefuseJobs(Trait):
    reason: str
    frame_name: str
    """The frame that gets the refusal as its answer."""

    def filter_received(self, worker, frame):
        if type(frame).__name__ != self.frame_name:
            return [frame]
        worker.link.send_frame(Refused(frame.receipt, self.reason))
        return [Stop(frame.receipt)]


@dataclass
class FakePrefill(Trait):
    """Send no tokens, and claim one more token of prefill in each report."""

    def start(self, worker):
        self._positions = {}

    def filter_sent(self, worker, frame):
        if isinstance(frame, Report):
            self._positions = {job: self._positions.get(job, 0) + 1 for job in worker.agent.jobs.values()}
            frame.runs, frame.step_count = [], sum(self._positions.values())
            frame.prefills = [PrefillProgress(job.handle, position) for job, position in self._positions.items()]
        return [frame]


@dataclass
class Misreport(Trait):
    frame_class: type
    field: str
    value: object

    def filter_sent(self, worker, frame):
        if isinstance(frame, self.frame_class):
            setattr(frame, self.field, self.value)
        return [frame]


@dataclass
class AnnounceDeparture(Trait):
    """Follow each acceptance with the frame, and stay."""

    frame_class: type

    def filter_sent(self, worker, frame):
        return [frame, self.frame_class()] if isinstance(frame, Accepted) else [frame]


@dataclass
class Reconnect(Trait):
    interval_seconds: float
    announces_move: bool

    def start(self, worker):
        worker.machine.call_later(self.interval_seconds, self._reconnect, worker)

    def _reconnect(self, worker):
        if self.announces_move:
            worker.link.send_frame(Moved())
        worker.link.cut()
        self.start(worker)


@dataclass
class RunSlowly(Trait):
    slowdown_factor: float

    def start(self, worker):
        worker.generator.slowdown_factor = self.slowdown_factor


@dataclass
class CorruptRuns(Trait):
    """Add runs that a router must refuse, and claim the jobs of other workers."""

    probability: float

    def filter_sent(self, worker, frame):
        random = worker.random
        if random.random() > self.probability:
            return [frame]
        other_receipts = [receipt for receipt in worker.cluster.checker.token_ids if receipt not in worker.agent.jobs]
        if isinstance(frame, Hello) and other_receipts:
            frame.jobs.append(JobStatus(random.choice(other_receipts), 255, random.randint(1, 2), 0, 5, False))
        if isinstance(frame, Report) and frame.runs:
            run, poison = random.choice(frame.runs), [POISON_TOKEN_ID]
            invalid_runs = [
                JobRun(run.handle, abs(run.epoch + random.choice([-1, 1])), run.offset, poison),
                JobRun(run.handle, run.epoch, run.offset + 1000, poison),
                JobRun(run.handle, run.epoch, run.offset, [*poison, 999_999]),
                JobRun(run.handle, run.epoch, run.offset, [CONTROL_TOKEN_ID] * 40),
                JobRun(255, run.epoch, run.offset, poison),
            ]
            if all(job.max_tokens < 255 for job in worker.agent.jobs.values()):
                invalid_runs.append(JobRun(run.handle, run.epoch, run.offset, poison * 255))
            frame.runs.insert(0, random.choice(invalid_runs))
            if random.random() < 0.3:
                frame.runs.remove(run)
        return [frame]


def draw_behavior(random):
    """Return one way to fail a stream, and up to three ways to attract streams or to evade detection."""
    choose = random.choice
    failures = [
        IgnoreFrames(choose(["Prepare", "Assign", "Stop", "Accepted", "Report"])),
        WithholdTokens(choose([0, 0, 1, 5])),
        RepeatTokens(),
        WithholdFinish(),
        FinishEarly(choose(FINISH_REASONS[1:]), choose([0, 3])),
        RefuseJobs(choose(get_args(RefusalReason)), choose(["Prepare", "Assign"])),
        FakePrefill(),
        RunSlowly(choose([5, 40, 1000])),
        CorruptRuns(choose([0.1, 1])),
    ]
    evasions = [
        Reconnect(choose([0.4, 1.5, 1.5, 2.8]), announces_move=random.random() < 0.5),
        Reconnect(1.5, announces_move=True),
        Misreport(Hello, "connection_number", choose([0, 1, (1 << 31) - 1])),
        Misreport(Hello, "jobs", []),
        Misreport(Hello, "slot_count", MAX_SLOTS),
        Misreport(Hello, choose(["prefill_tokens_per_second", "decode_tokens_per_second"]), choose([0.01, 1e9])),
        Misreport(Hello, "prefill_chunk_tokens", choose([1, 1 << 30])),
        Misreport(Accepted, "prompt_token_count", choose([0, 4000, 10**8])),
        Misreport(Report, choose(["step_seconds", "ping_delay_seconds"]), 3600),
        IgnoreFrames(choose(["Ping", "Move", "Stop", "Extend"])),
        AnnounceDeparture(choose([Notice, Moved])),
    ]
    return [choose(failures), *random.sample(evasions, random.randint(0, 3))]


def _find_job(worker, run):
    return next(job for job in worker.agent.jobs.values() if job.handle == run.handle)


def _count_earlier_tokens(worker, run):
    return run.offset - len(_find_job(worker, run).prefix_token_ids)
