# history-3: two empty disks cost a segment its streams, although the third had them all

Status: fixed

## Found
history-3, by an independent tester of clients' histories (a model).

## How it showed
Both followers returned on empty disks, as the runbook advises. The stream got 503, and `force-close` interrupted it.

## Cause
Since the fix of consensus-1, two new disks ignore each other.

## Fix
None. For a while, `segment force-close` let the streams continue from the only copy. That replaced delivered tokens if the
copy lagged ([force-close-1](force-close-1-lagging-copy-replaces-tokens.md)), so it was removed.

## Other attempts, and limits
A recovery cannot be automatic either. To the three members, it is the same as consensus-1 during a partition, with a leader
that missed its replacement. Asking all known routers does not help, because the present members may have joined after that
leader was cut off.

An independent tester of the open bugs' proofs (a model) found that this holds only among routers:
[a generation in the ledger](consensus-1-former-members.md) could confirm the members as current. The copy may still lack entries
that the two lost disks committed, so an automatic recovery could change delivered tokens. The tester advised keeping the operator's decision.

## Test
`tests/integration/test_router_removal.py`:
`test_force_close_beside_two_empty_disks_keeps_and_charges_the_tokens_of_the_only_copy`.

## Cost
Release 0.3.0 needed no command in this case.

## What remains
[The guarantees](../../docs/guarantees.md#tokens-whose-two-copies-are-lost-cannot-be-known) state the wait as an unavoidable limit.
`test_segment_waits_for_a_forced_close_although_its_only_copy_is_complete` in `tests/simulation/journal/test_lost_copies.py` checks it.

An independent reviewer of the tests (a model) noted that the 410 of a stream without any copy is avoidable: a router could send
`journal_lost` with the count 0 from the ledger's released receipt.

## The fix of the 410 in 0.7.0
A holder that lacks a stream of a revoked segment reads its receipt from the ledger. If `force-close` has released it, the stream ends as `journal_lost` with the count 0.
That also covers the outcome `released`. The ledger has no other field of the request than the model and the prices, so such a response has default values for them.

`tests/simulation/journal/test_force_close.py`: `test_stream_that_the_remaining_copy_lacks_ends_as_interrupted`, which was the expected failure. `tests/integration/test_router_removal.py`:
`test_segment_without_a_live_copy_fails_drain_and_status_until_it_is_released`, which used to require the 410.

Such a read costs two ledger operations. A holder still answers 410 until it has the revocation, which its next contact with the ledger brings.
