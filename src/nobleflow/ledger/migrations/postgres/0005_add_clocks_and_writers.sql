-- The revocation's time on a service's monotonic clock.
ALTER TABLE revocations ADD clock_id bytea NOT NULL DEFAULT '';
ALTER TABLE revocations ADD clock_seconds double precision NOT NULL DEFAULT 0;

-- A writer is one connection of a service to the database. See `CommitMarker` in protocol/ledger.py.
CREATE TABLE writers (writer_id bytea PRIMARY KEY, commit_count bigint NOT NULL);
