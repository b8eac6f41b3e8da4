"""A clone with a damaged page header replaces no database, and one with a torn page is repeated."""

from pathlib import Path

import pytest

from nobleflow.ledger.node import clone
from nobleflow.ledger.node.page_headers import find_invalid_pages
from tests.support.unit.ledger_nodes import (
    GARBAGE_HEADER_PAGE,
    TABLE_PATH,
    THIRD,
    VALID_PAGE,
    build_page,
    create_backup,
    create_database,
    create_tools,
)

END_POSITION = 2**32 + 0x500


def run_clone(directory: Path, contents: list[bytes]) -> None:
    """The table of each base backup has the next item of `contents`."""
    for index, content in enumerate(contents):
        create_backup(directory / f"backup-{index}", content)
    backup_script = 'mv -T "$(ls -d backup-* | head -1)" staging'
    tools = create_tools(directory, "echo \"$@\" >> commands; echo '1|3|0/1|'", backup_script)
    clone.clone_primary(tools, "", create_database(directory / "local", THIRD), directory / "staging")


ZEROED_HEADER_PAGE = bytes(4096) + VALID_PAGE[4096:]


@pytest.mark.parametrize(
    ("page", "is_valid"),
    [
        pytest.param(bytes(8192), True, id="new"),
        pytest.param(build_page(END_POSITION), True, id="changed_during_the_backup"),
        pytest.param(VALID_PAGE[:4096] + bytes(4096), True, id="first_half_of_a_first_write"),
        pytest.param(bytes(4096), True, id="partial_extension"),
        pytest.param(build_page(END_POSITION + 1), False, id="future_position"),
        pytest.param(ZEROED_HEADER_PAGE, False, id="zeroed_header"),
        pytest.param(GARBAGE_HEADER_PAGE, False, id="garbage_header"),
    ],
)
@pytest.mark.parametrize("path", [TABLE_PATH, f"{TABLE_PATH}.1", "global/1262"])
def test_only_an_impossible_header_is_invalid(tmp_path, path, page, is_valid):
    backup = create_backup(tmp_path, VALID_PAGE + page, path)
    assert list(find_invalid_pages(backup)) == ([] if is_valid else [(path, 1)])


@pytest.mark.parametrize("path", [f"{TABLE_PATH}_fsm", f"{TABLE_PATH}_vm", "base/5/pg_filenode.map", "pg_xact/0000"])
def test_only_the_main_fork_of_a_relation_is_checked(tmp_path, path):
    assert list(find_invalid_pages(create_backup(tmp_path, GARBAGE_HEADER_PAGE, path))) == []


@pytest.mark.parametrize("page", [ZEROED_HEADER_PAGE, GARBAGE_HEADER_PAGE], ids=["zeros", "garbage"])
def test_clone_with_a_damaged_header_keeps_the_database_and_notifies_the_primary(tmp_path, page):
    with pytest.raises(clone.DamagedPageError, match=f"path='{TABLE_PATH}', page_index=1"):
        run_clone(tmp_path, [VALID_PAGE + page] * 2)

    assert (tmp_path / "local/origin").read_text() == "local"
    assert "NOTIFY" in (tmp_path / "commands").read_text()


@pytest.mark.parametrize("torn_backup_count", [0, 1, 2])
def test_clone_is_repeated_until_it_has_no_torn_header(tmp_path, torn_backup_count):
    contents = [VALID_PAGE * index + ZEROED_HEADER_PAGE for index in range(torn_backup_count)]

    run_clone(tmp_path, [*contents, VALID_PAGE * 2])

    assert (tmp_path / "local/origin").read_text() == f"backup-{torn_backup_count}"
    assert "NOTIFY" not in (tmp_path / "commands").read_text()
