# Comparing with Dynamo, sglang-router and nginx

Figures and method are in docs/performance.md. This entry records how the method was chosen, the earlier figures, and what is doubtful.

## CPU: release 0.1.0 missed the goal of half of Dynamo's
Nobleflow needs 57 to 71 µs per token with one token per frame and event. Dynamo needs 72 to 85 µs, and nginx, which
only reads and writes, 24 to 26 µs. So half of Dynamo's leaves about 12 µs above a proxy in C for the Python runtime,
three synced copies and a ledger, of which the ledger alone takes 7 µs at this small scale.

Three tokens per event cost 37 to 43 µs. Solving the two rows for a cost per event and a remainder gives about 36 µs per
event and 27 µs per token that coalescing does not touch. Nobleflow's rounds also vary more than the peers' (20% against
2 to 9%); we did not find out why. Pinning each router to a core made no difference.

Its routers first shared the four cores. Pinned, three more pairs gave 59.9, 57.6 and 70.7 µs against Dynamo's 72.3, 72.3 and 84.7,
with a contended host in the last. Dynamo with one frontend per core needed 79.0, 80.2 and 80.4 µs. Only Dynamo detokenized in those
rounds, because the workers of 0.1.0 sent text.

| Choice | Reason |
|---|---|
| One slot per Nobleflow worker | With several, a frame carries a token of each stream, which the peers cannot do. |
| The chat route for all | The native API's events are shorter. |
| Both one Dynamo frontend and one per core | An earlier prototype measured Dynamo cheaper on one core (54 µs against 63 to 76). Here the single frontend won by 5%, so it is the reference. |
| A late worker does not catch up | A burst would let a server merge writes. The price: a slow worker lowers the load, as Dynamo's did by 4 to 10%. |
| A tick of 20 ms in Nobleflow's row with one token per event | Tokens come every 25 ms, so the default of 30 ms would put two into some events. |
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
median. That was not tried again.

## Stalls: the first comparison was not valid
It ran release 0.1.0 and Dynamo at scale 0.01, at the same time on a heavily loaded machine. `nobleflow bench` marked two of its three
runs as invalid, and nothing measured the lateness of Dynamo's 300 worker processes. With 100 streams, a p99 is the longest or second longest stall.

| Three seeds, 7,319 requests | Nobleflow 0.1.0 | Dynamo |
|---|---|---|
| Storm stall p50 / p90 / p99, s | 0.73 / 1.06 / 2.58 (91 streams) | 1.76 / 4.29 / 15.3 (92) |
| Burst stall p50 / p90 / p99, s | 0.87 / 1.14 / 1.98 (115) | 2.41 / 4.61 / 7.11 (100) |
| Unaffected stall p50 / p99, s | 0.33 / 0.98 | 0.52 / 1.78 |
| Interrupted; rejected | 0; 26 | 1; 0 |

The comparison now pools six seeds at scale 0.03. Each process that drives Dynamo samples its own lag ten times a second, and a run
is invalid by the limits of `nobleflow bench`.

## Stalls: Dynamo's side is still not valid
Nobleflow's six runs (57108e0) were valid, and none of Dynamo's was. I had chosen the scale to reach 1,000 streams in six runs, and
expected 18 busy cores of 32 to leave enough slack. The runs averaged about 19, start and drain included, and the virtual CPUs waited
15 to 56 s per run for their host. The limit applies to each of 900 processes, so it is harder to meet than with Nobleflow's two.
Its median stall, 1.99 s, is that of the tuning runs at a third of the scale, and is close to its timeout. The tail may be inflated.
The next attempt should be twelve seeds at scale 0.015. A run at 0.002 was valid even on a busy machine.

With one token per event, 57108e0 needed 30 and 46 µs per token on two 8-core machines, with three routers and SQLite, and 21 and
30 µs with its defaults. Dynamo did not run on those machines, so the figures give no ratio.

## Stalls with valid runs of Dynamo
At scale 0.015, all twelve of Dynamo's runs were valid, on an otherwise idle 32-core machine. This time two of ours were not: we had given
each cluster six cores beside another benchmark, and the host was contended in that round. The results were pooled before they were separated,
so our last column includes those two. The first attempt did not start, because the schedule had begun to import the servers' libraries.

| | Dynamo, seeds 101-104 | Nobleflow ec40791, the same | Dynamo, seeds 101-112 | Nobleflow, the same |
|---|---|---|---|---|
| Valid runs | 4 | 4 | 12 | **10** |
| Stall of storm and burst p50 / p90 / p99, s | 1.60 / 4.03 / 7.86 | 0.55 / 0.84 / 1.33 | 1.80 / 4.07 / 6.68 | 0.59 / 0.95 / 1.67 |
| Affected streams | 354 | 377 | 1,074 | 1,205 |
| Unaffected streams' stall p99, s | 1.59 | 0.25 | 1.56 | 0.53 |
| Time to first token p99, s | 6.5 to 6.7 | 2.7 to 3.0 | 6.0 to 8.2 | 2.7 to 4.2 |
| Interrupted; rejected; violations | 0; 0; 0 | 0; 0; 0 | 1; 0; 0 | 0; 0; 0 |
| Handoffs away from workers that were not dropped | 0 | 19 | 2 | 66 |

