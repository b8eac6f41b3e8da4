# When most disks are slow

## Problem
With writes of 600 ms on two of three routers, 34 of 406 calls started, while open streams continued. A write above 0.5 s marks a disk as unhealthy.
The slow routers then refused new streams, and the quick one had no healthy follower, which counts as no quorum. So a rule for avoiding a bad disk stopped a cluster that worked.

## Decision
Slowness is relative. Each process gossips whether its disk is slow, and a slow one counts as healthy while the routers with quick disks are a minority,
or fewer than two (`cluster/slow_disks.py`). A disk that is full, fails, or needs 3 s for a write stays unhealthy.

| Option | Verdict |
|---|---|
| A higher threshold | One slow router among quick ones would keep taking streams that start a second later. |
| Let the quick router choose a slow follower | It would take all the cluster's streams, and three slow disks would still stop everything. |
| Let slow routers only accept streams | The journal moves leadership away from an unhealthy disk, which fails the pending requests. |
| **One flag in the disk's health** | Admission, the choice of followers, leadership, member replacement and `/readyz` all follow it. |

On real processes with the same fault for 35 s, 368 calls got their first token while 426 arrived, and all 697 of the run completed. The first token took 3.3 to 3.5 s
at the median instead of 0.17 s, and the longest stall was 1.9 s. That is close to the 4 s in which a request must be accepted, so much slower disks will still start few streams.

The price is that `/readyz` and `nobleflow status` no longer show those disks. The metric `journal_disk_slow` does.
