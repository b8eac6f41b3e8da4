# history-8: a revoked worker was paid if the ledger's date was set back

Status: open

**Found by** an independent tester of the clients' record (a model).

**How it showed.** The ledger's date was 90 s ahead at the revocation, and was corrected before the stream ended. The
worker earned 100 credits.

**Cause.** The fix of [lifecycle-2](lifecycle-2-ended-stream-loses-its-pay.md) ordered the revocation and the end only
by the ledger's clock.

**Fix.** END also records whether the leader knew the payee to be revoked, which needs no clock. The times now decide
only for a revocation that the leader had not received at the end. A step of the date can still misjudge that one: it
pays a revocation of the last half second, or withholds the pay of a delayed settlement.

**Rejected options.** A clock that never goes back would keep one wrong date for ever. A tester (a model) answered that a
second clock, which only orders events, has no such problem. It needs a column and a protocol field, would still need the date
after a failover of the ledger, and has not been built.

**Test.** `test_revoked_worker_earns_nothing_after_the_ledgers_date_is_set_back`.

**Cost.** One more byte in END.

The expected failure in `tests/known_issues/test_ledger_issues.py` shows what remains:
`test_history_8_stream_that_ended_before_a_revocation_is_paid_after_a_clock_step`.
