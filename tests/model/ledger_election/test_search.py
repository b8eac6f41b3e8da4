"""The short searches of the model of the ledger's election. search.py runs the long ones."""

import pytest

from tests.model.ledger_election.search import RANDOM_BOUNDS, search_states, walk_randomly
from tests.model.ledger_election.steps import Bounds

ONE_STANDBY_COMMITS = "0 writes; 1 receives commit 2; 0 writes; 1 receives commit 1; link (1, 0) is cut"
STALE_SAMPLE = (
    "0 writes; 1 receives commit 1; link (0, 1) is delayed; 1 restarts with ('promotion',); link (2, 0) is cut"
)
UNNOTICED_TERM = (
    "link (0, 1) is cut; link (0, 2) is cut; the standbys suspect 0; 1 detaches; 2 detaches; 1 wins term 3; "
    "1 is promoted; 1 samples; 2 attaches; 1 writes; 2 receives promotion; 2 receives commit 1; link (2, 1) is cut"
)
UNLISTED_STANDBY = (
    "the standbys suspect 0; 1 detaches; 2 detaches; 0 detaches; 1 wins term 3; link (0, 1) is cut; 1 is promoted; "
    "link (1, 2) is cut; 1 samples; 1 writes"
)
DELAYED_VOTE = (
    "link (1, 2) is delayed; link (0, 2) is cut; the standbys suspect 0; 2 detaches; link (1, 2) queues; "
    "2 restarts with ('promotion',); link (0, 2) recovers; 0 samples; 2 attaches; 0 writes; 2 receives commit 1"
)


@pytest.mark.parametrize("bounds", [Bounds(1, 1, 1, 0), Bounds(1, 0, 2, 0)], ids=str)
def test_no_state_loses_a_commit_or_is_stuck(bounds):
    result = search_states(bounds)
    assert result.violation is None, result.trace


def test_random_faults_lose_no_commit_and_the_nodes_recover():
    result = walk_randomly(RANDOM_BOUNDS, walk_count=500, seed=2)
    assert result.violation is None, result.trace


@pytest.mark.parametrize(
    ("bounds", "first_steps"),
    [
        pytest.param(Bounds(1, 1, 0, 0, "standby_votes_while_attached"), "", id="detachment"),
        pytest.param(Bounds(3, 1, 0, 0, "unverified_standby"), "", id="prefix"),
        pytest.param(Bounds(2, 1, 1, 1, "restarted_node_trusts_its_disk"), ONE_STANDBY_COMMITS, id="min_rank"),
        pytest.param(Bounds(1, 0, 1, 3, "sample_from_before_the_restart"), STALE_SAMPLE, id="sample"),
        pytest.param(Bounds(1, 1, 1, 3, "unlisted_standby"), UNLISTED_STANDBY, id="admission"),
        pytest.param(Bounds(1, 1, 1, 3, "term_from_one_peer"), UNNOTICED_TERM, id="term"),
        pytest.param(Bounds(1, 1, 1, 3, "vote_before_the_others_promise"), DELAYED_VOTE, id="promise"),
    ],
)
def test_each_condition_of_the_rule_prevents_a_loss(bounds, first_steps):
    labels = first_steps.split("; ") if first_steps else []
    assert search_states(bounds, labels).violation is not None
    assert search_states(bounds._replace(weakening=""), labels).violation is None
