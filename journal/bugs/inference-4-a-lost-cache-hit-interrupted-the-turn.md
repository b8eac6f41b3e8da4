# inference-4: a lost cache hit interrupted the turn

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** After a restore on a recurrent model, or after `--sleep-idle-seconds`, a turn ended as `no_replacement` while its only worker was
computing.

**Cause.** The worker announced a short step for a hit, and the server evaluated the whole prompt in that call.

**Fix.** A sleep empties the worker's record of the slots. The worker asks for the properties before each job, so it sees the sleep in time. With
recurrent or sliding-window layers, the worker tracks the earliest position that is certain to have a checkpoint, and counts a shorter common prefix
as a miss.

**Failed attempts and rejected options.** The first fix covered only contexts in host memory. But a long answer displaces the prompt's checkpoints in
a slot too, as reasoning would before each later turn. Treating every shorter prefix as a miss would lose most hits of such models.

**Test.** `test_context_that_a_sleep_has_emptied_is_no_hit`, `test_saved_context_is_no_hit_if_the_server_cannot_shorten_it`,
`test_cached_tokens_of_a_recurrent_model_are_those_that_the_server_skips`.

**Cost.** An edit of over 1,984 tokens back, or of a saved context, is a miss even if the server could have used its cache. The worker assumes the
default of `--ctx-checkpoints`, which the server does not report.
