# restores-8: `--dump` hung if its server went silent

Status: fixed

**Found by** reading the fix of [restores-1](restores-1-backup-of-a-deposed-primary.md) (by a model).

**How it showed.** The primary was cut off while `pg_dump` waited for it. The command was still running 70 s later.

**Cause.** `pg_dump` has no timeout, and the system's TCP keepalives start after two hours.

**Fix.** The command uses a clone's keepalives, and its probes on a second connection. Keepalives alone would miss a paused server, whose kernel answers them. On real processes, it then exited with 1 after 17 s.

**Test.** `test_dump_is_cancelled_if_its_source_no_longer_responds`.

**Cost.** One probe a second during a dump. An outage of about 15 s ends a dump or a backup that could have continued.
