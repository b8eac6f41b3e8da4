# replicas-1: two intact copies waited for a drained router

## Found
replicas-1, by an independent tester of the changed journal (a model).

## How it showed
After a `drain`, all routers restarted, one with an empty disk. Closed segments got 503 for good.

## Cause
The fix of durability-5 had one bit for a copy. Both intact holders heard of the empty disk first, and then neither
counted for the other.

## Fix
An intact copy that waits is `suspended`. Two intact copies verify each other.

## Other attempts, and limits
We had assumed that the intact holders would hear each other first.

## Test
`tests/simulation/journal/test_erasures.py`: `test_two_intact_holders_do_not_wait_for_a_replaced_one`.

## Cost
Not measured.
