"""The startup barrier's rules and the validation of a node's addresses."""

import itertools

import pytest
from msgspec.structs import replace

from nobleflow.ledger.node.config import parse_members
from nobleflow.ledger.node.history import Timeline
from nobleflow.ledger.node.postgres_settings import validate_overrides
from nobleflow.ledger.node.recovery import (
    DatabaseCopy,
    EmptyCopy,
    Formation,
    FormationError,
    NodeStatus,
    ReadableCopy,
    UnreadableCopy,
    is_fully_replicated,
    select_initializer,
)
from nobleflow.ledger.node.version1.formation import find_formation, find_restart_reason, propose_formation
from nobleflow.network.errors import ConfigError

HISTORY = (Timeline(1), Timeline(2, 100, "second"), Timeline(3, 300, "third"))
NEWEST = ReadableCopy("system", 3, 500, HISTORY)
ROLLED_BACK = ReadableCopy("system", 3, 400, HISTORY)
DEPOSED = ReadableCopy("system", 2, 900, HISTORY[:2])
BACKUP = ReadableCopy("system", 2, 200, HISTORY[:2], may_start_alone=True)
RESTORED = ReadableCopy("system", 3, 250, (*HISTORY[:2], Timeline(3, 200, "restored", is_restore=True)))


def build_statuses(*copies: DatabaseCopy) -> dict[str, NodeStatus]:
    return {name: NodeStatus(attempt_id=name, copy=copy) for name, copy in zip("abc", copies, strict=True)}


@pytest.mark.parametrize(
    "others",
    [
        (ROLLED_BACK, DEPOSED),
        (ROLLED_BACK, EmptyCopy()),
        (DEPOSED, EmptyCopy()),
        (BACKUP, EmptyCopy()),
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
        (ROLLED_BACK, DEPOSED, UnreadableCopy()),
        (ROLLED_BACK, EmptyCopy(), EmptyCopy()),
        (RESTORED, RESTORED, NEWEST),
        (RESTORED, RESTORED, DEPOSED),
        (NEWEST, DEPOSED, replace(NEWEST, wal_position=600, history=(*HISTORY[:2], Timeline(3, 300, "reused")))),
        (EmptyCopy(), EmptyCopy(), UnreadableCopy()),
    ],
)
def test_no_cluster_forms_if_the_newest_commits_may_be_missing(copies: tuple[DatabaseCopy, ...]) -> None:
    assert select_initializer(dict(zip("abc", copies, strict=True))) is None
    with pytest.raises(FormationError):
        propose_formation(build_statuses(*copies))


def test_restored_backup_starts_alone_and_its_successor_includes_it() -> None:
    assert propose_formation(build_statuses(EmptyCopy(), BACKUP, EmptyCopy())).primary_name == "b"
    assert propose_formation(build_statuses(EmptyCopy(), BACKUP, RESTORED)).primary_name == "c"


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


def test_ledger_is_degraded_while_the_standbys_cannot_reach_each_other() -> None:
    roles = {"a": "primary", "b": "synchronous_standby", "c": "synchronous_standby"}
    statuses = {name: NodeStatus(attempt_id=name, role=role) for name, role in roles.items()}
    assert is_fully_replicated(statuses)
    statuses["b"].has_silent_peer = True
    assert not is_fully_replicated(statuses)


@pytest.mark.parametrize(
    ("name", "value"),
    [
        ("max_connections", "50"),
        ("fsync", "off"),
        ("synchronous_commit", "local"),
        ("wal_level", "minimal"),
        ("archive_mode", "on"),
    ],
)
def test_parameter_that_endangers_commits_or_their_replay_is_refused(name: str, value: str) -> None:
    with pytest.raises(ConfigError, match=name):
        validate_overrides({"max_locks_per_transaction": "256", name: value})
