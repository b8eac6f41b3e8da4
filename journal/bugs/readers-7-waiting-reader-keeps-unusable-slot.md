# readers-7: a reader that waited for a grammar worker kept other workers' slots idle

Status: fixed

**Found by** an independent test of the fixes for release 0.7.0 (run by a model), before that release.

**How it showed.** In a mixed fleet, two returning readers waited for the full worker that has `grammar`. Eight of eight plain requests got 429 beside
two idle slots of another worker. Release 0.6.0 served them.

**Cause.** The fix for routing-7 recorded the reader also in the parent pool, which subtracts it from all free slots.

**Fix.** In a mixed fleet only the capable pool records it, with its own expiry. `is_reserved` already keeps plain requests from that pool's workers.

**Test.** `test_reader_that_waits_for_a_grammar_worker_keeps_no_slot_of_another_worker` in `tests/simulation/admission/test_slot_order.py`.

**Cost.** None.
