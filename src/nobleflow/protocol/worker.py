"""Frames between a worker and its router: one per binary WebSocket message.

`Report` is packed into fixed fields. Every other frame is a MessagePack array, the tag first.

A job is one stream on one worker. `Prepare` creates it and starts the prefill, `Assign` gives it an epoch and
lets it emit, and `Stop` deletes it. The worker keeps a job's tokens until `Stop`, also across connections and
after the job has finished and freed its slot, so tokens need no acknowledgement.
"""

import re
import struct
from collections.abc import Sequence
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from nobleflow.protocol.generation import (
    AUDITABLE,
    GRAMMAR,
    ChatMessage,
    FingerprintParts,
    FinishReason,
    ModelConfig,
    encode_tool_prompts,
)
from nobleflow.protocol.model_source import ModelSource
from nobleflow.protocol.standing import WorkerStatus

PROTOCOL_VERSION = 2
WORKER_PATH = "/v1/worker"
MAX_WORKER_FRAME_BYTES = 64 << 10
MAX_ROUTER_FRAME_BYTES = 8 << 20
MAX_SLOTS = 64
MAX_JOBS = 256
MAX_RUN_TOKENS = 255
EMPTY_TOKEN_ALLOWANCE = 8
TOKENS_PER_EMPTY_TOKEN = 8
"""Beyond the allowance, at most one in this many tokens of an epoch may render nothing."""
MAX_CLAIMS_PER_SECOND = 20
MAX_CLAIM_BURST = MAX_JOBS
CONTEXT_CACHE = "context_cache"
"""The capability of a worker that sends `CacheReport` and obeys `Forget`. No stream requires it."""
MAX_CACHE_ENTRIES = 256
MAX_CACHE_ENTRY_AGE_SECONDS = 1800.0

PING_INTERVAL_SECONDS = 0.5
ROUTER_TIMEOUT_SECONDS = 1.2
"""A worker that receives no frame for this long connects to another router."""
REPORT_INTERVAL_SECONDS = 0.1
"""The longest time between two reports of a worker that has an unfinished job."""
PREPARING_INTERVAL_SECONDS = 0.2
SPARE_FRAME = msgspec.msgpack.encode(["spare"])
"""Keeps a connection open without Hello, until the worker's router fails."""
SPARE_INTERVAL_SECONDS = 15.0
"""The longest time between two of them. Proxies close a connection that is idle for 30 s."""
INQUIRY_TIMEOUT_SECONDS = 3.0
"""From the dial of an inquiry until its answer."""
MOVE_HERE_FRAME = msgspec.msgpack.encode(["move_here"])

Count = Annotated[int, Meta(ge=0, lt=1 << 31)]
Handle = Annotated[int, Meta(ge=0, lt=MAX_JOBS)]
"""Names a job in reports. The worker chooses it, and may reuse it once the job is deleted."""
Speed = Annotated[float, Meta(ge=0.01, le=1e9)]
Name = Annotated[str, Meta(max_length=128)]
RefusalReason = Literal["full", "departing", "invalid_prompt", "invalid_request", "unknown_job", "failed"]
ClaimStatus = Literal["paid", "pending", "fenced", "expired", "refused"]


class Frame(Struct, array_like=True, gc=False):
    pass


# Worker to router.


class JobStatus(Frame):
    receipt: Name
    handle: Handle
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
    standby_slot_count: Annotated[int, Meta(ge=0, le=MAX_SLOTS)] = 0
    """Further slots that only warm standbys may take."""
    outlasts_refusals: bool = False
    """One router's permanent refusal does not end it, so it may be told of routers that lack its model."""
    answers_stopped_jobs: bool = False
    """It answers the `Prepare` of a long request even after `Stop`."""
    extra_sequence_count: Annotated[int, Meta(ge=0, le=MAX_SLOTS)] = 0
    """Further jobs that it accepts if the prompts plus `max_tokens` of all its streams fit `shared_context_tokens`."""
    shared_context_tokens: Count = 0
    capabilities: Annotated[tuple[Name, ...], Meta(max_length=32)] = ()
    """Routers ignore those that are not in their CAPABILITIES."""
    follows_timeout: bool = False
    """Its previous connection fell silent, so its own network may be losing packets."""
    instance_id: Count = 0
    """Random for each run of the worker, which tells a reconnection from a second worker. 0 is unknown."""
    relays_inquiries: bool = False
    """It understands `Inquire`."""


class Inquiry(Frame, tag="inquiry"):
    """Precedes `Hello` on the connection that an `Inquire` asked for. The router sends `MoveHere`, or closes it."""

    protocol_version: int
    payload: bytes


