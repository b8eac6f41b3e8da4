# ledger-13: the steps after a restore refused an acknowledged refund for good

**Found by** an independent tester of the ledger (a model).

**How it showed.** A stream was open at the backup, and its wallet was refunded afterwards. After the restore the
repeated refund was refused, and stayed refused after the release. The wallet kept 920 refunded credits.

**Cause.** The manual repeated transfers before it released stale reservations, and a refund's refusal is final for its
id.

**Fix.** The manual releases first. A refusal also holds only until the next `ledger release` in that wallet, for
`wallet refund`. That repeat needs the current attempt number, so a copy that waited in a paused service is still
refused.

**Rejected options.** Reopening the refund for the management API too: a request that waited in a paused router looks
like a new one, and could take credits after its caller was told 402.

**Test.** `test_release_frees_one_receipt_of_a_segment_and_the_refund_that_it_blocked` and
`test_release_lets_only_a_waiting_operator_repeat_a_refused_refund`.

**Cost.** `Refund` has one more optional field.
