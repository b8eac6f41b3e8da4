-- A second copy of every table. See postgres_mirror.py.
-- postgres_migrations.py runs the earlier scripts in this schema, and then copies the rows in steps.
-- It runs each later script in both schemas, so those must not qualify their names.
CREATE SCHEMA mirror;

CREATE FUNCTION mirror.raise_mismatch(name text) RETURNS boolean LANGUAGE plpgsql AS $$ BEGIN
    RAISE 'the two copies of a table differ: table=%', name USING ERRCODE = 'NF001', TABLE = name;
END $$;

-- The tables that are not completely copied, with the first page of the next step. It is dropped after the last step.
CREATE TABLE mirror.pending_copies (name text PRIMARY KEY, page_index bigint NOT NULL DEFAULT 0);
