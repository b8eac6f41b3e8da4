"""What a worker is asked to generate, and the limits on it."""

import hashlib
from math import sqrt
from typing import Annotated, Final, Literal

from msgspec import Meta, Struct, msgpack, structs

from nobleflow.protocol.audits import ModelAudit
from nobleflow.protocol.model_source import ModelSource
from nobleflow.protocol.prices import ModelPrice
from nobleflow.protocol.reasoning import ReasoningFormat
from nobleflow.protocol.sampling import REQUEST_SAMPLING_FIELDS, SamplerOptions, SamplingDefaults
from nobleflow.protocol.tools import ToolCall, ToolFormat

MAX_ANSWER_TOKENS = 131_072
PREFILL_DOUBLING_TOKENS = 10_000
"""Context length at which attention has doubled the mean prefill time per token, fitted to llama.cpp benchmarks."""

FinishReason = Literal["stop", "length"]

GRAMMAR: Final = "grammar"
"""The capability for a request's `grammar`, `tools` and tool messages."""
CAPABILITIES = (GRAMMAR,)
"""What a worker may declare, and a request may need. A request needs at most one, so a later one may imply others."""
CAPABILITIES_CLUSTER_VERSION = 2
"""An earlier leader would give the stream to any worker."""
AUDITABLE: Final = "auditable"
"""What a worker declares if it obeys `is_auditable`. The pool of a model with audits admits no other worker."""
LITERAL_PROMPTS_CLUSTER_VERSION = 3
"""An earlier auditor would convict a worker for a literal prompt."""

MAX_TOKEN_ID = (1 << 31) - 1
TokenId = Annotated[int, Meta(ge=0, le=MAX_TOKEN_ID)]
NonBlankString = Annotated[str, Meta(pattern=r"\S")]


class ChatMessage(Struct, omit_defaults=True, gc=False):
    """As in Chat Completions."""

    role: Literal["system", "user", "assistant", "tool"]
    content: str
    tool_calls: list[ToolCall] | None = None
    tool_call_id: str | None = None


class GenerationRequest(Struct, omit_defaults=True):
    """Exactly one of `messages` and `prompt_token_ids` is set. Routers pass it on as opaque MessagePack."""

    messages: list[ChatMessage] | None = None
    prompt_token_ids: list[TokenId] | None = None
    ignore_eos: bool = False
    temperature: float | None = None
    top_p: float | None = None
    top_k: int | None = None
    seed: int | None = None
    frequency_penalty: float | None = None
    presence_penalty: float | None = None
    min_p: float | None = None
    repetition_penalty: float | None = None
    sampler_options: SamplerOptions | None = None
    grammar: str | None = None
    """The whole answer must match it. See protocol/grammars.py."""
    tools: str | None = None
    """For the chat template: the `tools` of a chat completion, as JSON text."""
    is_auditable: bool = False
    """The model has audits, so `seed` is set, and each token must be the one that an auditor derives from it."""
    allows_literal_prompt: bool = False
    """With `is_auditable`: every auditor accepts a literal prompt, as from LITERAL_PROMPTS_CLUSTER_VERSION on."""

    @property
    def has_literal_prompt(self) -> bool:
        """Whether a worker keeps the messages' control tokens as text, and their numbers exact."""
        return self.allows_literal_prompt or not self.is_auditable

    def count_tool_bytes(self) -> int:
        """Count what a chat template renders beside the messages' content."""
        calls = (call.function for message in self.messages or () for call in message.tool_calls or ())
        return len((self.tools or "").encode()) + sum(len((call.name + call.arguments).encode()) for call in calls)

    def apply_defaults(self, defaults: SamplingDefaults) -> "GenerationRequest":
        values = structs.asdict(defaults)
        options = SamplerOptions(**{name: values[name] for name in SamplerOptions.__struct_fields__})
        return structs.replace(
            self,
            sampler_options=None if options == SamplerOptions() else options,
            **{name: values[name] for name in REQUEST_SAMPLING_FIELDS if getattr(self, name) is None},
        )


def encode_request(request: GenerationRequest) -> bytes:
    """Use the map header of one byte, which stored request hashes and earlier releases depend on.

    msgspec writes three bytes for a struct of over 15 fields, however few are set.
    """
    data = msgpack.encode(request)
    return bytes([0x80 | data[2]]) + data[3:] if data[:2] == b"\xde\0" and data[2] < 16 else data


