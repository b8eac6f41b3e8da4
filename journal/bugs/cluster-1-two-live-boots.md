# cluster-1: two boots of one router both voted

Found by the independent tester of networks (a model).

## How it showed
A router was cut off and started again on another machine. The partition moved, and two readers of one receipt got 638
different tokens of 900.

## Cause
The restart rules assumed that an earlier boot is dead. Members counted its votes after helping its successor to recover.

## Fix
A boot that the generation does not name takes an incarnation number above those it knows. Every message carries the three
members' highest numbers, and a message of a lower one is ignored. A peer stores the number before it reports its term, and
a superseded boot's report stops counting. A boot that learns of its successor recovers as after a restart.

Rejected on paper: remembering only the boot that asked last. Two boots can ask the two peers in opposite orders, and then
form disjoint quorums.

## Tests
`test_journal_identities.py` and `identity_faults.py`. The model's mode `two_boots` finds the bug in 13 steps without the
fence, and another in 24 if a superseded report counts. With the rules, 10.5 million states (two terms) and 7.3 million (one
change of members) have no violation. With a further restart the search exceeded 8 GB, so the model does not show that the
number must be durable. That mode does not check progress.

## Cost and limits
A term report waits for one sync, and messages have three more integers; not measured. Journal format 4 and `peer/4`.
A member that cannot write reports anyway, so its restart counts as an old disk while both boots run.
