# words-5: waiting prompts are interrupted 20 to 24 s after all workers went silent

**Found by** an independent tester of the fixes to permits and closes (a model).

**How it showed.** All 6 workers got SIGSTOP while long prompts waited for a permit. 10 of 16 streams ended after 20 to
24 s, where `docs/guarantees.md` promises at most 15 s. It is a regression: at 1d0b489 all ended within 12 s.

**Cause.** `awaits_permit` in `scheduling/handoff/candidates.py` counts the used slots of silent workers, so the
replacement timeout of 10 s starts only after their streams end.

**Fix.** A worker is available if it may be offered a slot, or has a stream and is not silent. Each pool gossips how
many are not, and its digest of worker ids (slots-3) covers only the available ones. The used slots of a pool without an
available worker no longer suspend the timeout. That also covers a resumed stream that waits for a lent slot.

**Failed attempts and rejected options.** Counting only workers that may be offered a slot now would interrupt a stream
that waits for a busy worker whose short back-off ends before its answer does.

**Test.** `test_waiting_prompts_end_within_15_seconds_after_all_workers_pause` in
`tests/simulation/scheduling/test_harmful_prompts.py`. Without the fix, its last stream ends after about 21 s.

**Cost.** Four bytes for each pool in gossip.
