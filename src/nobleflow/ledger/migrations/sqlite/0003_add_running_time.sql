-- Keys and receipts expire by the time for which the ledger has run.
ALTER TABLE totals ADD running_seconds INTEGER NOT NULL DEFAULT 0;

-- The running time at the partition's last new receipt. An existing partition counts as written an hour after its end.
ALTER TABLE partitions ADD written_at INTEGER NOT NULL DEFAULT 0;
UPDATE partitions SET written_at = min(
    0, partition_time + 7200 - min(CAST(strftime('%s', 'now') AS INTEGER), (SELECT max(partition_time) FROM partitions))
);

-- Attempts of an administrative operation with a lower number are refused.
CREATE TABLE fences (subject TEXT PRIMARY KEY, next_attempt INTEGER NOT NULL) STRICT, WITHOUT ROWID;
