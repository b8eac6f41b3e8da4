"""The documents of the native API. Unknown fields are ignored, so a newer router can add some."""

from typing import Any, Literal, NotRequired, Required, TypedDict

from msgspec import Struct, field


class Message(TypedDict):
    role: Literal["system", "user", "assistant", "tool"]
    content: str
    tool_calls: NotRequired[list[dict[str, Any]]]
    tool_call_id: NotRequired[str]


class AnswerMessage(Message):
    """A whole answer, which the next request can repeat as it is."""

    reasoning_content: NotRequired[str]


class StreamRequest(TypedDict, total=False):
    """Exactly one of `messages` and `prompt_token_ids` must be given."""

    model: Required[str]
    messages: list[Message]
    prompt_token_ids: list[int]
    max_tokens: int | None
    background: bool
    stop: str | list[str]
    ignore_eos: bool
    temperature: float
    top_p: float
    top_k: int
    seed: int
    frequency_penalty: float
    presence_penalty: float
    service_tier: str
    user: str
    response_format: dict[str, Any]
    tools: list[dict[str, Any]]
    tool_choice: str | dict[str, Any]
    parallel_tool_calls: bool


class Accepted(Struct):
    receipt: str
    resume_token: str
    service_tier: str | None = None
    """`priority` or `default`, if the request named a tier."""


class Tokens(Struct):
    """Consecutive tokens. `offset` is that of the first."""

    offset: int
    token_ids: list[int]
    texts: list[str]

    @property
    def text(self) -> str:
        return "".join(self.texts)


class Done(Struct):
    token_count: int
    reason: str
    """`stop`, `length`, `invalid_prompt`, `cancelled` or `abandoned`."""


class ErrorDetail(Struct):
    code: str
    message: str
    router_urls: list[str] = []
    """With the code `unavailable`: routers that hold the stream, and are worth trying first."""


class ErrorDocument(Struct):
    error: ErrorDetail


class Interrupted(Struct):
    token_count: int
    error: ErrorDetail


class Receipt(Struct):
    state: Literal["reserved", "settled"]
    reserved: int
    token_count: int
    charged: int
    refunded: int
    paid_worker_id: str | None
    paid_amount: int
    prompt_token_count: int = 0
    prompt_credits: int = 0
    output_credits_per_token: int = 1
    worker_share_percent: int = 100


class LimitedKey(Struct):
    """`balance` and `available` are the part of the wallet's that the key's budget leaves. Null means no limit."""

    balance: int
    available: int
    models: tuple[str, ...] | None
    tokens_per_minute: int | None


class Wallet(Struct, omit_defaults=True):
    balance: int
    reserved: int
    available: int
    key: LimitedKey | None = None


class Assignment(Struct):
    """`worker_id` wrote the tokens from `start_offset` up to the next assignment's."""

    epoch: int
    worker_id: str
    start_offset: int
    cause: str
    assigned_at: float


class Stall(Struct):
    seconds: float
    started_at: float
    offset: int
    cause: str


class AssignmentList(Struct):
    assignments: list[Assignment]
    time_to_first_token_seconds: float | None = None
    longest_stall: Stall | None = None


class Cancellation(Struct):
    receipt: str
    token_count: int


class ServiceStatus(Struct):
    """As the answering router sees it."""

    other_router_urls: list[str]
    is_ledger_available: bool
    online_models: list[str]
    """The models that have a worker."""


class Price(Struct):
    output_credits_per_token: int = 1
    worker_share_percent: int = 100
    prompt_credits_per_thousand_tokens: int = 0
    priority_output_credits_per_token: int | None = None


class Model(Struct):
    id: str
    context_tokens: int
    default_max_tokens: int
    price: Price = field(default_factory=Price)


class ModelList(Struct):
    data: list[Model]
