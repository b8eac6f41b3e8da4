# ledger-19: a service did not exit when a writer process died

**Found by** an independent tester of the ledger (a model).

**How it showed.** Under light load, a killed writer caused neither a log line nor an exit.

**Cause.** Only a batch of at least 256 operations used the writers.

**Fix.** The service pings each writer every second, with the same timeout of 14 s.

**Rejected options.** Waiting for the child's exit alone would miss one that hangs.

**Test.** `test_idle_service_exits_when_a_writer_process_dies`.

**Cost.** Four small messages a second.
