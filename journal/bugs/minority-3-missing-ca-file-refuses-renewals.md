# minority-3: without ca.pem, a ledger started and then refused every renewal

**Found by** an independent tester of the fixes to partitions and retries (a model).

**How it showed.** The old certificate stayed in use.

**Cause.** The fix of runbook-2 read the file only at a renewal.

**Fix.** The service reads it when it starts, and exits with a message that names it. Nothing else was tried.

**Test.** `test_ledger_service_does_not_start_with_a_missing_ca_file`.

**Cost.** An operator without a private authority must remove one line of the unit.
