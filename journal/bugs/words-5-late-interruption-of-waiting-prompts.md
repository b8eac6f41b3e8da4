# words-5: waiting prompts are interrupted 20 to 24 s after all workers went silent

Status: open

**Found by** an independent tester of the fixes to permits and closes (a model).

**How it showed.** All 6 workers got SIGSTOP while long prompts waited for a permit. 10 of 16 streams ended after 20 to
24 s, where `docs/guarantees.md` promises at most 15 s. It is a regression: at 1d0b489 all ended within 12 s.

**Cause.** `awaits_permit` in `scheduling/handoff/candidates.py` counts the used slots of silent workers, so the
replacement timeout of 10 s starts only after their streams end.

**Fix.** None. No fix was tried, for lack of time.

**Test.** `test_words_5_waiting_prompts_end_within_15_seconds_after_all_workers_pause`, expected to fail. The last
simulated stream ends after about 21 s. It passes if the workers disconnect instead, or if `has_used_slot` is patched to
return false.

**Cost.** None.

**What remains.** These streams get their `no_replacement` up to 9 s late.
