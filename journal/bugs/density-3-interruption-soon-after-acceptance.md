# density-3: a stream was interrupted a few seconds after a worker had accepted it

Status: fixed

**Found by** an independent test at the peak's density (a model).

**How it showed.** 70% of the workers vanished within 1 s. The checker reported `early_interruption` for 32 and 13 streams in two runs, the earliest 2.1 s after an acceptance.

**Cause.** A handoff took the slot of a stream without a token while that worker's acceptance was in flight. The leader never saw it, so the 10 s did not start again.

**Fix.** They start again whenever a prepared candidate loses its slot to another stream.

**Test.** `test_search_starts_again_if_its_slot_is_taken_while_the_acceptance_is_in_flight`. Without the fix, the stream ends 3.6 s after the acceptance.

**Cost.** Such a stream waits longer for its interruption.
