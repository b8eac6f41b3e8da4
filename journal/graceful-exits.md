# When a process may exit

## Problem
With one member failed, a restarted one can recover only through a leader that holds its
[resignation](segment-progress.md#a-graceful-stop). The drain assumed that this had happened, in four ways: known-7, known-19,
journal-9 and procedures-1.

## Rule
In a segment of three members, a process exits with 0 only once a leader has confirmed its resignation. There are two
exceptions: both others keep running, or both have announced a drain, as in a shutdown of the cluster.
So a leader first hands over, a recovering member first recovers, and a
member without a leader waits for one. The limit is `drain_timeout_seconds`, after which the exit code is 1.

A member that is recovering and has no leader waits only 10 s: its segment may be stranded already. A fenced copy
delays no exit.

A leader whose followers have both resigned waits 10 s for a restart, unless both were draining during its own drain.

While two other routers accept segments, a follower resigns only after every draining follower with a lower process id has
been replaced, and the segment has three serving members again (exits-1). The order is total, so these waits form no cycle.
The leader replaces that follower without waiting for its exit (regressions-1).

## Withdrawing a resignation
If the resignation is lost, the leader steps down, and needs that member's vote. The member therefore grants that leader's
pre-votes, and withdraws when it asks for a vote in a later term, which proves that it holds no resignation. A pre-vote
proves nothing: it may have been sent before the term was won.

The model lets a member withdraw whenever no leader holds its resignation, which includes this case.
