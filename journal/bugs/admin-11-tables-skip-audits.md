# admin-11: a ledger without the log served an audited model unaudited

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** With `NOBLEFLOW_SWITCH_TO_LOG=false`, a liar's pay was paid out at once, and `status` exited with 0.

**Cause.** Admission checked only the cluster version, the settlement skipped the sample silently, and the status route hid the ledger's refusal.

**Fix.** `Reserve.is_audited` is refused without the log, as a price is. `status` prints the refusal, and exits with 4 once a worker is connected.

**Test.** `test_ledger_without_the_log_refuses_an_audited_model_and_status_says_so` in `tests/integration/test_audits.py`.

**Cost.** One byte in each reservation. Such a model gets 400 until the ledger has its log.
