# inference-4: a lost cache hit interrupted the turn

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** After a restore on a recurrent model, or after `--sleep-idle-seconds`, a turn ended as `no_replacement` while its only worker was
computing.

**Cause.** The worker announced a short step for a hit, and the server evaluated the whole prompt in that call.

**Fix.** A sleep empties the worker's record of the slots. The worker asks for the properties before each job, so it sees the sleep in time. With
recurrent or sliding-window layers, a saved context is a hit only for a prompt that extends all of it.

**Failed attempts and rejected options.** We did not apply the second rule to contexts in slots, because the server usually has a checkpoint there,
and most later turns would lose their hit. An edit before the oldest checkpoint can therefore still be one long step. That was not reproduced.

**Test.** `test_context_that_a_sleep_has_emptied_is_no_hit`, `test_saved_context_is_no_hit_if_the_server_cannot_shorten_it`.

**Cost.** A small edit within a sliding window could have used the saved context.
