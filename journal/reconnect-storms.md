# Reconnect storms

## Problem
After a restart of all routers, every client and worker needs a TLS handshake, on the event loop that must also elect
leaders and replay the journal. An earlier profile counted 14,000 handshakes for 2,100 connections: a batch blocked the
loop for longer than the dialers' timeouts, and their retries enlarged the next batch.

## Method
`nobleflow bench workloads/full-restart.toml --tls --server-cpus 5-7`, cut to 90 or 100 s, with three routers of one
process on an 8-core AMD EPYC virtual machine. Scale 0.0235 is the peak's 470 streams per router core, and 0.047 twice
that. A timeline came from the history and the routers' logs, and profiles from `py-spy`. Stalls are p99 in seconds, with
the 2 s of downtime. Every figure is one run.

**The hosts' speed changes by up to 1.7 times within minutes.** One build gave 12.2 and then 6.1 s at twice the peak on
one machine; its imports took 1.3 and 0.7 s. So the timelines, not the totals, showed what each change did.

## First version: a queue for handshakes
At twice the density the routers were at their CPU limit before the fault, and most runs were invalid because a load
process was late for 3 to 8% of the time. The first row at the peak was invalid too.

Rows are cumulative, and unrelated changes landed between them. Stalls are p99 in seconds, with the 2 s of downtime. The violations that were inspected were all
silences, most of them resumes that got no answer in 5 s.

| Change | Peak | Twice the peak | Violations at twice |
|---|---|---|---|
| None: 64 accepts per poll (plaintext: 39 s at twice) | 12.1 | 43.8 | 7,997 |
| A queue that starts 4 handshakes per pass, newest first | | 28.9 | 1,539 |
| A new leader's replay gets half of the time | 16.8 | 26.5 | 1,254 |
| 60 ms of handshakes per pass after a start; workers back off later | 8.3, 10.5 | 230 and 1 streams interrupted | 1,565, 4,637 |
| No `Move` while all members answer probes | 9.5 | 33.5; 52 interrupted | 1,454, 1,829 |
| 30 ms; workers and takeovers first; `Hello` gets its own timeout | 9.4 | 19.4 | 36 |
| One client per pass while those are pending | 7.3 | 26.0 | 92 |
| Not kept: the same with 80 ms | 8.6 | 21.9 | 16 |
| Not kept: leases renewed every 1 s, with a timeout of 3 s | | 18.6 | 0 |
| Not kept: oldest client first after a start, with 30 ms; with 80 ms | 7.1 with 80 ms | 18.0; 19.3 | 2; 9 |
| The kept changes on a later commit; all runs valid | 8.3, 8.4 | 15.5 | 0 |

In the fourth and fifth rows, the second figure of a cell and the 9.5 are from runs without the collapse of huge pages.

The options that were not kept are within the spread of the kept code, and deserve repeated runs. The queue costs
little when one router is killed: at scale 0.0157 its streams' p99 stall was 1.15 s with it and 1.11 s without.

**One dial in flight.** The load generator's sockets do not report the TCP connection, so its workers still overlap their
dials. With a patch that reports it at once, which is right only without partitions:

| Code | Peak, without and with | Twice the peak | Violations at twice |
|---|---|---|---|
| 4 handshakes per pass | | 28.9, 24.4 | 1,539, 639 |
| Workers and takeovers first | 9.4, 9.1 | 19.4, 22.6 | 36, 4 |
| One client per pass | 7.3, 8.7 | 26.0, 19.5 | 92, 0 |

Its gain in stall is within the noise, but it had fewer violations in each pair. An attempt still ends after 1 s, because
the kernel of a paused router accepts connections too. The router then discards it without a handshake.

## Why streams stalled again
Several loops fed each other, and plaintext had most of them too.

1. **Moves.** A job that found no leader for 0.8 s moved its worker, as for a partition. A leader that is replaying looks
   the same. At the peak, 705 workers connected about 1,300 times; with the change, about 760 times.
2. **Workers lost to clients.** A worker needs about six passes of the loop to connect, within 1 s. With large batches of
   clients, fewer than 30 workers a second succeeded. Leaders gave up on the others after 3 s, searched a nearly empty pool
   (17% of a profile), and blamed the workers: one run had 1,390 quarantines for `no_progress`.
3. **Relaying.** After the restart a stream's client, leader and worker are on random routers. Messages from peers took
   30 to 45% of the profiles once tokens flowed, and each relayed job and reader renewed a lease five times a second.
4. **Newest first favors new requests.** While the CPU is full, the routers complete about 300 handshakes a second, and
   190 new requests a second arrive only to be refused. Older resumes wait for their 5 s timeout, and are admitted when
   they retry. That caused waves 10 and 15 s after the fault.

