# ci-2: tests that failed on loaded cores

Status: fixed

Found by a developer (a model), who ran the tests with up to three processes for each core, and paused their processes at random.
Pauses of 0.5 s failed none of 1,800 unit tests with real sockets, and one of 1,058 tests of the ledger.

| Test | Cause | Fix |
|---|---|---|
| `test_open_succeeds_with_a_round_trip_of_300_milliseconds` | The check for migrations had three new statements of two round trips each: 1.88 s of its timeout of 2 s. | It has two statements, so no step of `open` takes over 1.3 s. The test runs in the real-time step. |
| `test_each_key_is_charged_once_before_during_and_after_a_clock_error`, 4 of 6 runs | libfaketime's default makes a thread that waits for the GIL spin. The router stalled for a second, lost its segment, and answered 503. The audit already had the remedy. | Both share the variables. It then passed 6 of 6 runs. |
| Two in `test_proxies.py`, seen once | They replaced `:443` in HAProxy's configuration, also within a router's ephemeral port such as 44377. | They replace `bind :443`. |
| `test_wallet_is_refused_while_its_unread_prompts_exceed_the_quota`, once with paused routers | It took stored tokens as proof that its reader counts. They are sent before the router has verified the reader. | It waits for ten new tokens. |
| The burst and the flood in `test_admission.py`, once each with paused routers | They count refusals exactly. A router that stalls has stale loads or seems to reach its CPU limit. | They run in the real-time step. |
| `test_benchmark_fails_routers_that_hold_the_newest_token_back`, once with paused routers | Presumably the stalls made backlogs, whose seconds the checker ignores. | It runs in the real-time step. |
| Any with a short timeout (not seen) | A full garbage collection of the collected modules takes 0.4 s of CPU time. | They are frozen after the collection of the tests. |
| Any that compares `caplog` exactly (not seen) | asyncio logs an error when it finalizes an earlier test's failed future. | A collection precedes those tests. |

No assertion, limit or workload has changed.
