-- The revocation's time on a service's monotonic clock.
ALTER TABLE revocations ADD clock_id BLOB NOT NULL DEFAULT x'';
ALTER TABLE revocations ADD clock_seconds REAL NOT NULL DEFAULT 0;

-- A writer is one connection of a service to the database. See `CommitMarker` in protocol/ledger.py.
CREATE TABLE writers (writer_id BLOB PRIMARY KEY, commit_count INTEGER NOT NULL) STRICT, WITHOUT ROWID;
