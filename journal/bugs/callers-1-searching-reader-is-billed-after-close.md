# callers-1: a reader that closed during a search was billed until its lease expired

**Found by** a review of the code (a model). It was reproduced in the simulator only.

**How it showed.** A client disconnected just after its router's link to the leader was reset. It had 21 tokens, and paid for 60.

**Cause.** A reader sent `Unsubscribe` only to a known source, so the leader kept its verified subscription for 1.5 s.

**Fix.** A searching reader sends it to all members. A reader that its router fails during a search still lets the lease
expire, so that the leader does not attribute the loss to the wallet.

**Test.** `test_billing_pauses_if_a_reader_closes_while_it_searches_for_the_leader` in
`tests/simulation/billing/test_proof_of_presence.py`.

**Cost.** Up to three messages for such a close.
