"""The first WAL segment of a timeline on a standby."""

import sys

import pytest

from nobleflow.ledger.node.history import Timeline, list_history_files, read_history
from nobleflow.ledger.node.recovery import ReadableCopy
from nobleflow.ledger.node.wal_segments import complete_first_segment, create_first_segment, may_skip_first_segment

SEGMENT_BYTES, PAGE_BYTES, FORK_OFFSET = 1 << 20, 8192, 700_000
SEGMENT_POSITION = (1 << 32) + 3 * SEGMENT_BYTES
FORK = SEGMENT_POSITION + FORK_OFFSET
OLD_HISTORY = Timeline(1), Timeline(2, 0x100, "aa", is_restore=True)
NEW_HISTORY = *OLD_HISTORY, Timeline(5, FORK, "term_bb")
PARENT_NAME, CHILD_NAME = "pg_wal/000000020000000100000003", "pg_wal/000000050000000100000003"


def build_segment(position=SEGMENT_POSITION, byte_count=SEGMENT_BYTES):
    addresses = range(position, position + SEGMENT_BYTES, PAGE_BYTES)
    pages = ((b"header.." + address.to_bytes(8, sys.byteorder)).ljust(PAGE_BYTES, b"x") for address in addresses)
    return b"".join(pages)[:byte_count].ljust(SEGMENT_BYTES, b"\0")


@pytest.fixture
def directory(tmp_path):
    (tmp_path / "pg_wal").mkdir()
    (tmp_path / "pg_wal/00000002.history").write_text("# promotion aa restore\n1\t0/100\tno recovery target\n")
    (tmp_path / PARENT_NAME).write_bytes(build_segment())
    return tmp_path


@pytest.mark.parametrize(
    ("content", "position", "history", "expected"),
    [
        pytest.param(build_segment(), FORK, NEW_HISTORY, True, id="full_segment"),
        pytest.param(build_segment(), FORK - 8, NEW_HISTORY, False, id="before_the_fork"),
        pytest.param(build_segment(), FORK, OLD_HISTORY, False, id="same_timeline"),
        pytest.param(build_segment(byte_count=SEGMENT_BYTES - PAGE_BYTES), FORK, NEW_HISTORY, False, id="empty_page"),
        pytest.param(build_segment(position=0), FORK, NEW_HISTORY, False, id="recycled_page"),
    ],
)
def test_only_a_full_segment_at_the_fork_needs_a_restart(directory, content, position, history, expected):
    (directory / PARENT_NAME).write_bytes(content)
    copy = ReadableCopy("id", 2, position, OLD_HISTORY)

    assert may_skip_first_segment(directory, SEGMENT_BYTES, copy, history) is expected


def test_created_segment_ends_at_the_fork_and_its_parent_is_unchanged(directory):
    create_first_segment(directory, SEGMENT_BYTES, NEW_HISTORY)

    assert (directory / CHILD_NAME).read_bytes() == build_segment(byte_count=FORK_OFFSET)
    assert (directory / PARENT_NAME).read_bytes() == build_segment()
    assert read_history(directory) == NEW_HISTORY
    assert sorted(int(path.stem) for path in directory.glob("pg_wal/*.history")) == [2, 3, 4, 5]
    assert [int(path.stem) for path in list_history_files(directory)] == [2, 5]


@pytest.mark.parametrize("received_byte_count", [0, 100_001, FORK_OFFSET])
def test_interrupted_segment_is_completed_up_to_the_fork(directory, received_byte_count):
    create_first_segment(directory, SEGMENT_BYTES, NEW_HISTORY)
    (directory / CHILD_NAME).write_bytes(build_segment(byte_count=received_byte_count))

    complete_first_segment(directory, SEGMENT_BYTES)

    assert (directory / CHILD_NAME).read_bytes() == build_segment(byte_count=FORK_OFFSET)


@pytest.mark.parametrize("parent_content", [build_segment(), bytes(SEGMENT_BYTES), b"?" * SEGMENT_BYTES, b""], ids=len)
def test_complete_segment_keeps_its_commits_whatever_its_parent_holds(directory, parent_content):
    create_first_segment(directory, SEGMENT_BYTES, NEW_HISTORY)
    (directory / CHILD_NAME).write_bytes(content := build_segment()[:FORK_OFFSET].ljust(SEGMENT_BYTES, b"c"))
    (directory / PARENT_NAME).write_bytes(parent_content)

    complete_first_segment(directory, SEGMENT_BYTES)

    assert (directory / CHILD_NAME).read_bytes() == content
