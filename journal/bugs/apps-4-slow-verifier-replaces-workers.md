# apps-4: a slow verifier was blamed on correct workers

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The shared verifier was paused for 12 s. A stream with a schema passed through every worker with the cause `slow`, and the first earned nothing.

**Cause.** Only a verified token counted as progress, so the 8 s of the worker included the time for which the router held its tokens.

**Fix.** The stream's [`TokenWait`](../postponed-deadlines.md) does not count while a run of the current epoch awaits a verdict. It is paused and not restarted, because a
worker could repeat a run that its writer then defers. The matcher's row counts its pending runs, since a run that only ends the answer moves no offset.

**Test.** `test_wait_for_a_verdict_replaces_no_worker`, in `tests/simulation/scheduling/test_postponed_deadlines.py`, also with a verifier that exits.

**Cost.** A stream with a grammar is checked four times a second while it has a reader and gets no tokens, as during its prefill.
