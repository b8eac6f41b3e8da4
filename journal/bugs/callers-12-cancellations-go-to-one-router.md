# callers-12: HAProxy sent every attempt of a cancellation to the key's router

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** As a lead from the code, which a test with HAProxy confirmed. If that router hangs, tokens are charged until its check
fails.

**Cause.** Every POST was hashed unless a header marked it as a repeat, and a cancellation has no such header.

**Fix.** Cancellations are not hashed.

**Test.** `test_haproxy_does_not_hash_cancellations_to_the_keys_router`.

**Cost.** A cancellation more often needs a hop to its stream's leader.
