CREATE TABLE totals (
    deposits INTEGER NOT NULL CHECK (deposits >= 0),
    operator_revenue INTEGER NOT NULL CHECK (operator_revenue >= 0),
    revocation_count INTEGER NOT NULL,
    expired_before INTEGER NOT NULL
) STRICT;
INSERT INTO totals VALUES (0, 0, 0, 0);

CREATE TABLE wallets (
    wallet_id TEXT PRIMARY KEY,
    deposited INTEGER NOT NULL,
    balance INTEGER NOT NULL,
    reserved INTEGER NOT NULL,
    open_count INTEGER NOT NULL,
    reservation_count INTEGER NOT NULL,
    concurrency_limit INTEGER,
    CONSTRAINT wallet_amounts CHECK (0 <= reserved AND reserved <= balance AND balance <= deposited AND open_count >= 0)
) STRICT, WITHOUT ROWID;

CREATE TABLE deposits (
    wallet_id TEXT,
    deposit_id TEXT,
    amount INTEGER NOT NULL CHECK (amount > 0),
    created_at TEXT NOT NULL DEFAULT CURRENT_TIMESTAMP,
    PRIMARY KEY (wallet_id, deposit_id)
) STRICT, WITHOUT ROWID;

-- A receipt starts with its segment's time, so a partition is a contiguous range of this table.
CREATE TABLE receipts (
    receipt BLOB PRIMARY KEY,
    wallet_id TEXT NOT NULL,
    state TEXT NOT NULL,
    reserved INTEGER NOT NULL,
    charged INTEGER NOT NULL,
    worker_id TEXT,
    paid INTEGER NOT NULL,
    earlier_receipt BLOB,
    key_digest BLOB,
    request_hash BLOB,
    wallet_sequence INTEGER NOT NULL,
    CONSTRAINT receipt_amounts CHECK (0 <= paid AND paid <= charged AND charged <= reserved)
) STRICT, WITHOUT ROWID;
CREATE INDEX receipts_by_wallet ON receipts (wallet_id, key_digest, wallet_sequence);

CREATE TABLE partitions (partition_time INTEGER PRIMARY KEY, is_exported INTEGER NOT NULL DEFAULT 0) STRICT;
CREATE TABLE earnings (worker_id TEXT PRIMARY KEY, earned INTEGER NOT NULL CHECK (earned >= 0)) STRICT, WITHOUT ROWID;
CREATE TABLE revocations (sequence INTEGER PRIMARY KEY, subject TEXT NOT NULL UNIQUE) STRICT;

-- The sums of the receipts that were exported and deleted.
CREATE TABLE archived_charges (wallet_id TEXT PRIMARY KEY, charged INTEGER NOT NULL) STRICT, WITHOUT ROWID;
CREATE TABLE archived_earnings (worker_id TEXT PRIMARY KEY, paid INTEGER NOT NULL) STRICT, WITHOUT ROWID;
