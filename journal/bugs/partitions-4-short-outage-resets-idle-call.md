# partitions-4: a short outage of a live client resets its non-streaming call

Status: fixed

**Found by** an independent tester of the router's core (a model).

**How it showed.** After 2.5 s without the client's packets, 4 and 6 of 20 non-streaming calls failed, and no streaming one.
With 10% loss each way, 5 of 26 long answers were reset. Nothing was charged. If the reset was lost, the call stayed silent.

**Cause.** The 4 s of silence count from the last acknowledgement, and an idle connection is first probed after 2 s. So two lost
probes suffice.

**Fix.** The router and the shipped HAProxy probe after 1 s of silence instead of 2 s, and reset only after four lost probes. The timeout stays at 5 s, and
an outage under 3 s never ends a call. That is what a streaming call tolerates, whose retransmissions follow 0.2, 0.6, 1.4 and 3.0 s after the loss.
The probes of a zero window back off, so two of those still suffice. `tcpi_backoff` tells the two kinds apart.

**Options.** An earlier review rejected both halves separately: five probes after 2 s take 7 s, and probing after 1 s with two probes still resets after 2 s. Together they fit.
Tolerating a whole 5 s would need a timeout of 7 s. Behind HAProxy, an answer that ends within the timeout is charged, so that would trade a free reset for a wrong charge.
The kernel's probes cannot be closer than 1 s.

**Test.** `test_non_streaming_calls_survive_an_outage_at_any_phase_of_the_probes` drops the packets of ten calls for 2.5 s, as in the first case, on real sockets.
It failed before the fix, both directly and through HAProxy. One case of `test_liveness.py` demanded the reset after two probes, and now applies to a zero window only.

**Cost.** An idle connection gets a probe every second instead of every two. That was not measured. A reset that is lost still leaves the caller to its own timeout, as after any half-open connection.
