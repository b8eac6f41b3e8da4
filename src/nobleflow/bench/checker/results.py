"""What the checker reports."""

from typing import TypeVar

from msgspec import Struct

Key = TypeVar("Key")

MAX_VIOLATIONS_PER_RULE = 20

PROMISES = {
    0: "The history is complete enough to check",
    1: "Tokens are neither repeated nor skipped",
    2: "Every stream ends, and is interrupted only after 10 s",
    3: "Each receipt is charged once, for its delivered tokens",
    4: "A replaced worker is not heard and not paid",
    5: "No token is held back to hide a stall",
    6: "No wallet reuses another's context",
    7: "Lying does not pay, and audits cost honest workers nothing",
}

RULE_PROMISES = {
    "incomplete_history": 0,
    "malformed_response": 1,
    "unexpected_status": 1,
    "repeated_or_skipped_token": 1,
    "wrong_token": 1,
    "wrong_prefix": 1,
    "wrong_request": 1,
    "unreadable_stream": 1,
    "silence": 2,
    "no_end_marker": 2,
    "conflicting_end_markers": 2,
    "wrong_end_reason": 2,
    "early_interruption": 2,
    "late_interruption": 2,
    "interruption_with_free_slot": 2,
    "accepted_without_capacity": 2,
    "duplicate_stream": 3,
    "unsettled_receipt": 3,
    "wrong_reservation": 3,
    "wrong_charge": 3,
    "wrong_refund": 3,
    "charge_without_reader": 3,
    "wrong_wallet_balance": 3,
    "overdrawn_wallet": 3,
    "replaced_worker_output": 4,
    "wrong_assignment": 4,
    "wrong_payment": 4,
    "wrong_claim_result": 4,
    "wrong_earnings": 4,
    "held_back_token": 5,
    "foreign_cache_reuse": 6,
    "shared_cache_scope": 6,
    "liar_paid": 7,
    "missing_refund": 7,
    "wrong_clawback": 7,
    "honest_worker_penalized": 7,
}


class Violation(Struct):
    promise: int
    rule: str
    subject: str
    """A receipt, a request, a wallet or a worker."""
    message: str
    router_id: str | None = None
    """The router of the response at fault, or else the one that accepted the stream."""
    time: float | None = None
    """The start of a silence, or else of that response."""


class CheckResult(Struct):
    violations: list[Violation] = []
    """At most MAX_VIOLATIONS_PER_RULE of each rule."""
    violation_count: int = 0
    violation_counts_by_rule: dict[str, int] = {}
    violation_counts_by_router: dict[str, int] = {}
    violation_counts_by_second: dict[int, int] = {}
    request_count: int = 0
    stream_count: int = 0
    interrupted_stream_count: int = 0
    token_count: int = 0
    handoff_count: int = 0
    claim_count: int = 0
    wallet_count: int = 0
    worker_count: int = 0
    liar_count: int = 0
    convicted_liar_count: int = 0
    liar_earned_credit_count: int = 0
    liar_clawed_back_credit_count: int = 0
    liar_withheld_credit_count: int = 0
    refunded_stream_count: int = 0

    def add_violation(
        self, rule: str, subject: str, message: str, router_id: str | None = None, time: float | None = None
    ) -> None:
        self.violation_count += 1
        if router_id is not None:
            _add_counts(self.violation_counts_by_router, {router_id: 1})
        if time is not None:
            _add_counts(self.violation_counts_by_second, {int(time): 1})
        count = self.violation_counts_by_rule[rule] = self.violation_counts_by_rule.get(rule, 0) + 1
        if count <= MAX_VIOLATIONS_PER_RULE:
            self.violations.append(Violation(RULE_PROMISES[rule], rule, subject, message, router_id, time))

    def merge(self, other: "CheckResult") -> None:
        for rule, count in other.violation_counts_by_rule.items():
            own_count = self.violation_counts_by_rule.get(rule, 0)
            violations = [violation for violation in other.violations if violation.rule == rule]
            self.violations += violations[: max(0, MAX_VIOLATIONS_PER_RULE - own_count)]
            self.violation_counts_by_rule[rule] = own_count + count
        _add_counts(self.violation_counts_by_router, other.violation_counts_by_router)
        _add_counts(self.violation_counts_by_second, other.violation_counts_by_second)
        for name in self.__struct_fields__:
            if name.endswith("_count"):
                setattr(self, name, getattr(self, name) + getattr(other, name))


def _add_counts(totals: dict[Key, int], counts: dict[Key, int]) -> None:
    for key, count in counts.items():
        totals[key] = totals.get(key, 0) + count
