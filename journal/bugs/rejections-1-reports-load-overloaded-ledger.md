# rejections-1: close reports of rejected requests took a third of an overloaded ledger's operations

**Found by** a developer (a model), from a failure of `test_overloaded_ledger_does_useful_work_and_the_cluster_recovers`.

**How it showed.** 55% of the operations were useful, where the test requires 60%. An earlier failure at 56% had been put down to busy
cores, which was wrong. Counted by kind, 138 and 140 of about 400 operations were lookups of keys.

**Cause.** Since the fix of open-13, the native Python client reports the close of every request that got no receipt. A request that
gave up after only 503s was reported too, and each report costs a lookup.

**Fix.** A request is not reported if every attempt got 429 or 503, because no receipt was then in flight. The useful share rose from 66 and
71% to 95, 96 and 99%. The test is unchanged. That rule was too wide, and
[rejections-2](rejections-2-unavailable-request-is-accepted.md) has the present one.

**Rejected option.** Routers could refuse reports while the ledger's window is full. But a client that closes 200 streams fills it too.

**Test.** `test_native_stream_is_not_reported_if_every_attempt_was_rejected`.

**Cost.** A stream keeps its attempts until its receipt. The OpenAI transports have their own rule, and were not measured in this overload.
