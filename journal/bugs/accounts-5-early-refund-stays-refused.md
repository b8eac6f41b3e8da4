# accounts-5: a refund that was repeated before its lost deposit stayed refused

**Found by** an independent tester of the ledger's fixes (a model).

**How it showed.** After a restore, the payment service repeated two refunds before the operator had repeated their
deposit and wallet. `wallet refund` was then refused too.

**Cause.** The fix of [ledger-13](ledger-13-restore-steps-refuse-a-refund.md) reopened a refund only after a release.

**Fix.** `wallet refund` has its own fence, so a refusal through a router does not bind it. Its own refusal binds both.

**Rejected options.** Reopening the management API's refund would let a request in a paused router take credits after
its caller was refused.

**Test.** `test_operator_repeats_a_refund_that_a_router_sent_before_its_deposit`.

**Cost.** One more row for a refused command. A refusal that an earlier release stored does not bind the command.
