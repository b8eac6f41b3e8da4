# ledger-16: with two services, slow commits failed requests that one service would serve

**Found by** an independent tester of the ledger (a model).

**How it showed.** With commits of 0.65 s, 18 to 40% of the requests got 503, and routers switched over 40 times in 30
s.

**Cause.** After 0.4 s of silence a client probed the other service. The probe committed on all shards, so the active
service had to repeat its transaction, and the probe's answer made the client discard its calls in flight.

**Fix.** A batch without operations writes only a WAL record, and conflicts with nothing. A client switches only if the
silence exceeds 0.4 s plus twice the probe's duration.

**Rejected options.** A longer fixed timeout would slow every failover.

**Test.** `test_probe_does_not_conflict_with_a_transaction_of_another_service` and
`test_client_leaves_a_silent_service_only_for_one_that_is_clearly_faster`.

**Cost.** A switch from a paused service takes two commits longer, or one more probe of 0.1 s.
