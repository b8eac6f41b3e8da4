"""The recorded history of a run: what clients and workers sent and received, the faults, and public API reads.

    run.json                    RunRecord
    global/WRITER.history       GlobalRecord values
    partition-NN/WRITER.history StreamRecord values whose receipt hashes to NN

A `.history` file is a sequence of MessagePack values, each after a 4-byte big-endian length. Every load process
writes its own files, so histories merge by copying. One partition holds everything about its receipts, so it can
be checked alone and in parallel with the others.

Times are seconds from time 0 of the run. A client's are taken at its socket, on the router's side of the injected
network delay; a worker's are taken at its agent. Tokens are stored as fingerprints, the low 16 bits of each id.
"""

import os
import zlib
from array import array
from collections.abc import Iterator
from pathlib import Path
from typing import Any, BinaryIO, Literal

import msgspec
import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike, NDArray

from nobleflow.bench.workload import Behaviour
from nobleflow.localcluster.incidents import LoopStall, UnplannedExit

HISTORY_FORMAT_VERSION = 1
PARTITION_COUNT = 32
FINGERPRINT_BYTES = 2
DEFAULT_RESUME_WINDOW_SECONDS = 300.0
DEFAULT_RETENTION_SECONDS = 600.0

ResponseOutcome = Literal[
    "ended", "error", "disconnected", "closed", "idle_timeout", "malformed", "unfinished", "superseded"
]
"""`ended`: an end marker. `error`: an HTTP error or an error event. `disconnected`: the client left on purpose.
`closed`: the connection was refused, reset or closed first. `unfinished`: the run ended first.
`superseded`: the client hedged, and kept the other connection."""

_BYTES_PER_READER = 32 << 20


class HistoryError(Exception):
    """A directory is not a readable history."""


class PriceRecord(Struct, frozen=True):
    """The `price` of the model's entry."""

    output_credits_per_token: int = 1
    worker_share_percent: int = 100
    prompt_credits_per_thousand_tokens: int = 0
    priority_output_credits_per_token: int | None = None


class RunRecord(Struct, kw_only=True):
    format_version: int = HISTORY_FORMAT_VERSION
    workload_name: str
    seed: int
    scale: float
    duration_seconds: float
    warmup_seconds: float
    idle_timeout_seconds: float
    router_ids: list[str]
    ledger_ids: list[str]
    jitter_seconds: float = 0.0
    """The mean of the exponential delay that is added to each frame of a worker."""
    resume_window_seconds: float = DEFAULT_RESUME_WINDOW_SECONDS
    retention_seconds: float = DEFAULT_RETENTION_SECONDS
    price: PriceRecord = PriceRecord()
    """The routers' settings."""
    has_text_prompts: bool = False
    """Routers then count a prompt by its bytes, which the history lacks."""


class Record(Struct, array_like=True, gc=False):
    pass


class EndMarker(Record):
    event: Literal["done", "interrupted"]
    reason: str
    """`reason` of a done marker, or `error.code` of an interrupted one."""
    token_count: int
    received_at: float


class TokenSpan(Record):
    """Consecutive token events. An event that does not start at the previous one's end starts a new span."""

    offset: int
    fingerprints: bytes


class ResponseRecord(Record, kw_only=True):
    """One connection that created or resumed a stream. Nothing is deduplicated."""

    router_id: str
    method: Literal["create", "resume"]
    next_offset: int = 0
    """The first offset that was asked for: `after` + 1."""
    sent_at: float
    status: int = 0
    """The HTTP status; 0 if none arrived."""
    error_code: str | None = None
    """From the error body or the error event. For the outcome `malformed`, what was wrong."""
    receipt: str | None = None
    """From the `accepted` event."""
    accepted_at: float | None = None
    spans: list[TokenSpan] = []
    first_token_at: float | None = None
    last_token_at: float | None = None
    end: EndMarker | None = None
    outcome: ResponseOutcome = "unfinished"
    closed_at: float = 0.0
    longest_silence_seconds: float = 0.0
    """The longest wait for a byte after the response header, up to `closed_at`. 0 for a slow reader."""
    longest_silence_ended_at: float = 0.0
    is_connection_reused: bool = False


