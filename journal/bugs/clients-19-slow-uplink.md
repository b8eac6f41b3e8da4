# clients-19: on a slow uplink, a long prompt was never accepted

Found as clients-19 by the independent tester of the clients (a model).

## How it showed

450 kB at 512 kbit/s ended as `ClusterUnreachableError` after 68 s. The SDK alone needed 9 s.

## Cause

The upload counted toward the 6 s of an attempt, and after 1.2 s hedges sent the same body over the same link.

## Fix

The timeout and the first hedge allow for the body at 512 kbit/s, for at most the 10 s that a router waits for it. After
a round of timeouts they allow for 64 kbit/s.

## Failed attempts and rejected options

The first attempt only lengthened the times after a round of timeouts. The script still failed: the kernel keeps sending
what the closed attempts had queued, so the next body missed the router's 10 s. Measuring the upload's progress is not
possible with `fetch`, and socket buffers hide it from Python too.

## Test

`tests/unit/client/test_slow_requests.py`.

## Cost

A new request leaves a silent router 1 s later for each 64 kB of its body.
