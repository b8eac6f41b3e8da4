"""A database of schema 1 opens whole."""

import time

from nobleflow.ledger.state import get_partition_range, get_partition_time
from nobleflow.protocol.identifiers import decode_receipt, get_segment_time
from nobleflow.protocol.ledger import (
    Audit,
    Deposit,
    ListTransfers,
    ReceiptInfo,
    Settle,
    Transfer,
    WithdrawEarnings,
    WorkerAccount,
)
from tests.integration.ledger.support import build_reserve, create_segment_id, run_ledger


async def test_deposits_receipts_and_earnings_of_schema_1_keep_their_meaning(database, allocate_port):
    await database.create_schema(1)
    segment_id = create_segment_id()
    settled, unsettled = (build_reserve(segment_id=segment_id).receipt for _ in range(2))
    segment_time = get_segment_time(segment_id)
    partition_time = get_partition_time(segment_time)

    def quote_bytes(value):
        return f"'\\x{value.hex()}'" if database.dsn else f"x'{value.hex()}'"

    if database.dsn:
        start, end = map(quote_bytes, get_partition_range(partition_time))
        await database.run_sql(f"CREATE TABLE old PARTITION OF receipts FOR VALUES FROM ({start}) TO ({end})")
    utc, writer_index = ("+00", "3, ") if database.dsn else ("", "")
    for sql in (
        f"INSERT INTO partitions (partition_time) VALUES ({partition_time})",
        "UPDATE totals SET deposits = 100, operator_revenue = 10" + (" WHERE shard = 0" if database.dsn else ""),
        "INSERT INTO wallets VALUES ('alice', 100, 75, 20, 1, 2, NULL)",
        f"INSERT INTO deposits VALUES ('alice', 'a', 30, '2026-01-02 00:00:00{utc}')",
        f"INSERT INTO deposits VALUES ('alice', 'z', 70, '2026-01-01 00:00:00{utc}')",
        f"INSERT INTO earnings VALUES ('worker', {writer_index}15)",
        f"""INSERT INTO receipts VALUES
            ({quote_bytes(decode_receipt(settled))}, 'alice', 'settled', 60, 25, 'worker', 15, NULL, NULL, NULL, 1),
            ({quote_bytes(decode_receipt(unsettled))}, 'alice', 'reserved', 20, 0, NULL, 0, NULL, NULL, NULL, 2)""",
    ):
        await database.run_sql(sql)

    async with run_ledger(database.create_storage(), allocate_port()) as ledger:
        assert (await ledger.execute(Deposit("alice", "a", 30))).balance == 75
        assert (await ledger.execute(Settle(settled, 25, "worker", 15, "alice", "stop"))).status == "settled"
        assert (await ledger.execute(Settle(unsettled, 5, "worker", 5, "alice", "stop"))).status == "settled"
        assert (await ledger.execute(build_reserve(segment_id=segment_id, model="model"))).status == "reserved"
        payout = await ledger.execute(WithdrawEarnings("payout", "worker", "payout", 18))

        assert payout.accounts == [WorkerAccount("worker", 20, 18, 0, 2)]
        assert await ledger.get_receipts([settled, unsettled]) == [
            ReceiptInfo(settled, "alice", "settled", 60, 25, "worker", 15, segment_time, None, None, None, 25, 0),
            ReceiptInfo(unsettled, "alice", "settled", 20, 5, "worker", 5, segment_time, None, None, "stop", 5, 0),
        ]
        newest, *deposits = (await ledger.execute(ListTransfers())).transfers
        assert newest.kind == "payout" and newest.created_at <= time.time()
        assert deposits == [
            Transfer(2, 1767312000, "deposit", "alice", "a", 30),
            Transfer(1, 1767225600, "deposit", "alice", "z", 70),
        ]
        assert (await ledger.execute(Audit())).violations == []
