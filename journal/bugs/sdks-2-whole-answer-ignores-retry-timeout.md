# sdks-2: a non-streaming call never reaches its retry timeout while its first connection is silent

Status: fixed

**Found by** an independent tester of the clients (a model).

**How it showed.** The call's router was paused, and the other two killed. With a retry timeout of 10 s, the call still waited
after 100 s, in 3 of 3 runs in both languages. After an outage of 50 s, another ended 29 s after the network's return.

**Cause.** The first attempt has no timeout, because a long answer is silent too. `_rotate_hedges` forgot the failures in each
round, and doubled its interval even if every hedge failed at once.

**Fix.** After each round of hedges without a refusal, the transport sends `GET /v1/models` to the routers whose attempts were silent. A round has failed if none of them answers below 500.
The call gives up once rounds have failed for the retry timeout. The interval doubles only if a hedge stayed open for all of it, and a failed round resets it.
The first case now ends 26 s (JavaScript) and 27 s (Python) after the call's start, in one run on real routers.

**Rejected options.** Giving up when the other routers fail would end a healthy call on the only router that the client reaches. A hedge to the call's own router would replace its first attempt there.
HAProxy itself answers private paths, and `/readyz` fails during a ledger outage, in which an open call continues.

**Test.** `test_whole_answer_ends_at_its_retry_timeout_only_if_its_own_router_has_failed_too`, in both languages, and `test_hedges_of_a_whole_answer_keep_their_interval_while_they_fail`, in `tests/unit/client/test_slow_requests.py`.

**Cost.** A call that takes over 10 s sends one small request to each silent router in each round. It gives up at the end of a round, so later than the retry timeout by up to one round and the first 10 s.