class CancelRecord(Record):
    router_id: str
    sent_at: float
    answered_at: float
    status: int
    """0 if the connection failed."""


class ArrivalTimes(Record):
    """For added latency: `times[i]` (float64) belongs to the token at `offsets[i]` (uint32), both little-endian."""

    offsets: bytes
    times: bytes

    def decode(self) -> tuple[NDArray[np.uint32], NDArray[np.float64]]:
        return np.frombuffer(self.offsets, "<u4"), np.frombuffer(self.times, "<f8")


class RequestRecord(Record, kw_only=True, tag="request"):
    """One request id with all its connections, in the partition of its first receipt."""

    request_index: int
    wallet_id: str
    behaviour: Behaviour
    scheduled_at: float
    rtt_seconds: float
    prompt_digest: int
    prompt_token_count: int
    max_tokens: int
    responses: list[ResponseRecord] = []
    cancels: list[CancelRecord] = []
    stall_seconds: float = 0.0
    """The longest wait between two consecutive tokens of the first reader, less the time that it chose to be away."""
    stall_ended_at: float = 0.0
    arrival_times: ArrivalTimes | None = None
    """Set for sampled receipts: when each token arrived on the first connection."""
    flood_name: str | None = None
    """Set for the requests of a misbehaving wallet, which are checked but not measured."""
    is_priority: bool = False
    turn_index: int = 0
    """In its conversation."""
    system_token_count: int = 0

    def get_receipt(self) -> str | None:
        return next((response.receipt for response in self.responses if response.receipt), None)


class AssignRecord(Record):
    received_at: float
    epoch: int
    next_offset: int


class CacheUse(Record):
    """What a job found in its worker's cache."""

    scope: bytes
    token_count: int = 0
    source_receipt: str | None = None
    """The stream whose job left the reused tokens."""


class JobRecord(Record, kw_only=True, tag="job"):
    """One `Prepare` on one worker, and what followed it."""

    receipt: str
    worker_id: str
    prepared_at: float
    prompt_digest: int
    max_tokens: int
    refusal: str | None = None
    """The reason of a `Refused` frame, or `ignored` if the worker did not answer."""
    accepted_at: float | None = None
    """When the agent sent `Accepted`. A fault may have kept the frame from the router."""
    assigns: list[AssignRecord] = []
    """Every `Assign`, repeats included. Empty for a standby that was never used."""
    prefix: bytes = b""
    """Fingerprints of the prefix that the job was given by `Prepare` and the first `Assign`."""
    output: bytes = b""
    """Fingerprints of the tokens that it sent, each once, from the end of `prefix` on."""
    finish_reason: str | None = None
    finished_at: float | None = None
    """When the last token was generated."""
    stopped_at: float | None = None
    """When `Stop` arrived, even if the worker ignored it."""
    lost_at: float | None = None
    """When a `worker_drop` fault took the job."""
    removed_at: float | None = None
    """When the agent deleted the job for another reason: a new `Prepare`, a timeout or the end of the run."""
    prefill_seconds: float = 0.0
    decode_seconds: float = 0.0
    """The job's share of the worker's step time."""
    generated_token_count: int = 0
    emit_times: ArrivalTimes | None = None
    """Set for sampled receipts: when each token was generated, plus the delay that was injected into its frame."""
    cache_use: CacheUse | None = None
    """Set if the worker has a cache and accepted the job."""
    copy_seconds: float = 0.0
    """The part of `prefill_seconds` in which contexts were saved or restored."""
    first_token_at: float | None = None
    """When the first token of `output` was generated. A standby's may precede its `Assign`."""


class ClaimRecord(Record, tag="claim"):
    """The answer to one `Claim` frame."""

    receipt: str
    worker_id: str
    epoch: int
    answered_at: float
    status: str
    amount: int


class ReceiptView(Struct, gc=False):
    """The body of GET /v1/receipts/{receipt}."""

    state: str
    reserved: int
    charged: int | None = None
    paid_worker_id: str | None = None
    paid_amount: int | None = None
    refunded: int = 0
    token_count: int | None = None
    """None in a history that was recorded without it."""
    prompt_token_count: int = 0


