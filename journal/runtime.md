# The runtime, and the CPU per token against 0.2.0

## Problem
The target was 0.6 times the CPU per token of 0.2.0 with TLS, at an added latency of at most 100 ms at p99. A prototype had
suggested that a newer Python and OpenSSL would supply a good part of that.

| Option, in the prototype | Router CPU per token | Verdict |
|---|---|---|
| Python 3.11 with profile-guided optimization | 0% | |
| **Python 3.14 and OpenSSL 3.6 from conda-forge** | -6%; with the [connection table](connection-table.md) -17% instead of -9% | Chosen: `scripts/install-server` |
| The table on AWS-LC, with Python 3.14 | -20% | Within the error of the row above, for one more library |
| PyPy, free threading | Not tried | |

## Result
`nobleflow bench workloads/evening-peak.toml --tls --scale 0.047 --duration 65 --warmup 35`, which is 36,000 tokens/s on each of
three pinned routers. Commits a2b7f68 and 1e79392 ran alternately, three times, on a 32-core AMD EPYC virtual machine, with four
clusters at once on eight cores each. Each commit used its own load generator. All runs were valid, with no violation and no
rejection for overload.

| | Server µs per token | Median against 0.2.0 | Added latency p99, ms | Largest router, MB |
|---|---|---|---|---|
| 0.2.0, Python 3.11 | 22.3, 20.8, 23.4 | 1 | 104, 97, 107 | 271 |
| New, Python 3.11 | 17.9, 18.8, 18.4 | 0.83 | 93, 98, 111 | 232 |
| **New, Python 3.14** | **16.7, 16.8, 17.1** | **0.75** | 88, 90, 89 | 262 |
| The same with a tick of 50 ms instead of 60 | 19.4, 18.0, 20.2 | 0.87 | 82, 77, 86 | 260 |
| The same with 70 ms | 15.3, 15.7, 15.6 | 0.70 | 98, 99, 99 | 263 |
| The same with 60 ms, at 57,700 tokens/s per router | 14.7, 13.9, 14.6 | | 162, 146, 169 | 341 |
| Chat Completions, 0.2.0 | 22.7, 21.0, 23.6 | 1 | 112, 97, 110 | 277 |
| Chat Completions, new, Python 3.14 | 17.0, 17.5, 17.5 | 0.77 | 90, 92, 96 | 271 |

**The target was missed.** The runtime gains 9%, which is 1.6 of the 5.5 µs, and costs 30 MB for each process.

The tick stays at 60 ms. On one machine 70 ms just meets the latency limit, but between machines 60 ms already gave 97 to 110 ms.
Starting the workers' hold at a utilization of 0.8 instead of 0.7 gave 105 and 133 ms there, against 97 and 107.

`benchmarks.peers.cpu_per_token` ran commit 94b177f on Python 3.14 and Dynamo in turn, while floods ran on the machine's other
cores. With one token per event, Nobleflow took 40.0, 42.3 and 41.8 µs per token, of which 7.0 to 7.4 in the ledger, and
Dynamo 71.6, 71.3 and 68.3. That is no gain over the earlier series, which had 34 to 44 against 74 to 76.

## Where the time goes
Samples of a router's CPU time by Python frame, on Python 3.11 and a busy host, one run each:

| | Encrypt and send | Receive and decrypt, with handshakes | Links' frames | Request handlers | The rest |
|---|---|---|---|---|---|
| The table's first version: a tick of 30 ms, a hold of 50 ms | 39% | 18% | 15% | 5% | 23% |
| Now, with a tick of 60 ms | 29% | 22% | 17% | 7% | 25% |

## A wrong guess, and an open question
The gains were expected to multiply: the table's, then 10% from the longer tick, then the runtime's. But the table alone had
reached 0.73 of its parent commit on Python 3.11, and the later code reaches only 0.83 of 0.2.0 there. The two series ran on
different machines, so part of that may be noise. Without a hold, workers send over twice as many TLS records, and the
request path gained features in between. [A second pass](token-path-budget.md) has a later series and a full budget.
