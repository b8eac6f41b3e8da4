# restores-6: `drain` trusted one router's view that its target was down

Status: fixed

**Found by** an independent test of the operators' procedures (run by a model).

**How it showed.** The first of the command's routers was cut off. `drain` exited with 0 while its target served, and wiping three such routers lost a charged answer.
If that router had just been paused, the command never sent its request, and waited for an hour.

**Cause.** The command decided once, from the first status, whether the target ran. The retirement took silence for a stop. `segment force-close --force` did too.

**Fix.** [Only a majority's status counts, and an absent router is asked directly](../commands-in-partitions.md). The request is sent whenever the target runs.

**Test.** `tests/integration/test_partitioned_commands.py`. All three first cases pass on real processes.

**Cost.** Up to 8 s for a router that drops packets. If half of the other routers are down, `drain` needs `--powered-off`.
