# workload-1: a new leader billed a revoked key for its streams' backlog

**Found by** an independent tester of a recorded load under faults (a model).

**How it showed.** A key was revoked while two of three routers were away for 15 s. Its six `background` streams were
charged 525 to 780 credits each, where at most 209 tokens existed 2 s after the revocation.

**Cause.** Only a sweep of every second cancelled inherited streams, and the worker's backlog was journaled before it.

**Fix.** A leader checks the key before it continues a stream. Nothing else was tried.

**Test.** `test_new_leader_charges_no_backlog_to_a_revoked_key`.

**Cost.** One lookup for each inherited stream.
