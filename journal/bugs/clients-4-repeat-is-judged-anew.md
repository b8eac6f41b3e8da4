# clients-4: a refused hedge ended a running answer

Found as clients-4 by the independent tester of the clients (a model).

## How it showed

A non-streaming turn ran for over 20 s, and its previous response was deleted or expired meanwhile. The transport's
hedge got 400 `previous_response_not_found`, and the transport raised that and closed the healthy attempt. A repeat with
the application's own key also got 400 instead of the answer that it had paid for.

## Cause

The router resolved references before it looked the key up. It could not do otherwise, because the request's hash
covered the resolved prompt.

## Fix

`ParsedRequest` hashes what the client sent: the ids of references, not their content. If a step that depends on the
configuration or on another stream refuses the request, the router looks the key up, and a known key rejoins its stream.

So a hedge's 4xx now means that no attempt was accepted, with one exception: the limit on bodies in flight answers 429
before the key can be read. Both transports therefore keep the first attempt after a hedge's 429.

## Failed attempts and rejected options

Looking every key up before validation would add a ledger call to each request. Ignoring every refused hedge in the
transports would leave a call that went to a paused router without its 400 until the SDK's timeout, and would not help a
caller with its own key.

## Test

`test_repeat_gets_its_answer_after_its_previous_response_has_expired` in `tests/unit/api/test_repeated_requests.py`, and
`test_hedge_that_gets_429_does_not_end_a_running_whole_answer` in `tests/unit/client/test_slow_requests.py`.

## Cost

A refused request that may be a repeat costs one ledger read, and gets 503 instead of its 4xx while the ledger is down.
The hash of a request with references differs from 0.3.0's, so its repeat across the upgrade gets 409.
