# erasures-3: a restart beside a dead holder made reads depend on the ledger

## Found
erasures-3, by an independent tester of the fixes to deletions and graceful exits (a model).

## How it showed
Of four routers, one holder crashed and was replaced. Another restarted gracefully. When the ledger stopped 10 s later, all
three connected holders answered 503.

## Cause
Since the fix of members-1, two silent holders make every copy stale. The restarted one is stale too, so only the dead
one's answer ended that.

## Fix
If the holders of only one router are silent, a stale holder fetches the segment's deletions with the new ledger operation
`ListDeletions`, and is then no longer stale ([the rule](../erasure-recovery.md)).

## Other attempts, and limits
The list alone served a deleted response. Two holders store a deletion beyond a partition, and the request fails before the
ledger records it. One returns from a backup, and fetches the list. The other then confirms a repeat with the first one's old
report. So a confirmation now asks a second holder again, after the ledger's record.

Recording a deletion in the ledger first would also prevent that. It was not built, because a response that is deleted
during an outage of the ledger would stay readable.

A restart during the outage still leaves the copies stale until the ledger returns. Trusting the restarted holder is unsafe: it may
have confirmed a deletion with the silent one, and then returned from a backup.

## Test
`tests/simulation/journal/test_deletions_in_the_ledger.py`: `test_reads_need_no_ledger_after_a_restart_beside_a_replaced_holder`, and
the three tests after it for the safety of the list.

## Cost
One ledger read per stale segment, at most 128 a second from each process. A deletion takes one more round trip between
routers, and its repeat gets 503 while only one holder runs.
