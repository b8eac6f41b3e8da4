"""A scan has many reads, and another service may delete a partition before any of them."""

import itertools
import time

import pytest

from nobleflow.ledger.service.retention import delete_expired_partitions
from nobleflow.ledger.state import PARTITION_SECONDS, get_partition_time
from nobleflow.protocol import ledger as protocol
from tests.integration.ledger.services import start_log
from tests.integration.ledger.support import build_reserve
from tests.support.integration.ledger_scenarios import read_exported_receipts

RECEIPT_COUNT = 3
MAX_READ_COUNT = 100


@pytest.fixture
async def interleave_deletions(database, start_service, tmp_path, monkeypatch):
    """Yield each `await run(service)`, with a deletion before its first read, then before its second, and so on."""
    service = await start_log(start_service, database) if database.has_log else start_service(database)
    await service.commit(protocol.CreateWallets(["bob"], 10**6))
    await (deleting_service := start_service(database)).commit()
    read_snapshot, remaining_read_count = service.storage.read_snapshot, 0

    async def delete_and_read(*queries):
        nonlocal remaining_read_count
        remaining_read_count -= 1
        if remaining_read_count == 0:
            await delete_expired_partitions(deleting_service.storage, tmp_path / "exports")
        return await read_snapshot(*queries)

    async def generate_results(run):
        nonlocal remaining_read_count
        first_time = get_partition_time(int(time.time())) - MAX_READ_COUNT * PARTITION_SECONDS
        for read_number in itertools.count(1):
            assert read_number < MAX_READ_COUNT
            partition_time = first_time + read_number * PARTITION_SECONDS
            age_seconds = time.time() - partition_time - PARTITION_SECONDS / 2
            reserves = [build_reserve(wallet_id="bob", age_seconds=age_seconds) for _ in range(RECEIPT_COUNT)]
            await service.commit(*reserves, *(protocol.Settle(row.receipt, 5, "worker", 2) for row in reserves))
            await service.set_totals(expired_before=partition_time + PARTITION_SECONDS)
            remaining_read_count = read_number
            yield await run(service)
            if remaining_read_count > 0:
                return

    monkeypatch.setattr(service.storage, "read_snapshot", delete_and_read)
    return generate_results


# The log's audit has the same reads on PostgreSQL, where they take five times as long.
@pytest.mark.parametrize("database", ["sqlite", "postgres", "sqlite-log"], indirect=True)
async def test_audit_reports_the_state_before_or_after_the_deletion(interleave_deletions):
    reports = [report async for report in interleave_deletions(lambda service: service.scan(protocol.Audit()))]

    assert [report.violations for report in reports] == [[]] * len(reports)
    assert {report.settled_receipt_count for report in reports} == {0, RECEIPT_COUNT}
    assert [report.worker_earnings for report in reports] == [2 * RECEIPT_COUNT * (i + 1) for i in range(len(reports))]


async def test_two_services_export_each_receipt_once(interleave_deletions, tmp_path):
    async def delete_partitions(service):
        await service.call(delete_expired_partitions, service.storage, tmp_path / "exports")

    deletion_count = len([None async for _ in interleave_deletions(delete_partitions)])

    receipts = [row["receipt"] for row in read_exported_receipts(tmp_path / "exports")]
    assert len(receipts) == len(set(receipts)) == RECEIPT_COUNT * deletion_count > RECEIPT_COUNT