class Accepted(Frame, tag="accepted"):
    """The answer to `Prepare`, sent at once: the job has a slot."""

    receipt: Name
    handle: Handle
    prompt_token_count: Count
    cached_token_count: Count = 0
    """The context's leading tokens that need no prefill."""
    copy_seconds: Annotated[float, Meta(ge=0, le=3600)] = 0.0
    """The predicted time to save and restore contexts before the prefill starts."""


class Refused(Frame, tag="refused"):
    """The worker has no such job: it refuses `Prepare`, cannot follow `Assign`, or its generator failed."""

    receipt: Name
    reason: RefusalReason
    prompt_token_count: Count = 0
    is_harmful: bool = False
    """With `failed`: the back end crashed while it worked on this job, or tokenizing exceeded its timeout."""


class Preparing(Frame, tag="preparing"):
    """The worker is receiving a long frame or tokenizing, so its answer to `Prepare` will be late."""


class JobRun(Frame):
    """Consecutive tokens. Empty only if `finish_reason` is set."""

    handle: int
    epoch: int
    offset: int
    token_ids: list[int]
    finish_reason: FinishReason | None = None
    early_prefix_token_count: int | None = None
    """Set instead of `epoch` for early tokens: the length of the prefix that they continue. See Extend."""


class PrefillProgress(Frame):
    handle: int
    position: int
    """Context tokens whose prefill is complete."""


class Report(Frame):
    """Tokens, progress and the heartbeat in one frame.

    It is sent at once for an epoch's first token, a job's last token, a resend, and the start and end of a prefill
    chunk. Other tokens wait at most `Ping.hold_seconds`, or for `Ping.send_window`.
    """

    runs: list[JobRun]
    step_count: int
    """Rises whenever the generator starts or completes a step. It is sent modulo 65,536."""
    step_seconds: float
    """Predicted remaining time of the running step; 0 if none runs."""
    prefills: list[PrefillProgress] = []
    """The jobs whose position changed since the previous report."""
    ping_sequence: int = 0
    """Echoes a `Ping` once, in the first report after it; otherwise 0."""
    ping_delay_seconds: float = 0.0
    """How long that echo waited at the worker."""


class Notice(Frame, tag="notice"):
    """The worker will leave soon. It refuses new jobs and continues its current ones until they are stopped."""


class Moved(Frame, tag="moved"):
    """The last frame of a connection that the worker gives up while it keeps its jobs."""


class Claim(Frame, tag="claim"):
    """A question about pay. It moves no money."""

    receipt: Name
    epoch: Count


class CachedContext(Frame):
    receipt: Name
    """Of the job that left it."""
    token_count: Count


class CacheReport(Frame, tag="cache"):
    """The changes of the worker's cache. A connection's first report lists all entries."""

    added: Annotated[list[CachedContext], Meta(max_length=MAX_CACHE_ENTRIES)]
    removed_receipts: Annotated[list[Name], Meta(max_length=MAX_CACHE_ENTRIES)]


ControlFrame = Hello | Inquiry | Accepted | Refused | Preparing | Notice | Moved | Claim | CacheReport
WorkerFrame = ControlFrame | Report


# Router to worker.


class Welcome(Frame, tag="welcome"):
    worker_id: str
    router_id: str
    router_urls: list[str]
    """Worker endpoints of the live routers, for reconnection."""
    spare_url: str | None = None
    """Another router, to which the worker may keep an idle connection."""
    reads_preparing: bool = False
    """A router of an earlier release would close the connection for a `Preparing`."""
    reads_cache_reports: bool = False


class SendWindow(Frame):
    """Recurs with a period. A token that is generated outside a window may wait until the next one starts."""

    period_seconds: Annotated[float, Meta(ge=0.001, le=60)]
    delay_seconds: Annotated[float, Meta(ge=0, le=60)]
    """From the arrival of the `Ping` until a window starts."""
    duration_seconds: Annotated[float, Meta(ge=0, le=60)]


class Ping(Frame, tag="ping"):
    sequence: int
    hold_seconds: float
    """The longest time that a token may wait for more tokens to share its frame."""
    idle_report_interval_seconds: float
    """Replaces REPORT_INTERVAL_SECONDS while the worker has no unfinished job."""
    send_window: SendWindow | None = None
    """The router reads this connection only at the end of each window, so earlier frames would arrive no sooner."""


class Prepare(Frame, tag="prepare"):
    """Take a slot and prefill the prompt and the prefix. Emit nothing. It replaces any job of that receipt."""

    receipt: str
    request: msgspec.Raw
    """A GenerationRequest, as a nested map."""
    max_tokens: int
    """The limit on the whole answer, the prefix included."""
    prefix_token_ids: list[int]
    max_chunk_seconds: float = 0.0
    """While other jobs decode, no prefill chunk of this job should last longer. 0 is no limit."""
    is_standby: bool = False
    """The job may take a standby slot, and its prefill yields to that of other jobs until it decodes."""
    cache_scope: bytes = b""
    """A prompt cache may be reused only between jobs of one scope. The empty scope shares nothing."""
    reuse_probability: float = 0.0
    """That a later request continues this context, and reaches a router that knows of its entry."""


