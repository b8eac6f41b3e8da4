# sdks-2: a non-streaming call never reaches its retry timeout while its first connection is silent

Status: open

**Found by** an independent tester of the clients (a model).

**How it showed.** The call's router was paused, and the other two killed. With a retry timeout of 10 s, the call still waited
after 100 s, in 3 of 3 runs in both languages. After an outage of 50 s, another ended 29 s after the network's return.

**Cause.** The first attempt has no timeout, because a long answer is silent too. `_rotate_hedges` forgets the failures in each
round, and doubles its interval even if every hedge failed at once.

**Fix.** None was built. Giving up when the other routers fail would end a healthy call on the only router that the client
reaches. So the hedges would first have to include the call's own router, which changes how a repeat replaces its first attempt
there. The SDK's own timeout ends the call.

**Test.** `test_sdks_2_non_streaming_call_ends_at_its_retry_timeout`, expected to fail. It covers Python only.

**Cost.** None.
