# journal-1: `drain` removed the router with the only complete copy

## Found
journal-1, by an independent tester of the journal (a model).

## How it showed
Three machines were exchanged one at a time. Every `drain` exited with 0, and all 150 charged answers were then
unreadable.

## Cause
With fewer than three routers left, `drain` checked only that open segments had leaders. It also stopped the router
before anything was copied.

## Fix
The status has `min_copy_count`, and `min_other_copy_count` for each router. `drain` stops a router only when two
others, or all if there are fewer, have every segment. With fewer than three left, it returns only when each has every
segment and tombstone. It can be repeated after a failure.

## Other attempts, and limits
The first version counted a closed segment whose archive was still in memory, behind a hung disk. Designing the test
showed that. Such a copy is now `writing`, and incomplete.

A holder that lacks one item of a closed segment still serves none of the others.

## Test
`tests/integration/test_router_removal.py`: `test_drain_does_not_stop_a_router_before_the_others_have_its_answers`.

## Cost
`drain` waits for copies. In a cluster of three with one failed disk, it does not stop a healthy router that has answers
which the failed disk lacks. The time was not measured.
