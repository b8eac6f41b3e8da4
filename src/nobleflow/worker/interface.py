"""The ports of the worker agent: timers, connections, the generator and an observer."""

from collections.abc import Callable, Sequence
from typing import Protocol

from msgspec import Struct

from nobleflow.protocol.worker import ClaimResult, Earnings, RefusalReason, Rejected, ServedModel, Welcome
from nobleflow.worker.context_cache import ContextCache
from nobleflow.worker.job import Job

TIMER_RESOLUTION_SECONDS = 0.002
"""A timer may fire this much early: uvloop rounds both its clock and its delays to milliseconds."""

UNVERIFIED_FINGERPRINT = "unverified"
"""Declared by a back end that needs the model's entry first. Routers refuse it, and send their entries."""


class WorkerError(Exception):
    """The worker cannot continue: the routers rejected it permanently, or its generator is unusable."""


class BackEndUnavailableError(WorkerError):
    """The program that runs the model has not started yet, or has stopped. The worker waits for it."""


class Timer(Protocol):
    def cancel(self) -> None: ...


class Timers(Protocol):
    """An asyncio event loop satisfies this protocol."""

    def call_later(self, delay: float, callback: Callable[[], object], /) -> Timer: ...


class Connection(Protocol):
    def send(self, data: bytes) -> None:
        """Send one binary message. Valid only after `handle_open`."""

    def close(self) -> None:
        """Close after the queued messages, or cancel the dial. The listener receives no further call."""


class ConnectionListener(Protocol):
    """Never called from inside `dial`, `send` or `close`."""

    def handle_tcp_connected(self) -> None:
        """The TLS handshake and the upgrade follow. A connection without those phases need not call it."""

    def handle_open(self) -> None: ...

    def handle_data(self, data: bytes) -> None: ...

    def handle_partial_data(self) -> None:
        """Bytes have arrived that complete no message."""

    def handle_close(self, reason: str, is_permanent: bool = False) -> None:
        """The dial failed or the connection ended. `is_permanent` means that the credential was refused."""


class Dialer(Protocol):
    def dial(self, url: str, listener: ConnectionListener) -> Connection: ...


class GeneratorProfile(Struct, frozen=True):
    """What a worker declares in Hello."""

    model: str
    model_fingerprint: str
    slot_count: int
    prefill_tokens_per_second: float
    decode_tokens_per_second: float
    prefill_chunk_tokens: int
    standby_slot_count: int = 0
    extra_sequence_count: int = 0
    """Jobs beyond the slots, which the generator refuses if its memory is short."""
    shared_context_tokens: int = 0
    """The memory of all slots together, which extra sequences share."""
    capabilities: tuple[str, ...] = ()


class GeneratorListener(Protocol):
    def handle_job_accepted(self, job: Job) -> None:
        """`job.prompt_token_count` is known."""

    def handle_job_failed(self, job: Job, reason: RefusalReason) -> None: ...

    def handle_harmful_job(self, job: Job) -> None:
        """The back end crashed or is blocked, and `job`, which may have been removed, may be the cause."""

    def handle_harmless_job(self, job: Job) -> None:
        """`job` has a long request and was stopped before its acceptance. No report of harm will follow."""

    def handle_step(self, has_tokens: bool, is_urgent: bool) -> None:
        """A step ended, started, or both, and the generator has updated its jobs.

        `is_urgent` marks a job's first or last token, and the start or end of a prefill chunk.
        """


class Generator(Protocol):
    """A model. It writes the prefill position, tokens and finish reason of the jobs that it is given."""

    profile: GeneratorProfile
    step_count: int
    step_end_time: float
    """The predicted monotonic time at which the running step ends; 0 if none runs."""
    cache: ContextCache | None
    """The agent reports its entries, and removes those that expire or whose response is deleted."""

    def start(self, listener: GeneratorListener) -> None: ...

    def prepare_job(self, job: Job) -> None:
        """Accept or fail `job`, then prefill its prompt and prefix."""

    def is_preparing_job(self, job: Job) -> bool:
        """Return whether the back end has answered anything since `prepare_job`. If not, it may have hung earlier."""

    def update_job(self, job: Job) -> None:
        """The prefix, `decodes` or the epoch of `job` changed. Prefill what is missing, and generate if it decodes.

        A changed prefix is a new list, and the job's tokens were discarded. The job may not be accepted yet.
        """

    def remove_job(self, job: Job) -> None: ...


class BackEnd(Protocol):
    """Supplies the generator. The asynchronous methods may raise BackEndUnavailableError, also in an ExceptionGroup."""

    async def create_generator(self) -> Generator: ...

    async def run_generator(self) -> None:
        """Run the generator that was created last, until cancelled."""

    async def adapt_generator(self, models: Sequence[ServedModel]) -> bool:
        """Return whether its profile has changed to match one of `models`. Raise WorkerError to say why it cannot."""


class WorkerObserver:
    """Events for a status display or a recorder. Subclasses override what they need."""

    def handle_connected(self, url: str, welcome: Welcome) -> None:
        pass

    def handle_disconnected(self, reason: str) -> None:
        """The connection was lost, or an attempt failed while there was none."""

    def handle_recovered(self) -> None:
        """The connection of the last `handle_connected` works again, after `handle_disconnected`."""

    def handle_refusal(self, refusal: Rejected) -> None:
        """One router has rejected the worker. The `handle_disconnected` or `handle_rejected` for that follows."""

    def handle_rejected(self, message: str) -> None:
        """The routers refused this worker permanently, and the agent has closed."""

    def handle_duplicate(self, message: str) -> None:
        """Another worker serves with this one's credential, and the agent has closed."""
        self.handle_rejected(message)

    def handle_job_removed(self, job: Job) -> None:
        pass

    def handle_claim_result(self, result: ClaimResult) -> None:
        pass

    def handle_earnings(self, earnings: Earnings) -> None:
        pass
