# routing-3: an isolated router keeps its readers and workers while new readers arrive

Status: open

Found by an independent test of release 0.6.0 (run by a model).

## How it showed

One router loses the other routers and the ledger, but not its clients. Clients keep opening other routers' streams on
it. That is ordinary traffic in the documented browser setup behind a load balancer, where a server creates each stream
and the page reads it. 15 arrivals a second sufficed for the reader.

Expected: `unavailable` after about 1 s, and the worker is moved in time to keep its stream. Got: Only keepalives for 13
to 14 s, during which our clients do not hedge. The correct worker is moved after 7 s, so it is replaced as `detached`
and earns nothing.

Runs on real processes: 4 of 4, and 4 of 4 for the worker at 50 arrivals a second (not at 20). The controls passed 5 of
5, in 0.8 to 1.0 s.

## Cause

`SharedOutageDetector.record_arrival` (`cluster/shared_outage.py`) takes four arrivals within a second as proof that the
whole network fails, and `CongestionMonitor._check_outage` then multiplies every timeout by 10. It assumes that an
isolated router gets no readers of other routers' streams.

## Proposed fix

Count only arrivals that another router has sent away, which the error's URL or a header could mark, or only those above
the process's measured rate of arrivals. No fix has been tried.

## Test

Expected to fail, in `tests/known_issues/test_saturation_issues.py`:
`test_routing_3_isolated_router_keeps_its_timeouts_while_readers_arrive_at_their_usual_rate`. It passes if no reader
arrives after the isolation.
