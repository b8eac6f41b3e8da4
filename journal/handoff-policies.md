# Handoff policies: stall against volunteers' pay

## Problem

The number that users feel is the p99 stall of the streams whose worker vanished. It is detection, plus a commit, plus
a round trip, plus the prefill of up to 4,000 tokens. An earlier simulation with a zero-CPU router gave 8.4 s for a
random replacement with fixed timeouts, 1.3 s for the best policy found, and a floor of 1.1 s. The question was how much
of that survives real sockets, a real journal and workers whose speed the router has to measure.

The other side of the trade is that a replaced worker earns nothing. Every handoff away from a worker that would have
recovered takes a volunteer's pay.

## Each policy alone

`game-release` at scale 0.03: three routers, pools of 300 workers, four fresh seeds per row, each run on its own 8-core
VM. All 28 runs were valid, with no violation and no interruption. Stalls are pooled, in seconds, over about 430 storm
and 430 burst streams a row. So a p99 is the fifth-worst sample, and differences under about 0.15 s mean little.

| Policy | Switches | Storm p50 / p99 | Burst p50 / p99 | Unaffected p99 | First token p99 | False handoffs per 1,000 | Discarded time |
|---|---|---|---|---|---|---|---|
| A: random slot, 1 s silence, 3 s progress | all off | 1.47 / 7.71 | 1.40 / 6.11 | 1.51 | 5.8-6.9 | 0.5-1.0 | 0.31% |
| B: predicted first token | `predictive_handoff` | 0.67 / 4.15 | 0.74 / 4.19 | 1.49 | 6.2-6.5 | 0.6-1.2 | 0.25% |
| B + D: standby on suspicion | + `speculative_standby` | 0.64 / 1.74 | 0.70 / 2.32 | 1.50 | 5.9-6.6 | 1.1-1.8 | 0.30% |
| B + F: interference limit | + `interference_limit` | 0.52 / 4.22 | 0.67 / 4.00 | 0.49 | 2.9-3.0 | 0.5-1.1 | 0.26% |
| B + D + F | both | 0.44 / 1.40 | 0.61 / 2.02 | 0.49 | 2.9-3.0 | 0.9-1.7 | 0.28% |
| + reserve and slow-worker replacement | `reserve_share`, `slow_worker_replacement` | 0.44 / 1.43 | 0.62 / 1.74 | 0.50 | 2.9-3.0 | 0.9-1.9 | 0.28% |
| The same, fencing as soon as the standby is ready | `fence_delay_seconds=0` | 0.46 / 1.40 | 0.56 / 1.62 | 0.49 | 3.0 | 3.6-4.8 | 0.30% |

The simulation predicted nearly every cell within 0.2 s, apart from the noisy tails of A and B.

- **B** halves the stall and costs nothing. Its p99 is stuck above 4 s, because a hung worker (5% of drops) is only
  noticed by the 3 s progress timeout.
- **D** removes that tail, since a step that is late by the worker's own margin starts a standby.
- **F** is for everybody else: it takes a second off the p99 stall of unaffected streams and halves the time to first
  token. With D it also helps the storm, because a replacement's own stream is no longer blocked by a 1.5 s chunk.
- **The reserve** matters only in the burst.
- **Slow-worker replacement** was not measured alone here. It does not trigger in `game-release`, where a fourfold
  slowdown stays under its threshold. In `lying-workers` it moved 116 streams off throttled workers, whose median stall
  was 0.2 s, because the standby is ready before the fence.

## Stall against pay

The last two rows differ only in how long a silent worker keeps its epoch. Waiting until the stream has stalled for
0.85 s costs about 0.06 s at the burst's median and nothing measurable at the storm's p99, which long prefills set. It
cuts false handoffs from about 4 to about 1.5 per 1,000 streams, so we wait. What remains are Wi-Fi outages longer than
0.9 s, where a user would not want to wait longer either. On `bad-network` that is 13 to 14 per 1,000.

