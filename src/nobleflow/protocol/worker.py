"""Frames between a worker and its router: one MessagePack array per binary WebSocket message, the tag first.

A job is one stream on one worker. `Prepare` creates it and starts the prefill, `Assign` gives it an epoch and
lets it emit, and `Stop` deletes it. The worker keeps a job's tokens until `Stop`, also across connections and
after the job has finished and freed its slot, so tokens need no acknowledgement.
"""

from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from nobleflow.protocol.generation import FinishReason, TokenId, TokenText

PROTOCOL_VERSION = 1
WORKER_PATH = "/v1/worker"
MAX_WORKER_FRAME_BYTES = 1 << 20
MAX_ROUTER_FRAME_BYTES = 8 << 20
MAX_SLOTS = 64
MAX_JOBS = 256
MAX_RUN_TOKENS = 512
MAX_CLAIMS_PER_SECOND = 20
MAX_CLAIM_BURST = MAX_JOBS

PING_INTERVAL_SECONDS = 0.5
ROUTER_TIMEOUT_SECONDS = 1.5
"""A worker that receives no frame for this long connects to another router."""
REPORT_INTERVAL_SECONDS = 0.1
"""The longest time between two reports of a worker that has an unfinished job."""

Count = Annotated[int, Meta(ge=0, lt=1 << 31)]
Seconds = Annotated[float, Meta(ge=0, le=3600)]
Speed = Annotated[float, Meta(ge=0.01, le=1e9)]
Name = Annotated[str, Meta(max_length=128)]
RefusalReason = Literal["full", "departing", "invalid_request", "unknown_job", "failed"]
ClaimStatus = Literal["paid", "pending", "fenced", "expired"]


class Frame(Struct, array_like=True, gc=False):
    pass


# Worker to router.


class JobStatus(Frame):
    receipt: Name
    epoch: Count
    """0 until the job is assigned."""
    prefix_token_count: Count
    """Answer tokens that the job received as its prefix."""
    prompt_token_count: Count
    is_finished: bool


class Hello(Frame, tag="hello"):
    """The first frame of a connection. The listed jobs send no tokens on it until `Assign` arrives on it."""

    protocol_version: int
    model: Name
    model_fingerprint: Name
    slot_count: Annotated[int, Meta(ge=1, le=MAX_SLOTS)]
    prefill_tokens_per_second: Speed
    decode_tokens_per_second: Speed
    prefill_chunk_tokens: Annotated[int, Meta(ge=1, lt=1 << 31)]
    connection_number: Count
    """Rises with each connection, so that news from an earlier connection can be ignored."""
    jobs: Annotated[list[JobStatus], Meta(max_length=MAX_JOBS)]


class Accepted(Frame, tag="accepted"):
    """The answer to `Prepare`, sent at once: the job has a slot."""

    receipt: Name
    prompt_token_count: Count


class Refused(Frame, tag="refused"):
    """The worker has no such job: it refuses `Prepare`, cannot follow `Assign`, or its generator failed."""

    receipt: Name
    reason: RefusalReason


class JobRun(Frame):
    """Consecutive tokens that end on a character boundary. Empty only if `finish_reason` is set."""

    receipt: Name
    epoch: Count
    offset: Count
    token_ids: Annotated[list[TokenId], Meta(max_length=MAX_RUN_TOKENS)]
    texts: Annotated[list[TokenText], Meta(max_length=MAX_RUN_TOKENS)]
    finish_reason: FinishReason | None = None


class PrefillProgress(Frame):
    receipt: Name
    position: Count
    """Context tokens whose prefill is complete."""


class Report(Frame, tag="report"):
    """Tokens, progress and the heartbeat in one frame.

    It is sent at once for an epoch's first token, a job's last token, a resend, and the start and end of a prefill
    chunk. Other tokens wait at most `Ping.hold_seconds`.
    """

    runs: Annotated[list[JobRun], Meta(max_length=MAX_JOBS)]
    step_count: Annotated[int, Meta(ge=0)]
    """Rises whenever the generator starts or completes a step."""
    step_seconds: Seconds
    """Predicted remaining time of the running step; 0 if none runs."""
    prefills: Annotated[list[PrefillProgress], Meta(max_length=MAX_JOBS)] = []
    """The jobs whose position changed since the previous report."""
    ping_sequence: Count = 0
    """Echoes a `Ping` once, in the first report after it; otherwise 0."""
    ping_delay_seconds: Seconds = 0.0
    """How long that echo waited at the worker."""


class Notice(Frame, tag="notice"):
    """The worker will leave soon. It refuses new jobs and continues its current ones until they are stopped."""


class Moved(Frame, tag="moved"):
    """The last frame of a connection that the worker gives up while it keeps its jobs."""


class Claim(Frame, tag="claim"):
    """A question about pay. It moves no money."""

    receipt: Name
    epoch: Count


WorkerFrame = Hello | Accepted | Refused | Report | Notice | Moved | Claim


# Router to worker.


class Welcome(Frame, tag="welcome"):
    worker_id: str
    router_id: str
    router_urls: list[str]
    """Worker endpoints of the live routers, for reconnection."""


class Ping(Frame, tag="ping"):
    sequence: int
    hold_seconds: float
    """The longest time that a token may wait for more tokens to share its frame."""
    idle_report_interval_seconds: float
    """Replaces REPORT_INTERVAL_SECONDS while the worker has no unfinished job."""


class Prepare(Frame, tag="prepare"):
    """Take a slot and prefill the prompt and the prefix. Emit nothing. It replaces any job of that receipt."""

    receipt: str
    request: msgspec.Raw
    """A GenerationRequest, as a nested map."""
    max_tokens: int
    """The limit on the whole answer, the prefix included."""
    prefix_token_ids: list[int]


class Assign(Frame, tag="assign"):
    """Emit under `epoch`, and send every token from `next_offset` on, again if it was sent before.

    The first `Assign` of a job completes its prefix: `prefix_token_ids` are the answer's tokens from `prefix_offset`
    up to the epoch's start offset. A repeat with the same epoch only requests the resend.
    """

    receipt: str
    epoch: int
    prefix_offset: int
    prefix_token_ids: list[int]
    next_offset: int


class Stop(Frame, tag="stop"):
    """Delete the job: its stream ended, it was replaced, or it is no longer needed as a standby."""

    receipt: str


class Move(Frame, tag="move"):
    """Connect to `router_url`, or to any other router if None. Keep using this connection until that succeeds."""

    router_url: str | None


class ClaimResult(Frame, tag="claim_result"):
    receipt: str
    status: ClaimStatus
    amount: int


class Rejected(Frame, tag="rejected"):
    """The router closes the connection. Reconnecting cannot succeed if `is_permanent`."""

    message: str
    is_permanent: bool


RouterFrame = Welcome | Ping | Prepare | Assign | Stop | Move | ClaimResult | Rejected

encode_frame = msgspec.msgpack.Encoder().encode
decode_worker_frame = msgspec.msgpack.Decoder(WorkerFrame).decode
decode_router_frame = msgspec.msgpack.Decoder(RouterFrame).decode
