# operations-2: an expired stream was revived after the upgrade from 0.2.0

Status: open

## Found
operations-2, by an independent tester of the operators' tools (a model).

## How it showed
A router returned after the upgrade with the log of a segment whose tombstone 0.2.0 had reduced to a horizon. The stream
ran again, with another answer.

## Cause
The horizons were discarded. The peers took the segment for one that their disks lacked, and elected the stale copy.

## Fix
The horizons stay. A process takes no copy of an unknown segment from before its horizon, unless a leader sends it or
its header names this boot. A holder that all other holders refuse in this way writes a real tombstone.

## Other attempts, and limits
Treating a horizon as a tombstone would restore the [defects of 0.2.0](../tombstones.md). Horizons are not sent to
peers, because a refusal is evidence only from a disk that would otherwise have the copy.

So a horizon is lost with its disk, and those that 0.3.0 discarded cannot be recovered. A router that has been absent
since 0.2.0 must then be wiped. In the simulator, discarded horizons revive its open segment, and a peer with a new disk
leaves that segment recovering.

The journal cannot do better. Its peers then hold nothing about the segment, as they do for one that they lost with their
disks or never heard of, which they must recover from that copy. The segment's time cannot decide, because no promise may
depend on a date, and a stream can stay open for any time.

## Test
`tests/simulation/test_journal_tombstones.py`: `test_horizons_of_format_2_end_a_stale_copy` and
`test_horizons_of_format_2_do_not_end_a_live_segment`.

## Cost
Not measured.

The expected failure in `tests/known_issues/test_journal_issues.py` shows what remains:
`test_operations_2_expired_segment_is_not_revived_after_its_horizons_were_discarded`.
