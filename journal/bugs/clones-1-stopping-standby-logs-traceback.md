# clones-1: a standby that was stopped for a clone logged a traceback

**Found by** the audit's scenario `answers.refusal_is_final`, traced by a developer (a model).

**How it showed.** The scenario failed once for a traceback, whose log was not kept. One of 14 concurrent repeats logged
this one, so it is the likely cause, not a proven one.

**Cause.** Patroni reads the local timeline while another thread stops the server, and logs the lost connection as an
exception.

**Fix.** The node reads the timeline itself, and logs a database error as a warning.

**Failed attempts and rejected options.** Exempting Patroni's tracebacks in the audit would hide real defects.

**Test.** `test_lost_connection_gives_no_timeline_and_logs_no_traceback`.

**Cost.** None.
