# Failing the ledger over in under 3 seconds

This is the design of cluster version 1. [An election](ledger-failover-election.md) replaces it from version 2 on.

## Problem

The ledger is PostgreSQL on three machines, and admission may stop for at most 3 s when any one of them fails. Patroni
is the usual manager, but it enforces a leader lease of at least 20 s.

## Options

Figures in this table are earlier prototype measurements, with one small writer.

| Option | Outage | Verdict |
|---|---|---|
| Stock Patroni | 20 to 23 s | Too slow. `POST /failover` with a dead primary is no faster. |
| Our own controller | 1.2 to 1.6 s | We would also own cloning, rewinding and the synchronous list. |
| Patroni with a watchdog that deletes the leader key, one synchronous standby | 1.1 to 5.0 s; 8.6 to 10.2 s if the asynchronous standby was ahead | That standby must be rewound before anything commits. |
| The same with two synchronous standbys and a `/failover` key | 1.1 to 2.8 s | **Chosen.** |
| MariaDB Galera | 1.3 s | Published reports of lost commits. |

Patroni's quorum mode (`ANY 1` of two) would hide standby failures completely. We rejected it from reading the source,
without a measurement: its leader race compares WAL positions while the standbys are still attached to the old primary.
That is sound after a lease has expired, but not after a watchdog has revoked it, because a live old primary keeps
committing through the loser of the race. With both standbys synchronous, the winner's departure alone fences it.

## What each change gained

All figures come from `benchmarks/ledger_failover.py`, with three nodes on one busy 32-core machine and one disk.

| Change | Before | After |
|---|---|---|
| A refused connection counts as certain failure, without the 1 s timeout | 1.5 s, as for a pause | 0.8 to 0.9 s after SIGKILL if the node did not lead etcd |
| The primary's watchdog wakes Patroni when a WAL sender disappears, and `wal_writer_delay` is 20 ms (measured together) | Silent standby: 1.5 to 2.8 s in 18 trials | 1.2 to 1.9 s in 8 of 9 trials; 3.3 s in one, when all three etcd members stalled at once, presumably on the shared disk |
| No jitter in Patroni's retries, and an etcd election timeout of 400 instead of 500 ms (measured together) | Partitioned primary: 1.5 s typically, but 2.75 and 3.3 s in 11 trials | 1.5 to 1.8 s in 10 trials of partitions and pauses. By calculation, the worst case fell from 3.4 to 2.4 s. |
| `GOMAXPROCS=1` for etcd | 0.23 cores for three idle members | 0.16, under a different background load. A heartbeat of 100 ms gave 0.14 and was not kept. |

**The silent standby** was the surprise: it was slower than a dead primary. The logs showed 1 s until
`wal_sender_timeout` and up to 1.1 s until Patroni's next iteration, which left up to 0.6 s unexplained. PostgreSQL
releases waiting commits only when a standby's reply arrives, and with the only writer blocked there is no new WAL to
reply to, until the WAL writer flushes the dummy transaction that Patroni runs. The wake-up is a `PATCH /config` that
changes nothing.

**The slow tail** occurred only when the failed node also led etcd. A lease renewal sent during the election is forwarded
to the dead leader and hangs until Patroni's 1 s timeout; Patroni then sleeps for 0.1 s plus a random 0.8 s. No setting
changes that, so `patroni_main.py` overrides one property. Keeping etcd's leader away from the primary would only have
moved the tail to standby failures.

## No false failovers

- The watchdog adds up its own sleep intervals instead of reading a clock, so a node that was paused or starved has no evidence.
- It asks the third node first. One bad link then costs a standby, not the primary.
- It queries over one open connection. Connecting for every probe forks a backend each time, which is slow exactly when the machine is busy.

With 16,000 operations/s offered for about five minutes, while other work drove the load average as high as 146 on 32
cores, no lock was revoked and no replication connection timed out.

## Wrong guesses

- Gaps of 2.9 to 3.6 s in the last trials of long runs looked like slow failovers. The logs showed promotion after 0.9 to
  1.5 s. In the run that we traced, `pg_rewind` later spent 4.7 s copying and syncing on the disk that all nodes shared.
  The benchmark now reports gaps during the rejoin separately. At first those grew with every trial too, at least partly
  because the benchmark blocked its own client while it scanned all acknowledgements; it now bisects.
- `shared_buffers` was blamed for the slow first start. It changes PostgreSQL's start by under 0.1 s. The 14 to 16 s go
  to starting Python four times in sequence, `initdb`, the clone, and Patroni's fixed sleeps of 1 and 2 s. A further 5 s
  did go away: Patroni's built-in clone connects before the promotion, fails and sleeps, so we supply the command.

## Every trial

`python -m benchmarks.ledger_failover`, as root: 8,000 operations/s through the real client, five trials per fault,
PostgreSQL 18.6, Patroni 4.1.6 and etcd 3.4.16. The three nodes ran in network namespaces on one 32-core AMD EPYC machine
and shared one disk with other work. The outage is the longest gap between acknowledged reservations. No trial lost or
doubled an operation, and none caused more than one failover.

| Fault | Outage of each trial, s | Return until in sync, s | Load average at the end |
|---|---|---|---|
| Primary: SIGKILL | 0.9, 1.1, 1.1, 1.2, 1.2 | 10 to 13 | 27 |
| Primary: pause | 1.5, 1.7, 1.7, 1.7, 1.8 | 6 to 14 | 27 |
| Primary: partition | 1.6, 1.6, 1.6, 1.7, 1.7 | 8 to 15 | 27 |
| Primary: power loss | 1.7, 1.7, 1.9, 2.0, 2.2 | 11 to 15 | 97 |
| Primary: pause that ends during the failover | 1.5, 1.7, 1.8, 1.9, 2.0 | 6 to 7 | 179 |
| Primary: SIGTERM | 1.0, 1.5, 1.6, 2.1, 2.2 | 7 to 13 | 140 |
| Primary: SIGKILL, returns empty | 1.3, 1.4, 1.6, 1.8, 2.1 | 10 to 12 | 179 |
| Primary: SIGKILL, returns with an old disk | 1.1, 1.2, 1.4, 2.1, 2.9 | 9 to 27 | 166 |
| Standby: SIGKILL | 0.3, 0.3, 0.4, 0.4, 0.5 | 7 to 11 | 193 |
| Standby: pause | 1.2, 1.3, 1.3, 1.3, 1.3 | 3 | 26 |
| Standby: partition | 1.3, 1.3, 1.4, 1.5, 1.5 | 3 to 6 | 28 |
| Standby: power loss | 1.3, 1.3, 1.3, 1.4, 1.5 | 7 to 10 | 41 |
| All three: SIGKILL and immediate restart | 6.5, 6.6, 7.4, 7.6, 9.1 | 9 to 13 | 40 |

While a node caught up, gaps were at most 0.3 s at a load average below 50, and at most 3.0 s above it. The databases held
at most 600,000 receipts; a rewind or a clone of a larger one takes longer. Three idle nodes use about 0.36 cores in all.
`benchmarks/ledger_fault_soak.py` checks recovery from overlapping random faults.