class Extend(Frame, tag="extend"):
    """Replace the prefix of a job without an epoch from `prefix_offset` on, and prefill it.

    With `decodes`, the job generates and sends early tokens. They are discarded whenever its prefix changes.
    """

    receipt: str
    prefix_offset: int
    prefix_token_ids: list[int]
    decodes: bool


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


class Forget(Frame, tag="forget"):
    """Erase these reported entries from the cache, because their responses were or may have been deleted."""

    receipts: list[str]


class Move(Frame, tag="move"):
    """Connect to `router_url`, or to any other router if None. Keep using this connection until that succeeds."""

    router_url: str | None
    prefers_spare: bool = False
    """A worker that has a spare connection should use it, wherever it leads."""


class Inquire(Frame, tag="inquire"):
    """Open another connection to `router_url`, which this router cannot reach, and send `payload` as an `Inquiry`."""

    router_url: str
    payload: bytes


class MoveHere(Frame, tag="move_here"):
    """The answer to an `Inquiry`. Send `Hello` on this connection, unless a job has begun since the `Inquire`."""


class ClaimResult(Frame, tag="claim_result"):
    receipt: str
    status: ClaimStatus
    amount: int
    epoch: int
    """Of the claim. A worker that was preempted can hold a later epoch of the same receipt."""
    cause: str | None = None
    """With `fenced`: why the worker earns nothing."""


class Earnings(Frame, tag="earnings"):
    """The ledger's totals over the worker's lifetime. Sent within seconds of `Hello`, and then every few minutes."""

    earned: int
    paid_out: int
    clawed_back: int
    renewed_credential: str | None = None
    """Set while the connection's credential has an older signing secret. The worker stores it and reconnects."""
    standing: WorkerStatus | None = None
    """The frame is also sent when the worker's quarantine or slot limit changes."""


class ServedModel(Frame):
    name: str
    fingerprint: str
    context_tokens: int
    """The value that `fingerprint` covers."""
    fingerprint_parts: FingerprintParts | None
    source: ModelSource | None = None


class Rejected(Frame, tag="rejected"):
    """The router closes the connection. Reconnecting cannot succeed if `is_permanent`."""

    message: str
    is_permanent: bool
    served_models: list[ServedModel] = []
    """Set if the model or the fingerprint of Hello is the cause."""
    is_duplicate: bool = False
    """Another worker serves with this credential. Each reconnection would lengthen the quarantine of both."""


RouterFrame = (
    Welcome
    | Ping
    | Prepare
    | Extend
    | Assign
    | Stop
    | Forget
    | Move
    | Inquire
    | MoveHere
    | ClaimResult
    | Earnings
    | Rejected
)

REPORT_TAG = 0
"""The first byte of a report. No MessagePack array begins with it."""
REPORT_HEADER = struct.Struct("<BxHIII")
"""The tag, the step count, the step's microseconds, the ping's sequence and its delay in microseconds."""
ITEM_HEADER = struct.Struct("<BBBBII")
"""The handle, the kind, the finish code, the token count, the epoch and the offset. Token ids follow, as uint32."""
TOKENS_KIND, PREFILL_KIND, EARLY_TOKENS_KIND = range(3)
FINISH_REASONS: tuple[FinishReason | None, ...] = (None, "stop", "length")
"""By finish code."""

_MAX_SHORT_REQUEST_BYTES = 16 << 10
_TOKEN_IDS_KEY = msgspec.msgpack.encode("prompt_token_ids")
_WORD_BOUNDARY = re.compile(r"[ \t\r\n]|[\u3041-\u3096\u4e00-\u9fa5][\u3001\u3002\uff0c]")
"""Whitespace, or a comma or full stop after a Chinese or Japanese letter. `bloom` splits at no other such mark."""
_PHRASE_BOUNDARY = re.compile(r"[\t-\r!-@\[-`{-~\u060c\u06d4\u0964\u3001\u3002\uff0c]|  ")
"""Punctuation, a digit or other whitespace. `exaone-moe` matches letters and single spaces as one word."""
_BLOCK_LENGTH = 768
"""A word of twice this length covers a block. 27,000 letters overflow a stack of 8 MiB, so 1,700 one of 512 KiB."""


class _RequestMessages(Struct, gc=False):
    """The text of a `GenerationRequest`. The decoder skips `prompt_token_ids`, and creates no object for them."""

    messages: list[ChatMessage] | None = None
    tools: str | None = None

    def join_text(self) -> str:
        messages = self.messages or ()
        arguments = [call.function.arguments for message in messages for call in message.tool_calls or ()]
        return "".join([*(message.content for message in messages), *arguments, self.tools or ""])


