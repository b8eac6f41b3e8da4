# An overload must limit itself

## Problem
At the peak on 24 machines, with routers 90% busy, one router's kill brought the whole cluster down, and it stayed down
without any new request. The machines next to the dead one lost packets first. Their peers took the silence for failures,
and every remedy added traffic: 164,000 step-downs for lack of a quorum, 144,000 elections, 30,000 client retries a second.
Readers and workers that are sent away come back through other routers, so their tokens are relayed from then on.

The simulator could not show this, because its CPUs and networks were infinite. `tests/simulation/cluster/capacity.py` now
charges CPU time for frames, messages and handshakes, and gives each router one packet queue. A lost frame holds up its link
for 0.2, 0.6, 1.4 and 3 s, as in TCP, and the link is then reset. The costs are estimates, and one stream stands for eight.

## Decision
A dead peer sends nothing, while a slow one's frames arrive late. Every frame carries its send time, and the receiver
compares it with the least difference that it has seen on that link (`cluster/congestion.py`). That one measurement has three uses:

| Use | Rule |
|---|---|
| Timeouts | One factor, up to 10, multiplies the waits of elections, leases, searches, probes, gossip and member replacement. Its half-life grows from 1.5 to 8 s as the congestion lasts. |
| Pacing | Messages to a slow peer share a frame for up to 0.25 s. |
| Admission | A process refuses new streams with 429 while frames from most routers keep arriving over 1 s late. |

| Alternative | Why not |
|---|---|
| Longer fixed timeouts | Every pause and partition would cost its streams that much longer. |
| Backing off after each expiry | One segment without a quorum would slow the detection of failures everywhere, for as long as its readers retry. |
| A factor for each peer | A link would learn only from its own first loss, when the election has already begun. |

The price: for up to half a minute after a congestion, a silent failure is noticed later. A kill is not, since it resets the links.

## Measurements
`python -m benchmarks.overload_recovery`: 8 routers of 2 processes, one seed each, with a fault of 9 s. A calm process
sends 165 frames and delivers 3,000 tokens a second. The two builds also differ by unrelated commits, and "after" is the first version.

| Fault | Before | After |
|---|---|---|
| All networks at a quarter, which is less than the calm traffic | No token, still 18 s after the fault | 1,200 to 3,000 tokens/s meanwhile; requests are accepted again after 3 to 6 s |
| One router's network at a quarter: frames/s at most; packet loss after the fault | 776; for 12 s | 408; none |
| The same: stall p50 / p99 of all streams, s | 0.32 / 2.40 | 0.21 / 4.24 |
| A kill: the same | 0.39 / 1.17 | 0.37 / 1.16 |

The slow router's own streams now wait for it instead of fleeing, which is the higher p99. With all CPUs at a twelfth, the
cluster delivered 700 to 1,000 tokens/s and recovered within 6 s.

## Each use by itself
Eight routers of one process with about 550 streams, seeds 0 and 1. A stalled second is one in which a stream got no token.

| In use | Networks at a quarter for 6 s: seconds until all streams flow again | Networks at 40% for 24 s: stalled seconds | Thousands of tokens | Refusals |
|---|---|---|---|---|
| Pacing, admission, or both | Not within 14 | | | |
| Timeouts | 4, 1 | 1,233, 1,525 | 590, 561 | 0 |
| Timeouts and pacing | 1, 2 | 435, 998 | 577, 550 | 0 |
| All three, refusing after any late frames | 2, 3 | 833, 417 | 363, 337 | 858, 826 |
| All three, as built | | 1,182, 834 | 570, 549 | 22, 43 |

The timeouts are what prevents the collapse. Pacing roughly halves the stalls. Admission shows no gain in these runs. It remains as
the only limit on a network that cannot carry its streams at all.

## Failures and wrong guesses
- **Refusing early cost 40% of the throughput.** Any lasting packet loss stopped nearly all requests, as the table shows.
- **The factor first decayed in 1.5 s.** In bad congestion hardly any frame arrives, so the evidence vanished and the storm began.
- **The first loss decides.** To keep short stalls of a busy process from raising the factor, we subtracted the time that a frame
  may have waited in it. The first retransmission then raised the factor too little, and the collapse was back. A late frame now raises it to twice its measure.
