# fleet-2: llama-servers that reloaded an idle model failed a valid prompt

**Found by** an independent tester of the fixes to handoffs and workers (a model).

**How it showed.** With `--sleep-idle-seconds` and a load time of 4 s, "Hello" ended as `invalid_prompt`, and the wallet
was limited for 15 minutes.

**Cause.** Such a server answers `/props` while it loads. The worker took any reply as proof that the server was working
on the prompt.

**Fix.** A reply with `is_sleeping` does not count.

**Test.** `test_job_of_a_server_that_reloads_its_model_is_not_reported_as_harmful`.

**Cost.** The router treats a waking server like a hung one, and tries other workers.
