# inference-12: the own server outlasted its worker

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** With a wrapper script without `exec`, or after SIGTERM to all Python processes, llama-server kept running through pauses and after
the exit.

**Cause.** The supervisor killed only its direct child, and SIGTERM ended it without any cleanup.

**Fix.** The supervisor ignores SIGTERM, since the worker's exit ends it. Both it and the worker kill the whole process group.

**Test.** `test_server_ends_although_a_script_started_it_or_its_supervisor_got_a_signal`.

**Cost.** None. Windows has no such groups, so a wrapper there must end its own child.
