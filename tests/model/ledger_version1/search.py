"""Searches the model of the replicated ledger exhaustively.

Usage: python -m tests.model.ledger_version1.search [COMMIT_COUNT FAULT_COUNT [WEAKENING]]
Without arguments, it runs the searches that are too long for the test suite.
"""

import sys
from collections import defaultdict, deque
from typing import NamedTuple

from tests.model.ledger_version1.steps import Bounds, Model, State, build_initial_state, list_acknowledging_disks

LONG_SEARCHES = (
    Bounds(2, 2),
    Bounds(1, 3),
    Bounds(2, 2, "longest_wal_forms"),
    Bounds(1, 3, "join_without_fence"),
    Bounds(1, 3, "stale_cache_at_start"),
)
NO_RECOVERY = "the nodes cannot all become synchronous again"


class SearchResult(NamedTuple):
    state_count: int
    violation: str | None = None
    trace: tuple[str, ...] = ()


def find_violation(state: State) -> str | None:
    if any(not state.acknowledged <= set(disk.commits) for disk in list_acknowledging_disks(state)):
        return "a primary that lacks an acknowledged commit can acknowledge"
    for commit in state.acknowledged:
        if sum(commit in node.disk.commits for node in state.nodes if node.disk) < 2 - state.has_lost_data:
            return "an acknowledged commit has too few copies"
    return None


def search_states(bounds: Bounds) -> SearchResult:
    """Search breadth first, so that a trace is a shortest one. Commits are acknowledged as early as possible."""
    model, initial_state = Model(bounds), build_initial_state()
    origins: dict[State, tuple[str, State] | None] = {initial_state: None}
    predecessors: defaultdict[State, list[State]] = defaultdict(list)
    queue = deque([initial_state])
    while queue:
        parent = queue.popleft()
        for label, state in (*model.list_steps(parent), *model.list_faults(parent)):
            for disk in list_acknowledging_disks(state):
                state = state._replace(acknowledged=state.acknowledged.union(disk.commits))
            if state.fault_count == parent.fault_count:
                predecessors[state].append(parent)
            if state not in origins:
                origins[state] = label, parent
                queue.append(state)
                if violation := find_violation(state):
                    return SearchResult(len(origins), violation, _build_trace(origins, state))
    recoverable = [state for state in origins if _is_fully_replicated(state)]
    recoverable_set = set(recoverable)
    for state in recoverable:
        new_states = set(predecessors[state]) - recoverable_set
        recoverable_set |= new_states
        recoverable += new_states
    if stuck_state := next((state for state in origins if state not in recoverable_set), None):
        return SearchResult(len(origins), NO_RECOVERY, _build_trace(origins, stuck_state))
    return SearchResult(len(origins))


def _is_fully_replicated(state: State) -> bool:
    return (
        state.lock_holder == state.sync.leader
        and len(state.sync.standbys) == 2
        and state.sync.standbys == state.list_followers(state.lock_holder).keys()
    )


def _build_trace(origins: dict[State, tuple[str, State] | None], state: State) -> tuple[str, ...]:
    labels = []
    while origin := origins[state]:
        label, state = origin
        labels.append(label)
    return tuple(reversed(labels))


def run_searches(searches: tuple[Bounds, ...]) -> bool:
    """Return whether exactly the weakened ones find a loss."""
    is_expected = True
    for bounds in searches:
        result = search_states(bounds)
        print(f"{bounds}: state_count={result.state_count} violation={result.violation}", *result.trace, sep="\n  ")
        is_expected &= result.violation not in (None, NO_RECOVERY) if bounds.weakening else result.violation is None
    return is_expected


if __name__ == "__main__":
    selected = (Bounds(int(sys.argv[1]), int(sys.argv[2]), *sys.argv[3:]),) if sys.argv[1:] else LONG_SEARCHES
    sys.exit(not run_searches(selected))
