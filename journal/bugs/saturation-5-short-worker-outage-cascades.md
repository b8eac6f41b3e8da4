# saturation-5: 2 s without the workers' network caused thousands of late keepalives

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** At 85% CPU, all packets of the worker ports were dropped for 2 s. Event loops stalled for 2.1 s, 1,489 keepalives were late, the stalls' p99
was 9.6 s, and 64% of the requests were refused.

**Cause.** Every stream searched, and all searches that got an offer ran in one pass. A worker that had sent `Hello` on a new connection refused each job on its old
one, which was offered again after 0.2 s. Each refusal widened a stream's search.

**Fix.** [Each pass is bounded](../bounded-passes.md), and a waiting search is visited only at its timeouts. A worker's backoff doubles with each refusal, up to 1.6 s,
until it accepts a job. That needs no new frame, so it applies to workers of 0.6.0 too.

**Failed attempts.** Withholding a worker for 1 s after a long silence showed no gain, and refused a request that waited for the only worker. A refusal that does not
widen the search was rejected without a run: 100 workers that each refuse after 0.45 s would delay a stream by 45 s.

**Tests.** `test_searches_beyond_the_budget_continue_in_later_passes`, `test_stream_that_awaits_a_slot_is_not_visited_in_every_tick` and
`test_worker_that_refuses_every_job_is_asked_ever_less_often`, in `tests/simulation/router/test_bounded_passes.py`.

**What remains.** The p99 is above the goal of 4 s, and requests are refused for some seconds. Nearly every open stream still gets a second worker, because the
workers that return first are given to the streams of those that return next. About 2% of the streams are handed off for that.
