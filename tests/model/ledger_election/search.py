"""Searches the model of the ledger's election: exhaustively within small bounds, and at random within larger ones.

Usage: python -m tests.model.ledger_election.search
It runs the searches that are too long for the test suite.
"""

import sys
from collections import deque
from collections.abc import Sequence
from random import Random
from typing import NamedTuple

from tests.model.ledger_election.steps import (
    Bounds,
    State,
    build_initial_state,
    exchange_heartbeats,
    list_faults,
    list_replication_pairs,
    list_steps,
)

LONG_SEARCHES = (Bounds(2, 1, 1, 0), Bounds(1, 2, 1, 0), Bounds(1, 1, 2, 0), Bounds(1, 0, 3, 0))
RANDOM_BOUNDS = Bounds(commit_count=6, failure_count=4, restart_count=4, link_fault_count=8)
NO_RECOVERY = "the nodes do not all become synchronous again"

_MAX_RECOVERY_STEP_COUNT = 500


class SearchResult(NamedTuple):
    state_count: int
    violation: str | None = None
    trace: tuple[str, ...] = ()


def complete_step(state: State) -> State:
    """Deliver the heartbeats, and acknowledge each commit as early as PostgreSQL could: it compares only positions."""
    state = exchange_heartbeats(state)
    for primary, index in list_replication_pairs(state):
        records = primary.disk.records[: len(state.nodes[index].disk.records)]
        # The clients of earlier terms are gone. Each answer, also to a read, waits for a record of this term.
        if len(records) > primary.timeline.start_position:
            state = state._replace(acknowledged=state.acknowledged.union(records) - {"promotion"})
    return state


def find_violation(state: State) -> str | None:
    if any(not state.acknowledged.issubset(primary.disk.records) for primary, _ in list_replication_pairs(state)):
        return "a primary that lacks an acknowledged commit can acknowledge"
    min_copy_count = 2 if state.unreliable_index is None else 1
    for commit in state.acknowledged:
        if sum(commit in node.disk.records for node in state.nodes if node.disk) < min_copy_count:
            return "an acknowledged commit has too few copies"
    terms = [node.timeline.number for node in state.nodes if node.role in ("promoting", "primary")]
    return "a term has two primaries" if len(set(terms)) < len(terms) else None


def is_fully_replicated(state: State) -> bool:
    return [primary.disk == state.nodes[index].disk for primary, index in list_replication_pairs(state)] == [True] * 2


def search_states(bounds: Bounds, first_steps: Sequence[str] = ()) -> SearchResult:
    """Search breadth first, so that a trace is a shortest one. A state without a step must be a healthy one."""
    state = build_initial_state(bounds)
    for label in first_steps:
        state = complete_step(dict([*list_steps(state), *list_faults(state)])[label])
    origins: dict[State, tuple[str, State] | None] = {state: None}
    queue = deque(origins)
    while queue:
        parent = queue.popleft()
        if not (steps := list(list_steps(parent))) and not is_fully_replicated(parent) and not bounds.weakening:
            return SearchResult(len(origins), NO_RECOVERY, _build_trace(origins, parent))
        for label, state in (*steps, *list_faults(parent)):
            if (state := complete_step(state)) not in origins:
                origins[state] = label, parent
                queue.append(state)
                if violation := find_violation(state):
                    return SearchResult(len(origins), violation, _build_trace(origins, state))
    return SearchResult(len(origins))


def walk_randomly(bounds: Bounds, walk_count: int, seed: int) -> SearchResult:
    """Each walk uses up its faults, and must then end in a healthy state, whatever the order of its steps."""
    random, state_count = Random(seed), 0
    for _ in range(walk_count):
        state, trace, fault_probability = build_initial_state(bounds), [], random.uniform(0.1, 0.5)
        repair_probability = random.uniform(0.05, 0.5)
        while True:
            steps = list(list_steps(state))
            if random.random() > repair_probability:
                steps = [step for step in steps if not step[0].startswith("link")] or steps
            if (not steps and not is_fully_replicated(state)) or len(trace) > _MAX_RECOVERY_STEP_COUNT:
                return SearchResult(state_count, NO_RECOVERY, tuple(trace))
            if not steps or random.random() < fault_probability:
                steps = _select_fault_kind(list(list_faults(state)), random) or steps
            if not steps:
                break
            label, state = random.choice(steps)
            state, state_count = complete_step(state), state_count + 1
            trace.append(label)
            if violation := find_violation(state):
                return SearchResult(state_count, violation, tuple(trace))
    return SearchResult(state_count)


def _select_fault_kind(faults: list[tuple[str, State]], random: Random) -> list[tuple[str, State]]:
    """Each kind is equally likely, although a restart has many more variants than a write."""
    kinds = sorted({state.remaining for _, state in faults})
    kind = random.choice(kinds) if kinds else None
    return [fault for fault in faults if fault[1].remaining == kind]


def _build_trace(origins: dict[State, tuple[str, State] | None], state: State) -> tuple[str, ...]:
    labels = []
    while origin := origins[state]:
        label, state = origin
        labels.append(label)
    return tuple(reversed(labels))


def run_long_searches() -> bool:
    has_passed = True
    for bounds in (*LONG_SEARCHES, RANDOM_BOUNDS):
        result = walk_randomly(bounds, 10_000, seed=1) if bounds is RANDOM_BOUNDS else search_states(bounds)
        print(f"{bounds}: state_count={result.state_count} violation={result.violation}", *result.trace, sep="\n  ")
        has_passed &= result.violation is None
    return has_passed


if __name__ == "__main__":
    sys.exit(not run_long_searches())
