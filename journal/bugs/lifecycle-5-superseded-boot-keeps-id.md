# lifecycle-5: a replaced router took its id back for good

## Found
lifecycle-5, by an independent tester of streams (a model).

## How it showed
A hung router was replaced at another address, and woke. When the replacement paused for 3 s, the peers admitted the old
boot and refused the replacement from then on.

## Cause
Since the fix of journal-10, any boot replaced a dead one, and a live one was never replaced.

## Fix
Peers remember the boots that one at another address has replaced. Such a boot keeps the id only until another claims it.

## Other attempts, and limits
Refusing it for good would lock a router out after a duplicate had run by mistake. The order is only in the peers' memory.
The journal does not depend on it.

## Test
`tests/unit/cluster/test_membership.py`: `test_replacement_gets_its_id_back_from_the_boot_that_it_superseded`.

## Cost
Not measured.
