# history-8: a revoked worker was paid if the ledger's date was set back

Status: fixed

**Found by** an independent tester of the clients' record (a model).

**How it showed.** The ledger's date was 90 s ahead at the revocation, and was corrected before the stream ended. The
worker earned 100 credits.

**Cause.** The fix of [lifecycle-2](lifecycle-2-ended-stream-loses-its-pay.md) ordered the revocation and the end only
by the ledger's clock.

**Fix.** END records whether the leader knew the payee to be revoked, which needs no clock. Monotonic clocks order the
other revocations (`ledger/clocks.py`). A revocation stores a reading of its service's clock, and END an interval on the
clock that its leader read last. The settling process converts that interval to the clock of each service that it has
reached, so the order survives a restart or failover of the ledger.

**Rejected options.** A date that never goes back would keep one wrong date for ever. One stored ordering clock needs the
date to count a downtime, and would then carry its error to streams that end later.

**Test.** `test_revoked_worker_earns_nothing_after_the_ledgers_date_is_set_back`,
`test_ended_stream_is_paid_after_a_revocation_with_an_earlier_date`,
`test_step_of_the_date_does_not_reorder_a_revocation_and_an_end` and `tests/simulation/billing/test_ledger_date_steps.py`.

**Cost.** 30 more bytes in END, 29 for each clock in a settlement, 20 in each ledger response, and two columns in schema 5.

**What remains.** The dates still decide if the settling process has not read both clocks, as when the routers and the
ledger's service all restart between the end and the settlement. They also decide within the interval, whose width is the
ledger's latency plus 0.2% of the time without a response. The expected failure
`test_history_8_ended_stream_is_paid_after_a_full_restart_with_an_earlier_date` shows the first case.

## Closed in 0.5.0
The text above describes 0.4.0, whose expected failure is gone. The rule is now that [END alone decides the pay](../revocation-confirmation.md), and the clock readings are deleted.

**Tests.** `test_worker_is_paid_unless_the_leader_knew_of_its_revocation_at_the_end`, and on real processes
`test_ended_stream_is_paid_after_a_revocation_with_an_earlier_date`, with and without a restart of the routers and a second one of the ledger.
