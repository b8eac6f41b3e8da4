# Returning clients and workers

## The problem
When a router is killed, its clients and workers reach the others at once. Each client needs a TLS handshake, and the survivors are already busy. Near saturation,
[resumes got no response for 10 to 23 s](bugs/saturation-3-resumes-starve-after-crash.md). **The changes below shorten that, but miss the p99 of 4 s, and a handshake is no cheaper.**

## Method
Three TLS routers had one core each of a shared Intel Xeon virtual machine, and the load had a fourth. One router was killed. Hooks recorded when a client connected for its resume, when that reached
`StreamService.read_stream`, and the age and CPU time of each `Hello`. The host's speed varied by a factor of two between runs, and **most runs were invalid** through a late load generator.
So the saturated runs give the median CPU time of a `Hello` as an index of the host's slowness. A collapse raises it too, so it is only a rough one.

## What a connection costs
| Step | CPU time, µs |
|---|---|
| A client's handshake, and decrypting its request | 690 |
| Accept, read queue and close | 420 |
| HTTP and authentication, of a new request | 310 |
| A worker's `Hello`, which needs no handshake on its spare connection | 160 to 400 |

A loaded process accepted once in each tick, and read the request a quarter of a tick later or in the next one. During a failover it now does both at once. With 340 streams on each router:

| Three alternating runs, ms | 118d3b24 | 1cd6408a |
|---|---|---|
| From a resume's connect to the core, p50 | 64, 77, 120 | 65, 5, 8 |
| p99 | 110, 145, 216 | 132, 21, 23 |
| A `Hello`'s wait, p99 | 16, 12, 48 | 36, 8, 8 |

The host was about a third faster in the new code's last two runs. No queue reached 0.4 s, so that gain is from the expedited failover and not from the changes below.

## Near saturation
| Change | Why |
|---|---|
| **The read queue converts the other work to elapsed time** | A batch lasts for a share of the other work. That work was measured in CPU time and the batch in elapsed time, so on half of a core the queue got half of its share. |
| **New streams are refused while a connection has waited for 0.4 s,** within 10 s of a failover | The stream limit followed only 2 to 3 s after the crash. Without the time limit, lasting overload would refuse every request, because a refusal saves the queue little. |

Each router had 540 streams and about 40% of a core, of which it used three quarters or more before the kill. Each cell has two runs, alternately.

| | `Hello`, µs | Killed router's streams, stall p50; p99, s | Late keepalives | Refused requests |
|---|---|---|---|---|
| 72bf9b7d | 179, 414 | 3.2, 10.5; 5.8, 19.5 | 0, 554 | 317, 437 |
| With the share | 248, 279 | 3.4, 4.6; 6.9, 8.3 | 0, 16 | 472, 510 |
| **With the refusals too** | 296, 385 | 3.4, 5.6; 5.7, 10.4 | 0, 31 | 553, 672 |
| With short batches too, not kept | 261, 363 | 4.1, 7.9; 5.6, 16.8 | 0, 434 | 655, 571 |

At a similar index each kept change seems to gain, but **the noise is as large as either gain.** Three further pairs at a fixed share of the core had p99s of 5.8, 7.9 and 1.9 s with both changes, and 4.7, 5.4 and 5.5 s
without, at indexes of 211, 353, 160 and 255, 208, 257. Other work disturbed the first of them. Only the share's effect is exact: on a simulated clock, the queue had a half or a third of it, and now has all.

With an eighth less CPU, every variant collapsed in its one run: a p99 of 18.3 s before, 15.8 s with both changes and 13.2 s with short batches too, and 402, 263 and 151 late keepalives.

## Tried and rejected
| Option | Result |
|---|---|
| Batches of up to 0.2 s, so that the share also holds in long passes | Worse in two runs: p99 16 and 19 s, and 750 and 919 late keepalives. Passes of 0.5 s and more made healthy streams hedge and workers reconnect. |
| Batches of 3 ms during a failure | The other streams stayed prompt, but the queue got 6 to 35% of the CPU: p99 5.2 and 19.5 s. |
| Batches of 3 ms that grow to 60 ms with the wait | The table's last row. On routers with whole cores, a resume reached the core after 648, 560 and 401 ms at p50, against 320, 171 and 344. |
| TLS session tickets | See below. |
| Marking a resume in its ClientHello, or a port of its own | Not built. Browsers, SDKs and load balancers would not use it. By calculation, new requests are under a sixth of the handshakes in the burst after a crash. |
| The newest connection first, from 1.2 s on | Not built. New requests would overtake the resumes, and it [slowed a restart](reconnect-storms.md). |

**Tickets,** as the server's CPU time with OpenSSL 3.0, X25519 and Python's `ssl` in memory. Medians of 150, with cold caches:

| µs | No tickets, as now | Full, with one ticket | Resumed, with a new ticket | Resumed, without |
|---|---|---|---|---|
| P-256 certificate | 601 | 661 | 601 | 540 |
| RSA-2048 certificate | 1,076 | 1,128 | 601 | 524 |

A resumption still exchanges keys and saves no round trip. With a P-256 certificate it saves at most 60 µs, and every new connection pays as much for its ticket. Python's HTTP clients resume no session, and
browsers none with another host name. **An operator with an RSA certificate saves 0.5 ms on every connection by changing to P-256,** which is as much as tickets could.

## A wrong guess
That the queue only lacked time. A pass of a saturated survivor takes 0.15 to 0.5 s, and has one batch. Long batches starve the takeover's messages, and short ones the queue. Both need short passes, and so a tick
that yields to the queue, which was not built.
