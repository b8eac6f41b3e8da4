"""A page that both copies have lost or reverted gives an error or the right answer, whichever page it is."""

import contextlib
import time
from random import Random

import pytest
from msgspec.structs import replace

from nobleflow.ledger.log import cache, layout, page_tree
from nobleflow.ledger.service.retention import delete_expired_partitions
from nobleflow.ledger.state import get_partition_time
from nobleflow.ledger.storage.interface import StorageUnavailableError
from nobleflow.protocol import ledger as protocol
from nobleflow.protocol.identifiers import decode_receipt
from tests.integration.ledger.services import start_log
from tests.integration.ledger.support import Database, build_reserve, create_segment_id

WALLET_IDS = ["alice", "bob", "carol"]
with_log = pytest.mark.parametrize("database", ["sqlite-log", "postgres-log"], indirect=True)


@pytest.fixture(autouse=True)
def shorten_log(monkeypatch):
    """Each batch then stores every dirty page, and no clean one stays in the cache."""
    for name in "MIN_LOG_BYTES", "PAGE_COST_BYTES", "SPARE_BATCH_COUNT", "MAX_CLEAN_ROWS":
        monkeypatch.setattr(cache, name, 0)


async def read_pages(database):
    return {name: row for name, *row in await database.run_sql("SELECT name, sequence, payload FROM pages")}


async def replace_page(database, name, row):
    """In both copies. A `row` of None deletes it."""

    def quote(data):
        return rf"'\x{data.hex()}'" if database.dsn else f"x'{data.hex()}'"

    await database.change_rows(f"DELETE FROM pages WHERE name = {quote(name)}")
    if row:
        await database.change_rows(f"INSERT INTO pages VALUES ({quote(name)}, {row[0]}, {quote(row[1])})")


async def store_dirty_pages(service):
    """The new wallet has the same id in each run, because a random one could make the page under test dirty again."""
    await service.commit(protocol.CreateWallets([f"wallet-{service.storage._cache.head.sequence}"]))


async def run_operations(start_service, database, *operations):
    """Return the results of a new service, with None for an error, which must also mark the node as damaged."""
    service, results = start_service(database), []
    with contextlib.closing(service.storage):
        for operation in operations:
            run = service.scan if isinstance(operation, protocol.ScanOperation) else service.commit
            try:
                results.append(await run(operation))
            except StorageUnavailableError as error:
                assert "both copies" in str(error) and service.storage.damage.is_confirmed, error
                results.append(None)
    return results


@pytest.mark.parametrize("is_reverted", [False, True], ids=["lost", "reverted"])
async def test_no_page_changes_an_answer(tmp_path, start_service, is_reverted):
    service = await start_log(start_service, database := Database(tmp_path, has_log=True))
    await service.commit(protocol.CreateWallets(WALLET_IDS, 100))
    segment_id = create_segment_id()
    reserves = [build_reserve(wallet_id=key, segment_id=segment_id, idempotency_key="key") for key in WALLET_IDS]
    await service.commit(*reserves, protocol.Settle(reserves[0].receipt, 1, "worker", 1))
    await store_dirty_pages(service)
    earlier_pages = await read_pages(database) if is_reverted else {}
    await service.commit(protocol.Settle(reserves[1].receipt, 5, "worker", 5), protocol.RevokeKey("bob", "key"))
    await store_dirty_pages(service)
    operations = [
        protocol.GetWallets(WALLET_IDS),
        protocol.GetReceipts([reserve.receipt for reserve in reserves]),
        protocol.GetWorkerAccounts(["worker"]),
        protocol.GetRevocations([("bob", "key")], []),
        protocol.FindIdempotencyKey("carol", "key", b""),
        protocol.ListReceipts(),
        protocol.ListReceipts("bob"),
        protocol.ListWallets(),
    ]
    expected_results = await run_operations(start_service, database, *operations)
    assert None not in expected_results

    detected_prefixes = set()
    for name, row in (await read_pages(database)).items():
        if earlier_pages.get(name) != row:
            await replace_page(database, name, earlier_pages.get(name))
            results = await run_operations(start_service, database, *operations)
            for result, expected in zip(results, expected_results, strict=True):
                assert result in (None, expected), name
            detected_prefixes.update([name[:1]] * (None in results))
            await replace_page(database, name, row)

    assert detected_prefixes >= {b"w", b"r", b"e", b"v", page_tree.ROOT_NAME}


