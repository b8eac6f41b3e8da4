# Reconnect storms

## Problem
After a restart of all routers, every client and worker needs a TLS handshake, on the event loop that must also elect
leaders and replay the journal. An earlier profile counted 14,000 handshakes for 2,100 connections: a batch blocked the
loop for longer than the dialers' timeouts, and their retries enlarged the next batch.

## Method
`nobleflow bench workloads/full-restart.toml --tls --server-cpus 5-7`, cut to 92 or 100 s, with three routers of one
process on an 8-core AMD EPYC virtual machine. Scale 0.0235 is the peak's 470 streams per router core, and 0.047 twice
that. A per-second timeline came from the history, and profiles from `py-spy`.

**Each figure is one run**, and the four machines differed: two runs of nearly the same code gave 7.3 and 8.7 s. So only
large differences mean anything. At twice the density the routers were at their CPU limit before the fault, and most runs
were invalid because a load process was late for 3 to 8% of the time. The first row at the peak was invalid too.

## Each change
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
   30 to 45% of the profiles once tokens flowed, and each relayed job and reader renews a lease five times a second. This remains.
4. **Newest first favors new requests.** While the CPU is full, the routers complete about 300 handshakes a second, and
   190 new requests a second arrive only to be refused. Older resumes wait for their 5 s timeout, and are admitted when
   they retry. That causes the waves 10 and 15 s after the fault. This remains.

## Where the time goes at the peak
| Step | Ends after, s |
|---|---|
| Downtime | 2.0 |
| Python's imports, with Numba's cache | About 4 |
| Scan of the log; the ports open | 4.3 to 5.0 |
| Elections, replay of the led segments, and the workers' handshakes | 0.7 to 1 later |
| The clients' handshakes, and the tokens that workers generated meanwhile | 1.5 to 2.5 later |

The target of 6 s is missed, and the largest step after the downtime is the imports. Turning off the garbage collector
during them gained nothing measurable. Replay was 7 to 27% of the first 4 s, so it lacked priority rather than speed,
and snapshots were not built. These logs were 70 s long; a segment that stays open for longer has more to replay.

## Established streams
`python -m benchmarks.side_paths handshakes`: 750 streams on three routers, and 500 handshakes at once on each of their
six ports. The longest gap between tokens, in ms; it is 105 to 137 without a storm.

| | X25519 | P-384 |
|---|---|---|
| Without the queue (6 storms) | 432-579 | 5,795-21,154 |
| 8 ms per pass (9 storms on two machines) | 177-256 | 493-798 |

## Wrong guesses and rejected options
- **A fixed number of handshakes per pass** made the peak worse than no queue: a busy pass takes 50 ms, so a router
  admitted 80 clients a second. The batch is now a time, divided by the measured cost of a handshake.
- **Huge pages.** The thread that collapses the heap was runnable for most of a profile, 5 s after the start. Runs without it
  were no better.
- **Setting X25519 in our clients.** OpenSSL already sends that key share by default, and from 3.5 also X25519MLKEM768.
  The P-384 of earlier measurements came from the test machine's `openssl.cnf`. Python 3.11 cannot order the groups, only
  restrict them to one, which would remove the post-quantum exchange and override an administrator's policy. So the product
  leaves them alone. The load generator asks for X25519; the links between nodes used P-384 in these runs.

## Not covered
The queue admits a connection at its first byte, so a client that delays the rest of its ClientHello is not paced.
