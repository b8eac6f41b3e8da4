# open-12: a key that was bound just before a partition gets 503 until it heals

Status: documented limit

Listed as open-12 by a review of the project's journal (a model).

## How it showed

In the simulator, a segment's three routers lose the ledger and the other routers right after a reservation. Repeats on
the ledger's side get 503, while a request with another key is served. If the three still reach the ledger, the repeat is
served.

## Cause

The ledger's side cannot tell that from a stream that is being delivered on the other side.

## Why it is not fixed

A second stream could bill one key twice. [The options](../failover-phases.md#first-tokens-that-wait-for-the-heal) were
not built: a release by a deposed leader helps only if it reaches the ledger, and needs the ledger to record who has
learned the receipt.

Two simulated runs show that no rule on the ledger's side can serve the repeat. In one, the partition drops the reservation's
reply, and nothing is delivered. In the other, that reply arrives, and the client receives the whole answer. The ledger's
receipts, wallets and keys are equal in both, so serving the first repeat gives the second run's key two answers.
A confirmation to the ledger before the first token would pass the test, but its reply can be dropped in the same way.

## Test

[The guarantees](../../docs/guarantees.md#an-idempotency-key-names-one-stream-also-during-a-partition) state this limit.
`test_repeat_waits_for_the_end_of_a_partition_that_follows_its_reservation_and_pays_once` in `tests/simulation/billing/test_lost_responses.py` checks it.
