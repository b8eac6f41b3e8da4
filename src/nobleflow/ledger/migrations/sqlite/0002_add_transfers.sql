-- Every movement of credits other than a settlement. The account is a wallet or a worker, depending on the kind.
CREATE TABLE transfers (
    sequence INTEGER PRIMARY KEY,
    created_at INTEGER NOT NULL DEFAULT (strftime('%s', 'now')),
    kind TEXT NOT NULL,
    account_id TEXT NOT NULL,
    transfer_id TEXT NOT NULL,
    amount INTEGER NOT NULL CHECK (amount > 0),
    UNIQUE (account_id, kind, transfer_id)
) STRICT;
INSERT INTO transfers (created_at, kind, account_id, transfer_id, amount)
    SELECT strftime('%s', created_at), 'deposit', wallet_id, deposit_id, amount FROM deposits ORDER BY created_at;
DROP TABLE deposits;

-- What has left a worker's earnings.
CREATE TABLE withdrawals (
    worker_id TEXT PRIMARY KEY,
    paid_out INTEGER NOT NULL CHECK (paid_out >= 0),
    clawed_back INTEGER NOT NULL CHECK (clawed_back >= 0)
) STRICT, WITHOUT ROWID;

ALTER TABLE receipts ADD created_at INTEGER;
ALTER TABLE receipts ADD model TEXT;
ALTER TABLE receipts ADD key_id TEXT;
ALTER TABLE receipts ADD end_reason TEXT;
ALTER TABLE earnings ADD handoff_count INTEGER NOT NULL DEFAULT 0;
