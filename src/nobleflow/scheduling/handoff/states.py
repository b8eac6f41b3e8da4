"""The substates of a stream that is JOURNALING (streams/leader/phases.py), and what its leader does in each.

The primary is the job with the last epoch.

    From                    Event                                                  To
    any                     The stream enters or leaves JOURNALING                 PAUSED, or by the other rows
    any that can promote    An accepted candidate meets the rule; ASSIGN proposed  COMMITTING
    COMMITTING              ASSIGN commits                                         STARTING
    STARTING                The primary's first token                              SERVING
    any with a primary      Its registry reports a condition                       STATE_BY_CONDITION
    STARTING..DEPARTING     The progress deadline passes                           BLOCKED
    SUSPECTED..UNREACHABLE  The progress deadline passes                           FAILED
    DETACHED                No report for half of REATTACHMENT_TIMEOUT_SECONDS     UNREACHABLE
    UNREACHABLE             No report for the other half                           FAILED
    BLOCKED                 The primary has reconnected, or its grace period ends  FAILED
    BLOCKED, FAILED         A token                                                STATE_BY_CONDITION
    any that is timed       No candidate accepts for REPLACEMENT_TIMEOUT_SECONDS   END proposed, then PAUSED

Only a token moves the progress deadline, so no worker can keep a stream out of BLOCKED and FAILED without serving it.
A warm standby is kept in STARTING and SERVING, and becomes a candidate whenever the leader searches. In STARTING it
searches only if the first token is late, or if other workers have failed the stream.
"""

from enum import Enum, IntEnum, auto
from typing import NamedTuple

from nobleflow.scheduling.messages import Condition, Priority


class State(IntEnum):
    PAUSED = auto()
    UNASSIGNED = auto()
    COMMITTING = auto()
    STARTING = auto()
    SERVING = auto()
    SLOW = auto()
    DEPARTING = auto()
    BLOCKED = auto()
    SUSPECTED = auto()
    DETACHED = auto()
    UNREACHABLE = auto()
    FAILED = auto()


class PromotionRule(Enum):
    """When an accepted candidate gets the next epoch. A primary that may still deliver keeps its pay until then."""

    NEVER = auto()
    AT_ONCE = auto()
    WHEN_READY = auto()
    """Its prefill is about to end."""
    AFTER_DELAY = auto()
    """It is ready, and the stream has stalled for `fence_delay_seconds`."""
    AFTER_EARLY_TOKENS = auto()
    """It has early tokens while the primary is still far from its first."""


class Rule(NamedTuple):
    priority: Priority | None
    """Of the search for candidates."""
    promotion: PromotionRule
    is_timed: bool = False
    """The time without an accepted candidate counts toward an interruption."""
    decodes_early: bool = False
    """The prefix is not expected to grow, so candidates may generate before they have an epoch."""


RULES = {
    State.PAUSED: Rule(None, PromotionRule.NEVER),
    State.UNASSIGNED: Rule(Priority.FIRST_WORKER, PromotionRule.AT_ONCE, is_timed=True),
    State.COMMITTING: Rule(None, PromotionRule.NEVER),
    State.STARTING: Rule(Priority.HANDOFF, PromotionRule.AFTER_EARLY_TOKENS, decodes_early=True),
    State.SERVING: Rule(None, PromotionRule.NEVER),
    State.SLOW: Rule(Priority.OPTIONAL, PromotionRule.WHEN_READY),
    State.DEPARTING: Rule(Priority.HANDOFF, PromotionRule.WHEN_READY),
    State.BLOCKED: Rule(Priority.HANDOFF, PromotionRule.WHEN_READY, decodes_early=True),
    State.SUSPECTED: Rule(Priority.HANDOFF, PromotionRule.AFTER_DELAY, is_timed=True, decodes_early=True),
    State.DETACHED: Rule(None, PromotionRule.NEVER),
    State.UNREACHABLE: Rule(Priority.HANDOFF, PromotionRule.NEVER, decodes_early=True),
    State.FAILED: Rule(Priority.HANDOFF, PromotionRule.AT_ONCE, is_timed=True, decodes_early=True),
}

STATE_BY_CONDITION: dict[Condition, State] = {
    "healthy": State.SERVING,
    "slow": State.SLOW,
    "notice": State.DEPARTING,
    "silent": State.SUSPECTED,
    "overdue": State.SUSPECTED,
    "detached": State.DETACHED,
    "stalled": State.FAILED,
    "lost": State.FAILED,
    "invalid": State.FAILED,
}
