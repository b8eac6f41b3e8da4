# open-9: after `force-close`, returning members can give a segment a second ending

Status: open

## Found
open-9, from the known issues of release 0.3.0.

## How it showed
By reasoning: A is forced to close a segment. B and C return with their disks where they reach only each other, elect a
leader, and finish its streams.

## Cause
The operator declared a quorum lost, and it was not.

## Fix
None is possible in the journal. To B and C, the run is the same as one in which A has crashed and nobody has forced
anything, and there they must advance. Once they reach A, its forced term wins. The ledger settles each receipt only once.

## Other attempts, and limits
Asking the ledger before each election would prevent it, but streams would then stop whenever the ledger and one router are
down. It was not built.

The expected failure in `tests/known_issues/test_journal_issues.py` shows what remains:
`test_open_9_force_closed_segment_commits_nothing_more`.
