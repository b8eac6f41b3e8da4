# Gossip topology

## Problem

Each router process needs to know every other one: who is alive, to choose followers, and who has free slots, to borrow
workers. The view must be fresh (about 0.5 s in a small cluster, 1.5 s among 64 machines), because a stale view sends a
handoff to a pool that is already full. A process must also cost no more among 64 machines than among 16. A full mesh of
256 processes breaks that: 255 links per process, and 510 frames a second in each direction for a 0.5 s view.

Safety never depends on the view, so the protocol may be wrong for a while, but it must repair itself.

## Topology

Every option sends one message per round with all known heartbeats, at the same rate. The figures come from the
production `Membership` in simulated time (`tests/unit/cluster/gossip_simulation.py`, with the choice of neighbors
replaced): 1 ms links, one seed, and the staleness of every pair sampled 40 times.

| Receiver of a round | 12 processes: p99 / max, s | 64 | 256 | Links used in 5 s, at 256 |
|---|---|---|---|---|
| A random process each time | 0.35 / 0.48 | 0.43 / 0.67 | 1.08 / 1.80 | 49 |
| log2(N) fixed random neighbors | 0.44 / 0.54 | 0.43 / 0.59 | 1.08 / 1.78 | 8 |
| Ring, at distances 1, 2, 4, ... | 0.32 / 0.38 | 0.41 / 0.55 | 1.08 / 1.46 | 8 |
| **Ring, at 4 distances N^(k/4)** | 0.32 / 0.36 | 0.35 / 0.45 | 0.98 / 1.34 | 4 |

- Random receivers keep opening links, each with a TCP, TLS and authentication handshake.
- **Wrong guess:** the ring with log2(N) neighbors was built first, on the assumption that fewer hops mean fresher news.
  With a fixed message rate, a hop costs the wait for that neighbor's turn. Four neighbors need more hops, but each turn
  comes twice as often. It is slightly fresher and its link count is constant.
- Gossip once per machine, through process 0, was the original design and was not built. It divides the traffic by the
  number of processes, but each process must still decode every load, and the death of process 0 would blind its siblings.

## Cost in releases 0.1.0 and 0.2.0

A round's encoding, decoding and merging took 3.5 µs at 3 processes, 37 µs at 64 and 96 µs at 256 (best of 200), with
messages of 0.2, 4.5 and 18 KB. Three things keep it there: addresses and URLs are fetched once per boot and not
gossiped, a load stays encoded until somebody reads it, and rounds slow down as they grow (49 ms at 64, 106 ms at 256).

Idle CPU of one process's event loop thread in real clusters of one-process routers, three samples of 4 s each. It
includes the core's 20 ms timer and the ledger's heartbeats. The machine (32 vCPUs, AMD EPYC) was heavily loaded by other work.

| Routers | 4 | 16 | 64 |
|---|---|---|---|
| % of a core | 1.8-2.1 | 2.0-2.3 | 2.4-2.5 |
| Outbound links | 2 | 4 | 4 |

## 1,024 processes

Slowing the rounds kept the cost flat and let the view age instead. The failure timeout had to follow it, and a
`MemberRecords` message compared every record with every member.

| Option | Verdict |
|---|---|
| The same loop at a constant rate | Not built. From the 96 µs at 256 it would take 0.6% of a core with warm caches, and several times that between a busy process's ticks. |
| Events instead of state, as in SWIM: neighbors watch each other, deaths are flooded, and loads travel as aggregates | Not built. Its steady cost is constant, but a small side of a partition needs a timeout for every few peers, and on healing each side tells the other that its live members are dead. Finding the only free slot would need a protocol of its own. |
| **The same protocol on NumPy arrays** | A round is about 25 array operations at any size, so its rate stays at 16 a second. Sums over all pools and the list of pools with a free slot are array operations too. |

`python -m benchmarks.gossip_scale 64 256 1024`, one seed. The figures before are of a2b7f68, from a similar program.

| Processes | 64 | 256 | 1,024 |
|---|---|---|---|
| Age of a load, p99, s: before / now | 0.45 / 0.44 | 0.94 / 0.58 | 3.9 / 0.73 |
| A silent failure is noticed by all, s | 2 / 1.94 | 3.4 / 1.94 | 10.8 / 1.94 |
| Longest handling of one message, ms | 0.7 / 0.45 | 8 / 1.3 | 118 / 2.7 |
| Merging one round now, median, ms | 0.04 | 0.05 | 0.10 |
| Dials of one dead router per second, by the whole cluster: before (by the source) / now | 240 / 32 | 1,008 / 39 | 4,080 / 32 |

**The cost that still grows** is bytes: 84 for each process with one model, so 1.4 MB/s per process at 1,024, beside
the 0.8 MB/s of its journal. Each further model adds 40. Ages grow with the fourth root of the size, so at a few thousand
processes both this and the fixed timeout would need a second level.

News for everyone, such as a worker's quarantine, rides in the same frames: each process forwards an announcement once to
each of its four targets. Sent directly, it opened a TLS link to every process.

## Details that each fix a failure

| Rule | Without it |
|---|---|
| A heartbeat carries its age, which grows at each hop. | A new process would take every gossiped entry for alive, and forgotten routers would be passed back and forth for ever. Timestamps would need synchronized clocks. |
| A version starts at the clock's milliseconds, and a process that sees a higher version of itself continues from there. | A router whose clock went back would lose against its previous boot until the clock caught up. |
| Dead members are kept on disk, and forgotten only while three routers are alive. | Two routers that restart while the third is down could not name a third member for a segment. |
| Every 250 ms, about two processes of the cluster contact each dead member or seed. | The two sides of a partition would form separate rings and never merge. |
| After a link reset, only a heartbeat that was produced later revives the peer. | A killed router's last heartbeats were still being forwarded. On 96 real processes it changed between dead and alive over ten times in 1.5 s. |
| A round skips a target that has been silent for half of the timeout. | A process whose targets fail together, as in a zone, would be taken for dead with them. |
| A link names the process that it expects. | An address that passed to another router would deliver journal messages to the wrong member. |
| Conflicting ids are refused when a link opens. | Process ids are a CRC-32 of the router id; two routers with one id would both act as one member of a segment. |
| A process sends only on links that it opened, and only the opener closes an idle one. | An idle close would look like a crash and start elections, and simultaneous dials would need a tie-break. |

## Recovery from a partition

Links use `TCP_USER_TIMEOUT` of 3 s, so retransmission backoff cannot outlast a long partition. After packet-dropping
partitions of 2.9, 4, 15.3 and 30.6 s, the isolated router was ready 0.47, 2.42, 0.34 and 0.11 s after the heal (one
run each, load average above 100). The 2.42 s was not investigated; the backoff of a connection that had not yet timed out is a likely cause.
