# handoffs-5: hung llama-servers were tried in sequence, and failed a valid prompt

**Found by** the independent tester of the fixes to handoffs (a model).

**How it showed.** With six of eight idle servers stopped by SIGSTOP, "Hello" ended as `invalid_prompt` after 12.6 s,
and its wallet then got 429. No worker was quarantined.

**Cause.** Since the fix of edge-7, a worker sent `preparing` on a timer, which suppresses parallel attempts, and
reported its timeout as harm. Neither needed any sign that the server was running.

**Fix.** A worker does both only if its server has answered some request since the job arrived: the template's, or the
periodic check. Otherwise it sends nothing, so the leader tries other workers after 0.5 s and records a timeout. The
tester's ten requests took 1.2 to 1.8 s, with five quarantines.

**Test.** `test_job_of_a_hung_server_is_reported_neither_as_preparing_nor_as_harmful` in
`tests/unit/worker/test_llama.py`.

**Cost.** A server that hangs between a job's template and its tokenization still holds that job for 3 s, and counts as
one report of harm.
