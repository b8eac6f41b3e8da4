# The baseline, and runs at full scale

## The baseline

Commit `d9eabf9b1465472c71fe62ad28a21c541458cc24`, the [first working version](first-working-version.md), with three routers
and SQLite on 8-core AMD EPYC virtual machines. Tuning began in parallel with the load generator, so these figures were
taken afterwards, next to those of the later commits.

| Workload | Runs | Figures |
|---|---|---|
| `game-release`, scale 0.03 | 10 | Storm stall p50 1.28 s, p99 9.67 s; burst p99 7.56 s; unaffected p99 1.51 s; first token p99 6.2-7.2 s |
| `evening-peak`, scale 0.033 | 6 | 35-42 µs per token; added latency p99 91-200 ms; up to 3.9% refused |

The storm's pooled p99 was 1.43 s at d631d1e and deee71c (per run 1.20-1.55 s), and 1.38 s at cf2dbaa with the same seeds.
CPU per token in those two series was 28-40 and 33-42 µs, and the baseline's was 33-43 µs. So on `game-release` the hosts'
noise hides the gain of about 8% that `evening-peak` shows there. On a quiet 32-core machine, alternating with 4ced49d,
`evening-peak` went from 33.3 to 29.5 µs (medians of three). The price was 6 ms of median latency, and the new scheduler
raised the median time to first token from 0.90 to 1.02 s and the median stall of unaffected streams from 0.18 to 0.28 s,
while it more than halved both p99s.

## The peak

The plan was 16 routers of 4 cores, which needs at most about 24 µs per token. At 35 µs that cannot work, so we measured
what 64 cores carry and how many cores the peak needs. Each router shared its 8-core machine with its clients and workers.

| Order | Routers × processes | Scale | Storm p99, s | Burst p99, s | Killed router's streams, p99, s | Load process late |
|---|---|---|---|---|---|---|
| Before [outbidding](handoff-policies.md#letting-other-pools-outbid) | 16 × 4 | 0.55 | 1.69 | 2.50 | 2.92 | 24% |
| | 28 × 4 | 1 | 1.57 | 2.24 | 2.34 | 19% |
| After | 16 × 4 | 0.5 | 1.45 | 1.80 | 1.71 | 24% |
| | 33 × 3 | 1 | 1.39 | 1.73 | 1.58 | 6.5% |

No run had a violation or an interruption, and every run is invalid by the load generator's own limit of 2%.

- **The instrument became the limit.** A simulated worker runs the product's agent and a client parses every event, which
  costs 30 to 34 µs per token. With three router processes per machine instead of four, the load's
  lateness fell from 19% to 6.5% although each router process carried more.
- **Cost per token is flat in the cluster's size** while each process is equally busy: 36.5 µs with 64 processes, 33.6 with
  99 and 35.0 with 224 at twice the peak. It is not flat at equal total load: at 90,000 tokens/s, 64 routers took 230 µs
  and 4 took 35, because of the [fixed cost of a process](cpu-per-token.md#the-fixed-cost-of-a-process).
- **Twice the peak did not break** on 56 routers. Time to first token rose from 3.1 to 4.1 s at p99, and we did not isolate why.