_decode_messages = msgspec.msgpack.Decoder(_RequestMessages).decode
_encode_msgpack = msgspec.msgpack.Encoder().encode
decode_control_frame = msgspec.msgpack.Decoder(ControlFrame).decode
decode_router_frame = msgspec.msgpack.Decoder(RouterFrame).decode


def encode_frame(frame: WorkerFrame | RouterFrame) -> bytes:
    return _encode_report(frame) if type(frame) is Report else _encode_msgpack(frame)


def has_token_id_prompt(encoded_request: bytes | msgspec.Raw) -> bool:
    """Look only at the first key of a router's encoding. To skip the ids, a decoder would have to read each."""
    data = memoryview(encoded_request)
    header_bytes = 3 if bytes(data[:1]) == b"\xde" else 1  # As from 16 fields on.
    return data[header_bytes : header_bytes + len(_TOKEN_IDS_KEY)] == _TOKEN_IDS_KEY


def is_long_request(encoded_request: bytes | msgspec.Raw) -> bool:
    """Whether the request or one of its words is so long that it may overflow a tokenizer's stack."""
    if not _BLOCK_LENGTH < len(encoded_request) <= _MAX_SHORT_REQUEST_BYTES:
        return len(encoded_request) > _MAX_SHORT_REQUEST_BYTES
    if has_token_id_prompt(encoded_request):
        return False
    try:
        text = _decode_messages(encoded_request).join_text()
    except (msgspec.DecodeError, UnicodeDecodeError):
        return False  # Workers refuse it before they tokenize.
    blocks = (text[end - _BLOCK_LENGTH : end] for end in range(_BLOCK_LENGTH, len(text) + 1, _BLOCK_LENGTH))
    # Pre-tokenizers also match a run of whitespace, or of line breaks and slashes, as one word.
    return not all(
        _WORD_BOUNDARY.search(block.strip()) and _PHRASE_BOUNDARY.search(block) and block.strip("\r\n/")
        for block in blocks
    )


def compute_tokenization_timeout(request_bytes: int) -> float:
    """Return the seconds after which a worker refuses a job that its generator has not accepted."""
    return min(2.5 + request_bytes / 20_000, 20.0)


def check_model(hello: Hello, models: Sequence[ModelConfig]) -> Rejected | None:
    served = [(model.name, model.fingerprint) for model in models]
    if (hello.model, hello.model_fingerprint) in served:
        if AUDITABLE in hello.capabilities or not any(model.audit for model in models if model.name == hello.model):
            return None
        return Rejected(f"model={hello.model!r} needs the capability {AUDITABLE}; upgrade the worker", True)
    message = f"model={hello.model!r} with fingerprint={hello.model_fingerprint!r} is not among {served}"
    return Rejected(message, is_permanent=True, served_models=list(map(_describe_model, models)))


def check_capabilities(hello: Hello, models: Sequence[ModelConfig]) -> Hello:
    """Remove GRAMMAR from a worker that renders tools otherwise than its model's reference server."""
    parts = next((model.fingerprint_parts for model in models if model.name == hello.model), None)
    if not parts or not parts.tool_prompts or encode_tool_prompts(parts.tool_prompts) in hello.capabilities:
        return hello
    return msgspec.structs.replace(hello, capabilities=tuple(name for name in hello.capabilities if name != GRAMMAR))


def _describe_model(model: ModelConfig) -> ServedModel:
    parts = model.fingerprint_parts
    return ServedModel(model.name, model.fingerprint, (parts or model).context_tokens, parts, model.source)


class _AnyHello(Frame, tag="hello"):
    protocol_version: int


def read_protocol_version(data: bytes) -> int:
    """Read the first frame of a worker of any version. Raise ValueError or RecursionError if it cannot be one."""
    frame: _AnyHello | Inquiry = msgspec.msgpack.decode(data, type=_AnyHello | Inquiry)
    return frame.protocol_version


def _encode_report(report: Report) -> bytes:
    data = REPORT_HEADER.pack(
        REPORT_TAG,
        report.step_count & 0xFFFF,
        round(report.step_seconds * 1e6),
        report.ping_sequence,
        round(report.ping_delay_seconds * 1e6),
    )
    for progress in report.prefills:
        data += ITEM_HEADER.pack(progress.handle, PREFILL_KIND, 0, 0, 0, progress.position)
    for run in report.runs:
        prefix_count, token_count = run.early_prefix_token_count, len(run.token_ids)
        kind, epoch = (TOKENS_KIND, run.epoch) if prefix_count is None else (EARLY_TOKENS_KIND, prefix_count)
        data += ITEM_HEADER.pack(
            run.handle, kind, FINISH_REASONS.index(run.finish_reason), token_count, epoch, run.offset
        ) + struct.pack(f"<{token_count}I", *run.token_ids)
    return data
