# A scenario killed the next router before the previous one had joined its segments

**Found by** a developer (a model), from a failure of `progress.removed_router_joins_no_segment`.

**How it showed.** A new request got no receipt. The logs had the next kill 54 ms after the previous router's start, and a segment
without a quorum. It did not repeat in 32 runs. With the kill forced that early, the request got 503 in 4 of 4 runs, and in 4 of 4 on 8d2091a.

**Cause.** The scenario waited only for `/readyz`, which can pass before a router has heard of the segments that opened without it. The
runbook waits for `status`. So two members of such a segment were out at once. Its leader stepped down, the returned router counted that
leader as failing for 3 s, and so had no follower for a new segment.

**Fix.** The scenario also waits until `status` reports no degraded segment. Its faults and expectations are unchanged, and so is the product.
An independent tester (a model) confirmed that it still catches its bug.

**Cost.** None. After such a double fault, a router can still refuse new requests with 503 for 3 s, which clients retry elsewhere.
