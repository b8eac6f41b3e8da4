"""Timeline histories, and the replacement of a database that depends on them."""

import subprocess
from pathlib import Path

import pytest

from nobleflow.ledger.node.clone import ReplacementError, clone_primary, replace_database
from nobleflow.ledger.node.history import Timeline, can_follow, parse_history, read_history, record_promotion

SECOND = "# promotion aa restore\n1\t0/100\tno recovery target specified\n"
THIRD = SECOND + "# promotion failed\n# promotion bb\n\n2\t1/200\tno recovery target specified\n"
RESTORED = SECOND + "# promotion cc restore\n\n2\t0/180\tno recovery target specified\n"


def create_database(directory: Path, history_text: str, system_id: bytes = b"12345678") -> Path:
    for name in ("global", "pg_wal"):
        (directory / name).mkdir(parents=True)
    (directory / "global/pg_control").write_bytes(system_id)
    (directory / f"pg_wal/{history_text.count('target') + 1:08X}.history").write_text(history_text)
    (directory / "origin").write_text(directory.name)
    return directory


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
        clone_primary("false", "", local, tmp_path / "clone")
    assert (local / "origin").read_text() == "local"
