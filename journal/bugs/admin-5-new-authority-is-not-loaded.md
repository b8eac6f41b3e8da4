# admin-5: a change of the authority stopped moderated requests and audits

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** After the documented change, every router answered new requests with 503 until it restarted, and the auditor only logged
`audits wait`.

**Cause.** Only the context of a router's links got reloaded authorities. The moderation client and the auditor built theirs once.

**Fix.** `watch_authorities` adds the file's new authorities to those three contexts.

**Test.** `test_router_trusts_a_new_authority_for_its_moderation_service` and
`test_auditor_trusts_a_new_authority_for_routers_and_the_ledger`.

**Cost.** One more periodic read of the file in each of those processes.
