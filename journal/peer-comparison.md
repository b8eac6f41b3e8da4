# Comparing with Dynamo, sglang-router and nginx

Figures and method are in docs/comparison.md. This entry records how the method was chosen, and what is doubtful.

## CPU: the goal of half of Dynamo's is missed
Nobleflow needs 57 to 71 µs per token with one token per frame and event. Dynamo needs 72 to 85 µs, and nginx, which
only reads and writes, 24 to 26 µs. So half of Dynamo's leaves about 12 µs above a proxy in C for the Python runtime,
three synced copies and a ledger, of which the ledger alone takes 7 µs at this small scale.

Three tokens per event cost 37 to 43 µs. Solving the two rows for a cost per event and a remainder gives about 36 µs per
event and 27 µs per token that coalescing does not touch. Nobleflow's rounds also vary more than the peers' (20% against
2 to 9%); we did not find out why. Pinning each router to a core made no difference.

| Choice | Reason |
|---|---|
| One slot per Nobleflow worker | With several, a frame carries a token of each stream, which the peers cannot do. |
| The chat route for all | The native API's events are shorter. |
| Both one Dynamo frontend and one per core | An earlier prototype measured Dynamo cheaper on one core (54 µs against 63 to 76). Here the single frontend won by 5%, so it is the reference. |
| A late worker does not catch up | A burst would let a server merge writes. The price: a slow worker lowers the load, as Dynamo's did by 4 to 10%. |
| 300 streams per core | Dynamo's cores are 85% busy, so this is about the most at which nothing saturates. |

## Stalls: tuning Dynamo
Each row is one run at scale 0.01, with storm and burst pooled (52 to 66 streams). All ran on a contended machine.

| Routing | Timeout, s | Keepalives | p50 / p90, s | Interrupted, of about 2,400 | False handoffs |
|---|---|---|---|---|---|
| least-loaded | 1 | yes | 1.59 / 3.20 | 2 | 1 |
| least-loaded, under heavier contention | 1 | yes | 1.99 / 6.68 | 62 | 335 |
| least-loaded, 2 s of inhibition instead of 5 | 1 | yes | 1.75 / 3.84 | 1 | 25 |
| power-of-two | 1 | yes | 1.44 / 3.82 | 1 | 2 |
| least-loaded | 2 | yes | 1.92 / 4.19 | 0 | 0 |
| least-loaded | 3 | no | 1.88 / 4.54 | 2, and 73 rejected | 148 |
| least-loaded | 6 | no | 2.16 / 7.46 | 0 | 35 |

Three Dynamo fleets and Nobleflow at once on one machine overloaded it. There `kv` with `--load-aware` interrupted 33
streams and least-loaded with 2 s interrupted 15, so `kv` has had no fair trial. Nobleflow's run beside them had a storm
p50 of 0.72 s and a longest stall of 1.91 s among the affected streams.

We chose 2 s because an interrupted stream is an infinite stall. On an idle machine, 1 s would probably give the better
median. The final runs should be repeated on one, with more seeds.

## What failed
- With `/v1/completions` and a 1 s timeout, 19 of 92 requests failed in prefill. Dynamo's HTTP layer has a second timeout
  of twice the setting, and only its chat route counts an empty output as activity.
- Each Dynamo worker starts a thread per usable CPU, whatever its thread settings say. Three fleets never became ready,
  probably because 34,000 threads exceed `pid_max`. With four CPUs for each worker, they started.
- sglang-router renames `max_tokens` to `max_completion_tokens` when it forwards a request.