## Second version: the timeline
| Step at the peak | Ended after, s | Now |
|---|---|---|
| Downtime | 2.0 | 2.0 |
| Imports, with Numba's cache | 4.1 to 4.3 | 3.1 |
| Scan of the log; the ports open | 4.4 to 4.6 | 3.4 |
| Links and elections | 4.9 | 3.65 |
| Replay of the led segments, and the workers' handshakes | 5.2 to 6.2 | 4.1 to 4.4 |
| The clients' handshakes and backlogs | 8.4 | 6.1 |

Both columns are from slow periods. From the imports on, the CPU is full, so only less work or a better balance helps.
Rows are cumulative; `*` marks an invalid run, and `†` one under the profiler.

| Change | Peak | Twice the peak |
|---|---|---|
| None | 8.4\*, 7.5, 8.1 | 11.3\*, 12.9, 11.7 |
| A quicker start | 7.4\*†, 6.1\* | 12.2\*†, 6.1 |
| Another HTTP server and a cheaper load generator, which were separate work | 7.1 | 12.2 |
| Leases in groups, the opener's rank, the queue's order and measurement, the stream limit | 6.1†, 5.9 | 12.8†, 9.1 |
| Segments return to their openers; no TLS tickets and no aiohttp import, which were separate work | 6.2†, 5.4, 5.7, 5.8, 6.6 | 7.5, 7.3, 9.4, 8.7 |
| A buffered scan | 4.6, 6.0 | 7.5, 7.9 |
| The same with leases renewed individually | 5.3, 5.1 | |
| The same with the newest client first | | 9.2, 10.0 |