@with_log
@pytest.mark.parametrize("fault", ["one page", "all pages reverted", "all pages lost"])
async def test_running_service_notices_the_loss_and_recovers_with_the_page(database, start_service, fault):
    service = await start_log(start_service, database)
    await store_dirty_pages(service)
    earlier_pages = {} if fault == "all pages lost" else await read_pages(database)
    await service.commit(protocol.Deposit("alice", "payment", 5))
    await store_dirty_pages(service)
    pages = await read_pages(database)
    names = layout.locate_wallets(["alice"]).names if fault == "one page" else pages
    for name in names:
        await replace_page(database, name, earlier_pages.get(name))

    with pytest.raises(StorageUnavailableError, match="lost or stale"):
        await service.commit(protocol.GetWallets(["alice"]))
    with pytest.raises(StorageUnavailableError, match="lost or stale"):
        await service.scan(protocol.Audit())

    for name in names:
        await replace_page(database, name, pages[name])
    [result] = await service.commit(protocol.GetWallets(["alice"]))
    assert result.wallets[0].balance == 10**6 + 5


@with_log
async def test_release_of_a_segment_notices_its_lost_page(database, start_service):
    service = await start_log(start_service, database)
    await service.commit(build_reserve(segment_id=(segment_id := create_segment_id())))
    await store_dirty_pages(service)
    (name,) = [name for name in await read_pages(database) if name.startswith(layout.RECEIPT_PREFIX)]
    await replace_page(database, name, None)

    assert await run_operations(start_service, database, protocol.ReleaseSegment(segment_id)) == [None]


@with_log
async def test_retention_deletes_the_nodes_and_no_deleted_receipt_returns(database, start_service, tmp_path):
    service, random = await start_log(start_service, database), Random(0)
    reserves = [build_reserve(age_seconds=time.time() % 3600 + random.uniform(10, 3000)) for _ in range(10)]
    await service.commit(*reserves)
    await store_dirty_pages(service)
    earlier_pages = await read_pages(database)
    await service.commit(*(protocol.Settle(reserve.receipt, 5, "worker", 2) for reserve in reserves))
    await service.set_totals(expired_before=get_partition_time(int(time.time())))
    await service.call(delete_expired_partitions, service.storage, tmp_path / "exports")
    hourly_prefixes = b"r", b"l", page_tree.ROOT_NAME + b"r", page_tree.ROOT_NAME + b"l"
    assert not [name for name in await read_pages(database) if name.startswith(hourly_prefixes)]

    for name, row in earlier_pages.items():
        if name.startswith(hourly_prefixes):
            await replace_page(database, name, row)

    [result] = await run_operations(start_service, database, protocol.Settle(reserves[0].receipt, 5, "worker", 2))
    assert result in (None, [protocol.SettleResult("conflict")])
    with pytest.raises(StorageUnavailableError, match="lost or stale"):
        await service.call(service.storage.read_records, [decode_receipt(reserves[0].receipt)])


async def test_page_from_before_the_tree_is_read_and_listed_once_it_is_stored_again(
    tmp_path, start_service, monkeypatch
):
    prepare_batch = cache.PageCache.prepare_batch

    def prepare_batch_without_tree(self, batch):
        with monkeypatch.context() as patch:
            patch.setattr(cache, "_encode", lambda batch: encode(replace(batch, first_listed_sequence=0)))
            prepared = yield from prepare_batch(self, batch)
        batch.first_listed_sequence = 0
        pages = [page for page in prepared.changes.pages if not page[0].startswith(page_tree.ROOT_NAME)]
        return prepared._replace(changes=prepared.changes._replace(pages=pages))

    encode = cache._encode
    with monkeypatch.context() as patch:
        patch.setattr(cache.PageCache, "prepare_batch", prepare_batch_without_tree)
        await store_dirty_pages(await start_log(start_service, database := Database(tmp_path, has_log=True)))
    (name,) = layout.locate_wallets(["alice"]).names
    assert name in await read_pages(database) and page_tree.ROOT_NAME not in await read_pages(database)

    await store_dirty_pages(service := start_service(database))
    [wallet] = await service.commit(protocol.Deposit("alice", "payment", 5))
    assert wallet.balance == 10**6 + 5
    await store_dirty_pages(service)
    await replace_page(database, name, None)
    assert await run_operations(start_service, database, protocol.GetWallets(["alice"])) == [None]