class AssignmentView(Struct, gc=False):
    epoch: int
    worker_id: str
    start_offset: int
    cause: str | None = None
    """Why the previous epoch ended. None in a history that was recorded without it."""


class StreamView(Struct, gc=False):
    """The body of GET /admin/streams/{receipt}."""

    leader_router_id: str | None
    replica_router_ids: list[str]
    assignments: list[AssignmentView]


class StreamRead(Record, kw_only=True, tag="read"):
    """The API's view of a receipt that a client saw, after the drain. A view is None unless its status is 200."""

    receipt: str
    read_at: float
    receipt_status: int
    receipt_view: ReceiptView | None
    stream_status: int
    stream_view: StreamView | None
    cancel: CancelRecord | None = None
    """Sent at the drain if no client saw the end marker."""
    readback: ResponseRecord | None = None
    """A read from offset 0: of every stream that was cancelled at the drain, and of a sample of the others."""


StreamRecord = RequestRecord | JobRecord | ClaimRecord | StreamRead


class FaultRecord(Record, tag="fault"):
    name: str
    kind: str
    variant: str
    """The drop mode, misbehaviour, isolation or disk (`old`, `empty`, with `+power_loss`); otherwise empty."""
    target_ids: list[str]
    """Worker, router or ledger node ids."""
    started_at: float
    ended_at: float
    """When the target was due to recover, which may be after the run. A restarted node needs longer to serve."""


class WorkerSession(Record):
    router_id: str
    opened_at: float
    closed_at: float | None = None


class WorkerRecord(Record, kw_only=True, tag="worker"):
    worker_id: str
    class_name: str
    slot_count: int
    rtt_seconds: float
    sessions: list[WorkerSession] = []
    earnings: int | None = None
    """Read after every stream has settled; None if that failed. It was 0 before the run."""
    prefill_tokens_per_second: float | None = None
    decode_tokens_per_second: float | None = None
    """The real speeds, with one job and no fault."""
    lie: str | None = None
    has_refused_falsely: bool = False
    audit_state: str = ""
    suspension_count: int = 0
    clawed_back: int = 0
    withheld: int = 0
    """These four are read with `earnings`."""


class WalletRead(Record, tag="wallet"):
    """GET /v1/wallet. Every wallet that a request used has a final read, after every stream has settled."""

    wallet_id: str
    initial_balance: int
    read_at: float
    is_final: bool
    status: int
    balance: int = 0
    reserved: int = 0
    available: int = 0


class LoadSample(Record, tag="load"):
    """One second of one load process."""

    writer_name: str
    ended_at: float
    token_count: int
    """Tokens that clients received, without those of duplicate readers."""
    max_lag_seconds: float
    """The longest delay of the event loop. Silences and stalls in this second may be too long by that much."""
    late_seconds: float
    """For how long the event loop was more than LATE_THRESHOLD_SECONDS behind."""
    cpu_seconds: float
    local_error_count: int = 0
    """Connections that failed for lack of ports, file descriptors or memory on the load host."""


class ServerSample(Record, tag="server"):
    """The server processes of one host. The dictionaries are keyed by role."""

    host_index: int
    sampled_at: float
    cpu_seconds: dict[str, float]
    """Cumulative, with the processes that have exited."""
    max_rss_bytes: dict[str, int]
    """Of the largest process."""
    disk_bytes: dict[str, int]
    written_bytes: dict[str, float] = {}
    """Cumulative like `cpu_seconds`: what the kernel counts as written to storage."""


class HostSample(Record, tag="host"):
    """Cumulative counters of one host's operating system."""

    host_index: int
    sampled_at: float
    node_ids: list[str]
    cpu_seconds: dict[str, dict[str, float]]
    """By state, such as `user` or `steal`, for the CPUs that `servers` may use and for the `other` ones."""
    run_queue_seconds: float
    """For how long the main threads of the server processes were runnable without a CPU."""
    disk_busy_seconds: float
    """Of the busiest disk."""
    packet_counts: dict[str, tuple[int, int, int]]
    """By network interface: sent, received and dropped."""


class IncidentRecord(Record, tag="incidents"):
    """Of one server node, with times from time 0. Stalls before time 0 are left out."""

    unplanned_exits: list[UnplannedExit]
    loop_stalls: list[LoopStall]


