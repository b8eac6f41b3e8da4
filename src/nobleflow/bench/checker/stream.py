"""Everything that was recorded about one receipt."""

from dataclasses import dataclass, field
from functools import cached_property
from http import HTTPStatus
from typing import NamedTuple

from nobleflow.bench.checker.results import CheckResult
from nobleflow.bench.history import (
    FINGERPRINT_BYTES,
    CancelRecord,
    ClaimRecord,
    EndMarker,
    JobRecord,
    RequestRecord,
    ResponseRecord,
    StreamRead,
)

CLOCK_TOLERANCE_SECONDS = 0.05
"""The largest error between the clocks of two load processes."""


class Epoch(NamedTuple):
    number: int
    worker_id: str
    start_offset: int
    job: JobRecord | None
    """None if the worker never received the assignment."""
    cause: str | None
    """Why the previous epoch ended. None if the admin API's view of the stream was not recorded."""


def count_tokens(fingerprints: bytes) -> int:
    return len(fingerprints) // FINGERPRINT_BYTES


def slice_tokens(fingerprints: bytes, start_offset: int, end_offset: int) -> bytes:
    return fingerprints[start_offset * FINGERPRINT_BYTES : end_offset * FINGERPRINT_BYTES]


def get_end_offset(job: JobRecord) -> int:
    """Return the offset after the last token that `job` generated, whether or not it sent that token."""
    return count_tokens(job.prefix) + job.generated_token_count


def get_job_epoch(job: JobRecord) -> int:
    return job.assigns[0].epoch if job.assigns else 0


@dataclass
class StreamHistory:
    receipt: str
    request: RequestRecord
    result: CheckResult
    retention_seconds: float
    jobs: list[JobRecord] = field(default_factory=list)
    claims: list[ClaimRecord] = field(default_factory=list)
    read: StreamRead | None = None

    def report(
        self, rule: str, message: str, response: ResponseRecord | None = None, time: float | None = None
    ) -> None:
        response = response or next(item for item in self.request.responses if item.receipt)
        self.result.add_violation(rule, self.receipt, message, response.router_id, time or response.sent_at)

    @cached_property
    def responses(self) -> list[ResponseRecord]:
        """The client's connections and the read after the drain, less those that got another receipt."""
        readbacks = [self.read.readback] if self.read and self.read.readback else []
        return [response for response in self.request.responses + readbacks if response.receipt in (None, self.receipt)]

    @cached_property
    def cancels(self) -> list[CancelRecord]:
        return self.request.cancels + ([self.read.cancel] if self.read and self.read.cancel else [])

    @cached_property
    def end(self) -> EndMarker | None:
        """The end marker that arrived first."""
        markers = [response.end for response in self.responses if response.end]
        return min(markers, key=lambda marker: marker.received_at, default=None)

    @cached_property
    def requested_at(self) -> float:
        return min(response.sent_at for response in self.request.responses)

    @cached_property
    def accepted_at(self) -> float:
        times = [response.accepted_at for response in self.responses if response.accepted_at is not None]
        return min(times, default=self.requested_at)

    @cached_property
    def epochs(self) -> list[Epoch]:
        """The assignments that workers received. The admin API adds only those that no worker received."""
        epochs = {}
        if self.read and self.read.stream_view:
            for view in self.read.stream_view.assignments:
                epochs[view.epoch] = Epoch(view.epoch, view.worker_id, view.start_offset, None, view.cause)
        for job in self.jobs:
            if number := get_job_epoch(job):
                cause = epochs[number].cause if number in epochs else None
                epochs[number] = Epoch(number, job.worker_id, count_tokens(job.prefix), job, cause)
        return [epochs[number] for number in sorted(epochs)]

    @cached_property
    def surely_open_until(self) -> float:
        """A time at which the stream cannot have ended yet, as its last worker had not finished."""
        job = self.epochs[-1].job if self.epochs else None
        if self.end and self.end.reason in ("stop", "length") and job and job.output and job.finished_at is not None:
            return min(job.finished_at, self.end.received_at)
        return self.requested_at

    def has_reader(self, start_time: float, end_time: float) -> bool:
        """Return whether one connection that kept up with the stream was open for the whole interval."""
        return self.request.behaviour != "slow" and any(
            response.status == HTTPStatus.OK and response.sent_at <= start_time and end_time <= response.closed_at
            for response in self.request.responses
        )

    def is_retained(self, time: float) -> bool:
        return time < self.surely_open_until + self.retention_seconds
