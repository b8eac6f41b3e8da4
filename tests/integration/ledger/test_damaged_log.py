"""Damage to PostgreSQL's tables of batches and pages changes no answer of a service that starts afterwards."""

import contextlib
import time
from dataclasses import replace

import pytest

from benchmarks.ledger_throughput import require_standbys, run_standby
from benchmarks.page_faults.workload import Session, create_ledger
from nobleflow.ledger.log import cache, layout
from nobleflow.ledger.service.retention import delete_expired_partitions
from nobleflow.ledger.state import StateKeys, get_partition_time
from nobleflow.protocol.identifiers import decode_receipt
from nobleflow.protocol.ledger import Audit, CreateWallets, Deposit, GetWallets, Settle
from tests.integration.ledger.damaged_server import PAGE_BYTES, Server
from tests.integration.ledger.support import build_reserve

CORRUPT_PAGE = b"\xa5" * PAGE_BYTES
ALICE_PAGE_NAME = layout.locate_wallets(["alice"]).names[0]


@pytest.fixture
async def server(tmp_path, allocate_port, monkeypatch):
    """The balance of `alice` is only in a page, and that of `bob` only in the last batch."""
    monkeypatch.setattr(cache, "MIN_LOG_BYTES", 0)
    monkeypatch.setattr(cache, "PAGE_COST_BYTES", 0)
    monkeypatch.setattr(cache, "SPARE_BATCH_COUNT", 0)
    with contextlib.ExitStack() as stack:
        await create_ledger((server := Server(tmp_path / "primary", allocate_port(), stack, True)).start_server())
        await run_steps(server.database, CreateWallets(["alice", "bob"], 100), *build_deposits(5))
        yield server


def build_deposits(count):
    return [Deposit("bob", f"payment-{index}", 1) for index in range(count)]


async def run_steps(database, *operations):
    """Return the results of a new service, up to the first operation that keeps failing."""
    with contextlib.closing(database.create_storage()) as storage:
        return [result for (result,) in await Session(storage).run_steps([[operation] for operation in operations])]


async def read_balances(database):
    results = await run_steps(database, GetWallets(["alice", "bob"]))
    return [wallet and wallet.balance for result in results for wallet in result.wallets]


async def find_table(database, kind, page_name=ALICE_PAGE_NAME):
    sql = rf"SELECT tableoid::regclass::text FROM pages WHERE name = '\x{page_name.hex()}'"
    return "batches" if kind == "batches" else (await database.run_sql(sql))[0][0]


async def assert_repaired(database, table):
    assert await read_balances(database) == [100, 105]
    own, other = [sorted(await database.run_sql(f"TABLE {copy}")) for copy in (table, f"mirror.{table}")]
    assert own == other != []


@pytest.mark.parametrize("kind", ["batches", "pages"])
@pytest.mark.parametrize(("schema", "fault"), [("public", "zeroed"), ("mirror", "zeroed"), ("public", "corrupt")])
async def test_damaged_copy_is_repaired(server, kind, schema, fault):
    table = await find_table(server.database, kind)
    heap, index = [await server.get_file(f"{schema}.{name}") for name in (table, f"{table}_pkey")]
    if fault == "corrupt":
        server.write_pages(index, CORRUPT_PAGE)
    server.write_pages(heap, CORRUPT_PAGE if fault == "corrupt" else bytes(PAGE_BYTES))

    await assert_repaired(server.database, table)


@pytest.mark.parametrize("kind", ["batches", "pages"])
async def test_promoted_standby_that_replayed_the_truncation_by_a_vacuum_is_repaired(
    server, tmp_path, allocate_port, kind
):
    table, dsn = await find_table(server.database, kind), server.database.dsn
    with run_standby(tmp_path / "standby", server.directory, dsn, allocate_port()) as standby_dsn:
        server.write_pages(await server.get_file(table))
        await require_standbys(dsn, 1)
        await server.database.run_sql(f"VACUUM {table}")
        server.stack.close()
        standby = replace(server.database, dsn=standby_dsn)
        await standby.run_sql("SELECT pg_promote()")
        assert await standby.run_sql(f"SELECT count(*) FROM {table}") == [(0,)], "the loss must have been replicated"

        await assert_repaired(standby, table)


@pytest.mark.parametrize("kind", ["batches", "pages"])
async def test_table_that_is_unreadable_in_both_copies_gives_no_answer(server, kind):
    table = await find_table(server.database, kind)
    own, other = [await server.get_file(copy) for copy in (table, f"mirror.{table}")]
    content = own.read_bytes()
    server.write_pages(own, CORRUPT_PAGE)
    server.write_pages(other, CORRUPT_PAGE)

    assert await read_balances(server.database) == []

    server.write_pages(await server.get_file(table), content)
    await assert_repaired(server.database, table)


@pytest.mark.parametrize("own_page", [CORRUPT_PAGE, bytes(PAGE_BYTES)], ids=["corrupt", "zeroed"])
async def test_log_that_both_copies_have_lost_gives_no_answer(server, own_page):
    own, other = [await server.get_file(copy) for copy in ("batches", "mirror.batches")]
    server.write_pages(own, own_page)
    server.write_pages(other, bytes(PAGE_BYTES))

    assert await read_balances(server.database) == []


async def test_two_versions_of_a_page_with_the_same_age_give_no_answer_until_one_is_selected(server):
    condition = rf"name = '\x{ALICE_PAGE_NAME.hex()}'"
    keep_mirror = f"UPDATE mirror.pages SET sequence = sequence WHERE {condition}"
    await server.database.run_sql(f"DO $$ BEGIN UPDATE pages SET payload = '' WHERE {condition}; {keep_mirror}; END $$")

    assert await read_balances(server.database) == []

    await server.database.run_sql(keep_mirror)
    assert await read_balances(server.database) == [100, 105]


async def test_catalog_that_hides_a_table_of_pages_in_both_copies_gives_no_answer(server):
    table = await find_table(server.database, "pages")
    for schema in "public", "mirror":
        await server.database.run_sql(f"ALTER TABLE {schema}.pages DETACH PARTITION {schema}.{table}")

    assert await read_balances(server.database) == []


async def test_stale_page_brings_no_deleted_receipt_back(server, tmp_path):
    def expire_receipts(state):
        state.totals.expired_before = get_partition_time(int(time.time()))

    reserve = build_reserve(age_seconds=7200)
    await run_steps(server.database, reserve, Settle(reserve.receipt, 5, "worker", 2), *build_deposits(10))
    page_name = layout.locate_receipts([decode_receipt(reserve.receipt)]).names[0]
    stale_pages = (path := await server.get_file(await find_table(server.database, "pages", page_name))).read_bytes()
    with contextlib.closing(server.database.create_storage()) as storage:
        await storage.open()
        await storage.run_transaction(StateKeys(), expire_receipts)
        await delete_expired_partitions(storage, tmp_path / "exports")
    [expected_report] = await run_steps(server.database, Audit())
    server.write_pages(path, stale_pages)

    assert await run_steps(server.database, Audit()) == [expected_report]
    assert (expected_report.settled_receipt_count, expected_report.violations) == (0, [])
    assert (page_name,) not in await server.database.run_sql("SELECT name FROM pages")
