# operations-2: an expired stream was revived after the upgrade from 0.2.0

Status: fixed

## Found
operations-2, by an independent tester of the operators' tools (a model).

## How it showed
A router returned after the upgrade with the log of a segment whose tombstone 0.2.0 had reduced to a horizon. The stream
ran again, with another answer.

## Cause
The horizons were discarded. The peers took the segment for one that their disks lacked, and elected the stale copy.

## The fix in 0.4.0
The horizons stay. A process takes no copy of an unknown segment from before its horizon, unless a leader sends it or
its header names this boot. A holder that all other holders refuse in this way writes a real tombstone.

Where the horizons are gone, a restarted leader [asks the ledger](../ledger-fences.md) before it resumes streams. If one is
settled or past retention, the copy stops voting and leading.

For a log that was read from files of format 1 or 2, that wait has no timeout. The flag `may_be_expired` is in the state record
and in each `Append`, so it outlasts elections, snapshots and restarts. The first leader that gets the ledger's answer clears it.

## Other attempts, and limits
Treating a horizon as a tombstone would restore the [defects of 0.2.0](../tombstones.md). Horizons are not sent to
peers, because a refusal is evidence only from a disk that would otherwise have the copy.

So a horizon is lost with its disk, and those that 0.3.0 discarded cannot be recovered. The peers then hold nothing about the
segment, as for one that they lost with their disks, which they must recover from that copy. This file concluded that no fix was possible.

An independent tester of the open bugs' proofs (a model) named two other witnesses: the ledger, and the format of the
returning router's files. Refusing open logs of format 2 without an option was not built. It misses a router that 0.3.0 has
already started, and the ledger's rule covers old backups too.

What remained:

- If 0.3.0 has started the returning router and rewritten its log, and the ledger does not answer in 1.5 s, the stream runs again.
  Its format is then that of a live segment, which must advance after a restart of all routers during an outage.
  [A wait for every log](consensus-1-former-members.md) was rejected.
- The obsolete segment waits for `segment force-close`, and its earlier answers may be readable again. A settlement does not
  show that the segment has expired, so no tombstone is written.

A router that has been absent since 0.2.0 therefore had to be wiped.

## The rule that closed it
Members that recover together wait for [the ledger's confirmation](../ledger-confirmation.md), and their leader for its list of finished receipts,
both without a timeout and whatever the format of their files. An obsolete or expired copy is deleted once its segment has had no open
reservation for `retention_seconds`. Until then, the answers that it had archived can be read again.

## Test
`tests/simulation/journal/test_tombstones.py`: `test_horizons_of_format_2_end_a_stale_copy` and
`test_horizons_of_format_2_do_not_end_a_live_segment`. `tests/simulation/journal/test_ledger_fences.py`:
`test_expired_stream_does_not_run_again_after_its_tombstones_were_lost`, `test_expired_stream_does_not_run_again_if_the_ledger_fails_after_the_confirmation`
and `test_obsolete_copies_stay_until_the_last_reservation_of_their_segment_is_closed`. With real processes,
`tests/integration/test_ledger_fences.py`: `test_backups_of_all_members_do_not_continue_a_settled_stream`.

## Cost
After a restart of all routers, open streams continue only once the ledger has answered.
