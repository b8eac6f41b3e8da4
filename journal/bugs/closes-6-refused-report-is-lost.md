# closes-6: a refused report was not repeated

**Found by** the fixer of [workload-2](workload-2-non-streaming-close-is-not-reported.md) (a model), in the code. It was
reproduced with scripted servers, not with a cluster.

**How it showed.** A report that got 429 was never repeated. One that got 503 was lost if the program ended during its
backoff.

**Cause.** Any status below 500 counted as final, and neither the client's close nor the exit handler knew of repeats.

**Fix.** 429 is repeated too, and a close or exit ends the backoff for a last round.

**Test.** `test_refused_report_is_repeated_before_the_program_ends`.

**Cost.** Such a program ends up to 1 s later.
