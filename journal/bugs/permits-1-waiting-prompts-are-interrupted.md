# permits-1: a router's pause interrupted the streams that waited for a permit

**Found by** an independent tester of the permits and close reports (a model).

**How it showed.** After a pause of 2 s, 9 of 16 valid prompts of 18 kB ended as `no_replacement`, and another wallet
had their slots. A regression of the fix of edge-1.

**Cause.** The slot of a waiting stream is only a hold in a registry. Neither its worker nor a new leader knows it, so a
router's fault frees it.

**Fix.** Every unprepared job is held for 3 s without a leader. That cannot save a hold whose leader or registry is
replaced, so the replacement timeout also pauses for a long prompt without a slot, while no worker has failed it and
another stream may free a slot.

**Test.** `test_prompts_that_wait_for_a_permit_survive_a_pause_of_their_router`.

**Cost.** Such a stream can still lose its slot, as 11 of 16 did in the tester's script. It then goes before all new
requests, but may wait until another stream ends.
