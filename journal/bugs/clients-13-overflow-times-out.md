# clients-13: with the transport, a streamed context overflow never got its 400

Found as clients-13 by the independent tester of the clients (a model).

## How it showed

With one worker, an overlong streamed prompt ended as `APIConnectionError` after 70 s. The SDK alone got 400 after 10 s.

## Cause

The router withholds the status until workers have judged a long prompt, which can take 10 s. Each attempt of the
transport gave up after 6 s.

## Fix

Once a request with a body has timed out at every router, its attempts get 26 s, within the retry timeout. All four
clients share that rule, which also serves [clients-19](clients-19-slow-uplink.md).

## Failed attempts and rejected options

Interim 102 responses would keep the connection alive, but `fetch` does not show them to the transport. A longer first
timeout would delay the failover of every client that does not hedge.

## Test

`test_request_whose_every_attempt_needs_longer_than_the_response_timeout_succeeds` in
`tests/unit/client/test_slow_requests.py`.

## Cost

The 400 arrives one round of 6 s later than without the transport. After all routers were silent, a client that does not
hedge waits up to 26 s at each.
