# primaries-5: no ledger node could be cloned with conda-forge's Python

**Found by** the tests on Python 3.14, traced by a developer (a model).

**How it showed.** A new replicated ledger never got a standby.

**Cause.** The fix of primaries-1 called `os.memfd_create`, which that build lacks.

**Fix.** It uses the project's function for files in memory. Nothing else was tried.

**Test.** `test_streams_are_billed_across_a_ledger_failover_with_separate_authorities`, on that Python.

**Cost.** None.
