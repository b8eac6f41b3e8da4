"""Open bugs of damaged pages. Each test asserts the promised behavior; journal/bugs/ has the causes."""

import contextlib

import pytest

from nobleflow.ledger.node.clone import DamagedPageError
from tests.unit.ledger.test_page_headers import TABLE_PATH, VALID_PAGE, run_clone


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pages-1: a zeroed page appears unused")
def test_pages_1_clone_with_a_zeroed_page_keeps_the_intact_database(tmp_path):
    local_table = tmp_path / "local" / TABLE_PATH
    local_table.parent.mkdir(parents=True)
    local_table.write_bytes(VALID_PAGE * 2)

    with contextlib.suppress(DamagedPageError):
        run_clone(tmp_path, [bytes(8192) + VALID_PAGE] * 2)

    assert local_table.read_bytes() == VALID_PAGE * 2
