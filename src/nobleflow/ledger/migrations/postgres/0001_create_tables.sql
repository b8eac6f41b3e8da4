-- Identifiers use the "C" collation: comparisons are cheap, and indexes survive an upgrade of the C library.

-- One row for each shard of the wallets. A transaction commits only if the versions of its shards are those it loaded.
-- The ledger's deposits and revenue are the sums of these rows. The last two columns are the same in every row.
CREATE TABLE totals (
    shard integer PRIMARY KEY,
    version bigint NOT NULL DEFAULT 0,
    deposits bigint NOT NULL DEFAULT 0 CHECK (deposits >= 0),
    operator_revenue bigint NOT NULL DEFAULT 0 CHECK (operator_revenue >= 0),
    revocation_count bigint NOT NULL DEFAULT 0,
    expired_before bigint NOT NULL DEFAULT 0
) WITH (vacuum_truncate = false);
INSERT INTO totals SELECT generate_series(0, 7);

-- The free space lets an update stay on its page and leave the indexes alone.
CREATE TABLE wallets (
    wallet_id text COLLATE "C" PRIMARY KEY,
    deposited bigint NOT NULL,
    balance bigint NOT NULL,
    reserved bigint NOT NULL,
    open_count bigint NOT NULL,
    reservation_count bigint NOT NULL,
    concurrency_limit integer,
    CONSTRAINT wallet_amounts CHECK (0 <= reserved AND reserved <= balance AND balance <= deposited AND open_count >= 0)
) WITH (fillfactor = 80, vacuum_truncate = false);

CREATE TABLE deposits (
    wallet_id text COLLATE "C",
    deposit_id text COLLATE "C",
    amount bigint NOT NULL CHECK (amount > 0),
    created_at timestamptz NOT NULL DEFAULT now(),
    PRIMARY KEY (wallet_id, deposit_id)
);

-- A receipt starts with its segment's time, so ranges of the primary key are hours. The service adds the partitions.
CREATE TABLE receipts (
    receipt bytea PRIMARY KEY,
    wallet_id text COLLATE "C" NOT NULL,
    state text COLLATE "C" NOT NULL,
    reserved integer NOT NULL,
    charged integer NOT NULL,
    worker_id text COLLATE "C",
    paid integer NOT NULL,
    earlier_receipt bytea,
    key_digest bytea,
    request_hash bytea,
    wallet_sequence bigint NOT NULL,
    CONSTRAINT receipt_amounts CHECK (0 <= paid AND paid <= charged AND charged <= reserved)
) PARTITION BY RANGE (receipt);
CREATE INDEX receipts_by_wallet ON receipts (wallet_id, key_digest, wallet_sequence);

CREATE TABLE partitions (partition_time bigint PRIMARY KEY, is_exported boolean NOT NULL DEFAULT false);

-- A worker's earnings are the sum of its rows, so that parallel transactions do not wait for each other.
CREATE TABLE earnings (
    worker_id text COLLATE "C",
    writer_index integer,
    earned bigint NOT NULL CHECK (earned >= 0),
    PRIMARY KEY (worker_id, writer_index)
) WITH (fillfactor = 70, vacuum_truncate = false);

CREATE TABLE revocations (sequence bigint PRIMARY KEY, subject text COLLATE "C" NOT NULL UNIQUE);

-- The sums of the receipts that were exported and deleted.
CREATE TABLE archived_charges (wallet_id text COLLATE "C" PRIMARY KEY, charged bigint NOT NULL);
CREATE TABLE archived_earnings (worker_id text COLLATE "C" PRIMARY KEY, paid bigint NOT NULL);
