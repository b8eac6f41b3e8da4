"""Open bugs of damaged pages. Each test asserts the promised behavior; journal/bugs/ has the causes."""

import contextlib

import asyncpg
import pytest

from tests.integration.ledger.test_zeroed_pages import ROW_COUNT, run_server


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="pages-1: a query takes a zeroed page for unused")
async def test_pages_1_query_of_a_zeroed_page_omits_no_rows(tmp_path, allocate_port):
    async with run_server(tmp_path, allocate_port()) as server:
        await server.write_zeroed_page(0)

    async with run_server(tmp_path, allocate_port()) as server:
        with contextlib.suppress(asyncpg.DataCorruptedError):
            assert await server.connection.fetchval("SELECT count(amount) FROM items") == ROW_COUNT
