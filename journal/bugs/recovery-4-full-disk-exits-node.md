# recovery-4: a primary with a full XFS disk exits

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The failover worked, but the node exited with `No space left on device: .../standby.signal`, so it neither reported `free_bytes` nor rejoined.

**Cause.** Each attempt prepared the database's directory before it checked the free space, and a full XFS cannot create a file.

**Fix.** Nothing writes to that directory before the check. The status endpoint needs the certificates, which replace files of the same size. If even that fails for lack of space, the node logs it and tries again.

**Test.** The first two tests of `tests/unit/ledger/test_local_faults.py`.

**Cost.** None.
