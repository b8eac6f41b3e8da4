# pricing-10: a delayed copy of a pardon dropped later samples and released their pay

Status: fixed

**Found by** an independent test of release 0.6.0 (run by a model).

**How it showed.** The command's first attempt was held up and its repeat succeeded. The worker lied three times, and the first attempt then arrived.
A pardon that was confirmed for a suspension also covered a conviction that came meanwhile.

**Cause.** The guard was `suspension_count`, which neither a pardon nor a second failure changes.

**Fix.** The pardon names the worker's `change_number`. The command reports success if no failure stands afterwards, so the repeat of an applied
pardon is one.

**Test.** `test_delayed_copy_of_a_pardon_changes_nothing` and `test_pardon_does_not_cover_a_conviction_that_the_operator_has_not_seen` in
`tests/integration/ledger/test_reversals.py`.

**Cost.** If the suspension ends by itself while the command waits for its confirmation, the operator must repeat it.
