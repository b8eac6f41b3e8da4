# procedures-1: a hang of the export storage stopped the whole replicated ledger

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The shared storage of `--export-dir` was frozen while an hour expired. The primary's service blocked,
the nodes failed over, and the next primary blocked at once. No request was accepted for the 60 s of the fault.

**Cause.** Only the writes and syncs of an export ran in threads. `mkdir`, `open`, `close`, the rename and the cleanup
ran on the writer's event loop, and each activation starts a retention pass. Typer's parser of a path also calls `stat`,
which would block a node's start on a network file system without its server.

**Fix.** `service/export_files.py` has all file operations in one generator, whose steps run in daemon threads. A
cancellation does not wait for a step, and the cleanup follows that step in another thread. A step that takes a minute is
logged. The option is parsed without `stat`.

**Failed attempts and rejected options.** `asyncio.to_thread` shares its pool with SQLite's scans, and Python joins it at
the exit. A child process needs a protocol that tells a complete input from a truncated one.

**Test.** The first three tests of `tests/integration/ledger/test_exports.py`.

**Cost.** One short thread for each page of 500 receipts. `ledger status` does not report the hang; only the log does.
On a frozen local file system, a primary that gets SIGTERM hands over, with a gap of 0.9 s, but its process exits only after the thaw.
