# Load balancing by headroom

## Problem
At [the peak](scale-runs.md), the same share of the load kept one machine's router cores 42% busy and another's 95%, and the
slowest machine set the tails. Clients chose routers evenly, the kernel dealt connections evenly to a router's processes, and
workers were rebalanced by count. The only reaction to a full CPU was a refusal.

A stream costs least when its client, leader and worker are on one process. The process that accepts the client leads the stream
and asks its own pool first. So the lever is the new client, and workers must follow it.

## The measure
The **busy ratio** is the loop's CPU time, plus its time in the run queue, plus the time that the hypervisor stole. CPU time alone
misses a core that is shared with a tunnel or another tenant: such a process saturates at a utilization of 0.5.

The ratio cannot exceed 1, so a router with a backlog looks little busier than others at 0.93, and in two of the runs below it shed only 3 to 16%. The connections
that wait in its read queue therefore add up to 0.25. That was added after those runs, and has only a unit test.

## The rule
The shed share is the busy ratio's excess over a threshold, divided by 0.25, and at most 0.7. The threshold is 0.75, or the mean plus
0.05 if that is higher. The rule runs twice: a process against its router's mean, and a router's mean against the cluster's.

| Option | Verdict |
|---|---|
| Equalize the busy ratios | It moves load among routers that have headroom. A moved client costs a handshake, and may come from further away. |
| Integrate the excess | A stream's cost arrives over 15 s, so the integrator winds up and overshoots. It also needs a rule for ending. |
| A limit on streams, from the cost of one | A process's fixed cost, its followers' work and its batching all make that cost a poor estimate. |
| **A proportional share** | It has no state beyond a smoothing of 2 s. Its steady error is welcome: a slow router stays busier than the others, so less is moved. |

The first version had a band of 0.15 and a smoothing of 1.5 s. A router at half speed then shed 17 to 70% in samples 5 s apart,
because the measured ratio varies by about 0.04. Its readers varied less, from 220 to 400.

## Between routers
| Option | Verdict |
|---|---|
| A header that names the router for the client's next request | It costs nothing, but does nothing for a client that sends one request, as a browser or the benchmark's do. |
| Forward the request to another leader | The busy process would keep the socket writes and the handshake, and gain a relay. |
| Status 307, or 421 | `fetch` follows the first by itself and drops `Authorization`. It repeats the second on the same router. |
| **503 `redirected` with `router_urls`, if the request allows it** | Our clients already took a 503 to the suggested router at once, and stayed there. It costs the busy router a handshake, and the client three round trips, once. |

A plain OpenAI SDK cannot be redirected, so its load balancer must choose. HAProxy 2.6 takes a weight only from an agent, in plaintext
on a port of its own. With `leastconn`, the weight `1 - share` gives about the same steady state as the redirects. `retry-on` would need no
port, but it cannot repeat a body above HAProxy's buffer, and the last refusal would reach the client.

## Between the processes of a router
| Option | Verdict |
|---|---|
| A BPF program on the `SO_REUSEPORT` group | It returns an index into the group, whose order changes whenever a process restarts. |
| More listeners for a quicker process | Closing one resets the connections in its backlog. |
| **Pass the accepted socket over a Unix socket** | An ordinary connection costs one comparison, and each batch of them one failed `recvmsg`. |

## Workers
A process's share of the workers follows its mean number of readers, but only within the share that was shed. Without that bound,
one large client that stays with a router would draw the whole fleet there, and that router's failure would move all of it.

The old rule moved workers only to a router that lacked 8% of its share. One slow router among 16 leaves each of the others 2% short,
so its idle workers would have stayed, and served its neighbors' handoffs through its own CPU. A shedding router now also sends on its own surplus.

While a process of 0.5.0 is in the cluster, shares stay equal, because it would send the workers back.

## Measurements
`evening-peak` with TLS and answers of at most 1,000 tokens, measured from 30 s to 55 or 60 s, on a 32-core AMD EPYC guest. `--slow-cpus` halved one router's
CPUs. Each pair ran at the same time on the machine's two halves, which alternated, with `min_shedding_busy_ratio` at 1 and 0.75. All runs were valid, and none
had an interruption. Each cell is without; with.

| Routers × processes, scale, seed | Added latency p99, ms | First token p99, s | Stall p99; longest, s | Refused | µs per token | Redirected |
|---|---|---|---|---|---|---|
| 5 × 2, 0.1, 1 (first version) | 124; 118 | 2.76; 2.87 | 0.26, 0.94; 0.26, 0.36 | 0; 0 | 23.5; 23.8 | 7.1% |
| 4 × 2, 0.125, 13 | 215; 154 | 6.54; 3.12 | 0.27, 0.64; 0.27, 0.44 | 0; 0 | 20.6; 20.8 | 12.0% |
| The same, 11 † | 242; 230 | 7.13; 7.08 | 0.32, 0.53; 0.32, 0.44 | 0; 0 | 23.2; 23.5 | 3.9% |
| The same, 12 † | 234; 330 | 7.15; 7.11 | 0.30, 0.43; 0.34, 0.58 | 0.25%; 0 | 23.6; 24.1 | 3.2% |
| The same, 14, one process slow | 229; 173 | 6.48; 2.83 | 0.27, 0.67; 0.27, 0.36 | 0; 0 | 21.0; 21.3 | 4.7% |

† The host withheld 78 and 149 CPU seconds, so every router was about 0.9 busy and none had headroom. Three of these four runs had one or two violations, two of them
without balancing. Their rules were not recorded.

With balancing, under 0.05% of the other three runs' streams were relayed between routers.
A router at half speed stays above the threshold even at the largest share, because it is still the follower of its neighbors. Choosing followers by headroom was not tried.
