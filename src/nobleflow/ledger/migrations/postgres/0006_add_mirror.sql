-- A second copy of every table. See postgres_mirror.py.
-- postgres_migrations.py runs the earlier scripts in this schema, and then copies the rows in steps.
-- It runs each later script in both schemas, so those must not qualify their names.
CREATE SCHEMA mirror;

CREATE FUNCTION mirror.raise_mismatch(name text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
    RAISE 'the two copies of a table differ: table=%', name USING ERRCODE = 'NF001', TABLE = name;
END $$;

-- The tables that are not completely copied, with the first page of the next step. It is dropped after the last step.
CREATE TABLE mirror.pending_copies (name text PRIMARY KEY, page_index bigint NOT NULL DEFAULT 0);

-- One damaged page of `pg_inherits` can hide the same partitions in both copies, whose receipts would appear absent.
-- The planner reads the same index. A repair can bring back the row of an expired partition that has no table.
CREATE FUNCTION mirror.verify_partitions() RETURNS boolean LANGUAGE plpgsql
SET search_path FROM CURRENT SET enable_seqscan = off SET plan_cache_mode = force_generic_plan AS $$ BEGIN
    RETURN (
        SELECT mirror.raise_mismatch('partitions') FROM totals WHERE shard = 0 AND (
            SELECT count(*) FROM partitions
            WHERE partition_time >= ('x' || encode(merged_before || '\x00000000', 'hex'))::bit(32)::bigint
            AND CASE WHEN partition_time >= expired_before THEN true ELSE to_regclass(
                to_char(to_timestamp(partition_time) AT TIME ZONE 'UTC', '"receipts"_YYYYMMDD_HH24')) IS NOT NULL END
        ) > (SELECT count(*) FROM pg_inherits WHERE inhparent = 'receipts'::regclass)
    );
END $$;
