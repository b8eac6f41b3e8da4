# seeds-3: a streaming retry took its own attempt for another call within 0.3 s of its verification

**Found by** the simulator's seed `clients 7`, traced by a developer (a model).

**How it showed.** The repeat of a half-open call got 429, and its first stream ran on.

**Cause.** The fix of presence-2 accepted a verification that had ended just before the retry arrived.

**Fix.** The retry needs one that ends after its first query, and waits up to 1.05 s for it. Nothing else was tried.

**Test.** That seed, in `test_promises_hold_in_random_scenarios`.

**Cost.** After a refusal, a retry beside its own half-open attempt waits 1.05 s.
