# workload-1: a new or resumed leader billed a revoked key for its streams' backlog

**Found by** an independent tester of a recorded load under faults (a model).

**How it showed.** A key was revoked while two of three routers were away for 15 s. Its six `background` streams were
charged 525 to 780 credits each, where at most 209 tokens existed 2 s after the revocation.

**Cause.** Only a sweep of every second cancelled inherited streams, and the worker's backlog was journaled before it. A
paused leader read that backlog before the ledger's list.

**Fix.** A leader checks the key before it continues an inherited stream. After a pause of 1 s, it accepts no token
without a reader until it has the ledger's revocations, for at most 1.5 s.

**Failed attempts and rejected options.** The first fix covered only takeovers. The tester's script passed with kills
and still failed with pauses.

**Test.** `test_new_leader_charges_no_backlog_to_a_revoked_key` and
`test_paused_leader_bills_a_background_stream_only_after_it_has_read_the_revocations`.

**Cost.** One lookup for each inherited stream. During an outage of the ledger, a leader's pause delays its unread
`background` streams by 1.5 s more.
