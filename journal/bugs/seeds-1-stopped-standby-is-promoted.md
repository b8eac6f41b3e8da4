# seeds-1: a standby was promoted after its leader had stopped it

**Found by** the simulator's seed `faults 273`, traced by a developer (a model).

**How it showed.** A stream was interrupted although its last worker was correct and had a free slot.

**Cause.** The standby's worker moved to another router, where the leader stopped its restored job. The leader then
assigned it at the old router, and excluded it when that failed. The fix of
[known-6](known-6-reconnecting-replacement.md) had covered only candidates.

**Fix.** The same rule now marks a standby as detached. Nothing else was tried.

**Test.** `test_standby_that_was_stopped_at_its_new_router_is_not_promoted`.

**Cost.** None.
