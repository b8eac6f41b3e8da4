# open-16: a network at an eighth of its capacity collapses the simulated cluster

Status: fixed

Listed as open-16 by a review of the project's journal (a model).

## How it showed

Eight routers have an eighth of their network for 6 s. With four of five seeds, no token was delivered 6 to 8 s after
that had ended. It has not been seen on real machines.

## Cause

As in [overload-1](overload-1-congestion-taken-for-partition.md): frames stop before any arrives late. Each router takes
itself for cut off and sends its clients and workers to the others, whose handshakes then fill the network.

## Fix

A router that hears no other, and yet gets their clients or workers, [treats that as a congestion](../overload.md#the-loop).

## Test

`test_cluster_recovers_from_an_eighth_of_its_network_capacity` in `tests/simulation/router/test_overload_recovery.py`, and
`tests/unit/cluster/test_shared_outage.py`.

## Cost

A router that is cut off while others' clients arrive, as when two faults coincide, keeps its own for up to about 15 s.
