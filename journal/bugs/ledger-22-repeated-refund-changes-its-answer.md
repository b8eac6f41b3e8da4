# ledger-22: a repeated refund for an unknown wallet got 402 after 404

**Found by** an independent tester of the ledger (a model).

**How it showed.** The same request, sent twice, got two different errors.

**Cause.** The fence of a refused refund did not record the reason.

**Fix.** A second fence records that the wallet was unknown, and every repeat gets `not_found`.

**Rejected options.** Not fencing that refusal would let a delayed copy take credits from the wallet once it exists.

**Test.** `test_refund_for_an_unknown_wallet_keeps_its_first_answer`.

**Cost.** One more row for each such refund. A refusal that an earlier release stored still repeats as 402.
