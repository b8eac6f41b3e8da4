# streams-3: a revoked worker was paid for its open streams

**Found by** three independent testers (models): of streams, of the ledger (ledger-7) and of the clients' record (record-6).

**How it showed.** After `volunteer revoke` or `reissue`, a stream that ended without a handoff paid that worker in full.

**Cause.** A revocation only closed the worker's connection. Nothing checked the payee of a settlement.

**Fix.** The ledger checks the payee in the settlement's transaction. It charges the wallet, pays nobody, and says so in
its answer, which SETTLED stores. ASSIGN stores the epoch's credential id, so a reissue voids only the old credential's
epochs. An epoch of release 0.3.0 has no credential id, so a reissue does not void it.

**Rejected without building.** Comparing the times of the epoch and the reissue depends on clocks. Voiding every
reservation from before the reissue would also leave the new credential's work unpaid.

**Tests.** `tests/integration/ledger/test_revoked_payees.py`, and
`test_revoked_worker_earns_nothing_for_a_stream_that_ends_without_a_handoff`. A revoked worker has nothing to withdraw,
so `test_storage.py` now also runs its random operations with that worker spared, and requires a payout there.

**Cost.** Two more index lookups for each payee in a batch; not measured.
