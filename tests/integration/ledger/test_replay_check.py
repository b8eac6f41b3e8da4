"""The audit compares the memory with a replay of the stored log, and the revocations' pages with their table."""

import asyncio
from random import Random

import pytest

from nobleflow.ledger.log import cache, layout, replay_check
from nobleflow.ledger.log.cache import Batch
from nobleflow.protocol import ledger as protocol
from tests.integration.ledger.services import start_log
from tests.integration.ledger.support import build_reserve

pytestmark = pytest.mark.parametrize("database", ["sqlite-log", "postgres-log"], indirect=True)


@pytest.mark.parametrize("max_pass_bytes", [10**9, 2000])
async def test_empty_wallet_that_only_the_stored_log_has_is_reported(
    database, start_service, monkeypatch, max_pass_bytes
):
    monkeypatch.setattr(replay_check, "MAX_PASS_BYTES", max_pass_bytes)
    service = await start_log(start_service, database)
    await service.commit(protocol.CreateWallets([f"wallet-{index}" for index in range(20)], 0))
    assert (await service.scan(protocol.Audit())).violations == []

    service.storage.cache._remove_page(name := layout.locate_wallets(["wallet-7"]).names[0])

    violations = (await service.scan(protocol.Audit())).violations
    assert violations == [f"page={name.hex()}: row_count=1 differ between the memory and the stored log"]


async def test_batch_that_a_start_needs_and_both_copies_have_lost_is_reported(database, start_service):
    service = await start_log(start_service, database)
    for index in range(3):
        await service.commit(protocol.Deposit("alice", f"payment-{index}", 5))
    await database.change_rows("DELETE FROM batches WHERE sequence = 3")

    [violation] = (await service.scan(protocol.Audit())).violations
    assert violation.startswith("a service that starts now cannot replay the log")


async def test_revocation_that_its_page_has_lost_is_reported_and_restored(database, start_service):
    def clear_revocations(transaction):
        transaction.batch = Batch(cleared_names=names)
        yield from ()

    service = await start_log(start_service, database)
    await service.commit(protocol.RevokeKey("alice", "key"))
    await service.storage.import_tables()
    names = await service.storage.list_page_names(*layout.get_prefix_range(layout.REVOCATION_PREFIX))
    await service.storage.run_steps(clear_revocations)
    assert (await service.commit(build_reserve()))[0].status == "reserved"

    [violation] = (await service.scan(protocol.Audit())).violations

    assert "was lost from its page" in violation
    assert (await service.commit(build_reserve()))[0].status == "unauthorized"
    assert (await service.scan(protocol.Audit())).violations == []


async def test_replay_equals_the_memory_while_the_service_stores_pages(database, start_service, monkeypatch):
    for name, value in {"MIN_LOG_BYTES": 20_000, "MAX_CLEAN_ROWS": 100, "PAGE_COST_BYTES": 100}.items():
        monkeypatch.setattr(cache, name, value)
    monkeypatch.setattr(cache, "SPARE_BATCH_COUNT", 0)
    monkeypatch.setattr(replay_check, "MAX_PASS_BYTES", 50_000)
    service, random = await start_log(start_service, database), Random(0)
    await service.commit(protocol.CreateWallets(wallet_ids := [f"wallet-{index}" for index in range(50)], 10**6))

    async def commit_batch():
        keys = [(random.choice(wallet_ids), random.randbytes(8).hex()) for _ in range(5)]
        await service.commit(*(build_reserve(wallet_id=wallet_id, idempotency_key=key) for wallet_id, key in keys))

    for _ in range(4):
        for _ in range(15):
            await commit_batch()
        task = asyncio.create_task(replay_check.list_replay_violations(service.storage))
        while not task.done():
            await commit_batch()
            await asyncio.sleep(0.002)
        assert task.result() == []
