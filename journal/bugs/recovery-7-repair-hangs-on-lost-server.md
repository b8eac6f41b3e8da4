# recovery-7: a service hangs if its PostgreSQL vanishes during a repair

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The database's machine failed without a reset while a repair waited. The service stayed inactive after the address had returned, and logged nothing.

**Cause.** Repairs, migrations, scans and maintenance have no timeout. While they wait for a response, the kernel sends nothing, so it never learned that the connection was gone.

**Fix.** Every connection of the storage has TCP keepalive and a `TCP_USER_TIMEOUT` of 10 s, through the function that the links use. A probe on a second connection was rejected: it would succeed on the returned server.

**Test.** `tests/integration/ledger/test_keepalive.py`.

**Cost.** A network outage of over 10 s now ends a long repair or migration, which then starts again.
