# held-1: with slow disks, a worker without tokens was replaced after 25 s instead of 8 s

Status: fixed

**Found by** an independent test of that fix (run by a model), before any release had it.

**How it showed.** The followers' writes took 0.6 to 1 s, and a worker only reported a slow prefill. Its replacement came after 23 to 28 s, against 9
s in 0.6.0.

**Cause.** While a segment [held runs](../held-runs.md), the time counted for none of its streams. That shortcut had saved a set of writers.

**Fix.** It is discounted only for a stream whose next token is among the held runs.

**Test.** `test_late_commits_do_not_postpone_the_deadline_of_a_worker_without_held_tokens` in `tests/simulation/billing/test_late_commits.py`.

**Cost.** One more pass over the runs, only while they are held.
