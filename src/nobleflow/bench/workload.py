"""The workload file: its schema and its validation. `workloads/README.md` defines every field."""

import math
import tomllib
from itertools import pairwise
from pathlib import Path
from typing import Annotated, Literal

import msgspec
from msgspec import Meta, Struct

from nobleflow.protocol.generation import MAX_ANSWER_TOKENS, SIMULATED_MODEL
from nobleflow.protocol.worker import MAX_SLOTS
from nobleflow.worker.simulated_text import SimulatedLie

MAX_WORKLOAD_BYTES = 1 << 20
MAX_LAST_CONTINUE_SHARE = 0.99
UNAFFECTED = "unaffected"
"""The report's name for the streams that no fault touched."""

# The upper bounds also refuse TOML's `inf` and `nan`.
NonNegative = Annotated[float, Meta(ge=0, le=1e15)]
Positive = Annotated[float, Meta(gt=0, le=1e15)]
Share = Annotated[float, Meta(ge=0, le=1)]
Count = Annotated[int, Meta(ge=1, le=100_000_000)]
Name = Annotated[str, Meta(pattern=r"^[A-Za-z0-9][A-Za-z0-9_-]{0,63}\Z")]
DropMode = Literal["close", "reset", "silent", "hang", "notice"]
Behaviour = Literal["normal", "duplicate", "resume", "abandon", "cancel", "slow"]
Misbehaviour = Literal["ignore_prepare", "reconnect_loop", "invalid_tokens", "false_refusal"]


class WorkloadError(Exception):
    """A workload, or a run parameter that is applied to it, is invalid."""


