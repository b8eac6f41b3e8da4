# The ledger on a host that steals half of its time

## The problem
At the peak, the ledger's primary [lost half of its CPU time to its host](time-budget.md), and the routers refused up to 6.9% of the requests. It was [made cheaper](ledger-throughput.md#second-round) afterwards, but never tested so again.
The target is a p99 of 200 ms and no refusal at the peak's 8,000 operations/s, and the goal is twice that rate.
