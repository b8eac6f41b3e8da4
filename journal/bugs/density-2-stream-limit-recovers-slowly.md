# density-2: after a short overload, half-idle routers refuse half of the usual load

Status: fixed

**Found by** an independent test at the peak's load for each process (run by a model).

**How it showed.** From 8 to 18 s after an outage of the workers' network, 43 and 54% of the requests got 429, at 41% of the routers' CPU time. In another run, refusals lasted for 70 s.

**Cause.** The returning workers delivered their finished answers at once. The stream limit followed the falling count down while that saturated the process, and then grew by only 4% a second.

**Fix.** Without saturation, the limit is at least the count at which the process would use 85% of its CPU time. The find's script then had no refusal, in one run.

**Test.** `test_limit_that_followed_a_falling_count_returns_to_the_capacity_within_seconds`, in `tests/unit/router/test_load_shedder.py`.

**Cost.** None was measured.
