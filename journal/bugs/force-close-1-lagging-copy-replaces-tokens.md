# force-close-1: `segment force-close` continued a stream from a lagging copy

## Found
Suspected by a review of the README's claims (a model), and reproduced on real processes by a developer (a model).

## How it showed
One member crashed after 20 tokens, and the client received 20 more. The other two returned on empty disks.
`segment force-close` answered `resumed`, and a replay then had another worker's tokens from offset 20 on.

## Cause
The partial fix of [history-3](history-3-two-empty-disks.md) let two new disks recover from the only copy. Any two members are
a quorum, so that copy may lack committed entries.

## Fix
The outcome `resumed` is removed. The command ends the streams as `journal_lost`, as it does when the two are absent.

## Other attempts, and limits
Continuing only from a complete copy was not built, because nothing shows that a copy is complete. Even a leader that never
restarted may have been cut off, while the other two elected a leader and delivered tokens. The ledger has no token
count before the settlement, and a reader's offset says nothing about other readers.

The tokens that only the two lost disks held are still lost, and are not charged.

## Test
`tests/integration/test_router_removal.py`: `test_force_close_with_a_lagging_copy_replaces_no_delivered_token`.

## Cost
Streams whose only copy is complete are interrupted too, so history-3 has no remedy.
