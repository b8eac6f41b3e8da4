# overload-2: retries collapse routers whose CPUs are saturated

**Fixed,** as [a later entry](../cpu-overload.md) describes. The likely cause below was wrong. No token or charge was wrong in the one run that was checked.

```sh
nobleflow bench workloads/evening-peak.toml --tls --scale 0.17 --duration 45 --warmup 20 --seed 7102 --server-cpus 0-2
```

That offers three router processes about 400,000 tokens/s, twice what they carried on a busy Xeon at 2.8 GHz. One run each:

| | Tokens/s at 15 s | At 30 s | Retries in the 5 s before |
|---|---|---|---|
| 0.6.0 | 179,000 | 81,000, and 51,000 at 40 s | 11,100 |
| 0.5.0 | 181,000 | 50,000 | 11,500 |
| 0.6.0 with `max_token_hold_seconds = 0`, and requests until 35 s | 189,000 | 85,000 | 8,700 |

The first two were stopped early. The third stayed between 40,000 and 77,000 tokens/s for at least 90 s after the last new request, while the clients kept retrying. It was valid, and
its 83 violations were all late keepalives. At scale 0.09, which just saturates the routers, they delivered 200,000 tokens/s and refused 1.5%, without a violation.

We looked for this because an earlier invalid run of that kind had listed 21 violations, and so had broken at least two rules, whose names were not recorded. The second rule did not show again.

## The likely cause
Few requests got 429. Most attempts seem to end in a timeout or a 503, which a client takes to the next router with a new TLS handshake. At 0.6 to 0.9 ms each, 2,500 retries a second
would take about two of the three cores. This is a calculation; nothing was profiled, and no fix was tried.

An expected failure needs simulated clients that retry as the benchmark's do, on the routers of `tests/simulation/cluster/capacity.py`.
