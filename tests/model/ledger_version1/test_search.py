"""The short searches of the model of the ledger's nodes at cluster version 1. search.py runs the long ones."""

import pytest

from tests.model.ledger_version1.search import NO_RECOVERY, search_states
from tests.model.ledger_version1.steps import Bounds


@pytest.mark.parametrize(("commit_count", "fault_count"), [(2, 1), (1, 2)])
def test_no_acknowledged_commit_is_lost_and_the_nodes_can_always_recover(commit_count: int, fault_count: int) -> None:
    result = search_states(Bounds(commit_count, fault_count))
    assert result.violation is None, result.trace


@pytest.mark.parametrize(
    "weakening",
    [
        "unguarded_writes",
        "candidate_joins",
        "two_nodes_form",
        "unverified_standbys",
        "standby_released_before_sync_key",
        "any_clone_replaces",
    ],
)
def test_weakened_rule_loses_a_commit(weakening: str) -> None:
    assert search_states(Bounds(1, 2, weakening)).violation not in (None, NO_RECOVERY)
