# callers-11: the retry of a later call could get a timed-out `background` call's stream

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** As a lead from the code. A unit test confirmed it, but no cluster did.

**Cause.** The Python transport dropped a timed-out call's key only with its close report, and a `background` call has none.

**Fix.** A key is passed on for at most 60 s.

**Test.** `test_only_a_prompt_retry_gets_the_key_of_a_timed_out_call`.

**Cost.** None.
