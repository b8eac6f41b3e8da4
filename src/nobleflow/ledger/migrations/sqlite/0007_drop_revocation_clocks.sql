-- A stream's END record decides its pay, so no clock orders a revocation. `revoked_at` stays, for operators.
ALTER TABLE revocations DROP COLUMN clock_id;
ALTER TABLE revocations DROP COLUMN clock_seconds;