class ModelProbe(Struct, frozen=True):
    """What the reference server computes for a fixed text. See worker/llama_probe.py."""

    stop_token_ids: tuple[TokenId, ...]
    scores: Annotated[tuple[tuple[int, TokenId, float], ...], Meta(min_length=1)]
    """Each is a length of the text in tokens, a likely next token, and its log probability."""
    tolerance: Annotated[float, Meta(gt=0)]
    """The largest accepted mean difference from these log probabilities."""


class FingerprintParts(Struct, frozen=True):
    """What a fingerprint covers, so that a refused worker can say what differs. The first three are hashes."""

    model_file: str
    chat_template: str
    sample_prompts: str
    context_tokens: int
    model_options: tuple[str, ...] = ()
    """The options of llama-server that change the model's output, with a hash in place of each path."""
    probe: ModelProbe | None = None
    """It is not part of the fingerprint. Workers and auditors compare their servers with it."""
    tool_prompts: str = ""
    """A hash of prompts with tools. A worker that declares another one serves the pool without GRAMMAR."""
    edge_prompts: tuple[str, ...] = ()
    """Hashes of prompts that builds of llama.cpp may render differently. A worker with another one exits."""


class ModelConfig(Struct, frozen=True, forbid_unknown_fields=True):
    """A pool. It admits only workers that report this name and this hash of weights, tokenizer and template."""

    name: NonBlankString
    fingerprint: NonBlankString
    context_tokens: Annotated[int, Meta(ge=2)]
    default_max_tokens: Annotated[int, Meta(ge=1, le=MAX_ANSWER_TOKENS)] = 2000
    vocabulary_file: str = ""
    """The file that `nobleflow fingerprint` exports. Only the simulated model needs none."""
    max_tokens_per_second: Annotated[float, Meta(ge=1)] = 2000.0
    """No honest worker writes one answer faster."""
    reasoning: ReasoningFormat | None = None
    """How the OpenAI routes separate the model's reasoning from its answer."""
    fingerprint_parts: FingerprintParts | None = None
    ignore_optional_tools: bool = False
    """Answer with text when a request offers tools but does not require one, as some front ends always do.

    It is off because an application that relies on its tools would silently get answers without them. Turn it on for
    Open WebUI. See journal/openai-compatibility.md.
    """
    sampling: SamplingDefaults | None = None
    """The reference server's defaults. Without them, workers use those of the model's file."""
    tool_format: ToolFormat | None = None
    """How the model writes tool calls. Without it, requests with tools are refused."""
    price: ModelPrice = ModelPrice()
    source: ModelSource | None = None
    """With it, a worker gets the model and runs llama-server by itself."""
    audit: ModelAudit | None = None
    """With it, every stream has a seed, and an auditor scores a sample of them."""

    def compute_fingerprint_digest(self) -> bytes:
        return compute_fingerprint_digest(self.fingerprint)


def compute_fingerprint_digest(fingerprint: str) -> bytes:
    return hashlib.sha256(fingerprint.encode()).digest()[:8]


def encode_tool_prompts(tool_prompts: str) -> str:
    """Return the capability with which a worker declares that part of its fingerprint."""
    return f"tool_prompts={tool_prompts}"


def encode_capability(capability: str) -> bytes:
    """Return what a capability appends to the version of a model's pool."""
    return f"+{capability}".encode() if capability else b""


SIMULATED_MODEL = ModelConfig(
    name="nobleflow-sim", fingerprint="simulated-1", context_tokens=131_072, tool_format=ToolFormat("hermes")
)


def compute_prefill_work(token_count: int) -> float:
    """The cost model of the scheduler's predictions and of the simulated generator, in tokens at an empty context."""
    return token_count * (1 + token_count / PREFILL_DOUBLING_TOKENS)


def count_prefill_tokens(start_position: int, work: float) -> int:
    """Return how many tokens from `start_position` on cost at most `work`, but at least one."""
    end_work = compute_prefill_work(start_position) + max(work, 0.0)
    end_position = (sqrt(1 + 4 * end_work / PREFILL_DOUBLING_TOKENS) - 1) * PREFILL_DOUBLING_TOKENS / 2
    return max(1, int(end_position) - start_position)
