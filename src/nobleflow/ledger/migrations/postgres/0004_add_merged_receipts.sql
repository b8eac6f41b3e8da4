-- A service of schema 3 would not find merged receipts. When it connects again, it waits for this commit and exits.
LOCK TABLE schema_versions;
SELECT pg_terminate_backend(pid) FROM pg_stat_activity
WHERE application_name = 'nobleflow-ledger' AND datname = current_database() AND usename = current_user
AND pid <> pg_backend_pid();

-- Receipts below `merged_before` are in `merged_receipts`, and all others in `receipts`. It is the same in every row.
-- No statement here may lock the partitions: there can be more of them than PostgreSQL has locks.
ALTER TABLE totals ADD merged_before bytea NOT NULL DEFAULT '';
CREATE TABLE merged_receipts (LIKE receipts INCLUDING ALL);

-- `list_time` is `created_at`, limited to 120 s from the segment's time, so that a period is a range of the primary key.
CREATE VIEW all_receipts AS
SELECT *, least(greatest(created_at, segment_time), segment_time + 120) AS list_time FROM (
    SELECT *, (get_byte(receipt, 0)::bigint << 24) + (get_byte(receipt, 1) << 16) + (get_byte(receipt, 2) << 8)
              + get_byte(receipt, 3) AS segment_time
    FROM (SELECT * FROM receipts UNION ALL SELECT * FROM merged_receipts) AS stored
) AS dated;

-- Every transaction reads the recent partitions.
CREATE INDEX partitions_by_write ON partitions (written_at);

-- Unix seconds on the service's clock. An earlier revocation counts as preceding the end of every unsettled stream.
ALTER TABLE revocations ADD revoked_at double precision NOT NULL DEFAULT 0;
