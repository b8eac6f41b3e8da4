# pools-3: a busy worker's short silences interrupted a prompt that waited for its slot

**Found by** an independent tester of the fixes to pools and permits (a model).

**How it showed.** The worker was paused for 2.5 s of every 4 s, and the prompt ended as `no_replacement` after 24 s.

**Cause.** Since the fix of words-5, each silence counted toward the 10 s, and nothing reset them.

**Fix.** They start again whenever an available worker is busy, as for a resumed stream. Nothing else was tried.

**Test.** `test_short_silences_of_a_busy_worker_do_not_add_up_for_a_prompt_that_waits_for_its_slot`.

**Cost.** None.
