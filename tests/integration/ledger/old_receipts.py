"""Receipts that are past the retention."""

import asyncio

from nobleflow.ledger.service.retention import expire_partitions
from nobleflow.protocol.ledger import Settle
from tests.integration.ledger.support import build_reserve, create_segment_id
from tests.support.integration.ledger_scenarios import DAY_SECONDS


async def settle_old_receipts(ledger, database, receipt_count):
    await ledger.create_wallets(["bob"], 10**6)
    segment_id = create_segment_id(age_seconds=9 * DAY_SECONDS)
    reserves = [build_reserve(wallet_id="bob", segment_id=segment_id) for _ in range(receipt_count)]
    await asyncio.gather(*map(ledger.execute, reserves))
    await asyncio.gather(*(ledger.execute(Settle(reserve.receipt, 5, "worker", 2)) for reserve in reserves))
    await database.advance_running_time(8 * DAY_SECONDS)
    await ledger.execute(build_reserve())
    return reserves


async def open_with_expired_receipts(database, policy):
    adapter = database.create_storage()
    await adapter.open()
    await expire_partitions(adapter, policy.retention_seconds, asyncio.Lock())
    return adapter