## CPU with the batched data plane
At 5b653c5, in turn on one quiet machine and with one token per event: 33.8, 43.9 and 37.9 µs against Dynamo's 76.1, 73.8 and 74.0.
The medians' ratio is 0.51, and single rounds gave 0.44 to 0.59. Release 0.1.0 had taken 57.2, 69.6 and 64.0 against 74.1, 75.1 and 77.0,
and 42.8, 39.3 and 36.7 with its defaults of three tokens per event.

## Release 0.6.0
At f04e40aa, alternately on a quiet 32-core machine: 37.6, 36.9 and 38.4 µs against Dynamo's 76.4, 77.7 and 76.7, or **0.49, 0.47 and 0.50.** The aim of 0.5 is just met, and the goal of 0.33 is not.
The comparison forbids several tokens in one event, which is where most of 0.6.0's other gains come from. Dynamo's cores were 80 to 88% busy, and it delivered 41,000 to 46,000 of the 48,000 tokens/s.

The storm ran at 530ef16b, with three valid runs of each system. [The manual](../docs/performance.md#other-routers) has its figures. Nobleflow made 29 handoffs away from workers that were not dropped, and Dynamo none.

## What failed
- The storm's comparison twice did not start, because Dynamo's workers run our simulated generator, and that had gained an import. `install` now gives them the `worker` extra, and imports both programs.
- With `/v1/completions` and a 1 s timeout, 19 of 92 requests failed in prefill. Dynamo's HTTP layer has a second timeout
  of twice the setting, and only its chat route counts an empty output as activity.
- Each Dynamo worker starts a thread per usable CPU, whatever its thread settings say. Three fleets never became ready,
  probably because 34,000 threads exceed `pid_max`. With four CPUs for each worker, they started.
- sglang-router renames `max_tokens` to `max_completion_tokens` when it forwards a request.

## The method of the CPU comparison

| Method | |
|---|---|
| Load | 1,200 streams of 600 tokens at 40 tokens/s on four server cores, with prompts of 16 tokens. One client requests `/v1/chat/completions` from every system, and checks every token. |
| CPU | User and system time over 15 s, in which each reader starts one request. Workers and clients run on other cores. |
| Nobleflow | Four routers and three PostgreSQL ledger nodes, all counted. Each worker has one slot, so a frame carries one stream, as an upstream connection of the peers does. The ledger is 7 to 9 µs of the figure. |
| Dynamo | Its frontend detokenizes with a cheap word-level tokenizer, and etcd is not counted. |

## The stalls of release 0.2.0 and Dynamo, in full

`benchmarks/peers/storm.toml` at scale 0.03: 900 workers and 120 requests/s. 5% of the workers drop over 30 s (storm), and
5% within one second (burst), by close, reset, silence, hang or notice. Both systems get the same requests, fleet, network
delays and drops, and run the same simulated generator.

| Six seeds, 43,530 requests | Nobleflow, on two 8-core machines | Dynamo, on an otherwise idle 32-core machine |
|---|---|---|
| Valid runs | 6 | **0** |
| Stall of storm and burst p50 / p90 / p99, s | **0.60 / 0.90 / 1.35** (1,292 streams) | 1.99 / 4.32 / 9.68 (1,134) |
| Storm alone | 0.46 / 0.69 / 1.05 | 1.79 / 4.25 / 8.31 |
| Burst alone | 0.62 / 0.99 / 1.43 | 2.20 / 4.35 / 9.84 |
| Unaffected streams' stall p50 / p99, s | 0.22 / 0.27 | 0.27 / 1.56 |
| Time to first token p99, s | 2.6 to 2.9 | 6.0 to 7.5 |
| Interrupted; rejected; wrong prefixes or lengths | 0; 0; 0 | 3; 1; 0 |
| Handoffs away from workers that were not dropped | 76 | 106, of which 86 in one run |

**Dynamo's runs are invalid:** each worker is a Python process, and 133 to 471 of them per run exceeded the load generator's
[limits on lateness](../docs/benchmarking.md#the-report). That lag is part of its stalls.

Dynamo is built for a data center's uniform, reliable workers. Its timeout is in whole seconds, and its `least-loaded` routing does
not know a worker's speed. It runs with a stream timeout of 2 s, the shortest that interrupted no stream in
tuning, and the benchmark gives it what help it can:

| Help | Why |
|---|---|
| `--migration-limit 100`, etcd leases of 2 s, a request timeout of 1 s | The defaults are no migration, 10 s and 5 s. |
| Workers send empty outputs during prefill | Otherwise the timeout must exceed the longest prefill. |
| A full worker refuses with an error that migrates the request | Dynamo's own limit would queue it. |
| A worker that gives notice leaves discovery at once, and a hung one after 3 s | This stands in for health checks and an orchestrator. |
| Network delay applies only to requests and outputs | Dynamo's connection per response costs no handshake. |
