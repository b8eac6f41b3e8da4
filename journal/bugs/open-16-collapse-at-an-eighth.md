# open-16: a network at an eighth of its capacity collapses the simulated cluster

Status: open

Listed as open-16 by a review of the project's journal (a model).

## How it showed

Eight routers have an eighth of their network for 6 s. With four of five seeds, no token is delivered 6 to 8 s after
that has ended. It has not been seen on real machines.

## Cause

As in [overload-1](overload-1-congestion-taken-for-partition.md): frames stop before any arrives late, and reconnections
then fill the network.

## Why it is not fixed

[Three remedies failed](../overload.md#failures-and-wrong-guesses), and no further one was tried.

## Test

Expected to fail, in `tests/known_issues/test_overload_issues.py`:
`test_open_16_cluster_recovers_from_an_eighth_of_its_network_capacity`.
