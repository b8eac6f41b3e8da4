# A mild overload of the ledger halved its useful work

**Found by** a developer (a model), from rare failures of `test_overloaded_ledger_does_useful_work_and_the_cluster_recovers` on busy cores.

**How it showed.** Three simulated routers shared a ledger that could serve 20 requests a second. The table has the accepted share of that capacity
from 10 to 80 s into the overload, as the range of five seeds.

| Requests a second | Before | After |
|---|---|---|
| 21 | 0.55 to 0.84 | 0.96 to 0.97 |
| 23 | 0.47 to 0.63 | 0.95 to 0.97 |
| 26 | 0.48 to 0.67 | 0.92 to 0.95 |
| 50 | 0.80 to 0.91 | 0.92 to 0.94 |

**Cause.** The fix of [known-16](known-16-constant-latency-is-throttled.md) takes a latency for the ledger's base latency if it stays the same with 70% of
the calls. One answered batch was enough for that. But the number of calls in flight varies by itself, and a small batch still waits behind the large ones
before it. Each such error raised the latency target by a quarter, up to 3.5 s. Requests then timed out after their reservation, and were withdrawn.

**Fix.** The calls in flight must have stayed that few for a whole round trip.

**Test.** `test_lasting_mild_overload_keeps_the_ledger_useful`, which accepts 85% of the capacity, and 31% without the fix.

**Cost.** A distant ledger is recognized one round trip later. The error still occurs when the other routers fill the room that one leaves:
the highest base latency in these runs was 2.1 s, against 3.5 s before.
