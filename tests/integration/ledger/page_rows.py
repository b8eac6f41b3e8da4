"""Changes the log's pages with the SQL that would change the same rows in tables."""

import sqlite3
from contextlib import closing
from operator import itemgetter

from msgspec import convert
from msgspec.structs import astuple

from nobleflow.ledger.log import layout
from nobleflow.ledger.log.storage import LogStorage
from nobleflow.ledger.state import ReceiptRecord, Wallet

TABLES = {
    "wallets": (layout.WALLET_PREFIX, layout.decode_wallet, Wallet),
    "receipts": (layout.RECEIPT_PREFIX, layout.decode_record, ReceiptRecord),
    "earnings": (layout.EARNINGS_PREFIX, layout.decode_earnings, layout.Earnings),
}


async def change_page_rows(log: LogStorage, sql: str) -> None:
    """`sql` may update rows, and delete all rows of a page."""
    names, puts = set(), []
    with closing(sqlite3.connect(":memory:")) as connection:
        for table, (prefix, decode, row_type) in TABLES.items():
            columns = ["page_name", "page_key", *row_type.__struct_fields__]
            connection.execute(f"CREATE TABLE {table} ({', '.join(columns)})")
            async for name, rows in log.scan_prefix(prefix):
                names.add(name)
                values = [(name, key, *astuple(decode(value))) for key, value in rows.items()]
                connection.executemany(f"INSERT INTO {table} VALUES ({', '.join('?' * len(columns))})", values)
        assert connection.execute(sql).rowcount, f"{sql=} changed no row"
        for table, (_, _, row_type) in TABLES.items():
            for row in connection.execute(f"SELECT * FROM {table}"):  # SQLite has stored each bool as an integer.
                puts.append((*row[:2], layout.encode_row(convert(row[2:], row_type, strict=False))))

    def store_rows(transaction):
        locations = layout.Locations([*map(itemgetter(0), puts)], [*map(itemgetter(1), puts)])
        yield from transaction.read_values(locations)
        transaction.batch.puts.add_rows(locations, map(itemgetter(2), puts))
        transaction.batch.cleared_names += names.difference(name for name, _, _ in puts)

    await log.run_steps(store_rows)
