# routing-3: an isolated router keeps its readers and workers while new readers arrive

Status: fixed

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

`SharedOutageDetector.record_arrival` (`cluster/shared_outage.py`) took four arrivals within a second as proof that the
whole network fails, and `CongestionMonitor._check_outage` then multiplied every timeout by 10. It assumed that an
isolated router gets no readers of other routers' streams.

## Fix

The detector keeps an average of the arrivals over the last 3 s before the isolation, and needs 2.5 times that rate on
top of its former threshold. In a shared outage the clients of all open streams arrive within a second or two, which is
about ten times the rate of new streams. Marking the clients that a router has sent away was not tried, because clients
of earlier releases and plain SDKs would lack the mark.

The find's script now passes in both forms, and the 30 seeds of `test_overload_recovery.py` still recover. The cost is
one `exp` for each arrival. Ordinary arrivals that begin only after the isolation are still taken for an outage.

## Test

`test_only_arrivals_beyond_the_usual_rate_show_an_outage`, in `tests/unit/cluster/test_shared_outage.py`.
