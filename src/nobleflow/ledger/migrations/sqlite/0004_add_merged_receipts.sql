-- What scans read. Only PostgreSQL has a second table of receipts.
-- `list_time` is `created_at`, limited to 120 s from the segment's time, so that a period is a range of the primary key.
CREATE VIEW all_receipts AS
SELECT *, min(max(coalesce(created_at, 0), segment_time), segment_time + 120) AS list_time FROM (
    SELECT *, (instr('123456789ABCDEF', substr(hex(receipt), 1, 1)) << 28)
            + (instr('123456789ABCDEF', substr(hex(receipt), 2, 1)) << 24)
            + (instr('123456789ABCDEF', substr(hex(receipt), 3, 1)) << 20)
            + (instr('123456789ABCDEF', substr(hex(receipt), 4, 1)) << 16)
            + (instr('123456789ABCDEF', substr(hex(receipt), 5, 1)) << 12)
            + (instr('123456789ABCDEF', substr(hex(receipt), 6, 1)) << 8)
            + (instr('123456789ABCDEF', substr(hex(receipt), 7, 1)) << 4)
            + (instr('123456789ABCDEF', substr(hex(receipt), 8, 1)) << 0) AS segment_time
    FROM receipts
);

-- Every transaction reads the recent partitions.
CREATE INDEX partitions_by_write ON partitions (written_at);

-- Unix seconds on the service's clock. An earlier revocation counts as preceding the end of every unsettled stream.
ALTER TABLE revocations ADD revoked_at REAL NOT NULL DEFAULT 0;
