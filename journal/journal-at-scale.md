# The journal in a large cluster

## Problem
Four costs of the journal grew with the cluster, or came just when it was busiest. The [runs at scale](scale-runs.md) showed
two of them, and the source the others. `python -m benchmarks.journal_scale` counts the first three in simulated journals.
Each change affects only its own rows.

| | Before | After |
|---|---|---|
| 40 quiet segments led by each process: messages per process and second | 1,600 | 40 |
| The same: bytes; executed lines of the journal | 150,000; 242,000 | 49,000; 48,000 |
| One search of 1.3 s that nobody answers, among 256 processes: messages; receivers | 1,278; 255 | 48; 30 |
| A return with an empty disk to 64 MiB: most MiB in 0.1 s; in 1 s | 10; 64 | 1.0; 8.0 |
| The same: seconds until it has recovered | Under 2.1 | 8.0 |

## Quiet segments
An abandoned stream keeps its segment open for five minutes, so most open segments have no traffic. One message for each
follower now lists them with their term and commit index. The follower confirms those that equal its own state, and gets an
ordinary append for each of the rest.

We did not build true quiescence, in which both sides put a segment to sleep. It would save the remaining 48,000 lines, but every
event that can touch a replica would have to wake it, and a forgotten one strands streams. The list needs no state.
A new segment was quiet at once in our first version, which two scripted tests noticed. It now waits one election timeout.

## Lookups
Replacements used to be chosen by a hash over all processes, so only a broadcast could find them. They are now among the
three nearest candidates on the ring, which also keeps their frames among neighbors. An unanswered lookup asks six more
processes every 0.2 s, outward from the last known members, and all lookups of a process share 100 queries a second.
A segment far from all its first members, after a cluster has grown, takes longer to find: up to 4.3 s among 128 processes, by
that rate. A directory on hashed processes would be quicker there, but would need its own replication.

## Catch-up
A restarted router's machine dropped packets at 50,000 to 113,000 a second. Snapshots and archives are both pulled, so one
token bucket at the receiver bounds them, however many peers send. Replies are also smaller: 128 KiB of a snapshot, or
128 items. Entries that a leader still has in memory are not counted; their window is 1 MiB for each peer. The price is a longer
time with two copies: about 2 minutes for each GiB.

## Who takes over
A hash used to decide which follower won a segment, so the busiest survivor of a kill led 1.9 times the mean number of
streams. A busy leader now deals its streams to four segments with different first followers, and the first follower
wins. A second follower whose log is longer still wins, because a transfer would cost its streams another election.

In `python -m benchmarks.cluster_scale --routers 8 --processes 2 --workers 240`, the busiest survivor now leads 1.24 times the
mean, against 1.10 before the kill. That is one seed with both changes; the 1.9 came from a larger cluster, and we did not measure the ranking alone.
