"""What the applications, their workers and their operator observed. All times are Unix seconds."""

from typing import Literal

from msgspec import Struct

from audit.records import FinalStream, JsonObject, Reading, WalletRecord, WorkerRecord

RECORD_FILE_NAME = "applications.msgpack.gz"
LOST_ERRORS = ("connection", "timeout", "unavailable", "proxy")  # After these, the answer may still be running.


class ToolCall(Struct):
    call_id: str
    name: str
    arguments: str


class Answer(Struct):
    """One view of a stream from its start, which may have been resumed by hand."""

    receipt: str = ""
    text: str = ""
    tool_calls: list[ToolCall] = []
    item_ids: list[str] = []
    sequence_numbers: list[int] = []
    finish_reason: str = ""  # As in Chat Completions: stop, length or tool_calls.
    usage: JsonObject = {}
    is_resumed: bool = False


class Attempt(Struct):
    """One invocation of the SDK, including its automatic retries. `error` is empty if it returned normally."""

    start_time: float
    end_time: float = 0
    status: int = 0
    error: str = ""
    message: str = ""


class Call(Struct):
    """`body` is the request as a chat completion with the whole history, however it was sent."""

    call_id: str
    api: Literal["chat", "responses", "native"]
    wallet_id: str
    key_id: str
    body: JsonObject
    is_streaming: bool
    has_idempotency_key: bool
    reference: Literal["", "previous_response_id", "item_reference"] = ""
    attempts: list[Attempt] = []
    answers: list[Answer] = []
    readings: list[Reading] = []  # Only of the native API.
    reread: Answer | None = None
    settlement: JsonObject = {}
    settlement_time: float = 0


class BudgetChange(Struct):
    """The budget applies at the earliest from `sent_time`, and at the latest from `confirmed_time`."""

    budget: int
    sent_time: float
    confirmed_time: float = 0


class KeyRecord(Struct):
    wallet_id: str
    key_id: str
    limits: JsonObject
    budget_changes: list[BudgetChange] = []
    samples: list[JsonObject] = []
    final: JsonObject = {}


class Join(Struct):
    secret: str
    worker_id: str
    error: str


class ApplicationRecord(Struct):
    features_time: float = 0  # When the load learned of cluster version 2. It is 0 if it never did.
    calls: list[Call] = []
    router_responses: dict[str, list[str]] = {}
    """By call id, the receipt or "" of each response that a router gave to an SDK's POST, including lost ones."""
    keys: list[KeyRecord] = []
    wallets: list[WalletRecord] = []
    workers: list[WorkerRecord] = []
    worker_exits: list[str] = []
    cache_scopes: list[tuple[str, bytes]] = []  # The call id and the scope of each `prepare`.
    payouts: list[JsonObject] = []
    payout_repeats: list[JsonObject] = []
    volunteers: dict[str, JsonObject] = {}
    invitation: JsonObject = {}
    joins: list[Join] = []
    lies: dict[str, str] = {}  # By worker id
    garbage_times: dict[str, float] = {}  # From then on, that worker writes only garbage.
    audits: dict[str, JsonObject] = {}
    auditor_faults: dict[str, int] = {}
    clawbacks: list[JsonObject] = []
    final_streams: dict[str, FinalStream] = {}
    ledger_receipts: dict[str, JsonObject] = {}
    usage_rows: list[JsonObject] = []