[Performance](../docs/performance.md#restart-of-all-routers) has the runs of the final code.

### Start
Numba imports and registers its whole compiler before it reads its cache. `_KernelCache` skips that, through private
names that a test covers. The collector scanned the imports' growing heap several times, and once more before the
freeze, which alone took 0.2 s. Together the imports fell from 2.0 to 1.25 s on one machine. NumPy also started a
spinning BLAS thread for each CPU. Numba and its cache are still 43% of the imports. Loading the object code with
llvmlite alone was not built: it would have to reproduce Numba's runtime and its argument checks.

### Leaders
The three routers led 5, 2 and 2 segments after one restart, and 9, 0 and 0 after another, which was the 12.8 s above.
A hash ranked the candidates, so the opener now ranks first. That was not enough, because the router that is killed last
has the longest log of every segment, and must win. It now hands a segment to its opener if that has restarted too,
and has the log before the winner has replayed it. The transfer took 0.25 to 0.4 s, and the inspected runs ended with three each.

### Handshakes
The queue timed the creation of each transport, but the key exchange happens in the first read. Its estimate therefore
stayed at the floor of 0.5 ms, and a batch of "8 ms" took about 20, or 70 with P-384. The queue now makes that read itself.

| Longest gap between tokens in `side_paths handshakes`, ms | X25519 | P-384 |
|---|---|---|
| No queue (6 storms) | 432-579 | 5,795-21,154 |
| 16 handshakes per pass (12 storms) | 173-256 | 467-798 |
| One per pass (3 storms) | 108-150 | 172-196 |
| **Half as long as the pass's other work** (9 storms) | 104-180 | 131-270 |

One per pass is best here, but a saturated router with passes of 50 ms would admit 20 clients a second.

Clients are admitted oldest first, which puts the resumes ahead of later requests, and one that has been queued for 4 s is
reset. Workers stay newest first, because their attempts end after 1 s. While a segment has no leader, both ports get one
handshake per pass: an election needs about ten passes, and took up to 0.7 s behind full batches.

### The stream limit
A process saturated while few readers had returned, set its limit to 64 streams, and raised it by 4% a second. At twice
the peak it accepted no request until 17 s after the kill, with a third of its CPU idle by then. Without saturation the limit
is now at least the number of open streams.

### Leases
| Option | Verdict |
|---|---|
| Renew every 1 s | Tried above. It delays the detection of every silent router. |
| One heartbeat per peer | A lost `Unsubscribe` or `StopJob` would never be repeated. |
| Send readers and workers to their leader | Not built. It costs a second handshake, the scarcest resource here. |
| Compare offsets in arrays | Not built. With 64 peers a group has 15 members, fewer than pay for the NumPy calls. |
| **List the ids of the renewals that needed no answer** | Chosen. A group costs a list and two set operations, and any change falls back to the individual renewal. |

**It did not shorten the stall,** as the table shows. It lowers the CPU time while most streams are relayed: 8 to 11 s after
the kill, routers used 1.26 and 1.22 times their earlier CPU with individual renewals, and 1.07 times with groups. The
cost is a slower repair of a lost last run, within about 1 s instead of 0.2.

A member now tells those who asked it when it takes over, so beyond eight searches per check, three of four repetitions
are left out. That was not measured alone. A worker's ninth and later restored jobs search ever less often: 36 workers
with 256 invented jobs each had cost three routers 2.5 cores and other streams stalls of 1.85 s, and now 1.1 cores and 0.27 s.

The first version granted renewals to the local process too, whose leases nobody renews. They expired, and about 1% of
the streams hung after a restart. Nine simulation tests failed for it.

### An old log
The workload restarts a cluster that is 70 s old. An abandoned stream keeps its segment open for five minutes, so a cluster
in its steady state has 31 open segments per process instead of 9. With `start_s = 350`:

| Change | Stall p50 / p99 | The scan and the rest of the start, s |
|---|---|---|
| All led segments are replayed before clients are admitted | 8.0 / 8.3† | 1.1 to 1.5 |
| A buffered scan; only segments that somebody searches for are urgent | 7.8 / 8.4† and 7.8 / 8.2 | 0.9 to 1.25 |
| Only segments of the last 75 s are urgent, and those that a reader asks for | 6.0 / 7.8 and 6.2 / 8.0 | 0.8 to 1.05 |

The second row was a wrong guess: workers keep finished jobs and claims of abandoned streams, so they search for every
segment. **This case misses the target.** The routers stay at their CPU limit for over 12 s after the kill, while they replay
segments in which nearly every stream is settled. A snapshot of a segment's few unsettled streams, or moving them to a
new segment, would remove most of the scan and the replay, and free the disk sooner. Neither was built.

## Third version: snapshots, and one election
[Snapshots](compaction.md) bound the scan and the replay to about 20 s of log, so every led segment is urgent again.
Timelines, in seconds after the kill, on a 32-vCPU machine that other work kept at a load average of 30 to 70:

| Step | 50 s of traffic\*† | 70 s | 660 s | 350 s, one election\* |
|---|---|---|---|---|
| The first port opens | 3.5 | 3.3 | 3.6 | 3.4 |
| From then until the last takeover | 1.9 | 1.2 | 1.6 | 0.9 |
| Median job is assigned again | 5.5 | 4.5 | 5.5 | 4.5 |
| Stall p99 | 6.8 | 5.5 | 6.8 | 5.6 |

The first column showed a slow mode. One router won 11 of 12 segments, replayed them, and handed seven to their openers,
whose elections then ran behind the handshakes. That cost about 1 s. It also depended on a race that a quicker replay loses
more often, and the winner then keeps every segment. Restarted members now send each other their last entries with their
term reports. The logs become equal, the opener wins at once, and the handover is deleted. A member takes only entries that
end in its current term, so this equals a delayed append whose acknowledgement was lost.

Release 0.2.0 against commit 3779663, alternately on a quiet 32-vCPU machine, with `--duration 84` and pinned routers. The three
rows ran at the same time on separate CPUs. All runs were valid, without a violation. The commit also has a new socket path
and other work, whose shares were not measured separately.

| Stall p99, s | 0.2.0 | 3779663 |
|---|---|---|
| The workload's seed | 6.7, 6.9, 7.1 | 5.9, 5.3, 5.4 |
| Seed 7 | 6.4, 6.6, 6.8 | 5.4, 5.6, 5.7 |
| A busy loop shares each router's CPU during the restart | 8.0, 8.0, 9.4 | 7.0, 6.1, 5.9 |

**A slow machine still misses the 6 s.** What remains is CPU time: about 1.2 s of imports, and 1.2 s of handshakes and first
reads. An old log was not measured on a quiet machine.

## Wrong guesses and rejected options
- **A fixed number of handshakes per pass** made the peak worse than no queue: a busy pass takes 50 ms, so a router
  admitted 80 clients a second. The batch is now a time, divided by the measured cost of a handshake.
- **Huge pages.** The thread that collapses the heap was runnable for most of a profile, 5 s after the start. Runs without it
  were no better.
- **Setting X25519 in our clients.** OpenSSL already sends that key share by default, and from 3.5 also X25519MLKEM768.
  The P-384 of earlier measurements came from the test machine's `openssl.cnf`. Python 3.11 cannot order the groups, only
  restrict them to one, which would remove the post-quantum exchange and override an administrator's policy. So the product
  leaves them alone. The load generator asks for X25519; the links between nodes used P-384 in these runs.
- **Replay as the main cost.** With a log of 70 s it is 7 to 9% of the first seconds; its imbalance mattered more.

## Not covered
The queue admits a connection at its first byte, so a client that delays the rest of its ClientHello is not paced.
Routers of several processes, and clusters of more than three, were not restarted as a whole.
