# backlogs-1: any router's lag postponed every query's retry

**Status.** Fixed.

**Found by** an independent test (run by a model) of [the backlog](../backlogs.md), which had caused it.

**How it showed.** Of five routers, one holder of a stored prompt was dead, and a router without a copy was stopped for 0.45 s in every 1.25 s. Of 240 concurrent follow-ups, 6 and 7 got 503, and p50 was 2.8 and 3.1 s.

**Cause.** The members were asked in turn, dead ones included. Each retry waited for twice the largest lag of any peer, while it held one of the wallet's fetch slots.

**Fix.** A retry waits only for the backlog of the processes that were asked. The first round omits members that are dead, failing or silent. Later rounds ask all, because that verdict may be wrong.
The same case on real processes then had no 503, and a p50 of 0.47 and 0.48 s.

**Tests.** `test_query_skips_a_member_that_is_known_to_be_dead` and `test_lag_of_an_unrelated_router_does_not_postpone_a_retry` in `tests/simulation/streams/test_stored_prompts.py`. Both fail without the fix.

**Cost.** A query that asked only the ledger or the leader is repeated sooner if another process lags. The crashes at saturation were not measured again on real processes.

**Not changed.** With a backlog, a resume still asks the ledger first. If that is down, it asks the members after 0.3 s and twice its own router's lag, so after up to 1.3 s.
The peers' lag no longer counts there. That case was not run again.
