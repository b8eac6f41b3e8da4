# runbook-4: the runbook's erasure commands did not retry

**Found by** an independent tester of the upgrade and the runbook (a model).

**How it showed.** At the first 503, curl 7.88.1 printed `Failed to truncate file` and gave up.

**Cause.** It truncates its output file before a retry, which fails for `/dev/null`.

**Fix.** The commands write to standard output. Nothing else was tried.

**Test.** `test_erasure_commands_repeat_each_request_after_a_503`, which runs the runbook's text.

**Cost.** None.
