# lifecycle-2: a revocation took the pay of a stream that had already ended

**Found by** an independent tester of streams (a model).

**How it showed.** The leader had lost the ledger. The client read `done`, and 3 s later the worker's credential was
reissued. The stream was charged 100 and paid 0.

**Cause.** The fix of [streams-3](streams-3-revoked-worker-is-paid.md) checked the revocation at the settlement, not at
the end.

**Fix.** END stores its time on the ledger's clock, which routers follow with their monotonic clocks, plus the ledger's
latency so that it is never too early. A revocation stores its time, and withholds the pay only if it came first. A step
of the ledger's clock between the two can reverse their order, as can the wrong clock of a router that has never reached
the ledger. Both matter only while the settlement is delayed or the stream is open.

**Rejected options.** The leader's own list lags by up to half a second, so deciding by it would pay a stream that ends
right after a revocation.

**Test.** `test_revocation_after_the_end_leaves_the_pay_of_a_delayed_settlement` and
`test_only_a_revocation_before_the_end_withholds_the_payment`.

**Cost.** Nine more bytes in END and in a settlement, and one more column in schema 4. A stream that ends within one
ledger latency before the revocation, and settles after it, is still not paid.
