"""The startup barrier's rules and the validation of a node's addresses."""

import itertools

import pytest

from nobleflow.ledger.node.config import parse_members
from nobleflow.ledger.node.database import find_max_timeline
from nobleflow.ledger.node.recovery import (
    DatabaseCopy,
    EmptyCopy,
    Formation,
    FormationError,
    NodeStatus,
    ReadableCopy,
    UnreadableCopy,
    find_formation,
    find_restart_reason,
    propose_formation,
    select_initializer,
)
from nobleflow.network.errors import ConfigError

NEWEST = ReadableCopy("system", timeline=3, wal_position=500)
ROLLED_BACK = ReadableCopy("system", timeline=3, wal_position=400)
DEPOSED = ReadableCopy("system", timeline=2, wal_position=900)


def build_statuses(*copies: DatabaseCopy) -> dict[str, NodeStatus]:
    return {name: NodeStatus(attempt_id=name, copy=copy) for name, copy in zip("abc", copies, strict=True)}


@pytest.mark.parametrize(
    "others",
    [
        (ROLLED_BACK, DEPOSED),
        (ROLLED_BACK, UnreadableCopy()),
        (EmptyCopy(), EmptyCopy()),
        (EmptyCopy(), UnreadableCopy(max_timeline=2)),
    ],
)
def test_newest_database_becomes_the_primary(others: tuple[DatabaseCopy, DatabaseCopy]) -> None:
    for copies in itertools.permutations([NEWEST, *others]):
        assert propose_formation(build_statuses(*copies)).primary_name == "abc"[copies.index(NEWEST)]


def test_all_nodes_propose_the_same_formation_for_equal_databases() -> None:
    statuses = build_statuses(NEWEST, NEWEST, NEWEST)
    for order in itertools.permutations(statuses.items()):
        assert propose_formation(dict(order)) == propose_formation(statuses)


@pytest.mark.parametrize(
    "copies",
    [
        (NEWEST, NEWEST, ReadableCopy("another system", 9, 9)),
        (ROLLED_BACK, UnreadableCopy(), UnreadableCopy()),
        (ROLLED_BACK, UnreadableCopy(), EmptyCopy()),
        (ROLLED_BACK, UnreadableCopy(max_timeline=3), EmptyCopy()),
        (EmptyCopy(), EmptyCopy(), UnreadableCopy()),
    ],
)
def test_no_cluster_forms_if_the_newest_commits_may_be_missing(copies: tuple[DatabaseCopy, ...]) -> None:
    assert select_initializer(dict(zip("abc", copies, strict=True))) is None
    with pytest.raises(FormationError):
        propose_formation(build_statuses(*copies))


@pytest.mark.parametrize(
    ("checkpoint", "recovery_point", "expected_timeline"),
    [
        ((1, "0/FF"), (0, "0/0"), 4),
        ((1, "0/FF"), (3, "1/200"), 4),
        ((3, "1/100"), (4, "1/300"), 4),
        ((3, "1/200"), (0, "0/0"), 3),
        ((1, "0/FF"), (3, "1/201"), 3),
        ((1, "0/FF"), (2, "0/110"), 3),
    ],
)
def test_only_a_copy_beyond_the_fork_lacks_the_last_timeline(checkpoint, recovery_point, expected_timeline) -> None:
    control_text = (
        "Latest checkpoint's TimeLineID:  {}\nLatest checkpoint location:  {}\n"
        "Min recovery ending loc's timeline:  {}\nMinimum recovery ending location:  {}\n"
    ).format(*checkpoint, *recovery_point)
    history_text = "1\t0/100\tno recovery target specified\n\n3\t1/200\tno recovery target specified\n"
    assert find_max_timeline(control_text, 4, history_text) == expected_timeline


def test_exactly_one_of_three_empty_nodes_creates_the_database() -> None:
    assert {select_initializer(dict.fromkeys(names, EmptyCopy())) for names in itertools.permutations("abc")} == {"a"}


def test_restarted_node_does_not_enter_the_formation_of_its_earlier_attempt() -> None:
    formation = Formation(["a", "b", "c"], "a", "system")
    peers = {"b": NodeStatus(attempt_id="b", role="catching_up", formation=formation)}
    assert find_formation("a", peers) == formation
    assert find_formation("a after a restart", peers) is None


@pytest.mark.parametrize(
    ("restarted_names", "candidate_names", "seconds_without_quorum", "expects_restart"),
    [
        ("", "", 0, False),
        ("b", "ab", 0, False),
        ("b", "bc", 0, False),
        ("b", "", 3, False),
        ("b", "b", 0, True),
        ("bc", "", 0, True),
        ("", "", 11, True),
    ],
)
def test_running_node_restarts_only_if_the_cluster_cannot_continue(
    restarted_names: str, candidate_names: str, seconds_without_quorum: float, expects_restart: bool
) -> None:
    own = NodeStatus(attempt_id="a", role="catching_up", formation=Formation(["a", "b", "c"], "b", "system"))
    # A founder that is still waiting has not restarted: it is about to enter the formation.
    peers = {name: NodeStatus(attempt_id=name * (2 if name in restarted_names else 1)) for name in "bc"}
    reason = find_restart_reason(own, peers, frozenset(candidate_names), seconds_without_quorum)
    assert (reason is not None) == expects_restart


@pytest.mark.parametrize(
    "addresses",
    [
        ["a:1000", "b:1000"],
        ["a:1000", "b:1000", "b:1000"],
        ["a:1000", "a:1005", "b:1000"],
        ["a:1000", "b:1000", "c:65531"],
        ["a:1000", "b:1000", "c"],
        ["a:1000", "b:1000", "c" * 60 + ":1000"],
    ],
)
def test_invalid_members_are_refused(addresses: list[str]) -> None:
    with pytest.raises(ConfigError):
        parse_members(addresses)