- **A near-total blackout still collapsed in the simulator,** until [the loop](#the-loop) was found. At an eighth of the network, frames stop before any arrives late. The
  handshakes of clients and workers then fill the network by themselves. We built three remedies, and none was enough, alone
  or combined: 429 instead of 503 without a quorum; holding readers for 3.5 s once many had been sent away; and taking silence after a late frame
  for congestion. They were not kept. The model is harsh here: its handshakes lose no packets, those of clients are not queued behind
  established work as they are in the product, and they take three times the share of the network that they had on the real machines. With that share
  corrected, an eighth and a sixteenth recover within 4 s. But at that setting an eighth also recovers with fixed timeouts on 8 processes, so the test keeps the harsh one.
- **A longer tick exposed a miscount.** A member's absence was counted in reviews of 0.25 s, which then came every 0.3 s. The `attrition`
  scenario crashed a router after 35 s and stranded a segment.

## Ordinary faults
Late frames after one fault could slow the detection of the next. One valid run of `router-stalls` with TLS, on five routers at scale
0.008, had these p99 stalls: a kill 0.77 s, a pause 2.12 s, partitions of one router 1.63 and 1.56 s, and of two 2.48 s. The pause's
figure is a single client with a round trip of 0.29 s; the next had 1.85 s.

## The loop
The collapse at an eighth was traced second by second, with the reason for every reconnection. Seed 0, for the whole cluster:

| Second of the fault | 0 | 1 | 3 | 5 | 10 (4 s after its end) |
|---|---|---|---|---|---|
| Client handshakes; 35 when calm | 34 | 356 | 353 | 531 | 594 |
| Worker handshakes | 29 | 172 | 277 | 120 | 53 |
| Routers whose timeout factor is at most 2 | 3 | 5 | 7 | 7 | 4 |
| Routers with a quorum | 8 | 7 | 3 | 0 | 0 |

1. A router whose links have all lost a frame receives nothing, so no frame is late and its factor stays 1. That looks exactly like a partition.
2. After 1 s it sends its readers and workers away. They reach routers in the same state, which send them on.
3. Without a quorum, it also answers new requests with 503, and those are repeated at once. They accumulate, and from the seventh second they are the largest part.
4. The network carries 330 handshakes a second even at its full capacity, so peers' frames stay lost after the fault.

Three populations feed the loop, and any one can sustain it. That probably explains the earlier remedies: none covered the workers' moves, and all
relied on late frames or on a router's own evictions, which a real partition has too.

**What differs is the arrivals.** A router that is cut off loses clients and gets none. In a shared outage, each also gets those of the others.
So a process that has no steady link to another router, and receives four readers or jobs of other routers' streams within a second, sets its factor
to the maximum and refuses new streams with 429 (`cluster/shared_outage.py`). Both reactions existed, and only this evidence is new. The first wave of evictions is the
signal, so it still happens. In the same seed, client handshakes then were 273, 37, 71, 277 and 49 a second; the second wave is that of clients' timeouts.

| Condition | Without it |
|---|---|
| A link is steady after 1 s of regular, timely frames | One retransmitted burst would end the state. |
| Gossip counts as frames | A quiet follower would look isolated when its leader is killed and that router's clients arrive. |
| Streams that this router opened do not count | Behind a load balancer, a partitioned router gets a share of its own clients back. |
| The process has had a steady link | After a restart of all routers, elections would wait ten times as long. |

These four were decided on paper. Evicting a few clients first, as a probe, would avoid most of the first wave. It was not built, because it
would delay every real partition by a round trip.

### Measurements
In the simulator, with the tests' criterion that every stream flows 6 to 8 s after the fault:

| Fault of 6 s | Seeds | Recovered |
|---|---|---|
| An eighth | 0 to 11 | 12 |
| A quarter | 42, from 100 on | 41 |

The exception, seed 132, was no collapse. A new request took the slot of one stream whose reader had been sent away, and the prefill of its 3,400 tokens
ended 9 s after the fault. So any change may still fail one of the fixed seeds. Keeping unread slots while the factor is raised would prevent that case, and was not built.

`overload_recovery network --faulty-routers 8 --processes 1 --slowdown 8 --fault-seconds 6` compares the 15 s before the fault with the 15 s that start 15 s after it. Of seeds
21 to 27, five were within 10% on all three figures. One had a first token 11% later, and one a first token and a stall 12% worse. All accepted every request, and none had an
interruption. The figures also vary by over 20% between seeds before any fault, and no run without a fault was made to separate that noise.

`benchmarks.network_overload` limits the packets of five real routers in network namespaces, with 270 streams. One run each, on a busy machine:

| | An eighth | A 64th | A 64th, without the detection |
|---|---|---|---|
| Tokens/s from 35 to 40 s; the fault ends at 36 | 10,300 | 21,300 | 94 |
| First token of the requests of the next 5 s, and of the 5 s after; 1.1 s before | 1.16; 1.09 | 1.10; 1.07 | 8.8; 4.6 |
| Refused requests | 1 | 208 | 48 |
| Handoffs | 9 | 9 | 74 |
| From 15 s after the fault: accepted; first token, s | 100%; 1.00 | 100%; 1.00 | 100%; 1.16 |
| Mean longest stall, before and from 15 s after, s | 0.13; 0.15 | 0.13; 0.15 | 0.12; 0.19 |

Real TCP merges its writes, so an eighth hardly disturbs so small a cluster, and at a 64th it also recovers without the detection, about 10 s later. The price of the detection is the
refusals, which last until 4 s after the fault. The earlier stall is too low, because the fault cuts those streams' measurement short.

## The seeds that failed

Of 43 further seeds of the recovery test, one failed: 117, at an eighth. Its segment got a new leader 4 s after the fault. The readers asked that leader alone, got no answer, and waited for 0.3 s times
the timeout factor of 9, although any other search is repeated within 1 s. That wait now has the same limit, and the seed passes on the same commit. The preempted stream of seed 132 did not recur, so unread slots are still not kept.