A standby that is cancelled costs only prefill time. All discarded work together is 0.3% of worker time, the same as
with no speculation at all, because B also picks workers that prefill faster.

## Letting other pools outbid

The first runs on 16 and 28 routers had burst p99s of 2.5 and 2.2 s, with maxima of 6.3 and 3.7 s. Pools there have
about 260 workers, and we guessed that a burst exhausts the fast ones in an unlucky pool. Asking other pools first would
add a round trip to exactly the streams in the tail. So the local standby starts at once, and if its prediction exceeds
0.7 s, four other pools may offer a worker that is at least 0.1 s quicker.

Three runs with it (323 burst streams) had a burst p99 of 1.49 s against 1.74 s without; the storm's 1.47 s was unchanged.
The current figures are in `docs/performance.md`.

## Measuring instead of believing

- **Prefill speed** is the time between a worker's progress reports divided by the work between them. The first design
  kept a correction factor on the declared speed. On paper that failed for a worker that declares a hundred times its
  speed: the smoothing constant dominates its tiny predictions, and the factor stays near 15. Summing seconds and work
  separately converges after one chunk.
- **The margin** is 60 ms plus four deviations of the round trip. One Wi-Fi outage would raise that to a second, so a
  sample is clipped to twice the margin. A worker that is regularly late for other reasons widens its margin through
  false alarms instead, with a half-life of a minute.
- **A worker's own deadline is not enough.** A worker can declare huge chunks or a huge prompt, and so be never late.
  The prompt is now bounded by the request's size, and a job is also compared with the pool's median speed.

## Other fleets

One run each at scale 0.025, before outbidding. No run had a violation or an interruption.

| Workload | Handoffs against streams that lost a worker | Storm / burst p99 | What it showed |
|---|---|---|---|
| `bad-network` | False: 14 per 1,000 | 1.99 / 2.80 | Long outages are real stalls; discarded time 0.9% |
| `lying-workers` | False: 11 per 1,000, nearly all from throttled workers | 2.02 / 1.58 | First token p99 2.9 s, as with honest workers |
| `large-chunks` | False: 0.5 per 1,000 | 1.38 / 3.57 | Long steps are not mistaken for hangs; unaffected p99 1.4 s |
| `long-contexts` | 92 for 93 streams | 5.6 / 16.2 | The prefill itself; discarded time 1.1% |
| `repeated-waves` | False: 3.2 per 1,000 | 1.5 to 2.1 per wave | The stall grows as the fleet shrinks; no cascade |
| `full-fleet` | False: 1.3 per 1,000 | 1.48 / 5.56 | 2.5% refused; in the burst, handoffs wait for slots |
| `third-lost` | False: 1.4 per 1,000 | 5.65 (max 9.2) | 7% refused; throughput back within 10 s |
| `overload` | False: 0.4 per 1,000 | burst 2.18 | 19% refused; refusals ended with the overload |

The 9.2 s in `third-lost` is close to an interruption. When a third of a busy fleet vanishes, the lost streams outnumber
the free slots and must wait for other answers to end. Only more headroom would shorten that, and it would refuse more
requests every evening.

## Faults that are not the worker's

- **A router that was paused or cut off** reports its workers as detached for 1.5 s, so that they keep their pay. The price,
  in the simulator: a worker that really leaves 1 s after a pause of 0.6 s stalls its client for 3.17 s instead of 0.16 s.
  Preparing a standby during that wait was not tried.
- **A job that every worker refuses** first suspended those workers. Once that was fixed, its search still counted as demand:
  with 12 free slots, 10 such streams got 7 of 20 valid requests refused, and 28 got all 20 refused. A search now stops
  limiting admission after three refusals, and with 10 such streams none is refused.

## Not built

Always-warm standbys gained 0.06 s for 4% of worker time in the earlier simulation.
