# history-3: two empty disks cost a segment its streams, although the third had them all

Status: open

## Found
history-3, by an independent tester of clients' histories (a model).

## How it showed
Both followers returned on empty disks, as the runbook advises. The stream got 503, and `force-close` interrupted it.

## Cause
Since the fix of consensus-1, two new disks ignore each other.

## Fix
If all members run and one has its copy, `segment force-close` lets the other two recover from it, and the streams continue.
It first asks every live process for a later generation, as before.

## Other attempts, and limits
Partly fixed: it cannot be automatic. To the three members, it is the same as consensus-1 during a partition, with a leader
that missed its replacement. Asking all known routers does not help, because the present members may have joined after that
leader was cut off.

## Test
`tests/integration/test_router_removal.py`: `test_streams_continue_from_the_only_copy_once_it_is_confirmed`.

## Cost
Release 0.3.0 needed no command in this case.

The expected failure in `tests/known_issues/test_journal_issues.py` shows what remains:
`test_history_3_segment_recovers_from_its_only_copy`.
