# known-16: an idle ledger whose answers took 2 s was treated as overloaded

**Found by** an independent tester of the known issues (a model).

**How it showed.** With a constant round trip of 2 s, over 80% of 30 requests a second got 503.

**Cause.** Every answer above 1.5 s shrank the window, even if that never lowered the latency.

**Fix.** When the latency has stayed within 10% for two round trips, the client shrinks its window further. If it is
still the same with 70% of the calls, it counts as the ledger's base latency: the window is restored, and the target
becomes 1.25 times that latency, at most 3.5 s. Any faster answer lowers the base again.

**Rejected options.** The least observed latency creeps up when many clients share a queue. A higher fixed target would
make every overload slower.

**Test.** `test_constant_latency_above_the_target_does_not_keep_the_window_small`.

**Cost.** For a few round trips after the latency rises, some requests are still refused. An overload that persists with
at most four calls for each process raises the target too, up to 3.5 s.