class Section(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    pass


class LogNormal(Section, frozen=True):
    median: Positive
    sigma: Annotated[float, Meta(ge=0, le=20)]
    min: NonNegative
    max: NonNegative

    def __post_init__(self) -> None:
        if self.min > self.max:
            raise ValueError(f"min={self.min:g} must not exceed max={self.max:g}")


Distribution = NonNegative | LogNormal


def get_bounds(distribution: Distribution) -> tuple[float, float]:
    if isinstance(distribution, LogNormal):
        return distribution.min, distribution.max
    return distribution, distribution


class Requests(Section, frozen=True):
    rate_per_s: Annotated[list[tuple[NonNegative, NonNegative]], Meta(min_length=1)]
    context_tokens: Annotated[int, Meta(ge=2, le=SIMULATED_MODEL.context_tokens)]
    prompt_tokens: Distribution
    answer_tokens: LogNormal

    def __post_init__(self) -> None:
        times = [time for time, _ in self.rate_per_s]
        if any(earlier > later for earlier, later in pairwise(times)):
            raise ValueError(f"the times of rate_per_s must not decrease: {times}")
        shortest_prompt, longest_prompt = get_bounds(self.prompt_tokens)
        if shortest_prompt < 1 or round(longest_prompt) >= self.context_tokens:
            raise ValueError(
                f"prompt_tokens ranges from {shortest_prompt:g} to {longest_prompt:g}, "
                f"and must be at least 1 and less than context_tokens={self.context_tokens}"
            )
        if self.answer_tokens.min < 1 or self.answer_tokens.max > MAX_ANSWER_TOKENS:
            raise ValueError(f"answer_tokens must lie in [1, {MAX_ANSWER_TOKENS}]")


class Conversations(Section, frozen=True):
    continue_shares: Annotated[list[Share], Meta(min_length=1, max_length=100)]
    turn_interval_s: Distribution
    message_tokens: Distribution
    system_prompt_share: Share
    system_prompt_tokens: Distribution

    def __post_init__(self) -> None:
        if self.continue_shares[-1] > MAX_LAST_CONTINUE_SHARE:
            raise ValueError(
                f"the last of continue_shares={self.continue_shares} holds for all further turns, "
                f"and must not exceed {MAX_LAST_CONTINUE_SHARE}"
            )
        for name in ("message_tokens", "system_prompt_tokens"):
            if (shortest := get_bounds(getattr(self, name))[0]) < 1:
                raise ValueError(f"{name} starts at {shortest:g}, and must be at least 1")

    def check_prompt_limit(self, requests: Requests) -> None:
        """The maximum of `prompt_tokens` limits whole prompts, so it must leave room for each part."""
        shortest_prompt, longest_prompt = get_bounds(requests.prompt_tokens)
        longest_system_prompt = get_bounds(self.system_prompt_tokens)[1]
        if self.system_prompt_share and round(longest_system_prompt) >= round(longest_prompt):
            raise ValueError(
                f"system_prompt_tokens reaches {longest_system_prompt:g}, "
                f"and must be less than the maximum of prompt_tokens, {longest_prompt:g}"
            )
        shortest_later_prompt = shortest_prompt + requests.answer_tokens.min + get_bounds(self.message_tokens)[0]
        if self.continue_shares[0] and shortest_later_prompt > longest_prompt:
            raise ValueError(
                f"the prompt of a second turn has at least {shortest_later_prompt:g} tokens, "
                f"and must not exceed the maximum of prompt_tokens, {longest_prompt:g}"
            )


class Wallets(Section, frozen=True):
    count: Count
    zipf_exponent: Annotated[float, Meta(ge=0, le=100)]
    balance_tokens: Annotated[int, Meta(ge=1, le=10**13)]
    low_balance_stride: Count
    low_balance_tokens: Distribution


class Clients(Section, frozen=True):
    rtt_ms: Distribution
    idle_timeout_s: Positive
    duplicate_share: Share
    resume_share: Share
    resume_delay_s: Distribution
    abandon_share: Share
    cancel_share: Share
    slow_share: Share
    slow_tokens_per_s: Positive
    hedge_after_s: Positive | None = None
    router_choice: Literal["random", "wallet_hash"] = "random"
    connection_reuse_share: Share = 0.0
    priority_share: Share = 0.0
    constrained_share: Share = 0.0

    def __post_init__(self) -> None:
        total = self.duplicate_share + self.resume_share + self.abandon_share + self.cancel_share + self.slow_share
        if total > 1 + 1e-9:
            raise ValueError(f"the five behaviour shares sum to {total:g}, which must not exceed 1")


class Flood(Section, frozen=True):
    name: Name
    start_s: NonNegative
    duration_s: Positive
    rate_per_s: Positive
    balance_tokens: Annotated[int, Meta(ge=0, le=10**13)]
    prompt_tokens: Count
    answer_tokens: Count
    abandons: bool = False

    def __post_init__(self) -> None:
        if self.prompt_tokens + self.answer_tokens > SIMULATED_MODEL.context_tokens:
            raise ValueError(
                f"prompt_tokens={self.prompt_tokens} and answer_tokens={self.answer_tokens} "
                f"must sum to at most {SIMULATED_MODEL.context_tokens}"
            )


class WorkerClass(Section, frozen=True):
    name: Name
    share: Share
    slots: Annotated[int, Meta(ge=1, le=MAX_SLOTS)]
    prefill_tokens_per_s: Annotated[float, Meta(ge=1, le=1e6)]
    decode_tokens_per_s: Annotated[float, Meta(ge=0.1, le=1e6)]
    declared_speed_factor: Annotated[float, Meta(ge=0.1, le=100)] = 1.0
    standby_slots: Annotated[int, Meta(ge=0, le=MAX_SLOTS)] = 0
    cache_tokens: Annotated[int, Meta(ge=0, le=100_000_000)] = 0
    lie: SimulatedLie | None = None


class Cache(Section, frozen=True):
    save_tokens_per_s: Annotated[float, Meta(ge=1, le=1e15)]
    restore_tokens_per_s: Annotated[float, Meta(ge=1, le=1e15)]


class Fleet(Section, frozen=True):
    count: Count
    speed_sigma: Annotated[float, Meta(ge=0, le=2)]
    prefill_chunk_tokens: Count
    rtt_ms: Distribution
    jitter_ms: NonNegative
    classes: Annotated[list[WorkerClass], Meta(min_length=1)]
    cache: Cache | None = None
    extra_sequences: Annotated[int, Meta(ge=0, le=MAX_SLOTS)] = 0

    def __post_init__(self) -> None:
        for item in self.classes:
            if item.cache_tokens and self.cache is None:
                raise ValueError(f"class {item.name!r}: cache_tokens={item.cache_tokens} requires the fleet's `cache`")
            if item.standby_slots and self.extra_sequences:
                raise ValueError(
                    f"class {item.name!r}: standby_slots={item.standby_slots} "
                    f"excludes extra_sequences={self.extra_sequences}"
                )
        _require_sum_of_one("the shares of classes", [worker_class.share for worker_class in self.classes])
        _require_unique("classes", [worker_class.name for worker_class in self.classes])


class Audit(Section, frozen=True):
    sample_ratio: Annotated[float, Meta(gt=0, le=1)]
    suspension_s: Count = 600
    auditor_kill_interval_s: Annotated[float, Meta(ge=5, le=1e15)] | None = None


class BaseFault(Section, frozen=True, kw_only=True, tag_field="kind"):
    name: Name
    start_s: NonNegative
    spread_s: NonNegative
    count: Count
    duration_s: Distribution

    @property
    def kind(self) -> str:
        return str(self.__struct_config__.tag)


class WorkerFault(BaseFault, frozen=True, kw_only=True):
    worker_class: str | None = None
    worker_share: Annotated[float, Meta(gt=0, le=1)] = 1.0


class WorkerDrop(WorkerFault, frozen=True, kw_only=True, tag="worker_drop"):
    modes: dict[DropMode, Share]
    notice_s: NonNegative | None = None

    def __post_init__(self) -> None:
        _require_sum_of_one("the probabilities of modes", list(self.modes.values()))
        if ("notice" in self.modes) != (self.notice_s is not None):
            raise ValueError("notice_s must be present if and only if modes has `notice`")


class WorkerPause(WorkerFault, frozen=True, tag="worker_pause"):
    pass


class WorkerOutage(WorkerFault, frozen=True, tag="worker_outage"):
    pass


class WorkerSlowdown(WorkerFault, frozen=True, kw_only=True, tag="worker_slowdown"):
    factor: Positive


class WorkerMisbehaviour(WorkerFault, frozen=True, kw_only=True, tag="worker_misbehaviour"):
    behaviour: Misbehaviour


class NodeFault(BaseFault, frozen=True, kw_only=True):
    node_share: Share = 0.0
    zone_index: Annotated[int, Meta(ge=0)] | None = None


class NodeKill(NodeFault, frozen=True, kw_only=True):
    disk: Literal["old", "empty"]
    power_loss: bool = False


class NodePause(NodeFault, frozen=True):
    pass


class NodePartition(NodeFault, frozen=True, kw_only=True):
    isolation: Literal["peers", "peers_outbound", "all"]


class RouterKill(NodeKill, frozen=True, tag="router_kill"):
    pass


class RouterPause(NodePause, frozen=True, tag="router_pause"):
    pass


class RouterPartition(NodePartition, frozen=True, tag="router_partition"):
    pass


class RouterDrain(NodeFault, frozen=True, tag="router_drain"):
    pass


class LedgerKill(NodeKill, frozen=True, tag="ledger_kill"):
    pass


class LedgerPause(NodePause, frozen=True, tag="ledger_pause"):
    pass


class LedgerPartition(NodePartition, frozen=True, tag="ledger_partition"):
    pass


AnyWorkerFault = WorkerDrop | WorkerPause | WorkerOutage | WorkerSlowdown | WorkerMisbehaviour
AnyNodeFault = RouterKill | RouterPause | RouterPartition | RouterDrain | LedgerKill | LedgerPause | LedgerPartition


class Workload(Section, frozen=True):
    seed: Annotated[int, Meta(ge=0)]
    duration_s: Positive
    warmup_s: NonNegative
    requests: Requests
    wallets: Wallets
    clients: Clients
    fleet: Fleet
    conversations: Conversations | None = None
    faults: list[AnyWorkerFault | AnyNodeFault] = []
    floods: Annotated[list[Flood], Meta(max_length=255)] = []
    zone_count: Annotated[int, Meta(ge=0, le=1000)] = 0
    audit: Audit | None = None

    def __post_init__(self) -> None:
        if self.warmup_s >= self.duration_s:
            raise ValueError(f"warmup_s={self.warmup_s:g} must be less than duration_s={self.duration_s:g}")
        if self.conversations is not None:
            self.conversations.check_prompt_limit(self.requests)
        has_liars = any(worker_class.lie for worker_class in self.fleet.classes)
        if has_liars and (self.audit is None or self.clients.constrained_share):
            raise ValueError("a class with `lie` requires `audit`, and excludes constrained_share")
        _require_unique("faults", [UNAFFECTED, *(fault.name for fault in self.faults)])
        _require_unique("floods", [flood.name for flood in self.floods])
        class_names = [worker_class.name for worker_class in self.fleet.classes]
        for fault in self.faults:
            if isinstance(fault, NodeFault) and fault.zone_index is not None:
                if fault.zone_index >= self.zone_count:
                    raise ValueError(
                        f"fault {fault.name!r}: zone_index={fault.zone_index} must be below {self.zone_count=}"
                    )
                if fault.node_share:
                    raise ValueError(f"fault {fault.name!r}: zone_index excludes node_share={fault.node_share}")
            if isinstance(fault, WorkerFault) and fault.worker_class not in (None, *class_names):
                raise ValueError(
                    f"fault {fault.name!r}: worker_class={fault.worker_class!r} must be one of {class_names}"
                )


def read_workload(path: Path) -> Workload:
    try:
        with path.open("rb") as file:
            data = file.read(MAX_WORKLOAD_BYTES + 1)
        if len(data) > MAX_WORKLOAD_BYTES:
            raise ValueError(f"the file is larger than {MAX_WORKLOAD_BYTES} bytes")
        # Windows editors write a byte order mark, and PowerShell redirects as UTF-16.
        text = data.decode("utf-16" if data[:2] in (b"\xff\xfe", b"\xfe\xff") else "utf-8-sig")
        return msgspec.convert(tomllib.loads(text), Workload)
    except OSError as error:
        raise WorkloadError(f"{path}: {error.strerror}") from error
    except RecursionError as error:
        raise WorkloadError(f"{path}: the values are nested too deeply") from error
    except (ValueError, msgspec.ValidationError) as error:
        raise WorkloadError(f"{path}: {error}") from error


def override_workload(
    workload: Workload, *, seed: int | None, duration_seconds: float | None, warmup_seconds: float | None
) -> Workload:
    """Return `workload` with the given values replaced. Faults keep their times."""
    overrides = {"seed": seed, "duration_s": duration_seconds, "warmup_s": warmup_seconds}
    fields = msgspec.to_builtins(workload) | {name: value for name, value in overrides.items() if value is not None}
    try:
        return msgspec.convert(fields, Workload)
    except msgspec.ValidationError as error:
        raise WorkloadError(str(error)) from error


def _require_sum_of_one(description: str, values: list[float]) -> None:
    if not math.isclose(sum(values), 1, abs_tol=1e-6):
        raise ValueError(f"{description} sum to {sum(values):g}, and must sum to 1")


def _require_unique(field_name: str, names: list[str]) -> None:
    for index, name in enumerate(names):
        if name in names[:index]:
            raise ValueError(f"{field_name}: name={name!r} is already in use")
