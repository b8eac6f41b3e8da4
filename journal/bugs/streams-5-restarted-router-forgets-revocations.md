# streams-5: a router that started during a ledger outage accepted every revoked key and worker

**Found by** three independent testers (models): of streams, of the ledger (ledger-3) and of the clients' record
(record-5).

**How it showed.** After a restart without the ledger, a revoked key read and deleted answers, and a revoked worker got
prompts and was paid. With the ledger up, the first requests after a start passed too.

**Cause.** The revocation list was only in memory, started empty, and nothing waited for it.

**Fix.** A list admits credentials only for 3 s after the ledger or another router has confirmed it. A request waits up
to 1.5 s for that, and then gets 503. Each process stores its list, and a router confirms another only if its own list
has once been complete. So valid keys resume their streams even if all routers restart during a ledger outage. A
revocation that no router has received or stored, about its first second, is unknown until the ledger returns.

**Rejected options.** Waiting for the ledger alone would stop all readers during its outage. The file alone would miss
what was revoked while the router was down.

**Test.** `test_routers_that_all_restart_during_a_ledger_outage_keep_their_revocations`,
`test_worker_is_told_to_retry_while_the_revocations_are_unconfirmed` and `tests/unit/router/test_revocation_sync.py`.

**Cost.** A router that reaches neither the ledger nor another router serves no key. A new cluster, or one whose routers
have all just been upgraded, serves nobody until it has reached the ledger once. One more file for each process. Speed
not measured.
