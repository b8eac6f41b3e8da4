"""The matchers of one grammar process, and the limits on their CPU time. See journal/structured-output.md."""

import re
from collections.abc import Callable, MutableSequence
from functools import partial
from typing import NamedTuple, Protocol

from llguidance import LLMatcher

from nobleflow.grammar.free_text import FreeTextMatcher, LazyMatcher, ReasoningMatcher
from nobleflow.grammar.messages import RUN_ENTRY, Failure, OpenMatcher, Verdicts, VerifyRuns
from nobleflow.grammar.prototypes import PrototypeCache
from nobleflow.grammar.reduced_matcher import ReducedMatcher
from nobleflow.protocol.grammars import find_reasoning_markers, remove_unnamed_tools, starts_with_free_text

_FREE_SECONDS = 50e-6
"""A quicker run is not charged. An ordinary one takes a tenth of it."""
_MAX_ACCOUNT_COUNT = 4096
_REJECTION = re.compile("doesn't satisfy the grammar|^parser stopped")
"""Any other error of llguidance is about its limits."""


class Limits(NamedTuple):
    """In CPU time."""

    max_step_seconds: float
    """The process is killed if one step takes longer."""
    burst_seconds: float
    cpu_share: float
    """What one account may use after its burst."""


SHARED_LIMITS = Limits(max_step_seconds=0.1, burst_seconds=0.05, cpu_share=0.05)
ISOLATED_LIMITS = Limits(max_step_seconds=3.0, burst_seconds=3.0, cpu_share=0.1)


class CpuClock(Protocol):
    """The module `time` satisfies this protocol."""

    def monotonic(self) -> float: ...

    def thread_time(self) -> float: ...


class Verifier:
    def __init__(
        self, limits: Limits, clock: CpuClock, status: MutableSequence[int], restart_timer: Callable[[], object]
    ) -> None:
        """`status[0]` is set to the running matcher's id. `restart_timer` allows another `max_step_seconds`."""
        self._limits = limits
        self._clock = clock
        self._status = status
        self._restart_timer = restart_timer
        self._matchers: dict[int, tuple[LLMatcher | LazyMatcher | ReducedMatcher, str]] = {}
        self._prototypes = PrototypeCache()
        self._paid_times: dict[str, float] = {}
        """When each account's share will have covered its CPU time."""
        self._exhausted_accounts: set[str] = set()
        """Within the present request."""
        self._cpu_time = 0.0

    def verify_runs(self, request: VerifyRuns) -> Verdicts:
        matchers, status, get_time, data = self._matchers, self._status, self._clock.monotonic, request.data
        self._exhausted_accounts.clear()
        self._restart_measurement()
        opened_at = get_time()
        for opening in request.opened:
            self._open_matcher(opening)
        failures, start, started_at = [], 0, get_time()
        opening_seconds = started_at - opened_at
        for index, (matcher_id, end, is_stop) in enumerate(RUN_ENTRY.iter_unpack(request.entries)):
            matcher, account = matchers.get(matcher_id, (None, ""))
            status[0] = matcher_id
            if matcher is None or account in self._exhausted_accounts:
                failure: Failure | None = Failure.TOO_COMPLEX
            elif start < end and not matcher.consume_tokens(data[start:end]):  # type: ignore[arg-type]
                failure = Failure.INVALID_TOKEN if _REJECTION.search(matcher.get_error()) else Failure.TOO_COMPLEX
            elif is_stop and not matcher.is_accepting():
                failure = Failure.TOO_COMPLEX if matcher.is_error() else Failure.EARLY_STOP
            else:
                failure = None
            if (now := get_time()) - started_at > _FREE_SECONDS:
                now = self._charge_account(account, started_at)
            if failure:
                failures.append((index, failure))
                if matchers.pop(matcher_id, None) and failure is Failure.TOO_COMPLEX:
                    self._prototypes.clear()  # Copies share their lexer, which may be the cause.
            start, started_at = end, now
        status[0] = 0
        for matcher_id in request.closed_ids:
            matchers.pop(matcher_id, None)
        return Verdicts(failures, opening_seconds)

    def _open_matcher(self, opening: OpenMatcher) -> None:
        if opening.account in self._exhausted_accounts:
            return
        self._status[0], started_at = opening.matcher_id, self._clock.monotonic()
        create_matcher = partial(self._create_matcher, opening)
        start_marker, end_marker = find_reasoning_markers(opening.grammar)
        matcher: LLMatcher | LazyMatcher | ReducedMatcher
        if end_marker:
            matcher = ReasoningMatcher(create_matcher, start_marker, end_marker)
        else:
            matcher = FreeTextMatcher(create_matcher) if starts_with_free_text(opening.grammar) else create_matcher()
        if matcher.consume_tokens(opening.answer):  # type: ignore[arg-type]
            self._matchers[opening.matcher_id] = matcher, opening.account
        else:
            self._prototypes.clear()
        self._charge_account(opening.account, started_at)

    def _create_matcher(self, opening: OpenMatcher) -> LLMatcher | ReducedMatcher:
        create_matcher = partial(self._prototypes.create_matcher, opening.wallet_id)
        if opening.answer and (grammar := remove_unnamed_tools(opening.grammar, opening.answer)) != opening.grammar:
            return ReducedMatcher(create_matcher(grammar), partial(create_matcher, opening.grammar))
        return create_matcher(opening.grammar)

    def _charge_account(self, account: str, started_at: float) -> float:
        """Return the time. Only the monotonic clock is cheap enough for every run, but it counts preemptions too."""
        limits, now, previous_cpu_time = self._limits, self._clock.monotonic(), self._cpu_time
        self._restart_measurement()
        seconds = min(now - started_at, self._cpu_time - previous_cpu_time)
        if len(self._paid_times) > _MAX_ACCOUNT_COUNT:
            self._paid_times = {key: time for key, time in self._paid_times.items() if time > now}
        paid_time = self._paid_times[account] = (
            max(now, self._paid_times.get(account, now)) + seconds / limits.cpu_share
        )
        if (paid_time - now) * limits.cpu_share > limits.burst_seconds:
            self._exhausted_accounts.add(account)
        return self._clock.monotonic()

    def _restart_measurement(self) -> None:
        self._restart_timer()
        self._cpu_time = self._clock.thread_time()
