"""Timeline histories, and the replacement of a database that depends on them."""

import subprocess
from pathlib import Path
from types import SimpleNamespace

import pytest

from nobleflow.ledger.node import clone
from nobleflow.ledger.node.clone import ReplacementError, SourceLostError, clone_primary, replace_database
from nobleflow.ledger.node.history import Timeline, can_follow, parse_history, read_history, record_promotion
from nobleflow.ledger.node.version1.patroni_loop import select_following_members
from tests.support.unit.ledger_nodes import SECOND, THIRD, create_database, create_tools

RESTORED = SECOND + "# promotion cc restore\n\n2\t0/180\tno recovery target specified\n"
RECOVERED = SECOND + "2\t0/180\tbefore the target\n# promotion dd restore\n3\t0/190\tno recovery target specified\n"


def test_history_has_the_id_of_the_last_promotion_attempt_of_each_timeline() -> None:
    assert parse_history(3, THIRD) == (Timeline(1), Timeline(2, 0x100, "aa", True), Timeline(3, 2**32 + 0x200, "bb"))
    assert parse_history(4, "1\t0/100\tno recovery target specified\n") == (Timeline(1), Timeline(4, 0x100))


def test_recording_a_promotion_does_not_change_the_current_history(tmp_path: Path) -> None:
    record_promotion(create_database(tmp_path, THIRD), is_restore=False)
    assert read_history(tmp_path) == parse_history(3, THIRD)


def test_only_a_prefix_can_follow() -> None:
    second, third, restored = parse_history(2, SECOND), parse_history(3, THIRD), parse_history(3, RESTORED)
    assert can_follow(second, third[-1].start_position, third)
    assert not can_follow(second, third[-1].start_position + 1, third)
    assert not can_follow(third, 0, second)
    assert not can_follow(third, 0, restored)


@pytest.mark.parametrize("local_history", [SECOND, THIRD])
def test_clone_replaces_a_database_whose_history_it_continues(tmp_path: Path, local_history: str) -> None:
    local = create_database(tmp_path / "local", local_history)
    replace_database(local, create_database(tmp_path / "clone", THIRD))
    assert (local / "origin").read_text() == "clone"


@pytest.mark.parametrize(
    ("local_history", "clone_history", "clone_system_id"),
    [
        pytest.param(THIRD, SECOND, b"12345678", id="deposed_primary"),
        pytest.param(THIRD, RESTORED, b"12345678", id="reused_timeline_number"),
        pytest.param(SECOND, RESTORED, b"12345678", id="restore_of_an_earlier_position"),
        pytest.param(SECOND, RECOVERED, b"12345678", id="point_in_time_recovery"),
        pytest.param(SECOND, THIRD, b"87654321", id="other_ledger"),
    ],
)
def test_clone_that_may_lack_commits_replaces_nothing(tmp_path, local_history, clone_history, clone_system_id) -> None:
    local = create_database(tmp_path / "local", local_history)
    with pytest.raises(ReplacementError):
        replace_database(local, create_database(tmp_path / "clone", clone_history, clone_system_id))
    assert (local / "origin").read_text() == "local"


def test_failed_clone_keeps_the_database(tmp_path: Path) -> None:
    local = create_database(tmp_path / "local", THIRD)
    with pytest.raises(subprocess.CalledProcessError):
        clone_primary(create_tools(tmp_path, "echo '1|3|0/1|'", "exit 1"), "", local, tmp_path / "clone")
    assert (local / "origin").read_text() == "local"


@pytest.mark.parametrize("later_probe", ["exit 2", "echo '1|4|0/1|'"], ids=["no_primary", "new_primary"])
def test_clone_from_a_paused_primary_is_cancelled(tmp_path: Path, monkeypatch, later_probe: str) -> None:
    monkeypatch.setattr(clone, "PROBE_INTERVAL_SECONDS", 0.01)
    local = create_database(tmp_path / "local", THIRD)
    psql_script = f"if [ -e started ]; then {later_probe}; else echo '1|3|0/1|'; fi"
    tools = create_tools(tmp_path, psql_script, "touch started; exec sleep 3600")
    with pytest.raises(SourceLostError, match="cancelled"):
        clone_primary(tools, "", local, tmp_path / "clone")
    assert (local / "origin").read_text() == "local"


@pytest.mark.parametrize(("has_history", "expected_kept_origins"), [(True, []), (False, ["local"])])
def test_unreadable_database_is_kept_unless_it_is_superseded(tmp_path, has_history, expected_kept_origins) -> None:
    local = create_database(tmp_path / "local", SECOND)
    if not has_history:
        (local / "pg_wal/00000002.history").unlink()
    replace_database(local, create_database(tmp_path / "clone", THIRD), is_unreadable=True)
    assert (local / "origin").read_text() == "clone"
    assert [path.read_text() for path in tmp_path.glob("local.unreadable-*/origin")] == expected_kept_origins


@pytest.mark.parametrize(
    ("tags", "timeline", "is_expected"),
    [
        pytest.param({"replayed_timeline": "3:bb"}, 3, True, id="verified"),
        pytest.param({"replayed_timeline": "3:cc"}, 3, False, id="reused_timeline_number"),
        pytest.param({"replayed_timeline": "unverified"}, 3, False, id="unverified"),
        pytest.param({}, 3, False, id="no_tag"),
    ],
)
def test_only_a_standby_on_the_timeline_may_become_synchronous(tmp_path, tags, timeline, is_expected) -> None:
    member = SimpleNamespace(tags=tags, data={"timeline": timeline, "replication_state": "streaming"})
    cluster = SimpleNamespace(members=[member], sync=None)
    assert bool(select_following_members(cluster, str(create_database(tmp_path, THIRD))).members) == is_expected