GlobalRecord = FaultRecord | WorkerRecord | WalletRead | LoadSample | ServerSample | HostSample | IncidentRecord


def compute_fingerprints(token_ids: ArrayLike) -> bytes:
    return _convert_to_array(token_ids).astype("<u2").tobytes()


def compute_prompt_digest(token_ids: ArrayLike) -> int:
    return zlib.crc32(_convert_to_array(token_ids).data)


def _convert_to_array(token_ids: ArrayLike) -> NDArray[np.uint32]:
    # NumPy converts a list more slowly than `array` does.
    return np.asarray(array("I", token_ids) if isinstance(token_ids, list) else token_ids, "<u4")


def get_partition_index(receipt: str) -> int:
    return zlib.crc32(receipt.encode()) % PARTITION_COUNT


class HistoryWriter:
    """Appends records to the files of one load process."""

    def __init__(self, directory: Path, writer_name: str) -> None:
        self._encode = msgspec.msgpack.Encoder().encode
        self._global_file = _create_file(directory / "global", writer_name)
        self._partition_files = [
            _create_file(_get_partition_directory(directory, index), writer_name) for index in range(PARTITION_COUNT)
        ]

    def write_stream_record(self, record: StreamRecord) -> None:
        if isinstance(record, RequestRecord):
            receipt = record.get_receipt() or str(record.request_index)
        else:
            receipt = record.receipt
        self._write_record(self._partition_files[get_partition_index(receipt)], record)

    def write_global_record(self, record: GlobalRecord) -> None:
        self._write_record(self._global_file, record)

    def close(self) -> None:
        for file in (self._global_file, *self._partition_files):
            file.close()

    def _write_record(self, file: BinaryIO, record: Record) -> None:
        data = self._encode(record)
        file.write(len(data).to_bytes(4) + data)


def write_run_record(directory: Path, run: RunRecord) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    (directory / "run.json").write_bytes(msgspec.json.format(msgspec.json.encode(run)) + b"\n")


def read_run_record(directory: Path) -> RunRecord:
    path = directory / "run.json"
    try:
        run = msgspec.json.decode(path.read_bytes(), type=RunRecord)
    except (OSError, msgspec.DecodeError) as error:
        raise HistoryError(f"{path} is not the run record of a history: {error}") from error
    if run.format_version != HISTORY_FORMAT_VERSION:
        raise HistoryError(f"{path}: format_version={run.format_version} must be {HISTORY_FORMAT_VERSION}")
    return run


def read_global_records(directory: Path) -> Iterator[GlobalRecord]:
    return _read_records(directory / "global", msgspec.msgpack.Decoder(GlobalRecord))


def read_stream_records(directory: Path, partition_index: int) -> Iterator[StreamRecord]:
    """Yield the records of one partition. Those of different writers are in no particular order."""
    return _read_records(_get_partition_directory(directory, partition_index), msgspec.msgpack.Decoder(StreamRecord))


def choose_reader_count(directory: Path) -> int:
    """Return the number of processes among which to divide the stream partitions of the history in `directory`."""
    byte_count = sum(path.stat().st_size for path in directory.glob("*/*.history"))
    return min(1 + byte_count // _BYTES_PER_READER, len(os.sched_getaffinity(0)))


def _get_partition_directory(directory: Path, partition_index: int) -> Path:
    return directory / f"partition-{partition_index:02}"


def _create_file(directory: Path, writer_name: str) -> BinaryIO:
    directory.mkdir(parents=True, exist_ok=True)
    return (directory / f"{writer_name}.history").open("xb", buffering=1 << 16)


def _read_records(directory: Path, decoder: "msgspec.msgpack.Decoder[Any]") -> Iterator[Any]:
    if not directory.is_dir():
        raise HistoryError(f"{directory} is missing")
    for path in sorted(directory.glob("*.history")):
        data = memoryview(path.read_bytes())
        position = 0
        while position < len(data):
            end_position = position + 4 + int.from_bytes(data[position : position + 4])
            try:
                yield decoder.decode(data[position + 4 : end_position])
            except msgspec.DecodeError as error:
                raise HistoryError(f"{path}: the record at byte {position} is corrupt: {error}") from error
            position = end_position
