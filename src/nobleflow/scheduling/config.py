"""The switches and limits of the scheduler. journal/handoff-policies.md and warm-standbys.md have their gains."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from nobleflow.protocol.generation import SIMULATED_MODEL, ModelConfig

PositiveSeconds = Annotated[float, Meta(gt=0)]
Share = Annotated[float, Meta(ge=0, le=0.5)]

REATTACHMENT_TIMEOUT_SECONDS = 3.0
"""How long a worker may take to reach the stream's leader after a router fault."""
LATE_ACCEPTANCE_SECONDS = 6.0
"""How long a worker may take to accept a stream that another has failed. One more attempt fits into the search."""

DetectionSeconds = Annotated[float, Meta(gt=0, le=4)]
"""Detection and the search together must end within 15 s of a loss."""


class SchedulingConfig(Struct, kw_only=True, frozen=True, forbid_unknown_fields=True):
    models: tuple[ModelConfig, ...] = (SIMULATED_MODEL,)
    """The models that workers may serve."""
    predictive_handoff: bool = True
    """Choose a replacement by predicted time to first token instead of at random."""
    speculative_standby: bool = True
    """Prefill a standby as soon as a worker is late by its own measured timing, or gives notice."""
    early_decode: bool = True
    """Let the replacement of a suspected worker generate before the fence, so that its tokens are ready."""
    # In the model of game-release's storm at scale 0.25 (journal/placement-retuning.md):
    #
    #                   Stall p99   Mean duration   Dip in throughput   Discarded worker time
    #   never           1.24 s      14.8 s          None                None
    #   during_losses   0.81 s      17.0 s          19%                 10%, during the storm
    #   always          0.74 s      16.9 s          None                12%, on calm days too
    #
    # Choose `always` if losses come in bursts without warning, and `never` if no prompt should reach a second volunteer
    # before its first one is late.
    warm_standbys: Literal["never", "during_losses", "always"] = "during_losses"
    """When a second worker prefills the streams whose handoff would be slow. Only `never` leaves standby slots idle."""
    warm_standby_seconds: PositiveSeconds = 0.53
    """A stream gets a warm standby from this prefill time on the fastest workers. Long typical prompts raise it."""
    long_stall_seconds: PositiveSeconds = 2.0
    """From this prefill time on the fastest workers, a stream gets a warm standby also while few workers leave."""
    usual_loss_share_per_minute: Share = 0.005
    """The share of workers that leave in a minute on a calm day. Clearly more losses start warm standbys."""
    interference_limit: bool = True
    """Place new streams by predicted time to first token, and apply max_interference_seconds."""
    slow_worker_replacement: bool = True
    """Replace a live worker that has become far slower than its pool."""
    reserve_share: Share = 0.004
    """The share of workers, quickest for a long handoff first, that new streams use last."""
    headroom_share: Share = 0.03
    """The share of slots that admission leaves free for handoffs."""
    fence_delay_seconds: Annotated[float, Meta(ge=0, le=3)] = 0.65
    """The shortest stall at which a late worker is replaced; 10% less during losses. Less costs volunteers more pay."""
    priority_fence_delay_seconds: Annotated[float, Meta(ge=0, le=3)] = 0.45
    """The same for a stream with the priority tier, if it is less."""
    handoff_target_seconds: PositiveSeconds = 0.27
    """A handoff takes the slowest worker that is predicted to respond within this time."""
    comparison_threshold_seconds: PositiveSeconds = 0.42
    """If a handoff is predicted to take longer, the neighboring pools are asked for a quicker worker."""
    max_interference_seconds: PositiveSeconds = 0.18
    """The longest prefill chunk that a job should impose on a worker's other streams."""
    max_first_token_seconds: PositiveSeconds = 2.8
    """Admission counts the free slots of a worker as blocked during a prefill that is longer than this."""
    silence_timeout_seconds: DetectionSeconds = 1.0
    """The silence after which a worker is replaced if speculative_standby is off."""
    progress_timeout_seconds: DetectionSeconds = 3.0
    """The time without progress, beyond a predicted prefill chunk, after which a job has failed."""
    max_token_hold_seconds: Annotated[float, Meta(ge=0, le=1)] = 0.1
    """The longest hold of a token at its worker while the router's CPU is nearly full. If it is less than a tick, a
    loaded process reads every worker in every tick, which lowers the latency and costs more CPU."""

    def __post_init__(self) -> None:
        names = [model.name for model in self.models]
        if not names or len(set(names)) != len(names):
            raise ValueError(f"models must have at least one entry and distinct names, not {names}")
