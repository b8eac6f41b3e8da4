"""Open bugs of damaged pages. Each test asserts the promised behavior; journal/bugs/ has the causes."""

import contextlib

import asyncpg
import pytest

from nobleflow.ledger.node.clone import DamagedPageError
from nobleflow.ledger.node.recovery import NodeStatus
from tests.integration.ledger.test_zeroed_pages import ROW_COUNT, run_server


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pages-1: a query takes a zeroed page for unused")
async def test_pages_1_query_of_a_zeroed_page_omits_no_rows(tmp_path, allocate_port):
    async with run_server(tmp_path, allocate_port()) as server:
        await server.write_zeroed_page(0)

    async with run_server(tmp_path, allocate_port()) as server:
        with contextlib.suppress(asyncpg.DataCorruptedError):
            assert await server.connection.fetchval("SELECT count(amount) FROM items") == ROW_COUNT


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="zeros-1: a vacuum truncates the zeroed page")
async def test_zeros_1_loss_of_a_zeroed_page_is_not_copied_after_a_vacuum(tmp_path, allocate_port):
    async with run_server(tmp_path, allocate_port()) as server:
        await server.write_zeroed_page(8)

    async with run_server(tmp_path, allocate_port()) as server:
        await server.connection.execute("VACUUM items")
        with pytest.raises(DamagedPageError):
            await server.create_backup()


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="interruptions-3: a damaged standby counts as healthy")
def test_interruptions_3_standby_with_a_damaged_page_degrades_the_ledger():
    assert NodeStatus(attempt_id="standby", role="synchronous_standby", has_damaged_page=True).find_fault()
