# overload-1: a congestion was taken for a partition, and the reconnections kept the cluster down

Status: fixed

Found when `test_cluster_recovers_from_congestion` failed after an unrelated change. Commit ddaedb2 fails its scenario
too, with two of three other seeds.

## How it showed

In the simulator, all networks had a quarter of their capacity for 6 s. No token was delivered afterwards.

## Cause

Lost probes made a router send its readers away at once, although late frames showed a congestion. Their reconnections
filled the network, which lost further probes.

## Fix

While the factor of its timeouts is above 2, a router sends a reader away only when its search times out.

## Test

`test_cluster_recovers_from_congestion` in `tests/simulation/router/test_overload_recovery.py`.

## Cost

A client leaves a partition that directly follows late frames after 2.3 s times that factor, instead of 1 s times it.

## Afterwards

One of four seeds still collapsed in 0.4.0. Several routers there received no frame at all, so nothing told them of the
congestion. [Earlier attempts](../overload.md#failures-and-wrong-guesses) at that case failed.

In 0.5.0, all 24 seeds of the expected failure recover, so it became `test_cluster_recovers_from_a_quarter_of_its_network_capacity`, with the same seeds.
No change aimed at this bug, and the cause of the improvement was not isolated. It was not shown on real processes, and the cluster still collapses at an eighth
of the capacity (open-16), so the feedback loop exists.

Those seeds had passed by chance: the first change of the tick in 0.6.0 made one fail. The fix of [open-16](open-16-collapse-at-an-eighth.md) removed the cause.
