# procedures-8: a failed SQLite backup restored as a new, empty ledger

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** `VACUUM INTO` on a full disk left a file of 0 bytes. The service made a new ledger of it, and
`ledger audit` exited with 0.

**Cause.** A new ledger also began as an empty `ledger.sqlite3`, so the service could not tell the two apart.

**Fix.** A new ledger gets its schema under another name, and is then renamed. A directory whose files have no schema is
refused. The manual's backup also writes another name first, and opens the source read-only, because `sqlite3` would
create an empty database at a mistyped path and back that up. Its restore is now a command too, which keeps
`DIR/exports`: "an empty data directory" had invited the deletion of the exports' only copy.

**Failed attempts and rejected options.** Refusing a size of 0 is not enough. SQLite takes a file of one byte for empty
too, and the first connection writes a header, so a second start would accept the file.

**Test.** `tests/integration/ledger/test_sqlite_backup.py`.

**Cost.** A directory in which an earlier release crashed during its very first start must be emptied.
