# partitions-4: a short outage of a live client resets its non-streaming call

Status: open

**Found by** an independent tester of the router's core (a model).

**How it showed.** After 2.5 s without the client's packets, 4 and 6 of 20 non-streaming calls failed, and no streaming one.
With 10% loss each way, 5 of 26 long answers were reset. Nothing was charged. If the reset was lost, the call stayed silent.

**Cause.** The 4 s of silence count from the last acknowledgement, and an idle connection is first probed after 2 s. So two lost
probes suffice.

**Fix.** None was built. Waiting for five probes would take 7 s, and break the promise that a half-open connection is noticed
in about 5 s. Probing after 1 s doubles the probes of every idle connection, and still resets after an outage of 2 s. The
kernel's probes cannot be closer than 1 s.

**Test.** `test_partitions_4_idle_connection_survives_two_lost_keepalive_probes`, expected to fail.

**Cost.** None.
