"""What clients, workers and the fault injector observed. All times are Unix seconds."""

import gzip
from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct

MAIN_MODEL = "audit-main"
SCARCE_MODEL = "audit-scarce"
CHANGING_MODEL = "audit-changing"
MODEL_FINGERPRINT = "audit-1"
OTHER_FINGERPRINT = "audit-2"  # The second version of CHANGING_MODEL, with another text for each token id.

JsonObject = dict[str, Any]
Interval = tuple[float, float]
Mutation = tuple[str, object, str | int, object]  # The check, then the target, its attribute or key, and the new value.

PRICES: dict[str, JsonObject] = {
    SCARCE_MODEL: {"output_credits_per_token": 5, "worker_share_percent": 70},
    CHANGING_MODEL: {
        "output_credits_per_token": 2,
        "worker_share_percent": 33,
        "prompt_credits_per_thousand_tokens": 250,
    },
}


class TokenEvent(Struct, array_like=True):
    time: float
    event_id: int
    offset: int
    token_ids: list[int]
    texts: list[str]


class Reading(Struct):
    """One HTTP request for a stream's events. A status of 0 means that no response arrived."""

    purpose: Literal["create", "resume", "reread", "final"]
    router_url: str
    first_offset: int
    start_time: float
    response_time: float = 0
    last_data_time: float = 0
    close_time: float = 0
    status: int = 0
    error: str = ""
    receipt: str = ""
    events: list[TokenEvent] = []
    end: JsonObject | None = None
    silences: list[Interval] = []

    def get_next_offset(self) -> int:
        return self.events[-1].offset + len(self.events[-1].token_ids) if self.events else self.first_offset


class Absence(Struct):
    """The journal's token count at two times after a client's disconnect must have been detected."""

    start_time: float
    end_time: float
    token_counts: list[int]


class Request(Struct):
    wallet_id: str
    model: str
    prompt: list[int]
    max_tokens: int
    behavior: str
    idempotency_key: str | None
    receipt: str = ""
    readings: list[Reading] = []
    receipt_responses: list[tuple[int, JsonObject]] = []
    cancel_time: float = 0
    cancel_response: JsonObject | None = None
    absence: Absence | None = None
    end_time: float = 0
    conflict_status: int = 0


class ResponseCall(Struct):
    """A request to /v1/responses that does not stream, and the result of its last retry."""

    prompt: str
    max_tokens: int
    is_background: bool
    status: int = 0
    response: JsonObject = {}
    end_time: float = 0
    deletion_status: int = 0


class Assignment(Struct):
    """A job from its first `assign` frame on. At `fault_time` the worker left it, and at `stop_time` got `stop`."""

    receipt: str
    worker_id: str
    prompt: list[int]
    epoch: int
    start_offset: int
    prefix_checksum: int
    time: float
    token_times: list[float] = []
    fault_time: float = 0
    stop_time: float = 0


class Claim(Struct):
    """A final `claim_result`."""

    receipt: str
    worker_id: str
    epoch: int
    status: str
    amount: int


class WorkerRecord(Struct):
    worker_id: str
    model: str
    is_honest: bool
    fingerprint: str = MODEL_FINGERPRINT
    assignments: list[Assignment] = []
    claims: list[Claim] = []
    available_intervals: list[Interval] = []
    disconnected_intervals: list[Interval] = []
    connections: list[tuple[float, str]] = []  # The time of each `welcome`, and its router's URL.
    misbehavior_counts: dict[str, int] = {}
    earnings: int = 0


class WalletRecord(Struct):
    wallet_id: str
    deposited: int
    samples: list[JsonObject] = []
    final: JsonObject = {}


class FinalStream(Struct):
    """A stream as the cluster reports it after all faults have ended."""

    reading: Reading
    details: JsonObject | None


class HostRecord(Struct):
    resume_window_seconds: float
    requests: list[Request] = []
    response_calls: list[ResponseCall] = []
    responses_wallet_id: str = ""
    workers: list[WorkerRecord] = []
    wallets: list[WalletRecord] = []
    own_stalls: list[Interval] = []
    final_streams: dict[str, FinalStream] = {}
    ledger_receipts: dict[str, JsonObject] = {}
    ledger_audit: JsonObject = {}
    prices: dict[str, JsonObject] = {}  # By model, as /v1/models showed them at the start.
    usage: dict[str, JsonObject] = {}  # By wallet, the report's total.


class Fault(Struct):
    kind: str
    node_id: str
    host: str
    disk: str
    start_time: float
    end_time: float = 0


class FaultRecord(Struct):
    faults: list[Fault] = []
    failures: list[str] = []
    ledger_node_count: int = 1
    price_changes: list[tuple[float, dict[str, JsonObject]]] = []  # When each list was written to the routers' file.
    router_clock_offsets: list[int] = []  # In seconds, each that any router has had.
    ledger_clock_step_times: list[float] = []  # Each step can refill a key's rates.
    is_upgrade: bool = False
    upgrade_time: float = 0  # When the upgrade was complete.


def write_record(path: Path, record: Struct) -> None:
    path.write_bytes(gzip.compress(msgspec.msgpack.encode(record), compresslevel=1))


def read_files(directories: list[Path], pattern: str, record_type: type) -> list[Any]:
    paths = sorted(path for directory in directories for path in directory.rglob(pattern))
    return [msgspec.msgpack.decode(gzip.decompress(path.read_bytes()), type=record_type) for path in paths]


def read_records(directories: list[Path]) -> tuple[list[HostRecord], FaultRecord | None]:
    """Read every record below `directories`. The fault record exists only if this package injected the faults."""
    faults = read_files(directories, "faults.msgpack.gz", FaultRecord)
    return read_files(directories, "host-*.msgpack.gz", HostRecord), next(iter(faults), None)
