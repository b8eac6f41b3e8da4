-- Keys and receipts expire by the time for which the ledger has run. The value is the same in every row.
ALTER TABLE totals ADD running_seconds bigint NOT NULL DEFAULT 0;

-- The running time at the partition's last new receipt. An existing partition counts as written an hour after its end.
ALTER TABLE partitions ADD written_at bigint NOT NULL DEFAULT 0;
UPDATE partitions SET written_at = least(
    0, partition_time + 7200 - least(floor(extract(epoch FROM now())), (SELECT max(partition_time) FROM partitions))
);

-- Attempts of an administrative operation with a lower number are refused.
CREATE TABLE fences (subject text COLLATE "C" PRIMARY KEY, next_attempt bigint NOT NULL);
