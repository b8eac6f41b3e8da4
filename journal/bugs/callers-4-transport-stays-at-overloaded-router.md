# callers-4: the transports sent every retry to the router that had answered 429

Status: fixed

**Found by** an independent test of the clients (run by a model).

**How it showed.** A router that was cut off from the others took that for a congestion, and answered 429 `overloaded`. 40 of 50 calls failed beside two idle routers.

**Cause.** A 429 goes to the SDK, and counted as progress, so that router stayed the preferred one.

**Fix.** For 10 s after a router's `overloaded`, new calls start at the next one without such a refusal, or else at the one whose refusal is the oldest. With that alone, all 50 calls succeed.
A router without a quorum also answers 503 now, even while it is congested. The 30 seeds of a reduced network capacity still recover.

**Rejected options.** Trying the other routers within the call would multiply the requests of a full fleet. Only changing the preferred router fails, because each event of an open stream changes it back. With `key_hash`, it would also move all of that router's keys for 10 minutes.

**Test.** `test_retry_of_the_sdk_leaves_only_an_overloaded_router` and `test_overloaded_router_is_skipped_for_10_s_although_its_open_streams_advance` in `tests/unit/client/test_transport_requests.py`, and `test_congested_router_is_unavailable_only_without_a_quorum` in `tests/simulation/router/test_overload_recovery.py`.

**Cost.** While a full fleet refuses its calls, a transport with `key_hash` does not keep a key at one router. We did not measure the misses of the context cache. A call without SDK retries still gets the first 429.
